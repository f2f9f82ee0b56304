package ratelimit

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// A Share is a client's claim on a node that cannot serve everybody. Clients are served in proportion to their rate
// limits, so an API key counts for more than an anonymous address.
type Share struct {
	Flow fairqueue.Flow
	// Rate is the client's limit, in units a second.
	Rate int64
}

// CostOf returns how long the client's rate limit takes to pay for that many units.
func (s Share) CostOf(units int64) time.Duration {
	return time.Duration(units) * max(1, time.Second/time.Duration(max(s.Rate, 1)))
}

// Share returns the client's Share.
func (c *Client) Share() Share {
	if c == nil {
		return Share{}
	}
	return Share{Flow: c.flow, Rate: c.rate}
}

// A Load counts the units that a client has requested and that have no answer yet.
type Load struct {
	Share
	// AllConnections is the load of the client's address or API key on all connections.
	AllConnections int64
	// Connection is the load of the client's connection alone.
	Connection int64
}

// Begin adds a message's units to the client's load, until End. It returns the load including that message.
func (c *Client) Begin(units int64) Load {
	if c == nil {
		return Load{AllConnections: units, Connection: units}
	}
	return Load{Share: c.Share(), AllConnections: c.principal.load.Add(units), Connection: c.conn.load.Add(units)}
}

// End takes back what Begin added.
func (c *Client) End(units int64) {
	if c != nil {
		c.principal.load.Add(-units)
		c.conn.load.Add(-units)
	}
}
