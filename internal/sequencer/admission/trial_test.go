package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G61.
func TestATrialHoldsOnlyWhileNoWatchedLegHasComeSince(t *testing.T) {
	const pool, other, token = 7, 8, 9
	for name, c := range map[string]struct {
		since   []byte // the recipients of the legs after the trial
		watches protocol.Watch
		after   protocol.Cursor
		block   promise.BlockNumber
		want    refusal.Reason
	}{
		"nothing has come":            {nil, protocol.WatchAll, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.None},
		"a leg for another recipient": {[]byte{other}, protocol.WatchRecipients, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.None},
		"any leg":                     {[]byte{other}, protocol.WatchAll, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.Contended},
		"a leg for the same":          {[]byte{other, pool}, protocol.WatchRecipients, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.Contended},
		"the same, unwatched":         {[]byte{pool}, protocol.WatchNone, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.None},
		"another block, unwatched":    {nil, protocol.WatchNone, protocol.Cursor{Block: 5, Next: 1}, 6, refusal.Contended},
		"a leg that names a contract": {[]byte{other, token}, protocol.WatchContracts, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.Contended},
		"that leg, unwatched":         {[]byte{token}, protocol.WatchRecipients, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.None},
		"a leg that names none":       {[]byte{other}, protocol.WatchContracts, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.None},
		"one in a later block":        {nil, protocol.WatchRecipients, protocol.Cursor{Block: 4}, 5, refusal.Contended},
		"too many to look at":         {make([]byte, maxLegsAfterTrial+1), protocol.WatchRecipients, protocol.Cursor{Block: 5, Next: 1}, 5, refusal.Contended},
		"another block":               {nil, protocol.WatchRecipients, protocol.Cursor{Block: 5, Next: 1}, 6, refusal.Contended},
		"legs that the book lacks":    {nil, protocol.WatchRecipients, protocol.Cursor{Block: 5, Next: 2}, 5, refusal.Contended},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].GasLimit = 1e8 })
			for nonce, to := range append([]byte{pool}, c.since...) {
				r.promised(spend{from: 1, to: to, nonce: uint64(nonce)})
			}
			r.promised(spend{chain: quay, from: 1, to: pool})
			request := r.request(spend{from: 2, to: pool}, spend{chain: quay, from: 2, to: other})
			tried := protocol.TriedChain{ChainID: r.genesis.Chains[ferrow].ChainID, After: c.after, Block: c.block, Contracts: []common.Address{{0xee, 0xee}, {token}}}
			request.Trial = &protocol.Trial{Watches: c.watches, Chains: []protocol.TriedChain{tried}}
			if c.want == refusal.None {
				if d := r.ask(request); d.Batch == nil {
					t.Fatalf("refused: %v", d.Refusal)
				}
			} else if d := r.refused(c.want, request); d.Number != 5 || d.Chain != ferrow {
				t.Errorf("the refusal names block %d of chain %d", d.Number, d.Chain)
			}
		})
	}
}

func TestAFailedTrialHidesNeitherAnEarlierPromiseNorAnotherRefusal(t *testing.T) {
	r := newRig(t)
	failed := func(s spend) *protocol.Request {
		request := r.request(s)
		request.Trial = &protocol.Trial{HasFailed: true}
		return request
	}
	r.refused(refusal.WouldRevert, failed(spend{from: 1}))
	r.refused(refusal.NonceTooHigh, failed(spend{from: 1, nonce: 1}))
	first := r.promised(spend{from: 1})
	if d := r.ask(failed(spend{from: 1})); d.Batch == nil || d.Sequence() != first.Sequence {
		t.Errorf("the repeat got %+v", d)
	}
}

// tried gives a request a trial on an empty block 5 of Ferrow, which watches no leg.
func (w *walletRig) tried(r *protocol.Request) *protocol.Request {
	r.Trial = &protocol.Trial{Watches: protocol.WatchNone, Chains: []protocol.TriedChain{
		{ChainID: w.genesis.Chains[ferrow].ChainID, After: protocol.Cursor{Block: 5}, Block: 5},
	}}
	return r
}

