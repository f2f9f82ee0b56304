package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// changeChains logs a changed list of chains.
func (r *rig) changeChains(change func([]genesis.Chain) []genesis.Chain) {
	registry := &genesis.Registry{Version: r.genesis.RegistryVersion + 1, Chains: change(slices.Clone(r.genesis.Chains))}
	r.genesis = r.genesis.With(registry)
	r.apply(Entry{Registry: registry})
}

// restartFromGenesis saves the book, and restores it in a process that knows only the genesis's chains.
func (r *rig) restartFromGenesis() {
	r.Helper()
	before, latest := r.Fingerprint(), r.genesis
	r.save(0)
	r.genesis = latest.Founding()
	r.restart()
	r.genesis = latest
	if r.Fingerprint() != before {
		r.Fatal("a restart has changed the book")
	}
}

func TestAChainJoinsGetsALowerGasLimitAndLeavesWithOpenLegs(t *testing.T) {
	const third = 2
	r := newRig(t)
	r.changeChains(func(chains []genesis.Chain) []genesis.Chain {
		return append(chains, genesis.Chain{Name: "third", ChainID: 77, GasLimit: 90_000, BaseFee: 1e8, SlotMs: 250})
	})
	r.refused(refusal.ChainLagging, r.request(spend{chain: third, from: 1}))
	r.windows = append(r.windows, BlockWindow{First: 9, SealHeight: 3, Healthy: true})
	bundle := r.request(spend{chain: third, from: 1}, spend{chain: ferrow, from: 1})
	first := promiseOf(r.ask(bundle))
	r.at(first.Legs[0], 9, 0)
	r.at(r.promised(spend{chain: third, from: 2}).Legs[0], 9, 1)

	r.changeChains(func(chains []genesis.Chain) []genesis.Chain {
		lowered, err := r.genesis.SetChain(third, 30_000, chains[third].FeeRecipient, 1)
		if err != nil {
			t.Fatal(err)
		}
		return lowered.Chains
	})
	r.restartFromGenesis()
	r.at(r.promised(spend{chain: third, from: 3}).Legs[0], 10, 0)

	r.changeChains(func(chains []genesis.Chain) []genesis.Chain { chains[third].ClosedAt = 2; return chains })
	r.refused(refusal.UnknownChain, r.request(spend{chain: third, from: 4}))
	if repeat := r.ask(bundle); repeat.Batch == nil || repeat.Sequence() != first.Sequence {
		t.Errorf("a repeat on the closed chain got %+v", repeat)
	}
	if r.Legs(third, protocol.Cursor{}, 1<<20) == nil {
		t.Error("the closed chain gets no legs")
	}

	r.status.Chains = append(r.status.Chains, ChainFinality{})
	r.changeChains(func(chains []genesis.Chain) []genesis.Chain { chains[third].RemovedAt = 50; return chains })
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	if reserved := r.Reserved(); reserved.IsZero() {
		t.Error("the penalties were released before the status that shows their payment")
	}
	r.status.Height = 50
	r.sendStatus()
	r.restartFromGenesis()
	if reserved := r.Reserved(); !reserved.IsZero() || len(r.store.Reader().Entries) > 0 {
		t.Errorf("%v wei are reserved, and the checkpoint needs the entries %v", &reserved, r.store.Reader().Entries)
	}
}

func TestChangedWindowsAloneGiveTheSameBookAsAllWindows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	full, sparse := newRig(t), newRig(t)
	for step := range 400 {
		before := slices.Clone(full.windows)
		switch w := &full.windows[random.IntN(2)]; random.IntN(8) {
		case 0:
			w.First, w.Due, w.SealHeight = w.First+1, w.First-1, w.SealHeight+2
		case 1:
			w.Healthy = !w.Healthy
		}
		sparse.windows = BlockWindows(full.windows).ChangesSince(before)
		request := full.request(spend{chain: random.IntN(2), from: byte(step), price: []uint64{gwei, 500 * gwei}[step%2]})
		entry := Entry{ElapsedMs: uint64(random.IntN(2)), Frames: [][]byte{protocol.AppendRequest(nil, request)}}
		full.apply(entry)
		sparse.apply(entry)
		if step%37 == 0 {
			sparse.restartFromGenesis()
		}
		if full.Fingerprint() != sparse.Fingerprint() {
			t.Fatalf("the books differ after step %d", step)
		}
	}
	if full.NextSequence < 50 {
		t.Errorf("only %d promises were made", full.NextSequence-1)
	}
}

