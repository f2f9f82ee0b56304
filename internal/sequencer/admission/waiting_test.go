package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A walletRig is a rig with a gateway, whose requests may wait.
type walletRig struct {
	*rig
	sent        []*protocol.Request // by the number of the origin, less one
	outcomes    []Decision          // the latest of each
	timeOfDayMs uint64              // the least of each entry
	rules       Rules               // those of each entry, or 0 for the latest
}

func newWalletRig(t testing.TB) *walletRig {
	return &walletRig{rig: newRig(t, func(g *genesis.Genesis) {
		g.Chains[ferrow].GasLimit, g.Chains[quay].GasLimit = 1e9, 1e9
	})}
}

// call returns a request that may wait for anything, on the first connection of the first client.
func (w *walletRig) call(spends ...spend) *protocol.Request {
	r := w.request(spends...)
	r.MayWait, r.MayWaitForGap, r.MaxBlocksAhead = true, true, genesis.MaxBlocksAhead
	return r
}

// send puts requests in one frame. A request that was sent before is its gateway's copy.
func (w *walletRig) send(requests ...*protocol.Request) {
	var frame []byte
	var origins []protocol.Origin
	for _, r := range requests {
		if r.Origin.Number == 0 {
			w.sent, w.outcomes = append(w.sent, r), append(w.outcomes, Decision{})
			r.Origin = protocol.Origin{Run: 1, Number: uint64(len(w.sent))}
		}
		frame, origins = protocol.AppendRequest(frame, r), append(origins, r.Origin)
	}
	w.play(Entry{Frames: [][]byte{frame}}, origins)
}

func (w *walletRig) play(e Entry, origins []protocol.Origin) {
	e.Rules, e.Windows, e.TimeMs = w.rules, w.windows, max(e.TimeMs, w.timeOfDayMs)
	w.log = append(w.log, e.Encode())
	w.Apply(w.last(), w.decode(w.last().Index), func(decisions *Decisions) {
		if decisions.Waited != nil {
			origins = decisions.Waited
		}
		for i, d := range decisions.List {
			w.outcomes[origins[i].Number-1] = w.answer(decisions, d)
		}
	})
}

// pass lets time pass, and then adds the entries that a leader would for the waiting requests.
func (w *walletRig) pass(ms uint64) {
	for isReady := true; isReady; _, isReady = w.Waiting() {
		w.play(Entry{ElapsedMs: ms, ReviewsWaiting: true}, nil)
		ms = 0
	}
}

// String gives each request's outcome: "waits", a refusal, or the block and position of its first leg.
func (w *walletRig) String() string {
	var words []string
	for _, d := range w.outcomes {
		switch {
		case d.WaitMs > 0:
			words = append(words, "waits")
		case d.Batch == nil:
			words = append(words, d.Refusal.String())
		default:
			leg := promiseOf(d).Legs[0]
			words = append(words, fmt.Sprintf("%d.%d", leg.BlockNumber, leg.Position))
		}
	}
	return strings.Join(words, " ")
}

// expect checks the outcomes, and then restarts the book from a checkpoint.
func (w *walletRig) expect(want string) {
	w.Helper()
	if got := w.String(); got != want {
		w.Fatalf("got  %s\nwant %s", got, want)
	}
	w.expectRestartToChangeNothing()
}

func (w *walletRig) expectRestartToChangeNothing() {
	w.Helper()
	before := w.Fingerprint()
	w.save(0)
	w.restart()
	if w.Fingerprint() != before {
		w.Fatal("a restart has changed the book")
	}
}

// credit promises account 1 half an ether in block 5, with which it can afford onCredit, and closes that block.
func (w *walletRig) credit() (finalize func()) {
	w.promised(spend{from: 9, to: 1, value: uint256.NewInt(5e17)})
	w.windows[ferrow].First = 6
	return func() {
		w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1})
		w.pass(0)
	}
}

var onCredit = spend{from: 1, value: uint256.NewInt(12e17)}

func nonce(n uint64) spend { return spend{from: 1, nonce: n} }
func rival(n uint64) spend { return spend{from: 1, nonce: n, to: 7} }

