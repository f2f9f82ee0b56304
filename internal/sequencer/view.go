package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func (s *Sequencer) askForView() {
	want := new(protocol.WantSettlementStatus)
	for i := range s.chains {
		want.Final = append(want.Final, s.book.Final(i))
	}
	for _, member := range s.members {
		s.host.Send(member, want)
	}
}

// takeView passes what is new in settlement's answer on to the other replicas.
func (s *Sequencer) takeView(view *protocol.SettlementStatus) {
	if s.see(view) {
		for _, peer := range s.peers {
			s.host.Send(peer, &protocol.RelayedSettlementStatus{Status: view})
		}
	}
}

// see keeps the view if this book can use it, and reports whether it is of a new height.
func (s *Sequencer) see(view *protocol.SettlementStatus) (news bool) {
	if len(view.Chains) != len(s.chains) || s.view != nil && view.Height < s.view.Height {
		return false
	}
	for i := range view.Chains {
		if view.Chains[i].After > s.book.Final(i) { // It was made for another book, and leaves out landings that this one needs.
			return false
		}
	}
	if news = s.view == nil || view.Height > s.view.Height; news {
		s.viewAt = s.now
	}
	s.view, s.witness = view, max(s.witness, view.Accepted, view.Recorded)
	return news
}

// stale reports whether the view is too old to set deadlines by.
func (s *Sequencer) stale() bool { return s.now.Sub(s.viewAt) > s.halfGrace() }

func (s *Sequencer) halfGrace() time.Duration {
	g := s.network.Genesis
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond / 2
}
