package forwarder

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

const (
	// minResendTimeout and maxResendTimeout bound the wait for the oldest frame's answer, after which a new session
	// starts. A new session discards the answers that are on their way, so the timeout adapts to the last round trip.
	minResendTimeout = 200 * time.Millisecond
	maxResendTimeout = 2 * time.Second
	// resendTimeoutFactor is the ratio of the resend timeout to the last round trip, or to the last timeout if that
	// timeout expired.
	resendTimeoutFactor = 4

	// sweepInterval is how often the queues are searched for expired requests that wait behind younger ones.
	sweepInterval = 100 * time.Millisecond
)

// Tick acts on timeouts. The caller must call it every few milliseconds.
func (f *Forwarder[T]) Tick(now time.Time) {
	// A silent leader is forgotten, but the session and the resend timeout are kept. Otherwise the answers of a leader
	// that stalls at every frame would always be discarded.
	if now.Sub(f.lastHeartbeatAt) >= leaderTimeout {
		f.leader = ""
		f.slots = nil
	}
	if len(f.inFlight) > 0 && now.Sub(f.resendTimerStart) >= f.resendTimeout {
		f.resendTimeout = min(resendTimeoutFactor*f.resendTimeout, maxResendTimeout)
		f.newSession()
	}
	for i := range f.inFlight {
		f.expire(&f.inFlight[i].requests, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
		if len(f.inFlight[i].requests) > 0 {
			break // The later frames are younger, and joinFrames needs requests to expire in the order sent.
		}
	}
	for i := range f.deferred {
		f.expire(&f.deferred[i].requests, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
	}
	f.deferred = slices.DeleteFunc(f.deferred, func(frame sentFrame[T]) bool { return len(frame.requests) == 0 })
	f.expire(&f.toResend, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
	f.expire(&f.unsent, now.Add(-UnavailableAfter), refusal.Unavailable)
	if now.Sub(f.sweptAt) >= sweepInterval {
		f.sweptAt = now
		f.sweepFrames(now.Add(-UnknownAfter))
		f.sweepWaiting(now.Add(-UnknownAfter))
		f.expireUndelivered(now.Add(-UnknownAfter))
		f.expireRefusals(now.Add(-UnknownAfter))
		f.sweep(&f.toResend, now.Add(-UnknownAfter), refusal.OutcomeUnknown)
		f.sweep(&f.unsent, now.Add(-UnavailableAfter), refusal.Unavailable)
	}
}

// sweep is expire for all of a queue. A request that was slow to reach the Forwarder is older than those before it.
func (f *Forwarder[T]) sweep(queue *[]request[T], arrivedBy time.Time, reason refusal.Reason) {
	*queue = slices.DeleteFunc(*queue, func(r request[T]) bool {
		isExpired := !r.arrived.After(arrivedBy)
		if isExpired {
			f.finish(r, protocol.Outcome{Refusal: reason}, nil)
		}
		return isExpired
	})
}

// sweepFrames is sweep for the frames that wait for an answer. An expired request keeps its place among the outcomes.
func (f *Forwarder[T]) sweepFrames(arrivedBy time.Time) {
	for _, frame := range slices.Concat(f.inFlight, f.deferred) {
		for i := range frame.requests {
			if r := &frame.requests[i]; !r.arrived.After(arrivedBy) {
				f.finish(*r, protocol.Outcome{Refusal: refusal.OutcomeUnknown}, nil)
				r.hasResult = true
			}
		}
	}
}

// expire ends the requests at the front of queue that arrived no later than arrivedBy, with the given refusal.
func (f *Forwarder[T]) expire(queue *[]request[T], arrivedBy time.Time, reason refusal.Reason) {
	for len(*queue) > 0 && !(*queue)[0].arrived.After(arrivedBy) {
		f.finish(pop(queue), protocol.Outcome{Refusal: reason}, nil)
	}
}

// pop removes and returns the first request of queue. It clears the element, so that the request's memory can be freed.
func pop[T any](queue *[]request[T]) (r request[T]) {
	r = (*queue)[0]
	(*queue)[0] = request[T]{}
	*queue = (*queue)[1:]
	return r
}
