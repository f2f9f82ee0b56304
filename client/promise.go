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

// Options narrow a request. The zero value asks for the defaults.
type Options struct {
	MaxBlocksAhead uint64      // 1 accepts only the first block that is still open
	MinPenalty     *big.Int    // in wei
	Salt           common.Hash // a new one asks afresh for transactions whose promise broke
}

// A Request is what a receipt has to answer.
type Request struct {
	Txs []*types.Transaction
	Options
	Answered time.Time // when the receipt came; zero if that is not known
}

// Promise asks for one promise over 1 to 16 signed transactions, and checks the receipt with Network.Check. The
// same transactions and salt get the same promise for at least a minute.
func (c *Client) Promise(ctx context.Context, txs []*types.Transaction, options Options) (*promise.Receipt, error) {
	f := &Future{request: Request{Txs: txs, Options: options}}
	c.promiseAll(ctx, []*Future{f})
	return f.receipt, f.err
}

// promiseAll asks in order, and gives each request a receipt or an error.
func (c *Client) promiseAll(ctx context.Context, requests []*Future) {
	var calls []*rpcCall
	var asked []*Future
	stale := c.renew(ctx)
	for _, f := range requests {
		if f.err = stale; stale != nil {
			continue
		}
		var param any
		if param, f.err = f.request.param(); f.err == nil {
			calls, asked = append(calls, &rpcCall{params: []any{param}, result: new(promise.Receipt)}), append(asked, f)
		}
	}
	if len(calls) > 0 {
		c.gateways.callAll(ctx, method{name: "keelhaul_promise", ifUnanswered: ErrOutcomeUnknown}, calls)
	}
	now, check := time.Now(), c.checker(ctx, ErrOutcomeUnknown)
	for i, f := range asked {
		receipt := calls[i].result.(*promise.Receipt)
		if f.request.Answered, f.err = now, calls[i].err; f.err == nil {
			f.err = check(receipt, func(n *Network) error { return n.Check(receipt, f.request) })
		}
		if f.err == nil {
			f.receipt = receipt
		}
	}
}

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

// GetReceipt returns the verified receipt of a recent request, or nil if there is none. See promise.RequestID.
func (c *Client) GetReceipt(ctx context.Context, requestID common.Hash) (*promise.Receipt, error) {
	if err := c.renew(ctx); err != nil {
		return nil, err
	}
	var receipt *promise.Receipt
	if err := c.gateways.read(ctx, &receipt, "keelhaul_getReceipt", requestID); err != nil || receipt == nil {
		return nil, err
	}
	if err := c.checker(ctx, ErrUnavailable)(receipt, func(n *Network) error { return n.verify(receipt, requestID) }); err != nil {
		return nil, err
	}
	return receipt, nil
}

// checker returns a function that checks receipts. It asks for the network again, once, if the fault may be with what
// it knows: the signers change when a key is rotated, and settlement's height falls behind the clock in an outage.
// If nobody answers, the receipt may be good, so the error is doubt.
func (c *Client) checker(ctx context.Context, doubt Reason) func(*promise.Receipt, func(*Network) error) error {
	refresh := sync.OnceValue(func() error { return c.refresh(ctx) })
	return func(r *promise.Receipt, check func(*Network) error) error {
		n := c.Network()
		err := check(n)
		if err == nil {
			return nil
		}
		if signer, _ := n.Domain.Signer(r.Batch, r.Signature); !errors.Is(err, errUntimely) && slices.Contains(n.Signers, signer) {
			return err
		}
		if failure := refresh(); failure != nil {
			return fmt.Errorf("%w: a receipt came, but cannot be checked (%v) until keelhaul_network answers (%v)", doubt, err, failure)
		}
		return check(c.Network())
	}
}
