package load

import (
	"math/rand/v2"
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
	return &walletTest{t, wallet{nonces: nonces{2, make([]uint32, 2)}, drafted: map[*uint32]uint32{}}}
}

// send gives the wallet a request with one leg on each of the chains.
func (s *walletTest) send(chains ...uint8) {
	r := new(history.Request)
	for _, chain := range chains {
		r.Legs = append(r.Legs, history.Leg{Chain: chain})
	}
	s.assignNonces(r)
	s.add(&request{Request: r})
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
	s.refuse(0, full, 0, 0) // The bundle follows a nonce gap on chain 0, so it will leave one on chain 1.
	s.send(0)
	s.refuse(1, refusalDetails{refusal.NonceTooHigh, 0, 0}, 1, 0)
	s.send(1)
	s.refuse(2, refusalDetails{refusal.NonceTooHigh, 1, 0}, 1, 1)
}

func TestDraftsForeseeTheirNoncesUnlessARefusalComesBetween(t *testing.T) {
	s := newWalletTest(t)
	draft := func() *history.Request {
		r := &history.Request{Legs: []history.Leg{{Chain: 1}}}
		s.foreseeNonces(r)
		return r
	}
	send := func(r *history.Request, wantNonce uint32, wantForeseen bool) {
		t.Helper()
		if foreseen := s.assignNonces(r); foreseen != wantForeseen || r.Legs[0].Nonce != wantNonce {
			t.Fatalf("got nonce %d, foreseen: %v", r.Legs[0].Nonce, foreseen)
		}
		s.add(&request{Request: r})
	}
	first, second, third := draft(), draft(), draft()
	send(first, 0, true)
	send(second, 1, true)
	s.refuse(1, full, 0, 1)
	fourth := draft()
	send(third, 1, false)
	send(fourth, 2, true)
	if len(s.drafted) > 0 {
		t.Errorf("the wallet still counts drafts: %v", s.drafted)
	}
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

// TestABusySenderRecoversFromOneRefusal has 100 requests under way, of which some are bundles (bug 930).
func TestABusySenderRecoversFromOneRefusal(t *testing.T) {
	const underWay, chains = 100, 6
	s := &walletTest{t, wallet{nonces: nonces{chains, make([]uint32, chains)}}}
	random := rand.New(rand.NewPCG(1, 2))
	var expected [chains]uint32
	refused := 0
	for id := range uint64(20 * underWay) {
		if first := random.IntN(chains); id%4 == 0 {
			s.send(uint8(first), uint8((first+1+random.IntN(chains-1))%chains))
		} else {
			s.send(uint8(first))
		}
		if id < underWay {
			continue
		}
		r := s.take(id - underWay)
		gap := slices.IndexFunc(r.Legs, func(leg history.Leg) bool { return leg.Nonce != expected[leg.Chain] })
		switch {
		case id == underWay:
			s.refused(r, full)
		case gap >= 0:
			refused++
			chain := r.Legs[gap].Chain
			s.refused(r, refusalDetails{refusal.NonceTooHigh, int(chain), expected[chain]})
		default:
			for _, leg := range r.Legs {
				expected[leg.Chain]++
			}
		}
	}
	if refused > underWay {
		t.Errorf("one refusal has caused %d more", refused)
	}
}
