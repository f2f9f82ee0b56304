// Package client asks Keelhaul's gateways for promises, and follows them to their verdicts. The program in example/
// shows how.
//
// A receipt that a Client returns has been verified offline. Every call is safe to repeat, so when a gateway dies,
// falls silent or cannot tell the outcome, the Client sends the same call to the next, for up to ten seconds.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/promise"
)

// A Client is safe for concurrent use, and needs no closing. Concurrent calls have no order; a Pipeline has.
type Client struct {
	// Record is read through the gateways. To be paid without them, replace it before the first call.
	*Record

	gateways    *endpoints
	network     atomic.Pointer[Network]
	askedMs     atomic.Int64                // for network; by the wall clock, which goes on while a machine sleeps
	suggestions atomic.Pointer[suggestions] // nil if they must be asked for
	renewals    singleflight.Group
}

// Dial learns the network from the first of the gateways that answers. A URL is like http://host:port, and may end
// in ?key=API_KEY. If the operator lists its gateways, the Client goes on to the others when these fail.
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
	gateways := newEndpoints(urls)
	return &Client{Record: &Record{gateways}, gateways: gateways}
}

// Network returns the network as the gateways last described it. Do not change it. To trust no gateway, check each
// receipt with a Network of your own too.
func (c *Client) Network() *Network { return c.network.Load() }

// networkLife is how long a list of signers is believed. A key that has left the list binds for another 30 s. A
// gateway's list may be 10 s old, and the call that follows may take 10 more.
const networkLife = 10 * time.Second

// renew comes before a receipt is asked for, so that none is accepted from a retired key, and a failure loses none.
func (c *Client) renew(ctx context.Context) error {
	if time.Since(time.UnixMilli(c.askedMs.Load())).Abs() < networkLife {
		return nil
	}
	select {
	case shared := <-c.renewals.DoChan("network", func() (any, error) { return nil, c.refresh(context.WithoutCancel(ctx)) }):
		return shared.Err
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up on keelhaul_network (%w)", ErrUnavailable, ctx.Err())
	}
}

func (c *Client) refresh(ctx context.Context) error {
	n, asked := new(Network), time.Now()
	if err := c.gateways.read(ctx, n, "keelhaul_network"); err != nil {
		return err
	}
	if known := c.Network(); known != nil && known.Domain != n.Domain {
		return errors.New("the gateways now describe another network; check their URLs, and dial again")
	}
	c.network.Store(n)
	c.gateways.setListed(n.Gateways)
	c.askedMs.Store(asked.UnixMilli())
	return nil
}

// A Slot is a chain's open block.
type Slot struct {
	ChainID   uint64
	OpenBlock promise.BlockNumber
	GasLeft   uint64
	Accepting bool

	MinGasPrice       uint64   // in wei; a request that is large, or is for a busy recipient, may have to offer more
	SuggestedGasPrice uint64   // in wei; it leaves room for the price to rise
	MaxPenalty        *big.Int // in wei: the largest on offer now
}

// Slots returns each chain's open block.
func (c *Client) Slots(ctx context.Context) (slots []Slot, err error) {
	var in []struct {
		ChainID, OpenBlock, GasLeft    hexutil.Uint64
		Accepting                      bool
		MinGasPrice, SuggestedGasPrice hexutil.Uint64
		MaxPenalty                     hexutil.Big
	}
	err = c.gateways.read(ctx, &in, "keelhaul_slots")
	for _, s := range in {
		slots = append(slots, Slot{
			ChainID: uint64(s.ChainID), OpenBlock: promise.BlockNumber(s.OpenBlock), GasLeft: uint64(s.GasLeft), Accepting: s.Accepting,
			MinGasPrice: uint64(s.MinGasPrice), SuggestedGasPrice: uint64(s.SuggestedGasPrice), MaxPenalty: s.MaxPenalty.ToInt(),
		})
	}
	return slots, err
}

// Nonce returns an address's next nonce on the chain with that name, counting its open promises.
func (c *Client) Nonce(ctx context.Context, chain string, address common.Address) (uint64, error) {
	var nonce hexutil.Uint64
	err := c.gateways.call(ctx, method{path: "chain/" + chain, name: "eth_getTransactionCount", ifUnanswered: ErrUnavailable}, &nonce, address, "pending")
	return uint64(nonce), err
}
