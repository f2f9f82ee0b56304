package sequencer

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// heartbeatInterval is how often a replica pings the chains and reports their status to the leader, and how often
	// the leader sends heartbeats to the gateways.
	heartbeatInterval = 25 * time.Millisecond
	// slowHeartbeatInterval is how often a replica asks for the settlement status, and how often a follower sends its
	// reports and heartbeats to nodes other than the leader.
	slowHeartbeatInterval = 100 * time.Millisecond
)

// heartbeats says when a replica last did its periodic work.
type heartbeats struct {
	last, lastSlow time.Time
	sent           uint64 // numbers the heartbeats to the gateways
}

// heartbeat does the work of one heartbeatInterval, and that of a slowHeartbeatInterval, if they have passed.
func (s *Sequencer) heartbeat() {
	if s.now.Sub(s.heartbeats.last) < heartbeatInterval {
		return
	}
	s.heartbeats.last = s.now
	slow := s.now.Sub(s.heartbeats.lastSlow) >= slowHeartbeatInterval
	leading := s.leadership != nil
	s.announcer.announce(leading)
	if leading {
		s.leadership.permits.askAgain()
	}
	report := s.windows.withPeaks(s.offer.measure())
	report.Anchored = s.outbox.anchoredHere
	s.chains.sendReport(report, slow)
	s.chains.ping(leading, s.settlement.height(), s.openSlot)
	if slow || s.intake != nil {
		s.sendGatewayHeartbeats()
	}
	if slow {
		s.heartbeats.lastSlow = s.now
		s.sessions.forget(s.now, s.host.Gateways())
	}
}

// openSlot returns the block, prices and limits that a request on a chain would meet now.
func (s *Sequencer) openSlot(chain int) protocol.OpenSlot {
	if leader := s.leadership; leader != nil {
		return s.windows.openSlot(chain, leader.proposer.commitMargin, leader.proposer.logIsStalled())
	}
	return s.windows.openSlot(chain, 0, false)
}

// sendGatewayHeartbeats sends every gateway a heartbeat, which says whether this replica takes requests.
func (s *Sequencer) sendGatewayHeartbeats() {
	s.heartbeats.sent++
	heartbeat := protocol.Heartbeat{
		RegistryVersion: s.keeper.book.Genesis().RegistryVersion,
		Epoch:           promise.Epoch(s.Replica.Term()),
		Counter:         s.heartbeats.sent,
		Leading:         s.Serving(),
		Interval:        s.offer.reach.heartbeat,
		Log:             s.log.Era,
		WantsCopies:     s.load.level >= sharesWork && s.Replica.Current(),
		Held:            s.eras.known.Held.Basis,
		NextSequence:    s.releaser.nextSequence(),
		Applied:         protocol.Basis(s.Replica.Position().Applied),
		LogEnd:          protocol.Basis(cmp.Or(s.Replica.Position().Durable, s.Replica.Position().Last)),
		TakesTerms:      true,
		HasRelease5:     s.HasRelease5(),
	}
	oldestWaiting := map[string]protocol.FrameID{}
	if heartbeat.Leading {
		if s.key.address != nil {
			heartbeat.Signer = *s.key.address
		}
		for i := range s.chains.links {
			heartbeat.Slots = append(heartbeat.Slots, s.openSlot(i))
		}
		findOldestWaiting(oldestWaiting, s.outbox.replies, s.intake.proposed, s.intake.queue)
	}
	for _, gateway := range s.host.Gateways() {
		heartbeat.OldestWaiting = oldestWaiting[gateway]
		s.host.Send(gateway, new(heartbeat))
	}
}

// HasRelease5 reports whether the rules in force are those of release 5, or later ones.
func (s *Sequencer) HasRelease5() bool { return s.keeper.book.Rules >= admission.Rules10 }

// findOldestWaiting stores in oldest, for each gateway, the first unanswered frame of the gateway's last session. The
// stages that a frame passes are given from the last to the first.
func findOldestWaiting(oldest map[string]protocol.FrameID, stages ...[]*Reply) {
	for _, replies := range stages {
		for _, reply := range replies {
			m := reply.Submit
			known := oldest[reply.Gateway]
			isOtherSession := m.Incarnation != known.Incarnation || m.Session != known.Session
			if isOtherSession && !reply.endsWaits() {
				oldest[reply.Gateway] = protocol.FrameID{Incarnation: m.Incarnation, Session: m.Session, Frame: m.Frame}
			}
		}
	}
}
