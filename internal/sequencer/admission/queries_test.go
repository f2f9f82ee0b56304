package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestPendingNeverCountsALegThatMayHaveMissed(t *testing.T) {
	w := newWalletRig(t)
	nonceOf := func(a byte) *protocol.Request {
		return &protocol.Request{Kind: protocol.KindNonce, Sender: common.Address{a}}
	}
	balanceOf := func(a byte) *protocol.Request {
		return &protocol.Request{Kind: protocol.KindBalance, Sender: common.Address{a}}
	}
	expect := func(a byte, nonce, balance uint64) {
		t.Helper()
		n, b := w.ask(nonceOf(a)), w.ask(balanceOf(a))
		if n.Refusal != refusal.None || b.Refusal != refusal.None || n.Number != nonce || b.Amount.Uint64() != balance {
			t.Fatalf("account %d has %+v and %+v, want %d and %d", a, n, b, nonce, balance)
		}
	}
	const fee = 21_000 * gwei
	for _, from := range []byte{1, 3, 5} {
		w.promised(spend{from: from, to: from + 1, value: uint256.NewInt(100)})
	}
	// Block 5 is due. The chain first lacks its last leg, and then also one that it had acknowledged.
	for _, held := range []byte{2, 1} {
		w.windows[ferrow].Due, w.windows[ferrow].Held = 5, []protocol.Cursor{{Block: 5, Next: promise.Position(held)}}
		sender := 2*held + 1
		w.refused(refusal.SenderRecovering, nonceOf(sender))
		w.refused(refusal.SenderRecovering, balanceOf(sender))
		w.refused(refusal.Unavailable, balanceOf(sender+1))
		expect(1, 1, 1e18-100-fee)
		expect(2, 0, 1e18+100)
	}
	w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	expect(1, 1, 1e18-100-fee)
	expect(2, 0, 1e18+100)
	for a := byte(3); a <= 6; a++ {
		expect(a, 0, 1e18)
	}
}

func TestALookUpDoesNotDenyARequestThatWaits(t *testing.T) {
	w := newWalletRig(t)
	finalize := w.credit()
	bundle, gap := w.call(onCredit, spend{chain: quay, from: 2}), w.call(spend{from: 3, nonce: 1})
	lookUp := func(anySalt bool, hashes ...common.Hash) *protocol.Request {
		return &protocol.Request{Kind: protocol.KindReceipt, ID: promise.RequestID(hashes, common.Hash{}), AnySalt: anySalt}
	}
	byID := lookUp(false, bundle.Txs[0].Hash, bundle.Txs[1].Hash)
	w.send(bundle, gap)
	w.expect("waits waits")
	w.refused(refusal.Unavailable, byID)
	w.refused(refusal.Unavailable, lookUp(true, bundle.Txs[1].Hash))
	w.refused(refusal.Unavailable, lookUp(true, gap.Txs[0].Hash))
	finalize()
	w.pass(protocol.GapWaitMs)
	if w.ask(byID).Batch == nil {
		t.Fatal("the bundle's receipt is not found")
	}
	if d := w.ask(lookUp(true, gap.Txs[0].Hash)); d.Batch != nil || d.Refusal != refusal.None {
		t.Fatalf("a refused transaction gives %+v", d)
	}
}

func TestAWaitingRepeatIsNotAnsweredWithAPromiseThatItMayReplace(t *testing.T) {
	w := newWalletRig(t)
	first := w.call(spend{from: 1})
	w.send(first)
	w.finalize(ferrow, protocol.Inclusion{Block: 5})
	w.windows[ferrow].First = 6
	w.pass(retryWindowMs + 500)
	repeat := *first
	repeat.Origin, repeat.Blocks = protocol.Origin{}, []protocol.BlockRange{{ChainID: w.genesis.Chains[ferrow].ChainID, Min: 7}}
	if w.send(&repeat); w.String() != "5.0 waits" {
		t.Fatalf("the outcomes are %s", w)
	}
	w.refused(refusal.Unavailable, &protocol.Request{Kind: protocol.KindReceipt, ID: first.DeriveID()})
	w.windows[ferrow].First = 7
	if w.pass(0); w.String() != "5.0 7.0" {
		t.Errorf("the outcomes are %s", w)
	}
}

func TestARefusalSaysWhatTheBookKnowsOfItsNonces(t *testing.T) {
	w := newWalletRig(t)
	expect := func(want protocol.Nonces, s spend) {
		t.Helper()
		if d := w.ask(w.request(s)); d.Nonces != want {
			t.Errorf("the decision is %+v", d)
		}
	}
	w.promised(spend{from: 1})
	expect(protocol.NoncesFree, spend{from: 1, nonce: 2})
	expect(protocol.NoncesTaken, spend{from: 1, to: 3})
	w.windows[ferrow].Due = 5
	expect(protocol.NoncesUnsettled, spend{from: 1, to: 3})
}

func TestARefusalSaysIfAFinalBlockHasUsedItsNonceWhileTheNextIsInDoubt(t *testing.T) {
	w := newWalletRig(t)
	w.promised(nonce(0))
	w.windows[ferrow].First = 6
	w.promised(nonce(1))
	w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
	w.windows[ferrow].First, w.windows[ferrow].Due = 7, 6
	for n, isSpent := range []bool{true, false} {
		if d := w.ask(w.request(rival(uint64(n)))); d.Nonces != protocol.NoncesUnsettled || d.IsSpent != isSpent {
			t.Errorf("for nonce %d, the decision is %+v", n, d)
		}
	}
	if d := w.ask(&protocol.Request{Kind: protocol.KindNonce, Chain: ferrow, Sender: common.Address{1}}); d.Number != 2 || d.FinalNonce != 1 {
		t.Errorf("a nonce query gets %+v", d)
	}
}

func TestASavedBundleThatWaitsIsNotRefusedForItsLostTerms(t *testing.T) {
	w := newWalletRig(t)
	swap := w.fromBlock(6, nonce(0), spend{chain: quay, from: 2})
	bind(swap, 0, 1)
	saved, alone := *swap, *swap
	saved.Blocks, alone.Txs = nil, swap.Txs[:1]
	if w.send(swap, &saved, &alone); w.String() != "waits unavailable bundle_required" {
		t.Errorf("the outcomes are %s", w)
	}
}
