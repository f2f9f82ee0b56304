package ratelimit

import "time"

// An account's refusals fill a bucket, and each millisecond of its debt adds a unit to the account's load. They add
// about 900 units at most, and are forgotten within about a second.
const (
	refusalRate  = 100                    // a second; at a lower rate, refusals leave no debt
	forgivenDebt = 100 * time.Millisecond // of ten refusals at once
)

// A Load is the units that a client has asked for and that have no answer yet.
type Load struct {
	Account    int64 // of its address or API key, on all connections, and with its recent refusals
	Connection int64
}

// Begin adds a message to the client's load, until End. It returns the load with that message.
func (c *Client) Begin(units int64) Load {
	if c == nil {
		return Load{Account: units, Connection: units}
	}
	return Load{Account: c.account.load.Add(units) + c.account.refusedUnits(), Connection: c.conn.load.Add(units)}
}

// End takes back what Begin added.
func (c *Client) End(units int64) {
	if c != nil {
		c.account.load.Add(-units)
		c.conn.load.Add(-units)
	}
}

// NoteRefusal is told of each message that was refused in overload. Hundreds of flooding addresses may each have as
// little waiting as a light client has. Only their refusals tell them apart.
func (c *Client) NoteRefusal() {
	if c != nil {
		c.account.refusals.take(time.Now(), 1, refusalRate)
	}
}

// refusedUnits returns what the account's recent refusals add to its load.
func (a *account) refusedUnits() int64 {
	wasNeverRefused := a.refusals.earned.Load() == 0
	if wasNeverRefused {
		return 0 // This spares an ordinary request a look at the clock.
	}
	debt := a.refusals.debt(time.Now()) - forgivenDebt
	return max(debt.Milliseconds(), 0)
}
