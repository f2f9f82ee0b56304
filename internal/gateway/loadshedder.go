package gateway

import (
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// Accept implements jsonrpc.LoadShedder. It adds a message to the backlog, or counts the message's calls as refused.
func (g *gateway) Accept(load ratelimit.Load, units int64, calls int) bool {
	if g.pipeline.Admits(load, units) {
		return true
	}
	g.metrics.outcomes[refusal.Overloaded].Add(float64(calls))
	return false
}

// Started implements jsonrpc.LoadShedder.
func (g *gateway) Started(units int64) { g.pipeline.Started(units) }

// RefusedUnparsed implements jsonrpc.LoadShedder. The message counts as one request.
func (g *gateway) RefusedUnparsed() { g.metrics.count(refusal.Overloaded) }
