package admission

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestBlocksAheadCountFromTheArrivalAtTheGateway(t *testing.T) {
	r := newRig(t)
	late := r.request(spend{from: 1})
	late.MaxBlocksAhead, late.ClosedUntilMs = 1, uint64(r.genesis.SealMs(ferrow, 3)) // Block 4 was open, and now 5 is.
	r.refused(refusal.Unavailable, late)
	late.MaxBlocksAhead = 2
	r.at(promiseOf(r.ask(late)).Legs[0], 5, 0)
}

func TestARequestWithAFirstBlockKeepsItsLastWhileItWaits(t *testing.T) {
	w := newWalletRig(t)
	finalize := w.credit()
	request := w.call(onCredit)
	request.MaxBlocksAhead, request.Blocks = 1, []protocol.BlockRange{{ChainID: w.genesis.Chains[ferrow].ChainID, Min: 6}}
	w.send(request)
	w.expect("waits")
	w.windows[ferrow].First = 7
	finalize()
	w.expect("unavailable")
}

func TestABundleGetsItsQuotedBlocksThoughOneLegSpills(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 9, gas: 30_000})
	bundle := func(gas uint64) *protocol.Request {
		request := r.request(spend{from: 1, gas: gas}, spend{chain: quay, from: 1})
		request.Blocks = []protocol.BlockRange{
			{ChainID: r.genesis.Chains[ferrow].ChainID, Min: 6, Max: 6}, {ChainID: r.genesis.Chains[quay].ChainID, Min: 5, Max: 5},
		}
		return request
	}
	r.refused(refusal.TooEarly, bundle(21_000)) // A leg that fits block 5 must not close it.
	legs := promiseOf(r.ask(bundle(70_000))).Legs
	r.at(legs[0], 6, 0)
	r.at(legs[1], 5, 0)
}

func TestAMinimumPenaltyOfZeroMakesThePenaltyACap(t *testing.T) {
	r := newRig(t)
	request := r.request(spend{from: 1})
	request.Penalty = *uint256.NewInt(1e17)
	r.refused(refusal.PenaltyTooLow, request)
	request.TakesAnyPenalty = true
	if d := r.ask(request); d.Batch == nil {
		t.Fatal(d.Refusal)
	}
}

func TestARequestGoesOnWaitingWhileItsChainRestarts(t *testing.T) {
	for comesBack, want := range map[bool]string{true: "6.0", false: "chain_lagging"} {
		w := newWalletRig(t)
		finalize := w.credit()
		w.send(w.call(onCredit))
		w.windows[ferrow].First = 0
		w.play(Entry{ElapsedMs: 500, ReviewsWaiting: true, Restarting: []uint8{ferrow}}, nil)
		w.expect("waits")
		if comesBack {
			w.windows[ferrow].First = 6
		}
		finalize()
		w.expect(want)
	}
}

func TestALargePenaltyGoesOnWaitingWhileItsChainRestarts(t *testing.T) {
	w := newWalletRig(t)
	request := w.call(spend{from: 1, price: 5000 * gwei})
	request.Penalty, request.Blocks = *uint256.NewInt(1e18), []protocol.BlockRange{{ChainID: w.genesis.Chains[ferrow].ChainID, Min: 6}}
	w.send(request)
	w.windows[ferrow].First, w.windows[ferrow].Healthy = 6, false
	w.play(Entry{ElapsedMs: 500, ReviewsWaiting: true, Restarting: []uint8{ferrow}}, nil)
	w.expect("waits")
	w.windows[ferrow].Healthy = true
	w.pass(500)
	w.expect("6.0")
}

func TestALegThatSpillsDoesNotWaitBeyondItsExpiry(t *testing.T) {
	r := newRig(t)
	r.promised(spend{from: 9, gas: 30_000})
	request := r.request(spend{from: 1, gas: 70_000})
	request.Blocks = []protocol.BlockRange{{ChainID: r.genesis.Chains[ferrow].ChainID, Min: 6}}
	r.refused(refusal.TooEarly, request)
	request.ExpiresAtMs = uint64(r.genesis.SealMs(ferrow, 5) - 1000)
	if d := r.ask(request); d.Batch == nil {
		t.Error(d.Refusal)
	}
}

func TestARequestWaitsForTheNextBlockOfASlowChain(t *testing.T) {
	askForNextBlock := func(slotMs int64) error {
		w := &walletRig{rig: newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].SlotMs = slotMs })}
		open := w.windows[ferrow].First
		w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, open-1))
		request := w.call(spend{from: 1})
		request.Blocks = []protocol.BlockRange{{ChainID: w.genesis.Chains[ferrow].ChainID, Min: open + 1}}
		if w.send(request); w.outcomes[0].WaitMs > 0 {
			return nil
		}
		return errorOf(w.outcomes[0])
	}
	if err := askForNextBlock(6000); err != nil {
		t.Fatalf("with slots of 6 s: %v", err)
	}
	knownbug.Expect(t, 1372, func() error { return askForNextBlock(12_000) })
}
