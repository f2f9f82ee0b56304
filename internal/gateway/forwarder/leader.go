package forwarder

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Leader returns the sequencer that is followed, or "" if there is none, and the highest epoch that had a leader.
func (f *Forwarder[T]) Leader() (name string, epoch promise.Epoch) { return f.leader, f.epoch }

// Slots returns each chain's open block, as the leader's last heartbeat described it, or nil if there is no leader.
func (f *Forwarder[T]) Slots() []protocol.OpenSlot { return f.slots }

// BookEnd returns how far the book had come at the last answer to a query, or nil before the first.
func (f *Forwarder[T]) BookEnd() *protocol.BookEnd { return f.bookEnd }

// SlotsAt returns when the heartbeat arrived that Slots comes from.
func (f *Forwarder[T]) SlotsAt() time.Time { return f.lastHeartbeatAt }

// receiveHeartbeat follows the sequencer that leads, and forgets a leader that has stepped down.
func (f *Forwarder[T]) receiveHeartbeat(now time.Time, from string, m *protocol.Heartbeat) {
	switch {
	case m.Epoch < f.epoch && now.Sub(f.lastHeartbeatAt) < UnknownAfter:
		// A heartbeat of an older epoch is ignored, but not for ever. After a long time without a leader, every
		// sequencer's disk may have been rolled back, and the older epoch may be the current one.
	case m.Leading:
		if m.Epoch != f.epoch {
			f.sendWindow = maxFrames
		}
		// A gap in the counter means that messages were lost, and answers may have been among them.
		if m.Epoch != f.epoch || m.Counter > f.heartbeatCounter+1 {
			f.resendTimeout = minResendTimeout
			f.newSession()
		}
		f.grant.units, f.grant.isFlooded = int64(min(cmp.Or(m.Grant.Units, ungrantedUnits), protocol.MaxGrantUnits)), m.Grant.IsFlooded
		f.followLog(m.Log)
		f.leader = from
		f.epoch = m.Epoch
		f.lastHeartbeatAt = now
		f.heartbeatCounter = m.Counter
		f.slots = m.Slots
		if len(f.inFlight) > 0 {
			oldest := protocol.FrameID{Incarnation: f.incarnation, Session: f.session, Frame: f.inFlight[0].number}
			if m.OldestWaiting == oldest {
				f.resendTimerStart = now // The leader is working on the frame, so the frame was not lost.
			}
		}
	case from == f.leader:
		f.loseLeader()
	}
}

// loseLeader forgets a leader that has stepped down or disconnected, and starts a new session.
func (f *Forwarder[T]) loseLeader() {
	f.leader = ""
	f.slots = nil
	f.newSession()
}

// newSession stops waiting for the current session's answers, and queues the unanswered requests to be sent first.
func (f *Forwarder[T]) newSession() {
	unanswered := append(f.takeAllWaiting(), f.takeUndelivered()...)
	for _, frame := range slices.Concat(f.deferred, f.inFlight) {
		unanswered = append(unanswered, frame.requests...)
	}
	unanswered = slices.DeleteFunc(unanswered, ref[T].hasEnded)
	slices.SortFunc(unanswered, func(a, b ref[T]) int { return cmp.Compare(a.number, b.number) })
	for _, r := range unanswered {
		r.record.state, r.record.isResent = toResend, true
	}
	f.inFlight = nil
	f.deferred = nil
	f.toResend = append(unanswered, f.toResend...)
	f.session++
	f.nextFrame = 0
}
