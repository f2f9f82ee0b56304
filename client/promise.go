package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// Options restrict the promise that a request accepts. The zero value asks for the defaults.
type Options struct {
	// MaxBlocksAhead is how many of each chain's next open blocks the request accepts. With 1, it accepts only the
	// first block that is still open. Zero means the default, which is 3.
	MaxBlocksAhead uint64
	// MinPenalty is the lowest penalty that the request accepts, in wei.
	MinPenalty *big.Int
	// Salt is part of the request ID. Use a new salt to get a new promise for transactions whose promise was broken.
	Salt common.Hash
}

// A Request is what the client asked for. Network.Check checks a receipt against it.
type Request struct {
	Txs []*types.Transaction
	Options
	// Answered is the time at which the receipt arrived, or zero if that is not known.
	Answered time.Time
}

// Promise asks for one promise that covers 1 to 16 signed transactions, and checks the receipt with Network.Check. The
// same transactions and salt get the same promise for at least a minute.
func (c *Client) Promise(ctx context.Context, txs []*types.Transaction, options Options) (*promise.Receipt, error) {
	f := &Future{request: Request{Txs: txs, Options: options}}
	c.promiseAll(ctx, []*Future{f})
	return f.receipt, f.err
}

// promiseAll sends the requests in order, as one JSON-RPC batch, and sets the receipt or the error of each.
func (c *Client) promiseAll(ctx context.Context, requests []*Future) {
	if err := c.refreshNetworkIfStale(ctx); err != nil {
		for _, f := range requests {
			f.err = err
		}
		return
	}
	var calls []*rpcCall
	var sent []*Future // sent[i] is the request of calls[i].
	for _, f := range requests {
		param, err := f.request.param()
		f.err = err
		if err == nil {
			calls = append(calls, &rpcCall{params: []any{param}, result: new(promise.Receipt)})
			sent = append(sent, f)
		}
	}
	if len(calls) > 0 {
		c.gateways.callAll(ctx, method{name: "keelhaul_promise", ifUnanswered: ErrOutcomeUnknown}, calls)
	}
	now := time.Now()
	check := c.receiptChecker(ctx, ErrOutcomeUnknown)
	for i, f := range sent {
		receipt := calls[i].result.(*promise.Receipt)
		f.request.Answered = now
		f.err = calls[i].err
		if f.err == nil {
			f.err = check(receipt, func(n *Network) error { return n.Check(receipt, f.request) })
		}
		if f.err == nil {
			f.receipt = receipt
		}
	}
}

// param returns the request as the parameter of keelhaul_promise.
func (r *Request) param() (any, error) {
	param := struct {
		Txs            []hexutil.Bytes `json:"txs"`
		MaxBlocksAhead hexutil.Uint64  `json:"maxBlocksAhead,omitzero"`
		MinPenalty     *hexutil.Big    `json:"minPenalty,omitzero"`
		Salt           common.Hash     `json:"salt,omitzero"`
	}{nil, hexutil.Uint64(r.MaxBlocksAhead), (*hexutil.Big)(r.MinPenalty), r.Salt}
	for _, tx := range r.Txs {
		raw, err := tx.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		param.Txs = append(param.Txs, raw)
	}
	return param, nil
}

// GetReceipt returns the verified receipt of a recent request, or nil if there is none. The function promise.RequestID
// computes the ID. For one transaction with the zero salt, as a wallet sends it, the receipt is that of the
// transaction's newest promise, which may have replaced a broken one.
func (c *Client) GetReceipt(ctx context.Context, requestID common.Hash) (*promise.Receipt, error) {
	if err := c.refreshNetworkIfStale(ctx); err != nil {
		return nil, err
	}
	var receipt *promise.Receipt
	if err := c.gateways.read(ctx, &receipt, "keelhaul_getReceipt", requestID, "latest"); err != nil || receipt == nil {
		return nil, err
	}
	legs := receipt.Promise.Legs
	if len(legs) == 1 && requestID == promise.RequestID([]common.Hash{legs[0].TxHash}, common.Hash{}) {
		requestID = receipt.Promise.RequestID
	}
	check := c.receiptChecker(ctx, ErrUnavailable)
	if err := check(receipt, func(n *Network) error { return n.verify(receipt, requestID) }); err != nil {
		return nil, err
	}
	return receipt, nil
}

// receiptChecker returns a function that checks receipts against the client's copy of the network. If a check may have
// failed because that copy is out of date, the function fetches the network again, at most once for all receipts. The
// copy goes out of date when a signing key is rotated, and when an outage leaves the height of settlement behind the
// clock. If no gateway describes the network, the receipt may still be good, so the error is ifUnanswered.
func (c *Client) receiptChecker(
	ctx context.Context,
	ifUnanswered Reason,
) func(*promise.Receipt, func(*Network) error) error {
	refresh := sync.OnceValue(func() error { return c.refreshNetwork(ctx) })
	return func(r *promise.Receipt, check func(*Network) error) error {
		n := c.Network()
		err := check(n)
		if err == nil {
			return nil
		}
		signer, _ := n.Domain.Signer(r.Batch, r.Signature)
		mayBeOutOfDate := errors.Is(err, errUnfairTimes) || !slices.Contains(n.Signers, signer)
		if !mayBeOutOfDate {
			return err
		}
		if failure := refresh(); failure != nil {
			return fmt.Errorf("%w: a receipt came, but cannot be checked (%v) until keelhaul_network answers (%v)",
				ifUnanswered, err, failure)
		}
		return check(c.Network())
	}
}
