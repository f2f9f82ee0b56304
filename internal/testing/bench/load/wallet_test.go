package load

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// A story drives one sender on two chains. Requests are known by the order in which they were sent.
type story struct {
	*testing.T
	wallet
}

func newStory(t *testing.T) *story { return &story{t, wallet{nonces: nonces{2, make([]uint32, 2)}}} }

func (s *story) send(chains ...uint8) {
	r := new(history.Request)
	for _, chain := range chains {
		r.Legs = append(r.Legs, history.Leg{Chain: chain})
	}
	s.number(r)
	s.add(r, nil)
}

func (s *story) refuse(id uint64, d denial, wantNext ...uint32) {
	s.Helper()
	if s.refused(s.take(id), d); !slices.Equal(s.nonces.next, wantNext) {
		s.Fatalf("after the refusal of request %d the next nonces are %v, want %v", id, s.nonces.next, wantNext)
	}
}

var full = denial{reason: refusal.BlockFull, chain: -1}

func TestASenderGoesBackOnce(t *testing.T) {
	s := newStory(t)
	s.send(0)
	s.send(0, 1)
	s.send(1)
	s.refuse(0, full, 0, 2)
	s.send(0)
	s.refuse(1, denial{refusal.NonceTooHigh, 0, 0}, 1, 0) // It was behind on chain 0, but leaves a gap on chain 1.
	s.send(1)
	s.refuse(2, denial{refusal.NonceTooHigh, 1, 0}, 1, 1)
}

func TestRefusalsMayComeInAnyOrder(t *testing.T) {
	s := newStory(t)
	s.send(0)
	s.send(0)
	s.refuse(1, denial{refusal.NonceTooHigh, 0, 0}, 0, 0)
	s.send(0)
	s.refuse(0, full, 1, 0)
}

func TestASenderFollowsTheExpectedNonce(t *testing.T) {
	s := newStory(t)
	s.send(0, 1)
	s.refuse(0, denial{refusal.NonceTooLow, 0, 5}, 5, 0)
	s.send(0)
	s.refuse(1, denial{refusal.NonceTooHigh, 0, 3}, 3, 0) // as after a missed block
}
