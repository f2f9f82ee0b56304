package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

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

func (r *Request) chainIDs() (ids []uint64) {
	for _, tx := range r.Txs {
		ids = append(ids, tx.ChainId().Uint64())
	}
	return ids
}

// Promise asks for one promise that covers 1 to 16 signed transactions, and checks the receipt with Network.Check. The
// same transactions and salt get the same promise for at least a minute. Later, they get ErrAlreadyIncluded if they are
// in a block, and ErrOutcomeUnknown if a nonce is used and the chain may have pruned their block. If the promise of
// a repeat does not meet its options, the error is ErrAlreadyKnown, and holds the receipt.
//
// A gateway that was silent may still forward its copy of a request. So once an attempt has had no clear answer, this
// Client reports every refusal of the request as ErrOutcomeUnknown, in later calls too, until no copy can be admitted.
// That is so when the request is wrong, or when another transaction has used one of its nonces in a final block. It is
// also so after ErrExpired, if every call for the request had the same options. All those calls have the limits of the
// first, and SentOptions tells them.
func (c *Client) Promise(ctx context.Context, txs []*types.Transaction, options Options) (*promise.Receipt, error) {
	f := &Future{request: Request{Txs: txs, Options: options.clone()}, called: time.Now()}
	c.promiseAll(ctx, []*Future{f})
	return f.receipt, f.err
}

// promiseAll sends the requests in order, as one JSON-RPC batch, and sets the receipt or the error of each.
func (c *Client) promiseAll(ctx context.Context, requests []*Future) {
	var chainIDs []uint64
	for _, f := range requests {
		chainIDs = append(chainIDs, f.request.chainIDs()...)
	}
	outage := c.knowChains(ctx, chainIDs)
	check := c.receiptChecker(ctx)
	var calls []*rpcCall
	var sent []*Future // sent[i] is the request of calls[i].
	for _, f := range requests {
		isUnresolved := c.recall(f)
		f.err = outage
		if f.err == nil && f.copies.sent == nil {
			f.err = c.fixOptions(ctx, f, f.request.chainIDs())
		}
		if isTransient(f.err) {
			outage = f.err // The other requests need not wait through the same retries.
		}
		var param any
		if f.err == nil {
			sent := *f.copies.sent
			if f.defersDelivery {
				sent.WaitFor, sent.Result = "", false
			}
			param, f.err = promiseParam(f.request.Txs, &sent)
		}
		if f.err == nil {
			calls = append(calls, &rpcCall{
				params: []any{param}, accept: c.acceptReceipt(f, check),
				mayHaveRun: isUnresolved, isNew: f.calls != nil, alsoForGood: c.alsoForGood(f), request: &f.request,
			})
			sent = append(sent, f)
		} else if isUnresolved {
			f.err = asUnknown(f.err)
		}
	}
	if len(calls) == 0 {
		return
	}
	m := method{name: "keelhaul_promise", ifUnanswered: ErrOutcomeUnknown, limits: limitsOfRequests(calls)}
	m.isUrgent, m.mayWait = true, true
	c.gateways.callAll(ctx, m, calls)
	lookups, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for i, f := range sent {
		f.err = calls[i].err
		// A Pipeline's transactions are new, so they cannot be in a block unless one of these attempts put them there.
		mayBeIncluded := calls[i].mayHaveRun || f.calls == nil
		if errors.Is(f.err, ErrNonceTooLow) && mayBeIncluded {
			f.err = c.explainSpentNonce(lookups, f, calls[i])
		} else if f.err != nil && mayBeIncluded && calls[i].forgotten != nil {
			f.err = c.unlessIncluded(lookups, f.request.Txs, f.err)
		}
		switch {
		case errors.Is(f.err, ErrOutcomeUnknown):
			if c.unresolved.add(f.request.id(), f.copies); f.calls != nil {
				c.holdNonces(f)
			}
		case errors.Is(f.err, ErrNonceTooLow) && calls[i].mayHaveRun: // A final block has shown that.
			c.unresolved.remove(f.request.id())
		case isOver(f.err):
			c.unresolved.remove(f.request.id())
			c.clock.Store(nil) // The cut-off may have moved, or this machine may have slept.
		}
		if f.err != nil && f.calls != nil && f.copies.sent.binds(len(f.calls)) {
			c.refusedBundles.add(f.request.id(), f.copies)
		}
		c.rememberCover(f)
	}
}

