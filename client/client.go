// Package client asks Keelhaul's gateways for promises, and follows them to their verdicts. The program in example/
// uses all of it.
//
// A receipt that a Client returns has been verified offline. Every call is safe to repeat, so when a gateway dies,
// falls silent or cannot tell the outcome, the Client sends the same call to the next, for up to ten seconds.
package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// A Client is safe for concurrent use, and needs no closing. Concurrent calls have no order; a Pipeline has.
type Client struct {
	// Record is read through the gateways. To be paid without them, replace it before the first call.
	*Record

	gateways *rota
	network  atomic.Pointer[Network]
	askedMs  atomic.Int64 // for network; by the wall clock, which goes on while a machine sleeps
	renewals singleflight.Group
}

// Dial learns the network from the first of the gateways that answers. A URL is like http://host:port, and may end
// in ?key=API_KEY.
func Dial(ctx context.Context, gateways ...string) (*Client, error) {
	if len(gateways) == 0 {
		return nil, errors.New("name at least one gateway")
	}
	c := newClient(gateways)
	if err := c.refresh(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

func newClient(urls []string) *Client {
	gateways := &rota{urls: slices.Clone(urls)}
	return &Client{Record: &Record{gateways}, gateways: gateways}
}

// A Record is the settlement record, as gateways or settlement members show it.
type Record struct{ nodes *rota }

// NewRecord reads the record at one or more nodes. Settlement members need nothing that the operator runs.
func NewRecord(url string, more ...string) *Record {
	return &Record{&rota{urls: append([]string{url}, more...)}}
}
