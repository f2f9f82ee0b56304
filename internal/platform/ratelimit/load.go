package ratelimit

import "time"

// A principal's refusals are charged to a bucket, and each millisecond of the bucket's debt adds one unit to the
// principal's load. Refusals add at most about 900 units, and are forgotten within about a second.
const (
	// refusalRate is the number of refusals a second up to which they leave no debt.
	refusalRate = 100
	// forgivenDebt is the debt that adds no load. It equals ten refusals at once.
	forgivenDebt = 100 * time.Millisecond
)

// A Load counts the units that a client has requested and that have no answer yet.
type Load struct {
	// AllConnections is the load of the client's address or API key on all connections, including its recent refusals.
	AllConnections int64
	// Connection is the load of the client's connection alone.
	Connection int64
}

// Begin adds a message's units to the client's load, until End. It returns the load including that message.
func (c *Client) Begin(units int64) Load {
	if c == nil {
		return Load{AllConnections: units, Connection: units}
	}
	return Load{
		AllConnections: c.principal.load.Add(units) + c.principal.refusedUnits(),
		Connection:     c.conn.load.Add(units),
	}
}

// Load returns the client's present load.
func (c *Client) Load() Load { return c.Begin(0) }

// End takes back what Begin added.
func (c *Client) End(units int64) {
	if c != nil {
		c.principal.load.Add(-units)
		c.conn.load.Add(-units)
	}
}

// NoteRefusal records that one of the client's messages was refused in overload. Hundreds of flooding addresses may
// each have as few units waiting as a light client has, and then only their refusals tell them apart.
func (c *Client) NoteRefusal() {
	if c != nil {
		c.principal.refusals.take(time.Now(), 1, refusalRate)
	}
}

// refusedUnits returns what the principal's recent refusals add to its load.
func (a *principal) refusedUnits() int64 {
	wasNeverRefused := a.refusals.paidUntil.Load() == 0
	if wasNeverRefused {
		return 0 // Returning early saves an ordinary request from reading the clock.
	}
	debt := a.refusals.debt(time.Now()) - forgivenDebt
	return max(debt.Milliseconds(), 0)
}
