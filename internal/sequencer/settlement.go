package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// askForSettlementStatus asks every settlement member for what has become final since the book's final blocks.
func (s *Sequencer) askForSettlementStatus() {
	want := new(protocol.WantSettlementStatus)
	for i := range s.chains {
		want.Final = append(want.Final, s.book.Final(i))
	}
	for _, member := range s.settlementMembers {
		s.host.Send(member, want)
	}
}

// handleSettlementStatus keeps a settlement member's answer. A status of a new height is relayed to the other replicas,
// so the leader needs no connection to settlement (G20).
func (s *Sequencer) handleSettlementStatus(status *protocol.SettlementStatus) {
	isNewHeight := s.keepSettlementStatus(status)
	if !isNewHeight {
		return
	}
	for _, peer := range s.peers {
		s.host.Send(peer, &protocol.RelayedSettlementStatus{Status: status})
	}
}

// keepSettlementStatus keeps a status if this book can use the status, and reports whether its height is new.
func (s *Sequencer) keepSettlementStatus(status *protocol.SettlementStatus) (isNewHeight bool) {
	isOlder := s.settlement != nil && status.Height < s.settlement.Height
	if isOlder || len(status.Chains) != len(s.chains) {
		return false
	}
	for i := range status.Chains {
		if status.Chains[i].After > s.book.Final(i) {
			return false // The status was made for a book that is ahead, and omits inclusions that this book needs.
		}
	}
	isNewHeight = s.settlement == nil || status.Height > s.settlement.Height
	if isNewHeight {
		s.settlementAt = s.now
	}
	s.settlement = status
	s.highestKnown = max(s.highestKnown, status.Accepted, status.Recorded)
	return isNewHeight
}

// settlementIsStale reports whether the settlement status is too old to set deadlines by.
func (s *Sequencer) settlementIsStale() bool { return s.now.Sub(s.settlementAt) > s.halfGrace() }

// halfGrace returns half of the time from a block's seal to the deadline of its promises. New promises stop once a
// delay has used up that half, so that the promises already made have the other half left.
func (s *Sequencer) halfGrace() time.Duration {
	g := s.network.Genesis
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond / 2
}
