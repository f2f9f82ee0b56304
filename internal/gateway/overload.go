package gateway

import "time"

const (
	burstPatience    = time.Second // to work off a failover's backlog, or the clients of a dead gateway
	overloadPatience = 25 * time.Millisecond
	overloadMemory   = time.Second
)

// A strain tells overload from a burst: a burst's queue empties in time. Soon after overload, a queue gets little
// patience, so that lasting overload means quick refusals and not a second of delay between them.
type strain struct {
	since      time.Time // when the queue formed; zero while there is none
	overloaded time.Time // when it last had stood for too long
}

// observe notes whether there is a queue now, and reports whether to refuse work.
func (s *strain) observe(now time.Time, queueing bool) bool {
	if !queueing {
		s.since = time.Time{}
		return false
	}
	if s.since.IsZero() {
		s.since = now
	}
	patience := burstPatience
	if now.Sub(s.overloaded) < overloadMemory {
		patience = overloadPatience
	}
	if now.Sub(s.since) < patience {
		return false
	}
	s.overloaded = now
	return true
}