// Guarantees: G12, G61.
func TestATriedRequestWaitsAsAnyOtherAndNoTrialOutlastsTheWait(t *testing.T) {
	w := newWalletRig(t)
	failed := w.fromBlock(6, spend{from: 2})
	failed.Trial = &protocol.Trial{HasFailed: true}
	w.send(w.fromBlock(6, nonce(0)), w.tried(w.fromBlock(0, rival(0))), w.tried(w.fromBlock(0, nonce(1))), failed)
	w.expect("waits waits waits waits")
	w.windows[ferrow].First = 6
	w.pass(0)
	w.expect("6.0 nonce_too_low contended contended")
	if w.outcomes[3].Number != 6 {
		t.Errorf("the next trial is to be in block %d", w.outcomes[3].Number)
	}
	w.pass(protocol.MaxWaitMs(w.genesis) + protocol.MaxTrialsAfterWaitMs)
	w.expectAnEmptyRoom()
}

// Guarantees: G12.
func TestRequestsWaitInTheBookBehindTheNextAttemptOfATriedOne(t *testing.T) {
	const slowTrialMs = 3500
	attempt := func(w *walletRig, trial protocol.Trial) {
		next := *w.sent[0]
		next.Origin, next.Trial = protocol.Origin{}, &trial
		w.send(&next)
	}
	in := func(w *walletRig, block promise.BlockNumber) protocol.Trial {
		return protocol.Trial{Chains: []protocol.TriedChain{{ChainID: w.genesis.Chains[ferrow].ChainID, After: protocol.Cursor{Block: 6}, Block: block}}}
	}
	for want, event := range map[string]func(*walletRig){
		"contended 6.1 6.0": func(w *walletRig) { attempt(w, in(w, 6)) },
		"contended 6.1 contended 6.0": func(w *walletRig) {
			w.pass(slowTrialMs)
			attempt(w, in(w, 5))
			w.pass(slowTrialMs)
			attempt(w, in(w, 6))
		},
		"contended 6.1 6.0 6.2": func(w *walletRig) {
			w.play(Entry{ElapsedMs: slowTrialMs, ReviewsWaiting: true, Restarting: []uint8{ferrow}}, nil)
			w.pass(slowTrialMs)
			attempt(w, in(w, 6))
			w.pass(0)
			w.send(w.fromBlock(0, nonce(2)))
		},
		"contended waits":                       func(w *walletRig) { w.send(w.sent[0], w.sent[1]) },
		"contended nonce_too_high would_revert": func(w *walletRig) { attempt(w, protocol.Trial{HasFailed: true, IsLast: true}) },
		"contended nonce_too_high contended": func(w *walletRig) {
			last := in(w, 5)
			last.IsLast = true
			attempt(w, last)
		},
		"contended 6.1 would_revert 6.0": func(w *walletRig) {
			attempt(w, protocol.Trial{HasFailed: true}) // It could not be made.
			w.pass(slowTrialMs)
			attempt(w, in(w, 6))
		},
		"contended unavailable 6.0": func(w *walletRig) {
			w.pass(protocol.MaxWaitMs(w.genesis))
			attempt(w, in(w, 6))
		},
		"contended nonce_too_low 6.1 6.0": func(w *walletRig) {
			w.send(w.fromBlock(0, dearer(rival(1))))
			attempt(w, in(w, 6))
		},
	} {
		w := newWalletRig(t)
		first := w.fromBlock(6, nonce(0))
		first.Trial = new(in(w, 6)) // It would hold, but is older than the wait.
		w.send(first, w.fromBlock(0, nonce(1)))
		w.windows[ferrow].First = 6
		w.pass(0)
		w.expect("contended waits")
		w.refused(refusal.Unavailable, &protocol.Request{Kind: protocol.KindReceipt, ID: w.sent[1].DeriveID()})
		event(w)
		w.pass(0)
		w.expect(want)
	}
}

func TestATriedRequestThatACreditCoversIsNotToldThatItLacksFunds(t *testing.T) {
	w := newWalletRig(t)
	w.credit()
	mayNotWait := w.tried(w.call(onCredit))
	mayNotWait.MayWait, mayNotWait.MayWaitForGap = false, false
	w.send(mayNotWait, w.fromBlock(1000, onCredit), w.tried(w.call(onCredit)))
	w.expect("unavailable too_early waits")
}
