package load

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// A walletTest drives one sender on two chains. Requests are identified by the order in which they were sent.
type walletTest struct {
	*testing.T
	wallet
}

// newWalletTest returns a test of a wallet with one sender and two chains.
func newWalletTest(t *testing.T) *walletTest {
	return &walletTest{t, wallet{nonces: nonces{2, make([]uint32, 2)}}}
}

// send gives the wallet a request with one leg on each of the chains.
func (s *walletTest) send(chains ...uint8) {
	r := new(history.Request)
	for _, chain := range chains {
		r.Legs = append(r.Legs, history.Leg{Chain: chain})
	}
	s.assignNonces(r)
	s.add(r, nil)
}

// refuse refuses a pending request, and checks the wallet's next nonce on each chain.
func (s *walletTest) refuse(id uint64, d refusalDetails, wantNext ...uint32) {
	s.Helper()
	s.refused(s.take(id), d)
	if !slices.Equal(s.nonces.next, wantNext) {
		s.Fatalf("after the refusal of request %d the next nonces are %v, want %v", id, s.nonces.next, wantNext)
	}
}

var full = refusalDetails{reason: refusal.BlockFull, chain: -1}

func TestASenderGoesBackOnce(t *testing.T) {
	s := newWalletTest(t)
	s.send(0)
	s.send(0, 1)
	s.send(1)
	s.refuse(0, full, 0, 2)
	s.send(0)
	// This bundle followed a nonce gap on chain 0, and its refusal leaves a new gap on chain 1.
	s.refuse(1, refusalDetails{refusal.NonceTooHigh, 0, 0}, 1, 0)
	s.send(1)
	s.refuse(2, refusalDetails{refusal.NonceTooHigh, 1, 0}, 1, 1)
}

func TestRefusalsMayComeInAnyOrder(t *testing.T) {
	s := newWalletTest(t)
	s.send(0)
	s.send(0)
	s.refuse(1, refusalDetails{refusal.NonceTooHigh, 0, 0}, 0, 0)
	s.send(0)
	s.refuse(0, full, 1, 0)
}

func TestASenderFollowsTheExpectedNonce(t *testing.T) {
	s := newWalletTest(t)
	s.send(0, 1)
	s.refuse(0, refusalDetails{refusal.NonceTooLow, 0, 5}, 5, 0)
	s.send(0)
	s.refuse(1, refusalDetails{refusal.NonceTooHigh, 0, 3}, 3, 0) // as after a missed block
}
