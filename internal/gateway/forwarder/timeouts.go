package forwarder

import (
	"slices"
	"time"
)

const (
	// minResendTimeout and maxResendTimeout bound the wait for the oldest frame's answer, after which a new session
	// starts. A new session discards the answers that are on their way, so the timeout adapts to the last round trip.
	minResendTimeout = 200 * time.Millisecond
	maxResendTimeout = 2 * time.Second
	// resendTimeoutFactor is the ratio of the resend timeout to the last round trip, or to the last timeout if that
	// timeout expired.
	resendTimeoutFactor = 4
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
	backlog := f.Backlog()
	for r := f.deadlines.expired(now); r != nil; r = f.deadlines.expired(now) {
		f.giveUp(r)
	}
	if f.Backlog() < backlog {
		f.dropEnded()
	}
}

// dropEnded keeps the lists from growing while no leader empties them. Requests expire mostly from their fronts.
func (f *Forwarder[T]) dropEnded() {
	f.unsent, f.toResend = withoutEndedFront(f.unsent), withoutEndedFront(f.toResend)
	f.undoable = withoutEndedFront(f.undoable)
	for _, q := range f.undelivered {
		q.receipts = withoutEndedFront(q.receipts)
	}
	f.deferred = slices.DeleteFunc(f.deferred, func(frame sentFrame[T]) bool { return len(withoutEndedFront(frame.requests)) == 0 })
}

func withoutEndedFront[E interface{ hasEnded() bool }](list []E) []E {
	for len(list) > 0 && list[0].hasEnded() {
		list = list[1:]
	}
	if len(list) == 0 {
		return nil
	}
	return list
}
