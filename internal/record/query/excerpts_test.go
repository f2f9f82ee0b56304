package query

import (
	"context"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// refusingKeepers all answer with errors.
type refusingKeepers []error

func (k refusingKeepers) Call(context.Context, any, string, ...any) error { return errors.Join(k...) }

// Guarantees: G37.
func TestTheClaimOfAReceiptWhoseBlockNoNodeHasEnds(t *testing.T) {
	g := storetest.BulkyGame(t)
	hidden := g.Promise(1, 3, g.Leg(rulestest.Ferrow, 1, 0, 99))
	hidden.Sequence = 1
	q := readyServiceOf(t, g, 1)
	for other, want := range map[refusal.Reason]error{refusal.Lost: refusal.ClaimExpired, refusal.Unavailable: refusal.Unavailable} {
		if _, err := q.CheckWithExcerpts(t.Context(), g.ClaimOf(hidden), refusingKeepers{refusal.Pruned, other}); !errors.Is(err, want) {
			t.Errorf("if an archive says %v, the claim gets %v", other, err)
		}
	}
}
