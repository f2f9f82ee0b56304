package client

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// errPartOfBundle refuses to renew legs whose sender has agreed to them only together with others.
var errPartOfBundle = fmt.Errorf("%w: these legs are or may be only a part of their bundle, so nothing was signed; bind and sign all "+
	"its legs anew, or to send yours alone, give their calls (to keelhaul replace, --alone)", ErrMalformed)

// Renew is Replace with what the originals do, after change, unless that is nil, has changed each call. Bound legs are bound again,
// and keep the beneficiary of their promise. A whole bundle keeps the penalty that was asked for it if this Client has signed it. For
// that, a call without a MaxGasPrice pays at most a wei more than its original. The rest of a bundle gets the penalty that its fees buy.
//
// Renew sends no part of a bundle alone, unless the rest has landed. So it ends in ErrMalformed if another sender's leg is given, if
// the promise of bound legs has others that have not landed, or if nothing shows that bound legs are a whole bundle.
func (c *Client) Renew(
	ctx context.Context, key *ecdsa.PrivateKey, originals []*types.Transaction, options Options, change func(*Call),
) (*Replacement, error) {
	r, err := c.newReplacer(ctx, key, originals)
	if err != nil {
		return nil, err
	}
	calls, err := c.Network().CallsOf(r.pipeline.address, originals)
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(calls) && change != nil; i++ {
		change(&calls[i])
	}
	if err := r.setCalls(calls); err != nil {
		return nil, err
	}
	options = options.clone()
	if err := r.keepBundleWhole(ctx, &options); err != nil {
		_ = r.watch.refresh(ctx, c) // A leg that has landed matters more than err. Any that is not looked up stays open.
		return r.outcome(err)
	}
	if options.Penalty == nil || options.Penalty.Sign() == 0 { // A penalty lifts the default limit by itself, as far as it needs.
		r.keepPricesOfCover()
	}
	return r.run(ctx, options)
}

// keepBundleWhole fails if to send the key's legs anew would take them out of their bundle. It adds their terms to the options.
func (r *replacer) keepBundleWhole(ctx context.Context, options *Options) error {
	if r.hasOtherSenders() {
		return errPartOfBundle
	}
	var bound []*types.Transaction
	for _, use := range r.nonces {
		if tx := r.watch.txs[slices.Index(r.watch.uses, use)]; isBound(tx) {
			bound = append(bound, tx)
		}
	}
	if len(bound) == 0 {
		return nil
	}
	terms, err := r.pipeline.client.termsOfWholeBundle(ctx, bound, *options)
	if options.Binding == BindBundles {
		options.Binding = BindAlways
	}
	if terms.Beneficiary != r.pipeline.address {
		options.Beneficiary = cmp.Or(options.Beneficiary, terms.Beneficiary)
	}
	if options.Penalty == nil && options.MinPenalty == nil {
		options.Penalty, options.MinPenalty = terms.Penalty, terms.MinPenalty
		if terms.Penalty != nil {
			r.keepPrices()
		}
	}
	return err
}

// keepPrices limits the calls to what outbids their originals. Nothing tells the originals' limits, and a penalty lifts the default one.
func (r *replacer) keepPrices() {
	for i, use := range r.nonces {
		chain, _ := r.pipeline.client.Network().Chain(use.chain)
		limit := above(common.Big0, chain.pricePaid(r.watch.txs[slices.Index(r.watch.uses, use)]))
		if call := &r.calls[i]; call.Tip == nil && call.MaxGasPrice == 0 && limit.IsUint64() {
			call.MaxGasPrice = limit.Uint64()
		}
	}
}

