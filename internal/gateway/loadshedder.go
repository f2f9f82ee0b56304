package gateway

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// maxBacklog bounds a gateway's memory for requests, in the units of package ratelimit. One client may use at least half
// of it, which is about 60,000 ordinary requests. When three gateways share the full load of 40,000 requests a second,
// each receives 40,000 requests in the 3 s that a failover may take. Those fit even if one client sends them all.
const maxBacklog = 200_000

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

// reserve adds a message, which load already includes, if it leaves as much of maxBacklog free as its client has
// unanswered. So the heaviest client is refused first, and leaves room for every lighter one. The message counts at
// once, or several large messages could each be given the same room while they are decoded.
func (b *backlog) reserve(load ratelimit.Load, units int64) bool {
	needed := weightOf(load) + units
	for {
		before := b.units.Load()
		if needed > maxBacklog-before {
			return false
		}
		if b.units.CompareAndSwap(before, before+units) {
			return true
		}
	}
}

// add adds a request, and reports false instead if the backlog would exceed maxBacklog. reserve normally prevents that,
// but a wallet's call may make further requests after the call was accepted.
func (b *backlog) add(units int64) bool {
	if b.units.Add(units) > maxBacklog {
		b.remove(units)
		return false
	}
	return true
}

func (b *backlog) remove(units int64) { b.units.Add(-units) }

// admits adds a message to the backlog, unless it must be refused as overloaded.
func (g *gateway) admits(load ratelimit.Load, units int64) bool {
	return !g.recovery.refuses(load.Share, units) && g.backlog.reserve(load, units)
}

// Accept implements jsonrpc.LoadShedder. It adds a message to the backlog, or counts the message's calls as refused.
func (g *gateway) Accept(load ratelimit.Load, units int64, calls int) bool {
	if g.admits(load, units) {
		return true
	}
	g.metrics.outcomes[refusal.Overloaded].Add(float64(calls))
	return false
}

// Started implements jsonrpc.LoadShedder. It takes a message out of the backlog, because each of the message's requests
// now counts in the backlog by itself.
func (g *gateway) Started(units int64) { g.backlog.remove(units) }

// RefusedUnparsed implements jsonrpc.LoadShedder. The message counts as one request.
func (g *gateway) RefusedUnparsed() { g.metrics.count(refusal.Overloaded) }

// release takes the requests that have ended out of the backlog.
func (g *gateway) release(now time.Time, results []forwarder.Result[*replyTarget]) {
	var ended int64
	for i := range results {
		ended += results[i].Tag.units
	}
	g.backlog.remove(ended)
	g.NoteRefused(g.recovery.end(now, ended))
}
