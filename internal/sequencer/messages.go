package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

// Receive handles a message from another node.
func (s *Sequencer) Receive(now time.Time, from string, message any) {
	s.now = now
	if s.eras.IsOverridden() {
		return
	}
	switch m := message.(type) {
	case *protocol.Submit:
		s.Receive(now, from, &intake.UncheckedSubmit{Submit: m})
	case *intake.UncheckedSubmit:
		s.offer.Hear(from)
		if s.service != nil {
			s.service.queue.Add(s.now, from, m)
		}
	case *protocol.HeartbeatAck:
		s.offer.HearAck(now, from, m)
		s.heartbeats.grants.Hear(now, from, m.Load)

	case *protocol.Pong, *protocol.LegsAck, *protocol.PullLegs, *protocol.Accounts:
		s.receiveFromChain(from, message)
		s.noteDeliveries()
	case *protocol.ChainStatusReport:
		s.chains.HandleReport(s.now, from, m)
		s.offer.HandleReport(from, m)
		s.noteDeliveries()
		s.windows.LearnPeaks(s.now, m.PricePeaks)

	case *protocol.WantHighestSequence:
		s.witnesses.Testify(from, m)
	case *protocol.HighestSequence:
		s.witnesses.HandleAnswer(from, m)
	case *protocol.Testimony:
		s.witnesses.KeepTestimony(m)
	case *protocol.WantSeen:
		s.host.Send(from, &protocol.Seen{Ticket: m.Ticket, Height: s.settlement.HighestSeen()})

	case *protocol.Decided:
		if from == s.Replica.Leader() {
			s.keeper.HandleDecided(m)
		}
	case *protocol.WantReleases:
		s.publisher.HandleWant(now, from)
	case *protocol.Released:
		if from == s.Replica.Leader() {
			s.publisher.HandleReleased(now, m)
			s.keeper.HandleReleased(m)
		}
	case *protocol.Resigned:
		s.announcer.HandleResignation(m)
	case *protocol.WantPermit:
		if permit := s.permitGiver.Give(now, m); permit != nil {
			s.host.Send(from, permit)
		}
	case *protocol.Permit:
		if s.leadership != nil {
			s.leadership.permits.Keep(from, m)
		}
	case *protocol.Raft:
		s.Replica.Receive(now, from, m)
		if s.leadership != nil {
			s.leadership.permits.KeepEarly(from, m)
		}

	case *protocol.WantStatements:
		s.settlement.SendStatements(from, m)
	case *protocol.SettlementStatus:
		s.settlement.HandleStatus(s.now, m)
	case *protocol.NoStatus:
		s.settlement.HandleNoStatus(s.now, from, m)
	case *protocol.ReachedSettlement:
		s.settlement.HandleReached(s.now)
	case *protocol.RelayedSettlementStatus:
		if slices.Contains(s.peers, from) {
			s.settlement.KeepStatus(s.now, m.Status, now.Add(-time.Duration(m.AgeMs)*time.Millisecond))
		} else {
			s.settlement.ShareStatus(s.now, m.Status)
		}

	case *protocol.Disconnected:
		s.chains.HandleDisconnect(s.now, from)
		s.Replica.Receive(now, from, message)
	default:
		s.Replica.Receive(now, from, message)
	}
	if s.eras.IsOverridden() {
		s.leaveLog()
	}
}

// noteDeliveries follows each message that may show that a chain has more legs.
func (s *Sequencer) noteDeliveries() {
	if s.service != nil {
		s.service.notifier.NoteNews()
	}
}

// receiveFromChain handles a message that only a chain sends.
func (s *Sequencer) receiveFromChain(from string, message any) {
	peer := s.chains.Node(from)
	if peer == nil {
		return
	}
	switch m := message.(type) {
	case *protocol.Pong:
		peer.HandlePong(s.now, m)
	case *protocol.LegsAck:
		peer.HandleAck(m)
	case *protocol.PullLegs:
		s.streams.HandlePull(peer, m)
	case *protocol.Accounts:
		if s.service != nil {
			s.service.importer.HandleAccounts(peer.Chain(), m)
		}
	}
}
