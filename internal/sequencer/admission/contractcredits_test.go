package admission

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// newRigWithSealedCalls returns a rig in which blocks 5 and 6 have called contracts, and are sealed. Block 4 is final.
func newRigWithSealedCalls(t *testing.T) *walletRig {
	w := &walletRig{rig: newEVMRig(t)}
	w.finalize(ferrow, protocol.Inclusion{Block: 4})
	for nonce := range uint64(2) {
		w.promised(spend{from: 1, nonce: nonce, gas: 50_000})
		w.windows[ferrow].First++
	}
	w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, 6))
	return w
}

// reportCredits passes on Ferrow's word that accounts 3, 4 and so on have got these amounts.
func (w *walletRig) reportCredits(after, through promise.BlockNumber, amounts ...*uint256.Int) {
	var sums evm.Credits
	for i, amount := range amounts {
		sums = sums.Append(common.Address{3 + byte(i)}, amount)
	}
	w.windows[ferrow].Credited = protocol.Credited{After: after, Through: through, Sums: string(sums)}
	w.pass(0)
}

func TestASenderThatNoContractHasPaidIsRefusedBeforeTheBlocksAreFinal(t *testing.T) {
	const cost = 21_000 * gwei
	w := newRigWithSealedCalls(t)
	free := new(uint256.Int)
	w.send(w.call(spend{from: 3, value: free}), w.call(spend{from: 4, value: free}), w.call(spend{from: 5}), w.call(spend{from: 5, to: 7}))
	w.expect("waits waits waits waits")
	if asked := w.SendersAwaitingCredits(ferrow); !slices.Equal(asked, []common.Address{{3}, {4}, {5}}) || w.SendersAwaitingCredits(quay) != nil {
		t.Fatalf("the chain is asked about %v", asked)
	}
	w.reportCredits(4, 6, uint256.NewInt(cost), uint256.NewInt(cost-1))
	w.expect("waits insufficient_funds waits waits")
	w.reportCredits(4, 7, uint256.NewInt(cost), free, free)
	w.expect("waits insufficient_funds insufficient_funds insufficient_funds")
	if asked := w.SendersAwaitingCredits(ferrow); asked != nil {
		t.Fatalf("the chain is still asked about %v", asked)
	}
	w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Credits: evm.Credits(nil).Append(common.Address{3}, genesis.Ether(1))})
	w.pass(0)
	w.expect("7.0 insufficient_funds insufficient_funds insufficient_funds")
}

func TestAReportThatLeavesOutABlockEndsNoWait(t *testing.T) {
	for _, blocks := range [][2]promise.BlockNumber{{4, 5}, {5, 6}} {
		w := newRigWithSealedCalls(t)
		w.send(w.call(spend{from: 3}))
		w.reportCredits(blocks[0], blocks[1], new(uint256.Int))
		w.expect("waits")
		w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
		w.finalize(ferrow, protocol.Inclusion{Block: 6, End: 1})
		w.pass(0)
		w.expect("insufficient_funds")
	}
}

func TestARequestWaitsForAPayoutAndAContractsPaymentThatItNeedsTogether(t *testing.T) {
	w := newRigWithSealedCalls(t)
	w.status.Chains[ferrow].Arriving = string(oneEtherFor(3))
	w.sendStatus()
	w.send(w.call(spend{from: 3, value: uint256.NewInt(1.5e18)}), w.call(spend{from: 4, value: uint256.NewInt(1.5e18)}))
	w.reportCredits(4, 6, genesis.Ether(1), genesis.Ether(1))
	w.expect("waits insufficient_funds")
	w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Credits: oneEtherFor(3)})
	w.status.Chains[ferrow].Arriving = ""
	w.finalize(ferrow, protocol.Inclusion{Block: 6, End: 1, Credits: oneEtherFor(3)})
	w.pass(0)
	w.expect("7.0 insufficient_funds")
}

// Guarantees: G30.
func TestUnderTheRulesOfRelease6NobodyWaitsForAChainsReport(t *testing.T) {
	w := newRigWithSealedCalls(t)
	w.Rules, w.rules = Rules11, Rules11
	w.send(w.call(spend{from: 3}))
	w.expect("waits")
	if asked := w.SendersAwaitingCredits(ferrow); asked != nil || w.waiting.all[0].Cause.State != forFinality {
		t.Errorf("the request waits for %+v, which release 6 does not know", w.waiting.all[0].Cause)
	}
}

// Guarantees: G41.
func TestARequestWithoutFundsHoldsUpNoneThatUsesItsNonceAgain(t *testing.T) {
	w := newRigWithSealedCalls(t)
	w.send(w.call(spend{from: 1, nonce: 2, value: genesis.Ether(1e6)}), w.call(spend{from: 1, nonce: 2}), w.call(spend{from: 1, nonce: 3}))
	w.pass(0)
	w.expect("nonce_too_low 7.0 7.1")

	w = newRigWithSealedCalls(t)
	w.send(w.call(spend{from: 1, nonce: 2, value: genesis.Ether(1e6)}), w.call(spend{from: 1, nonce: 3}))
	w.pass(0)
	w.expect("waits waits") // This one counts on it.
}