func TestEachChainsOwnSlotSetsItsDeadlinesAndHowFarAheadItIsPromised(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].SlotMs, g.Chains[quay].SlotMs = 250, 12_000 })
	fill := func(from byte, blocksAhead uint64, chains ...int) *protocol.Request {
		var spends []spend
		for _, chain := range chains {
			spends = append(spends, spend{chain: chain, from: from, gas: 90_000})
		}
		request := r.request(spends...)
		request.MaxBlocksAhead = blocksAhead
		return request
	}
	grace := r.genesis.GraceBlocks
	for i, sealHeight := range []uint64{11, 23} { // The slow leg sets a bundle's deadline.
		if p := promiseOf(r.ask(fill(byte(i), 0, ferrow, quay))); p.Deadline != sealHeight+grace {
			t.Errorf("bundle %d has the deadline %d", i, p.Deadline)
		}
	}
	r.refused(refusal.BlockFull, fill(2, genesis.MaxBlocksAhead, quay))
	for i, sealHeight := range []uint64{11, 11, 11, 12, 12, 12} {
		if p := promiseOf(r.ask(fill(byte(2+i), 0, ferrow))); p.Deadline != sealHeight+grace {
			t.Errorf("block %d has the deadline %d", p.Legs[0].BlockNumber, p.Deadline)
		}
		r.refused(refusal.BlockFull, fill(9, genesis.DefaultBlocksAhead, ferrow))
	}
	r.refused(refusal.BlockFull, fill(9, 0, ferrow))
}

func TestTheBookForgetsTheAccountsOfAChainThatHasLeft(t *testing.T) {
	r := newRig(t)
	paid := r.request(spend{chain: quay, from: 1})
	first := promiseOf(r.ask(paid))
	r.finalize(quay, protocol.Inclusion{Block: 5, End: 1})
	r.restartFromGenesis()
	if r.Accounts() != 1 {
		t.Fatalf("the book has %d accounts", r.Accounts())
	}
	r.changeChains(func(chains []genesis.Chain) []genesis.Chain {
		chains[quay].ClosedAt, chains[quay].RemovedAt = 1, 3
		return chains
	})
	r.status.Height = 3
	r.sendStatus()
	resent := *paid
	resent.Salt[0]++
	r.refused(refusal.NonceTooLow, &resent)
	r.status.Height += retryWindowMs / uint64(r.genesis.SettlementBlockMs)
	r.sendStatus()
	r.promised(spend{from: 2}) // This account takes the row of the forgotten one.
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	r.restartFromGenesis()
	if r.Accounts() != 1 {
		t.Errorf("the book has %d accounts", r.Accounts())
	}
	r.refused(refusal.UnknownChain, &protocol.Request{Kind: protocol.KindNonce, Chain: quay, Sender: paid.Txs[0].From})
	r.refused(refusal.Pruned, &resent) // UnknownChain would deny the payment.
	resent.Blocks = []protocol.BlockRange{{ChainID: paid.Txs[0].ChainID, Max: 1}}
	r.refused(refusal.Pruned, &resent)
	resent.Blocks, resent.ExpiresAtMs = nil, 1 // A forgotten chain has no closed block, so only a time can pass.
	if d := r.ask(&resent); d.Refusal != refusal.Pruned || r.ExpiredMs != resent.ExpiresAtMs {
		t.Errorf("an expired resend gets %s, and requests have expired up to %d", d.Refusal.String(), r.ExpiredMs)
	}
	if repeat := r.ask(paid); repeat.Batch == nil || repeat.Sequence() != first.Sequence {
		t.Errorf("a repeat got %+v", repeat)
	}
}

func TestASuccessorAsksNobodyToWaitForAChainThatHadLeft(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[quay].ClosedAt, g.Chains[quay].RemovedAt = 1e6, 1e6+2 })
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{9, 9}}}) // A successor begins so.
	r.save(0)
	r.restart()
	resent := r.request(spend{chain: quay, from: 1})
	r.refused(refusal.Pruned, resent)
	resent.Blocks = []protocol.BlockRange{{ChainID: r.genesis.Chains[quay].ChainID, Max: 1}}
	r.refused(refusal.Pruned, resent)
	r.refused(refusal.UnknownChain, &protocol.Request{Kind: protocol.KindNonce, Chain: quay, Sender: resent.Txs[0].From})
}
