package client

import (
	"cmp"
	"context"
	"encoding/json"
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

// id returns the request ID.
func (r *Request) id() common.Hash {
	hashes := make([]common.Hash, len(r.Txs))
	for i, tx := range r.Txs {
		hashes[i] = tx.Hash()
	}
	return promise.RequestID(hashes, r.Salt)
}

// Promise asks for one promise that covers 1 to 16 signed transactions, and checks the receipt with Network.Check. The
// same transactions and salt get the same promise for at least a minute. Later, they get ErrAlreadyIncluded if they are
// in a block, and ErrOutcomeUnknown if a nonce is used and the chain may have pruned their block. If the promise of
// a repeat has a penalty below MinPenalty, the error is ErrAlreadyKnown, and holds the receipt.
//
// A gateway that was silent may still forward its copy of a request. So once an attempt has had no clear answer, this
// Client reports every refusal of the request as ErrOutcomeUnknown, in later calls too, until no copy can be admitted.
// That is so when the request is wrong, or when another transaction has used one of its nonces in a final block.
func (c *Client) Promise(ctx context.Context, txs []*types.Transaction, options Options) (*promise.Receipt, error) {
	f := &Future{request: Request{Txs: txs, Options: options}}
	c.promiseAll(ctx, []*Future{f})
	return f.receipt, f.err
}

// promiseAll sends the requests in order, as one JSON-RPC batch, and sets the receipt or the error of each.
func (c *Client) promiseAll(ctx context.Context, requests []*Future) {
	outage := c.refreshNetworkIfStale(ctx)
	check := c.receiptChecker(ctx)
	var calls []*rpcCall
	var sent []*Future // sent[i] is the request of calls[i].
	for _, f := range requests {
		param, err := f.request.param()
		var isUnresolved bool
		f.firstSent, isUnresolved = c.unresolved.find(f.request.id())
		if f.calls != nil && !isUnresolved {
			f.firstSent = time.Now()
		}
		f.err = cmp.Or(err, outage)
		if f.err == nil {
			call := &rpcCall{params: []any{param}, accept: f.acceptReceipt(check), mayHaveRun: isUnresolved}
			calls = append(calls, call)
			sent = append(sent, f)
		} else if isUnresolved {
			f.err = fmt.Errorf("%w: the request could not be sent again: %v", ErrOutcomeUnknown, f.err)
		}
	}
	if len(calls) == 0 {
		return
	}
	m := method{name: "keelhaul_promise", ifUnanswered: ErrOutcomeUnknown, mayRunLate: true, limits: []limit{requestLimit}}
	c.gateways.callAll(ctx, m, calls)
	lookups, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for i, f := range sent {
		f.err = calls[i].err
		// A Pipeline's transactions are new, so they cannot be in a block unless one of these attempts put them there.
		mayBeIncluded := calls[i].mayHaveRun || f.calls == nil
		if errors.Is(f.err, ErrNonceTooLow) && mayBeIncluded {
			f.err = c.explainSpentNonce(lookups, f, calls[i])
		}
		if errors.Is(f.err, ErrOutcomeUnknown) {
			c.unresolved.add(f.request.id(), f.firstSent)
		}
	}
}

// acceptReceipt returns the accept function of the call that asks for the Future's promise.
func (f *Future) acceptReceipt(check receiptChecker) func(json.RawMessage) error {
	return func(text json.RawMessage) error {
		receipt := new(promise.Receipt)
		if err := decodeInto(receipt)(text); err != nil {
			return err
		}
		f.request.Answered = time.Now()
		// A repeat gets its earlier promise whatever its MinPenalty, so a lower penalty does not make a receipt invalid.
		request := f.request
		request.MinPenalty = nil
		if err := check(receipt, func(n *Network) error { return n.checkNew(receipt, request) }); err != nil {
			return err
		}
		if penalty := &receipt.Promise.Penalty; f.request.MinPenalty != nil && penalty.CmpBig(f.request.MinPenalty) < 0 {
			return &Error{Reason: ErrAlreadyKnown, Receipt: receipt, Message: fmt.Sprintf("already_known: the request "+
				"is promised, with a penalty of %s wei, which is below minPenalty; do not repeat it", penalty.Dec())}
		}
		f.receipt = receipt
		return nil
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
	check := c.receiptChecker(ctx)
	accept := func(text json.RawMessage) error {
		if err := json.Unmarshal(text, &receipt); err != nil || receipt == nil {
			return err
		}
		legs := receipt.Promise.Legs
		isOfPlainTx := len(legs) == 1 && requestID == promise.RequestID([]common.Hash{legs[0].TxHash}, common.Hash{})
		if err := checkRequestID(receipt, requestID); err != nil && !isOfPlainTx {
			return err
		}
		arrived := time.Now()
		return check(receipt, func(n *Network) error { return n.checkFound(receipt, arrived) })
	}
	m := method{name: "keelhaul_getReceipt", ifUnanswered: ErrUnavailable, limits: []limit{requestLimit}}
	if err := c.gateways.callOne(ctx, m, accept, requestID, "latest"); err != nil {
		return nil, err
	}
	return receipt, nil
}

// Verify checks that a receipt binds the operator, by the signers that the gateways list now, and that its deadline is
// not before its blocks. If the receipt does not, the error wraps promise.ErrInvalidReceipt.
func (c *Client) Verify(ctx context.Context, receipt *promise.Receipt) error {
	return c.checkAtGateways(ctx, receipt, func(n *Network) error { return n.verifyCurrent(receipt) })
}

// Check is Verify and Network.Check together. A deadline that looks too early passes if the promise is in the record.
func (c *Client) Check(ctx context.Context, receipt *promise.Receipt, request Request) error {
	return c.checkAtGateways(ctx, receipt, func(n *Network) error {
		if n.PredecessorOf(receipt) != nil {
			return n.Check(receipt, request)
		}
		return cmp.Or(n.verifySigner(receipt), n.checkSignerLasts(&receipt.Promise), n.Check(receipt, request))
	})
}

func (c *Client) checkAtGateways(ctx context.Context, receipt *promise.Receipt, check func(*Network) error) error {
	if err := c.refreshNetworkIfStale(ctx); err != nil {
		return err
	}
	err := c.receiptChecker(ctx)(receipt, check)
	lacksHeight := errors.Is(err, errUnfairTimes) && c.Network().Settlement.Time.IsZero()
	if err != nil && (lacksHeight || !errors.Is(err, promise.ErrInvalidReceipt)) {
		return fmt.Errorf("%w: the gateways cannot say now whether the receipt binds: %v", ErrUnavailable, err)
	}
	return err
}

// A receiptChecker runs a check of a receipt against the client's copy of the network.
type receiptChecker func(*promise.Receipt, func(*Network) error) error

// receiptChecker returns the checker for the receipts of one call. If a check may have failed because the copy of the
// network is out of date, the checker fetches the network again, at most once for all receipts. The copy goes out of
// date when a signing key is rotated, and when an outage leaves the height of settlement behind the clock. If no
// gateway describes the network, or its signers lag, the receipt may still be good, so the error does not wrap
// promise.ErrInvalidReceipt.
//
// An honest receipt looks too late to claim if an outage has delayed it, or if settlement's clock is slow. The checker
// accepts such a receipt once its promise is in the record, where it is judged without a claim.
func (c *Client) receiptChecker(ctx context.Context) receiptChecker {
	refresh := sync.OnceValue(func() error { return c.refreshNetwork(ctx) })
	asksRecord := true // It turns false at the first miss, so that a batch of bad receipts waits only once.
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
			return fmt.Errorf("the receipt cannot be checked (%v) until keelhaul_network answers (%v)", err, failure)
		}
		n = c.Network()
		err = check(n)
		if err != nil && n.signersLag && !slices.Contains(n.Signers, signer) {
			return fmt.Errorf("the receipt cannot be checked (%v) until the list of signers has caught up", err)
		}
		if errors.Is(err, errMayExpire) && asksRecord {
			if asksRecord = c.isRecordedSoon(ctx, r); asksRecord {
				return nil
			}
		}
		return err
	}
}
