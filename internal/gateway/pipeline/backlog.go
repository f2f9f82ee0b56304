package pipeline

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// MaxBacklog bounds a gateway's memory for requests, in the units of package ratelimit. One client may use at least half
// of it, which is about 60,000 ordinary requests. When three gateways share the full load of 40,000 requests a second,
// each receives 40,000 requests in the 3 s that a failover may take. Those fit even if one client sends them all.
const MaxBacklog = 200_000

// A backlog counts the units of all requests that were accepted and have not ended, and of the accepted messages whose
// calls have not all started. It is seldom full, unless no leader answers: waitingRequests refuses a flood much sooner.
type backlog struct{ units atomic.Int64 }

// weightOf returns how much a client counts as having unanswered: between half and all of its IP address's load. The
// weight grows with the connection's own part of that load. Among the clients that share an IP address, the heavy ones
// are therefore refused first too.
func weightOf(load ratelimit.Load) int64 {
	// A connection that has 1/largePart of its IP address's load weighs as much as the whole IP address.
	const largePart = 32
	return (load.AllConnections + min(largePart*load.Connection, load.AllConnections)) / 2
}

// reserve adds a message, which load already includes, if it leaves as much of MaxBacklog free as its client has
// unanswered. So the heaviest client is refused first, and leaves room for every lighter one. The message counts at
// once, or several large messages could each be given the same room while they are decoded.
func (b *backlog) reserve(load ratelimit.Load, units int64) bool {
	needed := weightOf(load) + units
	for {
		before := b.units.Load()
		if needed > MaxBacklog-before {
			return false
		}
		if b.units.CompareAndSwap(before, before+units) {
			return true
		}
	}
}

// add adds a request, and reports false instead if the backlog would exceed MaxBacklog. reserve normally prevents that,
// but a wallet's call may make further requests after the call was accepted.
func (b *backlog) add(units int64) bool {
	if b.units.Add(units) > MaxBacklog {
		b.remove(units)
		return false
	}
	return true
}

func (b *backlog) remove(units int64) { b.units.Add(-units) }
