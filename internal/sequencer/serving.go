package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// silentChainWait is how long after catching up a replica waits for the first status of every chain, so that it refuses
// no request for a healthy chain. After that time the replica may serve without the chains that have not answered.
const silentChainWait = time.Second

// A servingState holds the gateways' frames while a leader serves, that is, takes requests. Serving begins later than
// the leadership (see that type), may end earlier, and lasts for at most one epoch.
type servingState struct {
	epoch         promise.Epoch
	queue         []*Reply // the frames that wait to be proposed, oldest first
	queuedBytes   int      // the size of their requests
	proposed      []*Reply // the frames that are proposed and not yet decided, in log order
	proposedBytes int      // the size of their requests

	proposedAt time.Time // when the last entry was proposed
	// logPaidUntil is when the frames so far would all have been proposed at the log's rate limit; see chargeLog.
	logPaidUntil time.Time
	// nextSettlementHeight is the lowest settlement height that has not been proposed.
	nextSettlementHeight uint64
	// mayProposeCleanup is set by each tick and cleared by each proposal, so cleanup gets at most one entry in a tick.
	mayProposeCleanup bool

	operatorWork
}

// updateServing starts or ends this replica's service, and sends the gateways a heartbeat if either happens.
//
// A leader starts to serve only when its whole log is decided, so every undecided frame of the epoch has a waiting
// reply. Service may end and resume within one epoch, but the sessions end with it. The gateways then start new
// sessions, so no session continues with frames missing.
func (s *Sequencer) updateServing() {
	mayServe := s.Replica.Leading() && !s.signerInactive() && !s.stopping
	allDecided := s.undecided() == 0
	if s.serving != nil {
		epochEnded := s.serving.epoch != promise.Epoch(s.Replica.Term())
		drained := !mayServe && allDecided && s.allAnswered()
		if epochEnded || drained || s.lacksPromises() {
			s.serving = nil
			s.sendGatewayHeartbeats()
		}
		return
	}
	// An override must start from what settlement knows now. An old status may be from before a lost override.
	mayOverride := !s.overridePending() || s.hasRecentStatus()
	ready := mayServe && allDecided && s.hasFirstStatuses() && mayOverride
	if ready && !s.lacksPromises() {
		s.serving = &servingState{epoch: promise.Epoch(s.Replica.Term())}
		s.sessions.restart(s.serving.epoch)
		s.logger.Info("serving", "epoch", s.serving.epoch, "nextSequence", s.book.NextSequence)
		s.sendGatewayHeartbeats()
	}
}

// hasFirstStatuses reports whether settlement has given its status, and the chains have had their chance to.
func (s *Sequencer) hasFirstStatuses() bool {
	someChainSilent := slices.ContainsFunc(s.chains, func(c chainLink) bool { return !c.bestStatus(s.now).Known })
	doneWithChains := !someChainSilent || s.now.Sub(s.caughtUpAt) > silentChainWait
	return s.settlement != nil && doneWithChains
}

// sendGatewayHeartbeats sends every gateway a heartbeat, which says whether this replica takes requests.
func (s *Sequencer) sendGatewayHeartbeats() {
	s.heartbeatsSent++
	heartbeat := protocol.Heartbeat{
		Epoch:    promise.Epoch(s.Replica.Term()),
		Counter:  s.heartbeatsSent,
		Leading:  s.Serving(),
		Interval: s.reach.heartbeat,
	}
	oldestWaiting := map[string]protocol.FrameID{}
	if heartbeat.Leading {
		heartbeat.Credited = s.book.Credited()
		for i := range s.chains {
			heartbeat.Slots = append(heartbeat.Slots, s.openSlot(i))
		}
		findOldestWaiting(oldestWaiting, s.replies, s.serving.proposed, s.serving.queue)
	}
	for _, gateway := range s.host.Gateways() {
		heartbeat.OldestWaiting = oldestWaiting[gateway]
		s.host.Send(gateway, new(heartbeat))
	}
}

// findOldestWaiting stores in oldest, for each gateway, the first unanswered frame of the gateway's last session. The
// stages that a frame passes are given from the last to the first.
func findOldestWaiting(oldest map[string]protocol.FrameID, stages ...[]*Reply) {
	for _, replies := range stages {
		for _, reply := range replies {
			m := reply.Submit
			known := oldest[reply.Gateway]
			if m.Incarnation != known.Incarnation || m.Session != known.Session {
				oldest[reply.Gateway] = protocol.FrameID{Incarnation: m.Incarnation, Session: m.Session, Frame: m.Frame}
			}
		}
	}
}
