package ratelimit

import "time"

// A Usage says how full one of a port's resources is.
type Usage struct {
	Used, Capacity int64
	// Evictions counts the clients that lost a connection or were refused because the resource was full, and not because
	// of their own address's limit. LastEviction is the time of the latest.
	Evictions    int64
	LastEviction time.Time
}

// Connections returns the usage of the connections of unauthenticated clients.
func (g *PortGuard) Connections() Usage { return g.connections.usage() }

// Memory returns the usage of the memory for clients' requests, in bytes.
func (g *PortGuard) Memory() Usage { return g.memory.usage() }

// Relays returns the usage of the calls that a gateway may have under way at other nodes.
func (g *PortGuard) Relays() Usage { return g.relays.usage() }

func (p *pool) usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Usage{Used: p.used, Capacity: p.capacity, Evictions: p.evictions, LastEviction: p.lastEviction}
}
