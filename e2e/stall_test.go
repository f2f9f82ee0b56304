package e2e

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// TestAStallOfAllDisksBreaksNoPromise stalls all sequencers' disks several times under load, and no promise may break
// (G19). The first stall ends within the cut-off, and the later ones outlast every block that was open when they began.
// Guarantees under load: G19.
func TestAStallOfAllDisksBreaksNoPromise(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	stalls := []time.Duration{s.Config.Tuning.Cutoff / 2, 1500 * time.Millisecond, 4 * time.Second, 7500 * time.Millisecond}
	for _, lasts := range stalls {
		s.leader(config.Sequencer)
		before := s.gateway.promise(t, bundle(s.account.nextTx(ferrow), s.account.nextTx(quay)))
		during := bundle(s.account.nextTx(ferrow), s.account.nextTx(quay))
		s.stallWhileAsking(during, lasts)
		s.gateway.checkHonored(t, before, s.gateway.promise(t, during))
	}
	r := s.audit()
	equal(t, "the number of broken promises", r.Broken+r.Others.Broken, 0)
}

// stallWhileAsking stalls the disks of all sequencers, and checks that a request gets no receipt meanwhile.
func (s *loadedNetwork) stallWhileAsking(r request, lasts time.Duration) {
	s.t.Helper()
	_, resume := s.inject("stall", "sequencers")
	var promised atomic.Bool
	var client sync.WaitGroup
	client.Go(func() { promised.Store(s.gateway.tryOnce(r) != nil) })
	time.Sleep(lasts)
	equal(s.t, "whether a receipt came while no disk could fsync", promised.Load(), false)
	resume()
	client.Wait()
}

// tryOnce sends a request once, and returns its receipt, or nil for any other answer.
func (g *gateway) tryOnce(r request) *promise.Receipt {
	answers, err := g.post(r)
	if err != nil {
		return nil
	}
	return answers[0].Result
}

// TestTheDeathOfAllSequencersBreaksNoReceipt kills all sequencers while clients are getting receipts, and each of those
// receipts must be honored (G22). If the clients wait for the delivery, the sequencers stay dead until the promised blocks
// have sealed, so only legs that left before the kill can be included. Other promises may then break, and the audit checks
// that they are paid. If the clients do not wait, the sequencers come back at once.
// Guarantees under load: G22.
func TestTheDeathOfAllSequencersBreaksNoReceipt(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	for _, waitFor := range []string{"delivered", "committed", "delivered"} {
		s.leader(config.Sequencer)
		held, restart := s.killAllAmidReceipts(waitFor)
		if restart = sync.OnceFunc(restart); waitFor == "committed" {
			restart()
		}
		for _, r := range held {
			for _, leg := range r.Promise.Legs {
				check(t, expect(s.gateway.isIncluded(t, leg),
					"promise %d was signed before the kill, but %+v missed", r.Promise.Sequence, leg))
			}
		}
		restart()
		after := s.gateway.promise(t,
			bundle(s.gateway.newAccount().nextTx(ferrow), s.gateway.newAccount().nextTx(quay)))
		s.gateway.checkHonored(t, append(held, after)...)
	}
	s.audit()
}

// killAllAmidReceipts kills every sequencer while several clients send without a pause, and returns the clients'
// receipts. Each request has a sender of its own, so that a broken promise cannot void another.
func (s *loadedNetwork) killAllAmidReceipts(waitFor string) (held []*promise.Receipt, restart func()) {
	const clientCount, receiptsBeforeKill = 8, 80
	var mu sync.Mutex
	var killed atomic.Bool
	defer killed.Store(true) // The clients must also stop if the test gives up.
	enough := make(chan struct{})
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for !killed.Load() {
				a := s.gateway.newAccount()
				r := bundle(a.nextTx(ferrow), a.nextTx(quay))
				r.WaitFor = waitFor
				receipt := s.gateway.tryOnce(r)
				if receipt == nil {
					continue
				}
				mu.Lock()
				held = append(held, receipt)
				if len(held) == receiptsBeforeKill {
					close(enough)
				}
				mu.Unlock()
			}
		})
	}
	select {
	case <-enough:
	case <-time.After(harness.Timeout):
		s.t.Fatalf("gave up waiting for %d receipts", receiptsBeforeKill)
	}
	_, restart = s.inject("kill", "sequencers")
	killed.Store(true)
	clients.Wait()
	return held, restart
}
