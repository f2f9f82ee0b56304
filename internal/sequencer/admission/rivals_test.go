package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// dearer returns s with a higher fee.
func dearer(s spend) spend {
	s.price = 2 * gwei
	return s
}

// fromBlock returns a request that waits for a block of Ferrow, and not for a gap.
func (w *walletRig) fromBlock(first promise.BlockNumber, spends ...spend) *protocol.Request {
	r := w.call(spends...)
	r.MayWaitForGap, r.Blocks = false, []protocol.BlockRange{{ChainID: w.genesis.Chains[ferrow].ChainID, Min: first}}
	return r
}

func TestAHigherFeeCancelsAWaitingRequestAtOnce(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.fromBlock(8, nonce(0)), w.call(nonce(1)))
	w.expect("waits waits")
	w.send(w.call(dearer(rival(0))))
	w.expect("nonce_too_low 5.1 5.0")
	w.expectAnEmptyRoom()
	w.send(w.sent[0])
	w.expect("nonce_too_low 5.1 5.0")
}

// Guarantees: G12.
func TestAnEqualFeeStaysBehindAWaitingRequest(t *testing.T) {
	w := newWalletRig(t)
	mixed := spend{from: 1, to: 7, price: gwei / 2, feeCap: 3 * gwei}
	w.send(w.fromBlock(6, nonce(0)), w.call(rival(0)), w.call(mixed))
	w.windows[ferrow].First = 6
	w.pass(0)
	w.expect("6.0 nonce_too_low nonce_too_low")
}

func TestAReplacementTakesThePlaceOfARequestInTheMiddleOfALine(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.fromBlock(6, nonce(0)), w.fromBlock(0, nonce(1)), w.fromBlock(0, nonce(2)), w.fromBlock(0, dearer(rival(1))))
	w.pass(protocol.GapWaitMs)
	w.expect("waits waits waits waits")
	w.windows[ferrow].First = 6
	w.pass(0)
	w.expect("6.0 nonce_too_low 6.2 6.1")
	w.expectAnEmptyRoom()
}

func TestARequestYieldsToItsReplacementUntilThatIsDecided(t *testing.T) {
	for want, event := range map[string]func(*walletRig){
		"nonce_too_low 7.0":     func(w *walletRig) { w.windows[ferrow].First = 7 },
		"6.0 expired":           func(w *walletRig) { w.timeOfDayMs += 2 },
		"unavailable too_early": func(w *walletRig) { w.pass(protocol.MaxWaitMs(w.genesis)) },
	} {
		w := newWalletRig(t)
		w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, 4))
		replacement := w.fromBlock(7, dearer(rival(0)))
		replacement.ExpiresAtMs = w.timeOfDayMs + 1
		w.send(w.fromBlock(6, nonce(0)), replacement)
		w.windows[ferrow].First = 6
		w.pass(0)
		w.expect("waits waits")
		event(w)
		w.pass(0)
		w.pass(0)
		w.expect(want)
		w.expectAnEmptyRoom()
	}
}

func TestAReplacementThatIsRefusedLeavesTheWaitingRequestAlone(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.fromBlock(6, nonce(0)), w.call(dearer(spend{from: 1, value: uint256.NewInt(2e18)})))
	w.windows[ferrow].First = 6
	w.pass(0)
	w.expect("6.0 insufficient_funds")
}

func TestAWaitingBundleEndsWithTheNonceOfAnyLeg(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(nonce(1), spend{chain: quay, from: 1}))
	w.send(w.call(spend{chain: quay, from: 1, to: 7}))
	w.expect("nonce_too_low 5.0")
	if d := w.outcomes[0]; d.Leg != 1 || d.Chain != quay || d.Number != 1 || d.Nonces != protocol.NoncesTaken {
		t.Errorf("the refusal is %+v", d)
	}
}

func TestOldEntriesKnowNoReplacement(t *testing.T) {
	w := newWalletRig(t)
	w.Rules, w.rules = Rules10, Rules10
	elsewhere := w.call(spend{from: 2, to: 7})
	elsewhere.Connection = 1
	w.send(w.fromBlock(6, nonce(0)), w.call(dearer(rival(0))), w.fromBlock(6, spend{from: 2}), elsewhere)
	w.expect("waits waits waits 5.0")
	w.windows[ferrow].First = 6
	w.pass(0)
	w.expect("6.0 nonce_too_low nonce_too_low 5.0")
}

func TestAmongRandomRivalsNobodyWaitsForANonceThatIsTaken(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	yielded := 0
	for range 300 {
		w := newWalletRig(t)
		for i := range 8 {
			var spends []spend
			for _, chain := range random.Perm(2)[:1+random.IntN(2)] {
				spends = append(spends, spend{chain: chain, from: 1, to: byte(10 + i), nonce: random.Uint64N(3), price: gwei + random.Uint64N(3)})
			}
			r := w.call(spends...)
			r.Blocks = []protocol.BlockRange{{ChainID: w.genesis.Chains[spends[0].chain].ChainID, Min: 4 + promise.BlockNumber(random.IntN(5))}}
			r.Connection = random.Uint64N(2)
			w.send(r)
			w.windows[i%2].First += promise.BlockNumber(random.IntN(2))
			w.pass(0)
			w.expectRestartToChangeNothing()
			for _, waiter := range w.waiting.all {
				if waiter.Cause.State == forRival {
					yielded++
				}
				if w.hasLostANonce(&waiter.request) {
					t.Fatalf("request %d has lost a nonce: %s", waiter.request.Origin.Number, w)
				}
			}
		}
		w.pass(protocol.MaxWaitMs(w.genesis))
		w.expectAnEmptyRoom()
	}
	if yielded == 0 {
		t.Error("no request has yielded")
	}
}

// Guarantees: G12.
func TestAReplacedRequestIsToldSoWhileItsChainLags(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(dearer(rival(0))))
	w.windows[ferrow].First = 0
	w.send(w.fromBlock(8, nonce(0)), w.call(nonce(1)))
	w.expect("5.0 nonce_too_low chain_lagging")
}
