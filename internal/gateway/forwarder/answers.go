package forwarder

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// maxFrames and minFrames bound the send window, which is how many frames may be in flight. The part of the send
	// window above eagerFrames is used only by full frames.
	maxFrames = 32
	minFrames = 2
	// slowRoundTrip (1.5 s) is the round trip above which the send window shrinks. A request may wait unsent until
	// UnavailableAfter, and then has only 2 s left until UnknownAfter. slowRoundTrip is three quarters of those 2 s.
	// With a longer round trip, requests risk expiring in the leader's queue, and a slow disk would still have to write
	// them. The send window does not shrink sooner, because a disk that is slow for each fsync, rather than for each
	// byte, needs many frames in flight.
	slowRoundTrip = (UnknownAfter - UnavailableAfter) * 3 / 4
)

// receiveAnswer ends the requests that an answer covers, and adapts the resend timeout and the send window to the round
// trip. It ignores an answer that matches no frame of the current session.
func (f *Forwarder[T]) receiveAnswer(now time.Time, m *protocol.Answer) {
	if m.Incarnation != f.incarnation || m.Session != f.session {
		return
	}
	if m.End != nil {
		f.bookEnd = m.End
	}
	if m.Late {
		i := slices.IndexFunc(f.deferred, func(frame sentFrame[T]) bool {
			return frame.number == m.Frame && len(frame.requests) == len(m.Outcomes)
		})
		if i >= 0 {
			f.finishFrame(now, f.deferred[i], m)
			f.deferred = slices.Delete(f.deferred, i, i+1)
		}
		return
	}
	if len(m.Tickets) > 0 && len(m.Tickets) == len(m.Outcomes) {
		f.finishFrame(now, f.takeWaited(m), m)
		return
	}
	i, found := f.joinFrames(m.Frame, len(m.Outcomes))
	if !found {
		return
	}
	f.finishFrame(now, f.inFlight[i], m)
	roundTrip := now.Sub(f.inFlight[i].sent)
	if i == 0 {
		f.resendTimerStart = now
		f.resendTimeout = min(max(minResendTimeout, resendTimeoutFactor*roundTrip), maxResendTimeout)
	}
	f.resizeWindow(now, roundTrip)
	f.load.noteAnswer(f.inFlight[i].units, roundTrip)
	f.answeredAt, f.answeredIn = now, f.epoch
	f.inFlight = slices.Delete(f.inFlight, i, i+1)
}

// resizeWindow shrinks the send window by one frame after a slow round trip, and otherwise may grow it by one frame.
// One round trip brings an answer for every frame in flight. Growing at every answer therefore doubles the send window
// before the effect on the round trip can be measured. So once the round trip is half of slowRoundTrip or more, the
// send window grows by only one frame in each round trip.
func (f *Forwarder[T]) resizeWindow(now time.Time, roundTrip time.Duration) {
	switch {
	case roundTrip > slowRoundTrip:
		f.sendWindow = max(f.sendWindow-1, minFrames)
		f.windowResizedAt = now
	case roundTrip < slowRoundTrip/2 || now.Sub(f.windowResizedAt) >= roundTrip:
		f.sendWindow = min(f.sendWindow+1, maxFrames)
		f.windowResizedAt = now
	}
}

// joinFrames finds the consecutive frames, beginning with the number first, that together carried size requests. It
// joins them into one element of inFlight, as the leader has joined them in its answer, and returns that element's
// index.
func (f *Forwarder[T]) joinFrames(first uint64, size int) (index int, found bool) {
	index = slices.IndexFunc(f.inFlight, func(frame sentFrame[T]) bool { return frame.number == first })
	if index < 0 {
		return 0, false
	}
	end := index
	carried := 0
	for end < len(f.inFlight) && carried < size && f.inFlight[end].number == first+uint64(end-index) {
		carried += len(f.inFlight[end].requests)
		end++
	}
	if carried != size || size == 0 {
		return 0, false
	}
	joined := &f.inFlight[index]
	joined.requests = slices.Grow(joined.requests, size-len(joined.requests))
	for _, later := range f.inFlight[index+1 : end] {
		joined.requests = append(joined.requests, later.requests...)
		joined.units += later.units
	}
	f.inFlight = slices.Delete(f.inFlight, index+1, end)
	return index, true
}

// finishFrame gives each of a frame's requests that has not expired its end, or its next state.
func (f *Forwarder[T]) finishFrame(now time.Time, frame sentFrame[T], m *protocol.Answer) {
	f.results = slices.Grow(f.results, len(frame.requests))
	late := sentFrame[T]{number: frame.number}
	for i := range m.Outcomes {
		r, outcome := frame.requests[i].open(), &m.Outcomes[i]
		if outcome.Deferred {
			late.requests = append(late.requests, frame.requests[i])
		}
		switch {
		case r == nil:
		case outcome.Deferred:
			r.state = deferred
		case outcome.WaitMs > 0:
			f.noteWaiting(now, r, outcome)
		case isUndoable(r, outcome, m):
			r.state = undoable
			f.undoable = append(f.undoable, undoableRefusal[T]{r.ref(), *outcome, m.Unheld})
		case len(outcome.Statement) > 0 && f.awaitedChains(frame.requests[i:][:1]) != 0:
			f.endOnceDelivered(r, outcome, m.Batches)
		default:
			f.end(r, outcome, m.Batches)
		}
	}
	if len(withoutEndedFront(late.requests)) > 0 {
		f.deferred = append(f.deferred, late)
	}
}
