package copies

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

func TestAKeeperChangesItsFeederOnlyForABlockThatItLacks(t *testing.T) {
	const never, reportInterval = time.Minute, 100 * time.Millisecond
	old, next := blockstore.ID{Number: 4}, blockstore.ID{Number: 5}
	for name, c := range map[string]struct {
		feederHas     *blockstore.ID // nil if the feeder is silent
		copied        blockstore.ID
		after, within time.Duration
	}{
		"all is well":                     {&next, next, never, never},
		"the feeder is silent":            {nil, old, 0, 2 * reportInterval},
		"the feeder lags":                 {&old, old, 0, 2 * reportInterval},
		"its link or this keeper is slow": {&next, old, basePatience, 2 * basePatience},
	} {
		f, began := newFeeders("quay"), time.Now()
		f.noteCopied(c.copied)
		var waited time.Duration
		for ; waited < never; waited += reportInterval {
			if c.feederHas != nil {
				f.note(offer{"quay", *c.feederHas, began.Add(waited)}, old.Number)
			}
			if f.note(offer{"quay.standby", next, began.Add(waited)}, old.Number); f.current.node != "quay" {
				break
			}
		}
		if waited < c.after || waited > c.within {
			t.Errorf("%s: the keeper changes after %v, want %v to %v", name, waited, c.after, c.within)
		}
	}
}
