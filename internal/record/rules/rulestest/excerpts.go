package rulestest

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// WithExcerpts returns a copy of an action that has the excerpts which the rules ask for, as far as the Store has them.
func (g *Game) WithExcerpts(action *record.Action) *record.Action {
	g.T.Helper()
	a := *action
	for range 3 { // A split asks for its position, its statement and its replacement in turn.
		_, err := g.Check(&a, g.Store)
		lack, isLacking := errors.AsType[*rules.LackOfExcerpts](err)
		if !isLacking {
			break
		}
		for _, subject := range lack.Subjects {
			if excerpt, err := g.Store.Excerpt(subject, g.Height); err == nil {
				a.Excerpts = append(a.Excerpts, *excerpt)
			}
		}
	}
	return &a
}