func TestABundleStaysBehindATransactionThatWaitsForACredit(t *testing.T) {
	w := newWalletRig(t)
	finalize := w.credit()
	onQuay := spend{chain: quay, from: 2}
	w.send(w.call(onCredit), w.call(rival(0), onQuay), w.call(nonce(1), onQuay))
	w.send(w.call(spend{from: 3}), w.call(spend{chain: quay, from: 1})) // Other senders and chains pass.
	w.expect("waits waits waits 6.0 5.0")
	w.send(w.sent[:3]...) // The gateway sends its copies to a new leader.
	if count, _ := w.Waiting(); count != 3 {
		t.Fatalf("%d requests wait", count)
	}
	finalize()
	w.expect("6.1 nonce_too_low 6.2 6.0 5.0")
	w.send(w.sent...)
	w.expect("6.1 nonce_too_low 6.2 6.0 5.0")
}

func TestThePendingBalanceIsWhatARequestMaySpend(t *testing.T) {
	w := newWalletRig(t)
	finalize := w.credit()
	w.promised(spend{from: 1, value: uint256.NewInt(1e17)})
	const fee = 21_000 * gwei
	const pending = 1e18 + 5e17 - 1e17 - fee
	expectBalance := func(want uint64) {
		t.Helper()
		if got := w.ask(&protocol.Request{Kind: protocol.KindBalance, Sender: common.Address{1}}).Amount; got.Uint64() != want {
			t.Fatalf("the pending balance is %s, and not %d", got, want)
		}
	}
	expectBalance(pending)
	w.send(w.call(spend{from: 1, nonce: 1, value: uint256.NewInt(pending - fee + 1)}),
		w.call(spend{from: 1, nonce: 1, value: uint256.NewInt(pending - fee)}))
	finalize()
	expectBalance(0)
	w.expect("insufficient_funds 6.1")
}

func TestACreditThatDoesNotComeEndsTheWait(t *testing.T) {
	for want, event := range map[string]func(*walletRig){
		"insufficient_funds 6.0":      func(w *walletRig) { w.finalize(ferrow, protocol.Inclusion{Block: 5}) },
		"chain_lagging chain_lagging": func(w *walletRig) { w.windows[ferrow].First = 0 },
		"unavailable unavailable":     func(w *walletRig) { w.pass(protocol.MaxWaitMs(w.genesis)) },
	} {
		w := newWalletRig(t)
		w.credit()
		w.send(w.call(onCredit), w.call(rival(0)))
		event(w)
		w.pass(0)
		w.expect(want)
	}
}

func TestAnotherConnectionIsNotHeldUp(t *testing.T) {
	w := newWalletRig(t)
	w.credit()
	other := w.call(rival(0))
	other.Connection = 1
	w.send(w.call(onCredit), other)
	w.expect("nonce_too_low 6.0")
}

func TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(nonce(0)), w.call(nonce(2)), w.call(nonce(3), spend{chain: quay, from: 1}), w.call(rival(2)))
	w.expect("5.0 waits waits waits")
	w.send(w.call(nonce(1)), w.call(rival(3)), w.call(nonce(4)))
	w.expect("5.0 5.2 5.3 nonce_too_low 5.1 nonce_too_low 5.4")
}

func TestAGapIsAwaitedForThreeSecondsOrWhileAnEarlierNonceWaits(t *testing.T) {
	w := newWalletRig(t)
	finalize := w.credit()
	next, impatient := w.call(nonce(1)), w.call(spend{from: 3, nonce: 1})
	next.Connection, impatient.MayWaitForGap = 1, false
	w.send(w.call(onCredit), next, w.call(spend{from: 2, nonce: 1}), impatient,
		w.call(spend{from: 4}, spend{from: 4, nonce: 2}))
	w.pass(protocol.GapWaitMs - 1)
	w.expect("waits waits waits nonce_too_high nonce_too_high")
	w.pass(1)
	w.expect("waits waits nonce_too_high nonce_too_high nonce_too_high")
	finalize()
	w.send(w.sent[2]) // The copy of a request does not wait a second time.
	w.expect("6.0 6.1 nonce_too_high nonce_too_high nonce_too_high")
}

func TestAThousandNoncesInReverseAreAllPromised(t *testing.T) {
	w := newWalletRig(t)
	for n := range uint64(1000) {
		w.send(w.call(nonce(999 - n)))
	}
	w.expectRestartToChangeNothing()
	w.pass(0)
	if w.NextSequence != 1001 {
		t.Fatalf("the outcomes are %s", w)
	}
}

