package limit

import "time"

// A Load is the units that a client has asked for and that have no answer yet.
type Load struct{ Account, Connection int64 }

// Weight says who loses first in overload: the address or key with the most waiting, and within it any connection that
// has a thirty-second of that or more. It lies between two and four times the account's load, so no spread over
// connections lets an account outlast one with less than half its load.
func (l Load) Weight() int64 { return 2 * (l.Account + min(32*l.Connection, l.Account)) }

// Begin adds a message to the client's load, until End. The load that it returns has the message in the connection's
// part only: a large batch counts against its connection at once, but a client with nothing waiting weighs nothing.
func (c *Client) Begin(units int64) Load {
	if c == nil {
		return Load{}
	}
	return Load{Account: c.account.load.Add(units) - units, Connection: c.conn.load.Add(units)}
}

// End takes back what Begin added.
func (c *Client) End(units int64) {
	if c != nil {
		c.account.load.Add(-units)
		c.conn.load.Add(-units)
	}
}

// Shed charges for calls that were refused in overload. They are mistakes only for a connection that is far ahead of
// its rate, and waits anyway. To slow any other would make its refusals queue.
func (c *Client) Shed(calls int) {
	if now := time.Now(); c != nil && c.conn.pace.debt(now) > connectionBurst/2 {
		c.conn.pace.spend(now, int64(calls)*mistakeUnits, c.gate.limits.ConnectionRate)
	}
}
