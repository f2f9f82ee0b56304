package client

import (
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// maxConnections keeps a process within the 100 connections that a gateway allows one address. Turns alone do not: a
// call that has begun to dial takes any connection that is free sooner, and its dial goes on.
const maxConnections = 98

var (
	// boundedConnections is shared by all clients of a process, so that none leaves idle connections behind.
	boundedConnections = rpcclient.NewHTTPClient(maxConnections)
	// boundedCalls maps each host to an *atomic.Int64, which counts the calls under way on boundedConnections.
	boundedCalls sync.Map
)

// connectionsTo returns the connections for one call to a host. The caller must call release when the call has ended.
// If several clients together have more than maxConnections calls under way, the further ones have no bound, because a
// call that waited for another's connection would make its node look silent.
func connectionsTo(host string) (connections *http.Client, release func()) {
	stored, _ := boundedCalls.LoadOrStore(host, new(atomic.Int64))
	calls := stored.(*atomic.Int64)
	if calls.Add(1) > maxConnections {
		calls.Add(-1)
		return rpcclient.HTTPClient, func() {}
	}
	return boundedConnections, func() { calls.Add(-1) }
}
