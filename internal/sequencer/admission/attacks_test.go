package admission

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// These tests play the attacks that docs/security.md lists as not defended.

func TestAWatcherGainsNothingFromAnOutageThatItSeesFirst(t *testing.T) {
	r := newBudgetRig(t)
	knownbug.Expect(t, 41, func() error {
		// The chain has just frozen, and its block window does not show that yet.
		r.buyAll(largePrice, ferrow)
		r.windows[ferrow].Healthy = false
		r.buyAll(ordinaryPrice, ferrow)
		owed := r.Reserved()
		r.finalize(ferrow, protocol.Inclusion{Block: 5})
		if landed := r.chains[ferrow].accounts.Get(common.Address{1}).Nonce; landed == 0 && !owed.IsZero() {
			return fmt.Errorf("the watcher pays no fee, and is owed %s wei (G14)", owed.Dec())
		}
		return nil
	})
}

func TestASuggestedFeeStillAdmitsATransferAfterAnAttackerHasMoved(t *testing.T) {
	s := &stuffer{rig: newMarket(t), shape: spend{gas: bigGas}, legs: 1, oneRecipient: true}
	quoted := s.Slot(ferrow, &s.windows[ferrow]).SuggestedGasPrice
	knownbug.Expect(t, 42, func() error {
		spent := 0.0
		for s.Slot(ferrow, &s.windows[ferrow]).SuggestedGasPrice < 100*quoted {
			cost := s.buy(10e18 - spent)
			if cost == 0 {
				break
			}
			spent += cost
		}
		if d := s.ask(s.request(spend{from: 1, price: quoted})); d.Refusal == refusal.Underpriced {
			return fmt.Errorf("for %.2f ether, a transfer at the suggested fee is refused (G15)", spent/1e18)
		}
		return nil
	})
}

func TestRaisingTheSuggestedFeeCostsMoreThanItCostsWallets(t *testing.T) {
	r := newMarket(t)
	base := r.genesis.Chains[ferrow].BaseFee
	const halfAShare = 1e9 / 2
	r.promised(spend{from: 1, to: 9, gas: halfAShare, price: base})
	knownbug.Expect(t, 42, func() error {
		if suggested := r.Slot(ferrow, &r.windows[ferrow]).SuggestedGasPrice; suggested > 10*base {
			return fmt.Errorf("for %.2f ether, wallets are told to pay %d base fees (G15)",
				halfAShare*float64(base)/1e18, suggested/base)
		}
		return nil
	})
}