func TestAClientGetsAtMostHalfOfWhatIsLeftOfTheWaitingRoom(t *testing.T) {
	for data, want := range map[int][]int{0: {4096, 2048, 1024}, 100_000: {83, 42, 21}} {
		w := newWalletRig(t)
		template := w.call(spend{from: 1, nonce: 1, data: data})
		for client, places := range want {
			before, _ := w.Waiting()
			var flood []*protocol.Request
			for range places + 5 {
				flood = append(flood, new(*template))
				flood[len(flood)-1].Client = uint32(client)
			}
			w.send(flood...)
			if after, _ := w.Waiting(); after-before != places || !strings.HasSuffix(w.String(), "nonce_too_high") {
				t.Fatalf("with %d bytes of data, client %d has %d places", data, client, after-before)
			}
		}
		w.pass(protocol.GapWaitMs)
		w.expectAnEmptyRoom()
	}
}

func (w *walletRig) expectAnEmptyRoom() {
	w.Helper()
	room := &w.waiting
	left := len(room.all) + len(room.byOrigin) + len(room.gaps) + len(room.lines) + len(room.lined) + len(room.ready) +
		len(room.byClient) + len(room.byNonce) + room.total.requests + room.total.bytes
	if left > 0 || strings.Contains(w.String(), "waits") {
		w.Fatalf("the waiting room has %+v, and the outcomes are %.200s", room, w)
	}
}

func TestARequestWaitsForItsBlockAndClosesNoEarlierOne(t *testing.T) {
	w := newWalletRig(t)
	in := func(first, last promise.BlockNumber, s spend) *protocol.Request {
		r := w.call(s)
		r.MaxBlocksAhead = 1
		r.Blocks = []protocol.BlockRange{{ChainID: w.genesis.Chains[ferrow].ChainID, Min: first, Max: last}}
		return r
	}
	w.send(in(9, 9, nonce(0)), w.call(nonce(1)), in(6, 7, spend{from: 2}), in(10, 0, spend{from: 3}),
		in(0, 4, spend{from: 4}), in(5, 5, spend{from: 5}))
	w.expect("waits waits waits too_early expired 5.0")
	w.windows[ferrow].First = 9
	w.pass(8000)
	w.send(w.sent[5])
	w.expect("9.0 9.1 expired too_early expired 5.0")
}

func TestMaxBlocksAheadCountsFromTheArrival(t *testing.T) {
	w := newWalletRig(t)
	finalize := w.credit()
	r := w.call(onCredit)
	r.MaxBlocksAhead = 1
	w.send(r)
	w.windows[ferrow].First++
	finalize()
	w.expect("unavailable")
}

func TestNoWaitOutlastsAnOutageInWhichTheBooksClockStoodStill(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(nonce(1)))
	w.windows[quay].Due, w.windows[ferrow].Due = 5, 5
	w.send(w.call(nonce(0)))
	w.expect("unavailable 6.0")
}

// Guarantees: G10.
func TestExpiredIsFinalWhateverALaterLeadersClockShows(t *testing.T) {
	r := newRig(t)
	now := uint64(r.genesis.SealMs(ferrow, 3))
	ask := func(clock, expiry uint64, s spend) Decision {
		request := r.request(s)
		request.ExpiresAtMs = expiry
		defer r.restart()
		defer r.save(0)
		return r.apply(Entry{TimeMs: clock, Frames: [][]byte{protocol.AppendRequest(nil, request)}})[0]
	}
	const day = 86_400_000
	for _, c := range []struct {
		name          string
		clock, expiry uint64
		spend         spend
		want          refusal.Reason
	}{
		{"a request at its last moment", now, now, nonce(0), refusal.None},
		{"a late one", now + 1, now, spend{from: 2}, refusal.Expired},
		{"its copy at a slow leader", now - 1000, now, spend{from: 2}, refusal.Expired},
		{"a repeat of the first", now + 1, now, nonce(0), refusal.None},
		{"one whose nonce is taken", now + 1, now, rival(0), refusal.NonceTooLow},
		{"an early one at a leader that is a day ahead", now + day, now + 60_000, spend{from: 3}, refusal.Unavailable},
		{"its copy, if that leader was wrong", now, now + 60_000, spend{from: 3}, refusal.None},
		{"a late one beside slow chains", now + 9000, now + 6000, spend{from: 5}, refusal.Unavailable},
		{"its copy, if it was the leader that was fast", now, now + 6000, spend{from: 5}, refusal.None},
		{"a late repeat of that", now + 9000, now + 6000, spend{from: 5}, refusal.None},
	} {
		if d := ask(c.clock, c.expiry, c.spend); d.Refusal != c.want || (d.Batch != nil) != (c.want == refusal.None) {
			t.Errorf("%s got %+v", c.name, d)
		}
	}
	r.windows[ferrow].Due, r.windows[quay].Due = 4, 4
	if d := ask(1, now+1000, spend{from: 4}); d.Refusal != refusal.Expired {
		t.Errorf("a late request at a leader that is far behind the chains got %+v", d)
	}
}

