package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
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

// Guarantees: G52.
func TestAJoinedChainsSuretyIsNotSoldAgainBeforeABundlesVerdict(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].BroughtRoot = common.Hash{1} })
	pledged := uint256.NewInt(2 * plainPenalty)
	finalize := func(chain int) {
		status := &protocol.SettlementStatus{Height: r.status.Height + 1, Escrow: r.status.Escrow, Recorded: r.NextSequence - 1}
		for i, c := range r.status.Chains {
			status.Chains = append(status.Chains, protocol.ChainFinality{Final: c.Final})
			if i == chain {
				status.Chains[i].Final, status.Chains[i].Inclusions = 5, []protocol.Inclusion{{Block: 5, End: 1, FinalAt: status.Height}}
			}
		}
		status.Chains[ferrow].Surety = pledged
		r.status = *r.StatusForLog(status)
		r.sendStatus()
	}
	finalize(-1)
	r.promised(spend{from: 1}, spend{chain: quay, from: 1})
	finalize(ferrow)
	r.refused(refusal.ExposureLimit, r.request(spend{from: 2}))
	r.save(0)
	r.restart()
	finalize(-1)
	r.refused(refusal.ExposureLimit, r.request(spend{from: 2}))
	finalize(quay)
	r.promised(spend{from: 2})
}
