package devnet

import (
	"testing"
	"time"
)

func TestUpWaitsForAsLongAsALongBacklogShrinks(t *testing.T) {
	// Each list has the backlog at successive deadlines, and the wait must end at the last.
	for name, backlogs := range map[string][]uint64{
		"no backlog":                     {0},
		"a backlog that is worked off":   {3_000_000, 2_000_000, 1_000_000, 10},
		"a backlog that stops shrinking": {3_000_000, 2_000_000, 2_000_000},
	} {
		now := time.Now()
		limit := newStartLimit(now)
		for i, backlog := range backlogs {
			read := func() uint64 { return backlog }
			early := limit.isOver(now.Add(startTimeout), read)
			now = now.Add(startTimeout + time.Second)
			if late := limit.isOver(now, read); early || late != (i == len(backlogs)-1) {
				t.Errorf("with %s, it gives up at deadline %d: %v, and after it: %v", name, i+1, early, late)
			}
		}
	}
}