// keepPricesOfCover lifts the default limit of each call whose original has paid more for its cover, so that it outbids that. A
// price far beyond what the largest penalty needs may be a mistake, and is not paid again.
func (r *replacer) keepPricesOfCover() {
	n := r.pipeline.client.Network()
	rates := n.rates()
	useful := rates.PriceToBuy(amountOf(n.MaxPenalty), minGas(nil))
	for i, use := range r.nonces {
		chain, _ := n.Chain(use.chain)
		limit := common.Big0
		for j, tx := range r.watch.txs[:r.originals] {
			if r.watch.uses[j] == use {
				limit = above(limit, chain.pricePaid(tx))
			}
		}
		buysCover := limit.IsUint64() && limit.Uint64() > DefaultMaxGasPrice && !useful.LtUint64(limit.Uint64()/2)
		if call := &r.calls[i]; call.Tip == nil && call.MaxGasPrice == 0 && buysCover {
			call.MaxGasPrice = limit.Uint64()
		}
	}
}

// termsOfWholeBundle returns what is known of the terms of one sender's bound legs, or fails if their bundle has other legs that have
// not landed. Terms that are given or remembered, the legs' fees or their promise must show that it has none.
func (c *Client) termsOfWholeBundle(ctx context.Context, legs []*types.Transaction, given Options) (Options, error) {
	request := &Request{Txs: legs}
	candidates := []Options{{}, {Beneficiary: given.Beneficiary, Penalty: given.Penalty, MinPenalty: given.MinPenalty}, given}
	for _, remembered := range []*requestSet{&c.refusedBundles, &c.unresolved} {
		if copies, found := remembered.find(request.id()); found {
			candidates = append(candidates, copies.sent.clone())
		}
	}
	for _, request.Options = range candidates {
		if bundle, err := request.Bundle(); err == nil && bundle.Hash() == bindingOf(legs[0]) {
			return request.Options, nil
		}
	}
	isOfAnother := func(tx *types.Transaction) bool { return bindingOf(tx) != bindingOf(legs[0]) }
	isMarked := areMarkedWhole(legs) && !slices.ContainsFunc(legs, isOfAnother)
	if isMarked { // An outage of the oracles must not hold these up.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
	}
	var terms Options
	if signed, found := c.covers.find(bindingOf(legs[0])); found {
		terms = signed.sent.clone()
	}
	for i, tx := range legs {
		if slices.IndexFunc(legs, func(other *types.Transaction) bool { return bindingOf(other) == bindingOf(tx) }) < i {
			continue
		}
		status, err := c.TransactionStatus(ctx, tx.Hash())
		switch {
		case status == nil && isMarked:
			return terms, nil
		case isTransient(err):
			return terms, err
		case status == nil:
			return terms, errPartOfBundle
		}
		for j, leg := range status.Promise.Legs {
			isGiven := slices.ContainsFunc(legs, func(tx *types.Transaction) bool { return tx.Hash() == leg.TxHash })
			if hasLanded := j < len(status.Legs) && status.Legs[j] == LegLanded; !isGiven && !hasLanded {
				return terms, errPartOfBundle
			}
			if !isGiven { // The fees of all legs together have bought the penalty.
				terms.Penalty, terms.MinPenalty = nil, nil
			}
		}
		terms.Beneficiary = cmp.Or(terms.Beneficiary, status.Promise.Beneficiary)
	}
	return terms, nil
}

// rememberCover notes the beneficiary and the penalties of a request that a Pipeline has signed, for a renewal of any of its legs.
func (c *Client) rememberCover(f *Future) {
	if sent := f.copies.sent; f.calls != nil && !sent.hasSameCover(new(Options)) && sent.binds(len(f.calls)) {
		cover := Options{Beneficiary: sent.Beneficiary, Penalty: sent.Penalty, MinPenalty: sent.MinPenalty}
		c.covers.add(bindingOf(f.request.Txs[0]), sentCopies{sent: new(cover.clone())})
	}
}

// bindingOf returns the hash of the bundle to which a transaction is bound, or zero.
func bindingOf(tx *types.Transaction) common.Hash {
	for _, entry := range tx.AccessList() {
		if isBinding(entry) && len(entry.StorageKeys) > 0 {
			return entry.StorageKeys[0]
		}
	}
	return common.Hash{}
}
