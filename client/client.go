// Package client asks Keelhaul's gateways for promises, and follows the promises to their verdicts. The program in
// example/ shows the whole sequence, and docs/concepts.md defines the terms.
//
// Every receipt that a Client returns has been verified offline. The Client repeats a call itself: when a gateway fails,
// stays silent or cannot tell the outcome, it sends the same call to the next gateway, for up to ten seconds.
// An attempt that is under way then is not cut off unless its gateway is silent. At most 48 requests, or batches of a
// Pipeline, are under way at once, and 32 reads of the record. The others wait for their turn, within their
// ten seconds.
package client

import (
	"context"
	"encoding/json"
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

// A Client calls the gateways of one network. It is safe for concurrent use, and does not need to be closed. Concurrent
// calls may arrive in any order, so use a Pipeline for transactions whose order matters.
type Client struct {
	// Record reads the settlement record through the gateways. To claim promises without depending on the operator's
	// gateways, replace it with NewRecord before the first call.
	*Record

	gateways *endpoints
	// network is the latest result of keelhaul_network.
	network atomic.Pointer[Network]
	// networkFetchedMs is the Unix time at which network was requested. It is on the wall clock, because the monotonic
	// clock stops while a machine sleeps.
	networkFetchedMs atomic.Int64
	// unresolved holds the requests that have ended in ErrOutcomeUnknown.
	unresolved requestSet
	heldNonces heldNonces
	// refusedBundles holds the bound requests that a Pipeline has signed, and that have ended in an error.
	refusedBundles requestSet
	// covers holds, by their bundle's hash, the bound requests that a Pipeline has signed with a beneficiary or a penalty.
	covers requestSet
	// suggestions holds the suggested gas prices. It is nil when they must be fetched.
	suggestions atomic.Pointer[suggestions]
	// clock is the latest reading of the sequencers' clock, or nil.
	clock atomic.Pointer[clockReading]
	// clockFailed is when readClockRoughly last got no reading, or nil.
	clockFailed atomic.Pointer[time.Time]
	// fetches lets concurrent callers share one fetch of the network, of the suggestions or of the clock.
	fetches singleflight.Group
}

// Dial fetches the description of the network from the first of the gateways that answers. A URL has the form
// https://host:port, and may have a user, a password and a path for a reverse proxy, and end in ?key=API_KEY. No error
// quotes those parts. If the operator lists its gateways, the Client fails over to those when the given gateways fail.
// Plain http is refused beyond loopback and private networks, unless the URL's query has the parameter insecure.
// Clients spread over the given gateways that are as quick as the first.
// It uses the outgoing proxy that HTTP_PROXY, HTTPS_PROXY and NO_PROXY name.
func Dial(ctx context.Context, gateways ...string) (*Client, error) {
	if len(gateways) == 0 {
		return nil, errors.New("name at least one gateway")
	}
	if err := checkNotExposed(gateways); err != nil {
		return nil, err
	}
	c := newClient(gateways)
	if _, err := c.refreshNetwork(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

func newClient(urls []string) *Client {
	gateways := newEndpoints(urls)
	return &Client{Record: newRecord(gateways), gateways: gateways}
}

// Network returns the network as the gateways last described it. The caller must not modify the result. To avoid
// trusting the gateways, also check each receipt with a Network that you have filled in yourself.
func (c *Client) Network() *Network { return c.network.Load() }

// Chain finds a chain that takes promises by its name. Unlike Network.Chain, it also finds one that has just been added.
func (c *Client) Chain(ctx context.Context, name string) (Chain, error) {
	if _, known := c.Network().Chain(name); !known {
		if err := c.refreshNetworkIfOlder(ctx, unknownChainTTL); err != nil {
			return Chain{}, err
		}
	}
	chain, known := c.Network().Chain(name)
	if !known {
		return chain, fmt.Errorf("%w: %q is none of %s", ErrUnknownChain, name, c.Network().chainNames())
	}
	return chain, nil
}

// networkTTL is how long the client trusts a list of signers. A key that has left the list still binds the operator for
// 30 s. Of those 30 s, a gateway's copy of the list may use up 10 s, networkTTL 10 s, and the call that follows 10 s.
const networkTTL = 10 * time.Second

// refreshNetworkIfStale fetches the network again if the client's copy is older than networkTTL. It is called before a
// receipt is requested, so that no receipt is accepted from a retired key, and so that a failure here cannot lose a
// receipt.
func (c *Client) refreshNetworkIfStale(ctx context.Context) error {
	return c.refreshNetworkIfOlder(ctx, networkTTL)
}

// checkNotReplaced fails in a successor network, where neither a position nor a signature of this one means anything.
func (c *Client) checkNotReplaced(ctx context.Context) error {
	if err := c.refreshNetworkIfStale(ctx); errors.Is(err, ErrNetworkReplaced) {
		return err
	}
	return nil
}

// unknownChainTTL is for how long the client believes that a chain does not exist, which may be added at any time.
const unknownChainTTL = 100 * time.Millisecond

func (c *Client) refreshNetworkIfOlder(ctx context.Context, maxAge time.Duration) error {
	if time.Since(time.UnixMilli(c.networkFetchedMs.Load())).Abs() < maxAge {
		return nil
	}
	_, err := c.fetchShared(ctx, "keelhaul_network", func(ctx context.Context) (any, error) {
		return c.refreshNetwork(ctx)
	})
	return err
}

// fetchShared returns the result of fetch, which calls the method with that name. Concurrent callers share one fetch, so
// it does not end with the context of any of them.
func (c *Client) fetchShared(ctx context.Context, name string, fetch func(context.Context) (any, error)) (any, error) {
	select {
	case shared := <-c.fetches.DoChan(name, func() (any, error) { return fetch(context.WithoutCancel(ctx)) }):
		return shared.Val, shared.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: gave up on %s (%w)", ErrUnavailable, name, ctx.Err())
	}
}

// refreshNetwork fetches the network, and with it the gateways that the operator lists.
func (c *Client) refreshNetwork(ctx context.Context, params ...any) (*Network, error) {
	requested := time.Now()
	n := new(Network)
	accept := func(text json.RawMessage) error {
		if err := decodeInto(n)(text); err != nil {
			return err
		}
		if known := c.Network(); known != nil && !known.isSameNetwork(n) {
			return ErrNetworkReplaced
		}
		return nil
	}
	m := method{name: "keelhaul_network", isUrgent: true, ifUnanswered: ErrUnavailable}
	if err := c.gateways.callOne(ctx, m, accept, params...); err != nil {
		return nil, err
	}
	if known := c.Network(); known != nil && n.Settlement.Time.IsZero() {
		n.listedAt = max(n.listedAt, known.Settlement.Number, known.listedAt)
	}
	if known := c.Network(); known != nil {
		n.keepChainsOf(known)
	}
	c.network.Store(n)
	c.gateways.setListed(n.Gateways)
	c.networkFetchedMs.Store(requested.UnixMilli())
	return n, nil
}

// A Slot describes a chain's open block, which is the block that new requests are promised for, and its prices.
type Slot struct {
	ChainID   uint64
	OpenBlock promise.BlockNumber
	GasLeft   uint64
	Accepting bool

	// MinGasPrice is the lowest price on offer, in wei. A request that is large, or that is for a busy recipient, may
	// have to offer more.
	MinGasPrice uint64
	// SuggestedGasPrice is a price in wei that leaves room for the minimum to rise.
	SuggestedGasPrice uint64
	// MaxPenalty is the largest penalty that is on offer now, in wei.
	MaxPenalty *big.Int

	// Time is what the sequencers' clock showed when the gateway answered.
	Time time.Time
	// ClosedUntil is the time up to which the blocks that seal were then closed to new requests.
	ClosedUntil time.Time
	// OpenSince is a time by which the last of those blocks had certainly closed.
	OpenSince time.Time
}

// Slots returns each chain's open block.
func (c *Client) Slots(ctx context.Context) (slots []Slot, err error) {
	var in []struct {
		ChainID, OpenBlock, GasLeft    hexutil.Uint64
		Accepting                      bool
		MinGasPrice, SuggestedGasPrice hexutil.Uint64
		MaxPenalty                     hexutil.Big
		TimeMs, ClosedUntilMs          hexutil.Uint64
		OpenSinceMs                    hexutil.Uint64
	}
	m := method{name: "keelhaul_slots", ifUnanswered: ErrUnavailable, limits: []limit{{"slots", slotTurns}}}
	m.isUrgent = true
	err = c.gateways.call(ctx, m, &in)
	for _, s := range in {
		slots = append(slots, Slot{
			ChainID:           uint64(s.ChainID),
			OpenBlock:         promise.BlockNumber(s.OpenBlock),
			GasLeft:           uint64(s.GasLeft),
			Accepting:         s.Accepting,
			MinGasPrice:       uint64(s.MinGasPrice),
			SuggestedGasPrice: uint64(s.SuggestedGasPrice),
			MaxPenalty:        s.MaxPenalty.ToInt(),
			Time:              time.UnixMilli(int64(s.TimeMs)),
			ClosedUntil:       time.UnixMilli(int64(s.ClosedUntilMs)),
			OpenSince:         time.UnixMilli(int64(s.OpenSinceMs)),
		})
	}
	return slots, err
}

// Nonce returns the next nonce of an address on the chain with that name. Transactions that are promised and not yet
// included count as used.
func (c *Client) Nonce(ctx context.Context, chain string, address common.Address) (uint64, error) {
	return c.nonceAt(ctx, chain, address, "pending")
}

// senderNonce is Nonce for an address that has a key. Unless it is told so, an EVM chain first executes all promised legs, which
// might create a contract there.
func (c *Client) senderNonce(ctx context.Context, name string, sender common.Address) (uint64, error) {
	if chain, _ := c.Network().Chain(name); chain.EVM {
		return c.nonceAt(ctx, name, sender, map[string]any{"blockNumber": "pending", "isSender": true})
	}
	return c.Nonce(ctx, name, sender)
}

func (c *Client) nonceAt(ctx context.Context, chain string, address common.Address, block any) (uint64, error) {
	var nonce hexutil.Uint64
	m := chainRead(chain, "eth_getTransactionCount")
	m.limits = []limit{{"nonces of " + chain, nonceTurns}, requestLimit} // The leader answers, and not the chain.
	err := c.gateways.call(ctx, m, &nonce, address, block)
	return uint64(nonce), err
}

// chainRead returns the method with that name at a chain's Ethereum endpoint.
func chainRead(chain, name string) method {
	limits := []limit{{"reads of " + chain, chainTurns}, readLimit}
	return method{path: "chain/" + chain, name: name, ifUnanswered: ErrUnavailable, isUrgent: true, isRelayed: true, limits: limits}
}