func TestABrokenPromiseSaltsTheNext(t *testing.T) {
	w := newWalletRig(t)
	var salt common.Hash
	for block := promise.BlockNumber(5); block < 8; block++ {
		resend := w.call(nonce(0))
		resend.AnySalt, resend.Renews = true, true
		w.send(resend, new(*resend))
		if block > 5 { // The sender is recovering, so both wait for the block that its leg has missed.
			w.finalize(ferrow, protocol.Inclusion{Block: block - 1})
			w.expectRestartToChangeNothing()
			w.pass(0)
		}
		for _, d := range w.outcomes[len(w.outcomes)-2:] {
			if d.Batch == nil || promiseOf(d).RequestID != promise.RequestID([]common.Hash{resend.Txs[0].Hash}, salt) {
				t.Fatalf("in block %d, the outcomes are %s", block, w)
			}
		}
		all, plainID := Decisions{Archive: w.archive, next: w.NextSequence}, resend.DeriveID()
		if found, _ := all.FindEarlier(&plainID, true); found != w.NextSequence-1 {
			t.Errorf("in block %d, the transaction leads to promise %d, which is not its newest", block, found)
		}
		salt = new(promiseOf(w.outcomes[len(w.outcomes)-1])).Hash()
		w.windows[ferrow].First, w.windows[ferrow].Due = block+1, block
	}
	w.expect("5.0 5.0 6.0 6.0 7.0 7.0")
}

func TestARecoveringSenderDoesNotWaitForASettlementThatHasStopped(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(nonce(0)))
	w.windows[ferrow].First, w.windows[ferrow].Due = 6, 5
	w.pass(1501)
	w.send(w.call(rival(0)))
	w.sendStatus()
	w.send(w.call(rival(0)))
	w.expect("5.0 sender_recovering waits")
}

// TestNoOutcomeDependsOnWhenACreditBecomesFinal plays random batches of one sender on two chains. It leaves out
// those in which a bundle meets a gap, because a later request may then take the nonce of its other leg.
func TestNoOutcomeDependsOnWhenACreditBecomesFinal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		batch := make([][]spend, 2+random.IntN(4))
		for i := range batch {
			for _, chain := range random.Perm(2)[:1+random.IntN(2)] {
				s := spend{chain: chain, from: 1, to: byte(10 + i), nonce: random.Uint64N(5) * 3 / 5}
				if chain == ferrow && random.IntN(2) == 0 {
					s.value = onCredit.value
				}
				batch[i] = append(batch[i], s)
			}
		}
		bundleMeetsGap := false
		play := func(finalAt int) (promised []bool, outcomes string) {
			w := newWalletRig(t)
			finalize := w.credit()
			for i := range len(batch) + 1 {
				if i == finalAt {
					w.expectRestartToChangeNothing()
					finalize()
				}
				if i < len(batch) {
					w.send(w.call(batch[i]...))
					bundleMeetsGap = bundleMeetsGap || finalAt == 0 && len(batch[i]) > 1 && w.outcomes[i].WaitMs > 0
				}
			}
			w.pass(protocol.GapWaitMs)
			w.expectAnEmptyRoom()
			for _, d := range w.outcomes {
				promised = append(promised, d.Batch != nil)
			}
			return promised, w.String()
		}
		want, early := play(0)
		if got, late := play(1 + random.IntN(len(batch))); !bundleMeetsGap && !slices.Equal(got, want) {
			t.Fatalf("%+v\nafter the credit: %s\nbefore it: %s", batch, early, late)
		}
	}
}