// fixOptions sets the options with which every copy of a request is sent.
func (c *Client) fixOptions(ctx context.Context, f *Future, chainIDs []uint64) error {
	asked := f.request.Options
	wanted, err := c.AbsoluteOptions(ctx, asked, f.called, chainIDs...)
	sent := wanted
	if err == nil && !slices.ContainsFunc(f.request.Txs, isBound) { // A bound leg is admitted with no other terms.
		sent = c.nameBlocks(ctx, wanted, f.calls != nil || !asked.hasFixedEnd(), chainIDs)
	}
	if err == nil {
		f.copies.asked, f.copies.sent, f.copies.wanted = asked, &sent, wanted.Blocks
	}
	return err
}

// isOver reports whether a request's error says that its limits have passed.
func isOver(err error) bool {
	refusal, _ := errors.AsType[*Error](err)
	return errors.Is(err, ErrExpired) || errors.Is(err, ErrPromiseBroken) || refusal != nil && refusal.LimitsPassed
}

// knowChains fetches the network again if the client's copy is stale, or lacks one of the chains.
func (c *Client) knowChains(ctx context.Context, chainIDs []uint64) error {
	if err := c.refreshNetworkIfStale(ctx); err != nil || !slices.ContainsFunc(chainIDs, c.Network().lacksChain) {
		return err
	}
	return c.refreshNetworkIfOlder(ctx, unknownChainTTL)
}

// acceptReceipt returns the accept function of the call that asks for a Future's promise.
func (c *Client) acceptReceipt(f *Future, check receiptChecker) func(json.RawMessage) error {
	return func(text json.RawMessage) error {
		receipt := new(promise.Receipt)
		if err := decodeInto(receipt)(text); err != nil {
			return err
		}
		request := Request{Txs: f.request.Txs, Options: *f.copies.sent, Answered: time.Now()}
		request.Blocks = f.copies.wanted
		if err := check(receipt, func(n *Network) error { return n.checkNew(receipt, request, f.sender) }); err != nil {
			return err
		}
		// A repeat gets its earlier promise whatever its options, so an unmet option does not make a receipt invalid.
		known := func(unmet string) error {
			return &Error{Reason: ErrAlreadyKnown, Receipt: receipt,
				Message: "already_known: the request is promised, but " + unmet + "; do not repeat it"}
		}
		if unmet := c.Network().unmetOption(&receipt.Promise, &request.Options); unmet != "" {
			return known(unmet)
		}
		if err := c.Network().checkFloor(&receipt.Promise, request); err != nil {
			return fmt.Errorf("%w (unless an earlier copy asked for that: %w)", known("with little cover"), err)
		}
		if f.receipt = receipt; request.Result {
			f.results = readResults(text, len(receipt.Promise.Legs))
		}
		return nil
	}
}

