package forwarder

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// These constants limit the size of a frame, and the pace of frames.
const (
	// maxFrameBytes is the most bytes that one frame carries, except that a larger request is sent alone.
	maxFrameBytes = 1 << 20
	// eagerFrames limits the frames that are sent before they are full. With this many frames or more in flight, only a
	// full frame is sent.
	eagerFrames = 28
	// distantEagerFrames replaces that for a round trip of distantRoundTrip or more, in which full frames need room in the send window.
	distantEagerFrames, distantRoundTrip = 16, 8 * time.Millisecond
	// These set the pace of frames that are not full; see maySendPartialFrame, and journal/one-request.md.
	partialFramesPerRoundTrip, partialFramesPerDistantRoundTrip = 28, 14
	// firstFrameSpacing is the time between the first frames for a new leader; see isAheadOfNewLeader.
	firstFrameSpacing = 10 * time.Millisecond
)

// Flush sends the frames that are due, and returns the Results since the last Flush. No timer fills the frames.
// Instead, requests accumulate while earlier frames are in flight, so frames grow with the load.
func (f *Forwarder[T]) Flush(now time.Time) (results []Result[T]) {
	for f.leader != "" && len(f.inFlight) < f.sendWindow {
		count, full := f.measureFrame()
		if count == 0 {
			break
		}
		if (!full && !f.maySendPartialFrame(now)) || f.isAheadOfNewLeader(now) {
			break
		}
		f.sendFrame(now, count)
	}
	if len(f.results) == 0 {
		return nil
	}
	results = f.results
	f.results = nil
	return results
}

// isAheadOfNewLeader paces the frames for a successor until its first answer. All gateways have a failover's backlog for
// it, and if that came at once, it would parse, write and check all of it before it answered the oldest request.
func (f *Forwarder[T]) isAheadOfNewLeader(now time.Time) bool {
	isSuccessor := f.answeredIn != 0 && f.answeredIn != f.epoch
	return isSuccessor && len(f.inFlight) > 0 && now.Sub(f.inFlight[0].sent) < time.Duration(len(f.inFlight))*firstFrameSpacing
}

// maySendPartialFrame reports whether a frame that is not full may be sent now. It spreads such frames over a round
// trip, which it estimates by the age of the oldest frame. Otherwise, with a distant leader, all EagerFrames frames
// would leave early in the round trip, and later requests would wait for the rest of it.
func (f *Forwarder[T]) maySendPartialFrame(now time.Time) bool {
	if len(f.inFlight) == 0 {
		return true
	}
	roundTrip := now.Sub(f.inFlight[0].sent)
	limit, spacing := f.EagerFrames, roundTrip/partialFramesPerRoundTrip
	if roundTrip >= distantRoundTrip {
		limit, spacing = min(limit, distantEagerFrames), roundTrip/partialFramesPerDistantRoundTrip
	}
	return len(f.inFlight) < limit && now.Sub(f.inFlight[len(f.inFlight)-1].sent) >= spacing
}

// measureFrame returns how many requests the next frame would carry, and whether that frame would be full.
func (f *Forwarder[T]) measureFrame() (count int, full bool) {
	bytes := 0
	for _, queue := range [][]ref[T]{f.toResend, f.unsent} {
		for _, r := range queue {
			if r.hasEnded() {
				continue
			}
			size := len(r.record.data)
			if count > 0 && bytes+size > maxFrameBytes {
				return count, true
			}
			count++
			bytes += size
			if count == protocol.MaxFrameRequests {
				return count, true
			}
		}
	}
	return count, bytes >= maxFrameBytes
}

// sendFrame sends the next count requests, which measureFrame has measured, to the leader as one frame. It leaves out
// the abandoned ones.
func (f *Forwarder[T]) sendFrame(now time.Time, count int) {
	requests := make([]ref[T], 0, count)
	bytes, units := 0, int64(0)
	for range count {
		r := f.takeNext()
		if f.IsAbandoned != nil && f.IsAbandoned(r.tag) {
			f.giveUp(r)
			continue
		}
		r.state = inFlight
		bytes += len(r.data)
		units += r.units
		requests = append(requests, r.ref())
	}
	if len(requests) == 0 {
		return
	}
	if len(f.inFlight) == 0 {
		f.resendTimerStart = now
	}
	frame := sentFrame[T]{number: f.nextFrame, sent: now, units: units, requests: requests}
	f.inFlight = append(f.inFlight, frame)
	submit := &protocol.Submit{
		Incarnation: f.incarnation, Session: f.session, Frame: f.nextFrame, Epoch: f.epoch, Requests: f.joinData(requests, bytes),
		Hints: f.joinHints(requests), GivenUpAtMs: f.givenUpAtMs(&frame), AwaitedChains: f.awaitedChains(requests),
	}
	f.spareRequests, f.spareHints = nil, nil
	if f.SendNow != nil && f.SendNow(f.leader, submit) {
		f.spareRequests, f.spareHints = submit.Requests[:0], submit.Hints[:0]
	} else {
		f.sender.Send(f.leader, submit)
	}
	f.nextFrame++
}

// takeNext removes the next request to be sent from its queue. There must be one.
func (f *Forwarder[T]) takeNext() (r *request[T]) {
	for r == nil {
		queue := &f.unsent
		if len(f.toResend) > 0 {
			queue = &f.toResend
		}
		r, *queue = (*queue)[0].open(), (*queue)[1:]
	}
	return r
}

// givenUpAtMs returns protocol.Submit.GivenUpAtMs. A dropped frame ends its session, so it lives as long as that may.
func (f *Forwarder[T]) givenUpAtMs(frame *sentFrame[T]) uint64 {
	givenUpAt := frame.sent.Add(maxResendTimeout)
	for _, r := range frame.requests {
		if end := r.record.deadline(); end.After(givenUpAt) {
			givenUpAt = end
		}
	}
	for i := range f.slots {
		if heardMs := f.slots[i].TimeMs; heardMs != 0 {
			return heardMs + uint64(givenUpAt.Sub(f.lastHeartbeatAt).Milliseconds())
		}
	}
	return 0
}

func (f *Forwarder[T]) joinHints(requests []ref[T]) (hints []byte) {
	if f.HintsOf == nil {
		return nil
	}
	bytes := 0
	for i := range requests {
		bytes += len(f.HintsOf(requests[i].record.tag))
	}
	hints = slices.Grow(f.spareHints, bytes)
	for i := range requests {
		hints = append(hints, f.HintsOf(requests[i].record.tag)...)
	}
	return hints
}

// joinData returns the encodings of requests in one slice, whose length is bytes.
func (f *Forwarder[T]) joinData(requests []ref[T], bytes int) []byte {
	data := slices.Grow(f.spareRequests, bytes)
	for i := range requests {
		data = append(data, requests[i].record.data...)
	}
	return data
}
