package admission

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

func TestASuretyOwesABundlesPenaltyOnlyUntilItsVerdict(t *testing.T) {
	r := newRig(t)
	r.status.Chains[ferrow].Surety = uint256.NewInt(1e18)
	r.sendStatus()
	p := r.promised(spend{from: 1}, spend{chain: quay, from: 1})
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Voids: []promise.Position{0}})
	r.save(0)
	r.restart()
	r.sendStatus()
	if owed := r.chains[ferrow].Budget.Surety.Owed; owed != p.Penalty {
		t.Errorf("before the verdict, the surety owes %s", &owed)
	}
	r.finalize(quay, protocol.Inclusion{Block: 5, End: 1})
	if owed := r.chains[ferrow].Budget.Surety.Owed; !owed.IsZero() {
		t.Errorf("after the verdict, the surety owes %s", &owed)
	}
}
