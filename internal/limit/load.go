package limit

// A Load is the units that a client has asked for and that have no answer yet.
type Load struct {
	Account    int64 // of its address or API key, on all connections
	Connection int64
}

// Begin adds a message to the client's load, until End. It returns the load with that message.
func (c *Client) Begin(units int64) Load {
	if c == nil {
		return Load{Account: units, Connection: units}
	}
	return Load{Account: c.account.load.Add(units), Connection: c.conn.load.Add(units)}
}

// End takes back what Begin added.
func (c *Client) End(units int64) {
	if c != nil {
		c.account.load.Add(-units)
		c.conn.load.Add(-units)
	}
}
