package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/grant"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// heartbeats says when a replica last did its periodic work.
type heartbeats struct {
	last, lastSlow time.Time
	turns          chains.Turns
	sent           uint64 // numbers the heartbeats to the gateways
	grants         grant.Granter
}

// heartbeat does the work of one timing.HeartbeatInterval, and that of a timing.SlowHeartbeatInterval, if they have passed.
func (s *Sequencer) heartbeat() {
	s.pingChains()
	if s.now.Sub(s.heartbeats.last) < timing.HeartbeatInterval {
		return
	}
	s.heartbeats.last = s.now
	slow := s.now.Sub(s.heartbeats.lastSlow) >= timing.SlowHeartbeatInterval
	leading := s.leadership != nil
	s.announcer.Announce(leading)
	if leading {
		s.leadership.permits.Ask(s.now)
	}
	report := s.windows.WithPeaks(s.now, s.offer.Measure(s.now))
	s.chains.SendReport(s.now, report, slow)
	s.witnesses.AskUnchecked()
	s.heartbeats.turns.Begin(s.now, s.chains.Count())
	s.pingChains()
	if slow || s.service != nil {
		s.sendGatewayHeartbeats()
	}
	if s.service != nil {
		s.service.notifier.Repeat(s.now)
	}
	if slow {
		s.heartbeats.lastSlow = s.now
		s.sessions.Forget(s.now, s.host.Gateways())
	}
}

// pingChains sends the chains whose turn has come their new legs, and a Ping.
func (s *Sequencer) pingChains() {
	for turn, isDue := s.heartbeats.turns.Take(s.now); isDue; turn, isDue = s.heartbeats.turns.Take(s.now) {
		s.streams.StreamGathered(turn)
		s.chains.Ping(s.now, turn, s.leadership != nil, s.settlement.Height(), s.sequencers(), s.openSlot)
	}
}

// openSlot returns the block, prices and limits that a request on a chain would meet now.
func (s *Sequencer) openSlot(chain int) protocol.OpenSlot {
	if leader := s.leadership; leader != nil {
		return leader.proposer.OpenSlot(s.now, chain)
	}
	return s.windows.OpenSlot(s.now, chain, 0, false)
}

// sendGatewayHeartbeats sends every gateway a heartbeat, which says whether this replica takes requests.
func (s *Sequencer) sendGatewayHeartbeats() {
	s.heartbeats.sent++
	heartbeat := protocol.Heartbeat{
		RegistryVersion: s.book.Genesis().RegistryVersion,
		Epoch:           promise.Epoch(s.Replica.Term()),
		Counter:         s.heartbeats.sent,
		Leading:         s.Serving(),
		HandsOver:       s.Replica.HandsOver(),
		IsOutbid:        s.Replica.IsOutbid(),
		Interval:        s.offer.Interval(s.now),
		Log:             s.log.Era,
		Held:            s.eras.Known().Held.Basis,
		NextSequence:    s.publisher.NextSequence(),
		Fence:           s.book.Fence(),
		NeedsUpgrade:    s.book.NeedsUpgrade(),
		HasRelease6:     s.hasRelease6(),
		HasRelease7:     s.book.Rules() >= admission.Rules12,
	}
	if recorded := s.book.Recorded(); recorded < s.book.NextSequence() { // Otherwise an override has skipped this log's last promises.
		heartbeat.Recorded = recorded
	}
	var oldestWaiting map[string]protocol.FrameID
	if heartbeat.Leading {
		if s.key.Address() != nil {
			heartbeat.Signer = *s.key.Address()
		}
		for i := range s.chains.Count() {
			heartbeat.Slots = append(heartbeat.Slots, s.openSlot(i))
		}
		s.logClosures(heartbeat.Slots)
		oldestWaiting = intake.FindOldestWaiting(s.service.filler.Frames, s.service.queue.Frames)
	}
	s.heartbeats.grants.Review(s.now, heartbeat.Leading)
	for _, gateway := range s.host.Gateways() {
		heartbeat.Grant = s.heartbeats.grants.For(gateway)
		heartbeat.OldestWaiting = oldestWaiting[gateway]
		heartbeat.RoundTripUs = uint64(s.offer.SlowRoundTrip(gateway).Microseconds())
		s.host.Send(gateway, new(heartbeat))
	}
}

// hasRelease6 reports whether every replica can read the requests that protocol.Request.NeedsRelease6 describes.
func (s *Sequencer) hasRelease6() bool { return s.book.Rules() >= admission.Rules11 }