// promiseParam returns the parameter of keelhaul_promise.
func promiseParam(txs []*types.Transaction, o *Options) (any, error) {
	type blockRange struct {
		ChainID hexutil.Uint64 `json:"chainId"`
		Min     hexutil.Uint64 `json:"min,omitzero"`
		Max     hexutil.Uint64 `json:"max,omitzero"`
	}
	var param struct {
		Txs                []hexutil.Bytes `json:"txs"`
		MaxBlocksAhead     hexutil.Uint64  `json:"maxBlocksAhead,omitzero"`
		Blocks             []blockRange    `json:"blocks,omitzero"`
		ExpiresAtMs        hexutil.Uint64  `json:"expiresAtMs,omitzero"`
		MinPenalty         *hexutil.Big    `json:"minPenalty,omitzero"`
		Penalty            *hexutil.Big    `json:"penalty,omitzero"`
		Beneficiary        common.Address  `json:"beneficiary,omitzero"`
		AcceptLowerPenalty bool            `json:"acceptLowerPenalty"`
		Salt               common.Hash     `json:"salt,omitzero"`
		WaitFor            ReceiptStage    `json:"waitFor,omitzero"`
		Result             bool            `json:"result,omitzero"`
		MustSucceed        any             `json:"mustSucceed,omitzero"`
	}
	param.MaxBlocksAhead = hexutil.Uint64(o.MaxBlocksAhead)
	if o.MinPenalty != nil {
		param.MinPenalty = (*hexutil.Big)(o.leastPenalty())
	}
	param.Penalty, param.Beneficiary = (*hexutil.Big)(o.Penalty), o.Beneficiary
	param.AcceptLowerPenalty, param.MustSucceed = true, demands[o.MustSucceed]
	param.Salt, param.WaitFor, param.Result = o.Salt, o.WaitFor, o.Result
	for _, r := range o.Blocks {
		param.Blocks = append(param.Blocks, blockRange{hexutil.Uint64(r.ChainID), hexutil.Uint64(r.Min), hexutil.Uint64(r.Max)})
	}
	if !o.ExpiresAt.IsZero() {
		param.ExpiresAtMs = hexutil.Uint64(o.ExpiresAt.UnixMilli())
	}
	for _, tx := range txs {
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
	receipt, _, err := c.getReceipt(ctx, requestID)
	return receipt, err
}

// getReceipt is GetReceipt with further parameters, and also returns the gateway's whole answer.
func (c *Client) getReceipt(ctx context.Context, requestID common.Hash, more ...any) (receipt *promise.Receipt, answer json.RawMessage, _ error) {
	if err := c.refreshNetworkIfStale(ctx); err != nil {
		return nil, nil, err
	}
	check := c.receiptChecker(ctx)
	accept := func(text json.RawMessage) error {
		answer = text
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
	if err := c.gateways.callOne(ctx, m, accept, append([]any{requestID, "latest"}, more...)...); err != nil {
		return nil, nil, err
	}
	return receipt, answer, nil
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
// network is out of date, the checker fetches the network again, at most once for each signer. The copy goes out of
// date when a signing key is rotated, a chain is added, or an outage leaves settlement behind the clock. The fetch
// names the signer, so the gateway either lists that key or proves its list current. If no gateway can, the receipt may
// still be good, so the error does not wrap promise.ErrInvalidReceipt.
//
// An honest receipt looks too late to claim if an outage has delayed it, or if settlement's clock is slow. The checker
// accepts such a receipt once its promise is in the record, where it is judged without a claim.
func (c *Client) receiptChecker(ctx context.Context) receiptChecker {
	fetchedFor := map[common.Address]*Network{}
	var outage error
	asksRecord := true // It turns false at the first miss, so that a batch of bad receipts waits only once.
	return func(r *promise.Receipt, check func(*Network) error) error {
		n := c.Network()
		err := check(n)
		hasUnknownChain := slices.ContainsFunc(r.Promise.Legs, func(leg promise.Leg) bool { return n.lacksChain(leg.ChainID) })
		if err == nil && !hasUnknownChain {
			return nil
		}
		signer, badSignature := n.Domain.Signer(r.Batch, r.Signature)
		mayBeOutOfDate := hasUnknownChain || errors.Is(err, errUnfairTimes) || !slices.Contains(n.Signers, signer)
		if badSignature != nil || !mayBeOutOfDate {
			return err
		}
		if fetchedFor[signer] == nil && outage == nil {
			fetchedFor[signer], outage = c.refreshNetwork(ctx, map[string]any{"signer": signer})
		}
		if fetchedFor[signer] == nil {
			return fmt.Errorf("the receipt cannot be checked (%v) until keelhaul_network answers (%v)", err, outage)
		}
		err = check(fetchedFor[signer])
		if errors.Is(err, errMayExpire) && asksRecord {
			if asksRecord = c.isRecordedSoon(ctx, r); asksRecord {
				return nil
			}
		}
		return err
	}
}