func TestABookThatRestartsDecidesWaitingRequestsLikeOneThatDoesNot(t *testing.T) {
	restored := map[waitState]bool{}
	for seed := range uint64(4) {
		h := newHistory(t, seed)
		steady := newRig(t, func(g *genesis.Genesis) { *g = *h.genesis })
		h.vary = func(spends []spend) *protocol.Request {
			first := &spends[0]
			first.nonce += h.random.Uint64N(5) / 4
			if pending := h.chains[first.chain].pendingBalance(common.Address{first.from}); h.oneIn(12) {
				first.value = new(minus(*pending, uint256.NewInt(21_000*gwei)))
			}
			r := h.request(spends...)
			r.Origin, r.Connection = protocol.Origin{Number: uint64(len(h.sent))}, h.random.Uint64N(2)
			r.MayWait, r.MayWaitForGap, r.TakesLess = true, true, true
			if h.oneIn(8) {
				block := h.windows[first.chain].First + promise.BlockNumber(h.random.IntN(6))
				r.Blocks = []protocol.BlockRange{{ChainID: h.genesis.Chains[first.chain].ChainID, Min: block, Max: block}}
				r.ExpiresAtMs = h.timeMs + h.random.Uint64N(8000)
			}
			return r
		}
		for range 300 {
			h.step()
			h.apply(Entry{ReviewsWaiting: h.oneIn(2)})
			steady.follow(h.rig)
			if h.oneIn(4) {
				h.save(0)
				h.fetch(h.store)
				steady.expectSame(h.rig)
				for _, w := range h.waiting.all {
					restored[w.Cause.State] = true
				}
			}
		}
	}
	if !restored[inLine] || !restored[forGap] || !restored[forFinality] || !restored[forBlock] {
		t.Errorf("checkpoints had only the states %v", restored)
	}
}

// BenchmarkReviewOfAFullWaitingRoom measures the entry that the leader adds every 25 ms while requests wait.
func BenchmarkReviewOfAFullWaitingRoom(b *testing.B) {
	w := newWalletRig(b)
	for client := range uint32(maxWaitingRequests) {
		r := w.call(nonce(1))
		r.Client = client
		w.send(r)
	}
	for b.Loop() {
		w.pass(0)
	}
}

func TestARequestThatTakesLessGetsThePenaltyThatIsOnSale(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].GasLimit = 1e9 })
	ask := func(from byte, takesLess bool, minPenalty uint64) Decision {
		request := r.request(spend{from: from, price: 1000 * gwei}) // The fee buys 0.21 ether.
		request.TakesLess, request.MinPenalty = takesLess, uint256.Int{minPenalty}
		return r.ask(request)
	}
	expect := func(d Decision, want uint64) {
		t.Helper()
		if want == 0 && d.Refusal != refusal.ExposureLimit || want > 0 && (d.Batch == nil || promiseOf(d).Penalty[0] != want) {
			t.Errorf("got %+v, and not a penalty of %d", d, want)
		}
	}
	expect(ask(1, true, 0), 21e16)
	r.limits.beneficiary.SetUint64(3e17)
	second := r.request(spend{from: 1, nonce: 1, price: 1000 * gwei})
	second.TakesLess = true
	expect(r.ask(second), 9e16)
	third := r.request(spend{from: 1, nonce: 2})
	third.TakesLess = true
	expect(r.ask(third), 0) // Not even the base fee's penalty is left.

	r.windows[ferrow].Healthy = false
	expect(ask(2, false, 0), 0)
	expect(ask(2, true, 5e16+1), 0)
	expect(ask(2, true, 5e16), 5e16)
}

// Guarantees: G10, G16.
func TestTheLongestWaitCountsFromTheArrivalAtTheGateway(t *testing.T) {
	const stallMs = 3000
	w := newWalletRig(t)
	w.pass(stallMs)
	w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, 4))
	late, ahead := w.fromBlock(8, nonce(0)), w.fromBlock(8, spend{from: 2})
	late.ArrivedMs, ahead.ArrivedMs = w.timeOfDayMs-stallMs, w.timeOfDayMs+stallMs // The second was stamped under a quicker leader.
	w.send(late, ahead)
	left := protocol.MaxWaitMs(w.genesis) - stallMs
	if uint64(w.outcomes[0].WaitMs) != left {
		t.Errorf("the gateway is told to wait for %d ms", w.outcomes[0].WaitMs)
	}
	w.pass(left - 1)
	w.expect("waits waits")
	w.pass(1)
	w.expect("too_early waits")
	w.pass(stallMs)
	w.expect("too_early too_early")
}
