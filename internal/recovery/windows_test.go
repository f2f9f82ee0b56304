package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAnOverridesWindowStaysOpenInASuccessorForAKeyThatTheFundLimits(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.UnlistedKey)
	lookback := rules.LookbackBlocks(w.Config)
	w.EndBlocksUntil(w.Height + 2*lookback)
	w.AddStatement(w.Promise(0, w.Height+5, w.Leg(rulestest.Quay, 1, 0, 1)))
	w.EndBlock()
	lost := w.Promise(3, w.Height+5, w.Leg(rulestest.Quay, 1, 1, 2))
	backdated := w.Promise(4, 1, w.Leg(rulestest.Quay, 1, 1, 3))
	w.Body.First += 1000
	w.EndBlocksUntil(w.Height + 2*lookback)
	putWholeRecord(w)
	w.putFerrow(height)
	w.must(w.recover(consent))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	for range 2 {
		successor.EndBlock(w.ClaimOf(lost), w.ClaimOf(backdated))
	}
	if got := successor.Paid.Uint64(); got != 3 {
		t.Errorf("the successor has paid %d wei", got)
	}
}

func TestAReopenedWindowClosesWithAllOthers(t *testing.T) {
	choices := consent
	choices.ClaimFor = 10 * time.Minute
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, choices)
	claim := w.ClaimOf(w.Promise(3, 1, w.Leg(rulestest.Quay, 1, 0, 1)))
	successor.EndBlocksUntil(successor.Config.Succession.ClaimsUntil - 1)
	for _, want := range []error{nil, refusal.ClaimExpired} {
		if _, err := successor.Check(claim, successor.Store); !errors.Is(err, want) {
			t.Errorf("after block %d the claim gets %v", successor.Height, err)
		}
		successor.EndBlock()
	}
}
