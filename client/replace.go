package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// Nothing can take a signed transaction back, but a chain uses each nonce once. So Cancel and Replace sign other
// transactions with the same nonces, and report which ones a final block has. See journal/cancel-and-replace.md.

const (
	// replaceTimeout outlasts the deadline of a promise that is made at the call.
	replaceTimeout = time.Minute
	// replacePause is the time between two looks at the chains, and between two attempts.
	replacePause = 500 * time.Millisecond
)

// A Winner says which transactions have used the nonces of a Replacement, in final blocks.
type Winner string

const (
	// ReplacementWon means that the new transactions have landed, and that the key's originals never can.
	ReplacementWon Winner = "replacement"
	// OriginalWon means that the originals have landed, and that the new transactions never can.
	OriginalWon Winner = "original"
	// OtherWon means that neither can land, because the key has signed yet other transactions with those nonces, or the chain is removed.
	OtherWon Winner = "other"
	// MixedWinners means that the nonces have gone different ways, as after a bundle of which one leg has missed.
	MixedWinners Winner = "mixed"
	// WinnerPruned means that the nonces are used, and that the chains no longer know by which transactions.
	WinnerPruned Winner = "pruned"
	// NoWinnerYet means that some nonce is not known to be used, so that any transaction with it may still land.
	NoWinnerYet Winner = "open"
)

// A Replacement is the outcome of Cancel or Replace.
type Replacement struct {
	Winner Winner
	// Originals has the fate of each transaction that was given, as Client.Fates tells it.
	Originals []LegFate
	// Txs has every transaction that the call has signed, and Fates the fate of each.
	Txs   []*types.Transaction
	Fates []LegFate
	// Receipt is that of the new transactions, or nil if they got none. If their promise broke, it is paid as any other.
	Receipt *promise.Receipt
}

// Cancel is Replace with transfers of nothing to the key's own address, for which only the fees are paid. It also cancels
// what is left of a bundle of which some legs have landed. maxGasPrice is as in a Call.
func (c *Client) Cancel(ctx context.Context, key *ecdsa.PrivateKey, originals []*types.Transaction, maxGasPrice uint64) (*Replacement, error) {
	r, err := c.newReplacer(ctx, key, originals)
	if err != nil {
		return nil, err
	}
	for _, use := range r.nonces {
		r.calls = append(r.calls, Call{Chain: use.chain, To: use.sender, MaxGasPrice: maxGasPrice})
	}
	r.mayBePartial = true
	return r.run(ctx, Options{Binding: BindNever})
}

// Replace signs calls with the nonces that the key has used in originals, asks for one promise for them, and waits until
// final blocks have used those nonces. At most one transaction lands for each nonce, whatever fails. There is one call
// for each nonce, in their order and on the same chain; without any, Replace is Renew. The originals may include other
// senders' legs, and several versions with one nonce, of which the original comes first. A later version that does what
// the call does counts as a new transaction. A call without a Tip outbids them all by a wei if its MaxGasPrice
// and the balance allow, which takes it past an original that waits on the same connection.
//
// A promise cannot be withdrawn, so originals that have one win unless it breaks. The error is nil only if the Winner is
// ReplacementWon. It is ErrAlreadyIncluded if an original has landed, and ErrOutcomeUnknown if the new transactions may
// still land after a minute, or when ctx ends. After any error that comes with a Replacement, do not pay anew with other
// nonces. Pass the originals and Replacement.Txs to Fates, or to Replace or Cancel again.
func (c *Client) Replace(
	ctx context.Context, key *ecdsa.PrivateKey, originals []*types.Transaction, options Options, calls ...Call,
) (*Replacement, error) {
	if len(calls) == 0 {
		return c.Renew(ctx, key, originals, options, nil)
	}
	r, err := c.newReplacer(ctx, key, originals)
	if err == nil {
		err = r.setCalls(calls)
	}
	if err != nil {
		return nil, err
	}
	return r.run(ctx, options.clone())
}

func (r *replacer) setCalls(calls []Call) (err error) {
	if r.calls, err = cloneCalls(calls); err != nil {
		return err
	}
	if !slices.EqualFunc(r.calls, r.nonces, func(call Call, use nonceUse) bool { return call.Chain == use.chain }) {
		return fmt.Errorf("%w: give one call for each nonce of the originals, in their order and on the same chain", ErrMalformed)
	}
	return nil
}

// CallsOf returns what a sender's transactions do, with one call for the first transaction of each nonce. It leaves out the
// other senders' legs, so that the calls may be half of a swap. Renew checks that.
func (n *Network) CallsOf(sender common.Address, txs []*types.Transaction) (calls []Call, err error) {
	var uses []nonceUse
	for _, tx := range txs {
		use, err := n.nonceOf(tx)
		if err != nil {
			return nil, err
		}
		if use.sender != sender || slices.Contains(uses, use) {
			continue
		}
		if tx.To() == nil {
			return nil, fmt.Errorf("%w: a transaction that creates a contract cannot be signed anew as a call", ErrMalformed)
		}
		gas := tx.Gas()
		if isBound(tx) {
			gas = max(minGas(tx.Data()), gas-min(gas, promise.BindingGas))
		}
		uses, calls = append(uses, use), append(calls, Call{Chain: use.chain, To: *tx.To(), Value: tx.Value(), Data: tx.Data(), Gas: gas})
	}
	return calls, nil
}

// A replacer does one call of Cancel or Replace.
type replacer struct {
	pipeline *Pipeline
	called   time.Time
	// watch has the originals, of which there are that many, and then the new transactions.
	watch     fateWatch
	originals int
	// calls[i] takes nonces[i].
	nonces []nonceUse
	calls  []Call
	// mayBePartial is set if some of the calls may be sent without the others.
	mayBePartial bool
	// isShort is set once the balance has not covered transactions that outbid the originals in full.
	isShort bool

	receipt *promise.Receipt
	// mayLand is set once new transactions have or may have a promise.
	mayLand bool
	// isInDoubt is set if the same holds for an earlier call with one of the nonces.
	isInDoubt bool
}

func (c *Client) newReplacer(ctx context.Context, key *ecdsa.PrivateKey, originals []*types.Transaction) (*replacer, error) {
	r := &replacer{pipeline: c.Pipeline(ctx, key), called: time.Now(), originals: len(originals)}
	for _, tx := range originals {
		use, _ := c.Network().nonceOf(tx) // The watch reports an error.
		r.isInDoubt = r.isInDoubt || c.unknown.recall(repeatable{key: callKey{replacementCall, use}}, (*repeatable).mayHaveStrayCopies).isInDoubt
	}
	if err := c.knowChains(ctx, (&Request{Txs: originals}).chainIDs()); err != nil && r.isInDoubt {
		return nil, asUnknown(err)
	} else if err != nil {
		return nil, err
	}
	if err := r.watch.add(c.Network(), originals); err != nil {
		return nil, err
	}
	for _, use := range r.watch.uses {
		if use.sender == r.pipeline.address && !slices.Contains(r.nonces, use) {
			r.nonces = append(r.nonces, use)
		}
	}
	if len(r.nonces) == 0 || len(r.nonces) > promise.MaxLegs {
		return nil, fmt.Errorf("%w: give transactions with 1 to %d nonces of %s", ErrMalformed, promise.MaxLegs, r.pipeline.address)
	}
	return r, nil
}

// run sends the calls until they have a promise or cannot get one, and waits for the winner.
func (r *replacer) run(ctx context.Context, options Options) (*Replacement, error) {
	ctx, cancel := context.WithTimeout(ctx, replaceTimeout)
	defer cancel()
	c := r.pipeline.client
	r.pipeline.ctx = ctx
	var request *Future
	var failure error
	if !r.mayBePartial && r.hasOtherSenders() {
		// The chains refuse only a nonce of the key, and not a bundle of which another sender's leg has landed.
		if failure = r.watch.refresh(ctx, c); failure != nil || r.hasOthersLegLanded() {
			return r.outcome(failure)
		}
	}
	if slices.ContainsFunc(r.nonces, func(use nonceUse) bool { return c.isRemoved(ctx, use.chain) }) {
		// Nothing can be signed for such a chain, and its nonces are decided.
		if failure = r.watch.refresh(ctx, c); r.winner() != NoWinnerYet {
			return r.outcome(failure)
		}
	}
	for isHopeless := false; ; rpcclient.Sleep(ctx, replacePause) {
		if r.receipt == nil {
			request, failure = r.send(request, options)
			isHopeless = r.receipt == nil && !mayPass(failure, options)
		}
		if r.receipt != nil {
			verdict, err := c.WaitVerdict(ctx, r.receipt)
			if isHopeless, failure = verdict.Status != Honored, err; verdict.Status == Broken {
				failure = errors.New("the promise of the new transactions has broken")
			}
		}
		failure = cmp.Or(failure, r.watch.refresh(ctx, c))
		if isHopeless || r.winner() != NoWinnerYet || r.isBlocked(ctx) || ctx.Err() != nil {
			return r.outcome(cmp.Or(failure, ctx.Err()))
		}
	}
}

func (r *replacer) hasOtherSenders() bool {
	return slices.ContainsFunc(r.watch.uses, func(use nonceUse) bool { return use.sender != r.pipeline.address })
}

func (r *replacer) hasOthersLegLanded() bool {
	for i, use := range r.watch.uses {
		if use.sender != r.pipeline.address && r.watch.fates[i] == LegLanded {
			return true
		}
	}
	return false
}

// mayPass reports whether it is worth waiting after a request's error: for the cause to end, or for a transaction that has
// been promised one of the nonces to land or miss.
func mayPass(err error, o Options) bool {
	reason, _ := errors.AsType[Reason](err)
	hasOwnEnd := o.hasFixedEnd() || o.MaxBlocksAhead > 0 || o.ExpiresIn > 0
	return isTransient(err) || isOver(err) && !hasOwnEnd ||
		slices.Contains([]Reason{ErrNonceTooLow, ErrSenderRecovering, ErrChainLagging, ErrAlreadyIncluded}, reason)
}

// send asks for a promise for the calls whose nonces are free. It repeats the earlier request if that can still serve.
func (r *replacer) send(earlier *Future, options Options) (*Future, error) {
	p, f := r.pipeline, &Future{request: Request{Options: options}, called: r.called, sender: r.pipeline.address}
	canOfferLess := false
	for i, use := range r.nonces {
		if r.winnerOf(use) != NoWinnerYet && r.mayBePartial {
			continue
		}
		var err error
		if r.calls[i].Gas, err = p.client.gasOfReplacement(p.ctx, p.address, r.calls[i]); err != nil {
			return earlier, err
		}
		d, err := p.client.draft(p.ctx, r.calls[i])
		if err != nil {
			return earlier, err
		}
		d.nonce = use.nonce
		for j, tx := range r.watch.txs[:r.originals] {
			switch {
			case r.watch.uses[j] != use:
			case !r.isShort:
				d.rivals = append(d.rivals, tx)
				canOfferLess = canOfferLess || r.mayBePartial || d.chain.hasSpareFeeCap(tx)
			case !r.mayBePartial: // A replacement keeps the price, which buys its cover. A cancellation needs none.
				d.rivals = append(d.rivals, types.NewTx(&types.DynamicFeeTx{GasTipCap: tx.GasTipCap(), GasFeeCap: d.chain.pricePaid(tx)}))
			}
		}
		f.calls, f.drafts = append(f.calls, d.Call), append(f.drafts, d)
	}
	if earlier != nil && len(earlier.calls) == len(f.calls) && !isOver(earlier.err) {
		f = earlier
	} else {
		f.request.OnSigned = func(signed Request) error {
			if options.OnSigned != nil {
				if err := options.OnSigned(signed); err != nil {
					return err
				}
			}
			return r.watch.add(p.client.Network(), signed.Txs)
		}
		if err := p.signAnew(f); err != nil {
			return nil, err
		}
	}
	p.promiseWithRepricing([]*Future{f})
	r.receipt = f.receipt
	if known, _ := errors.AsType[*Error](f.err); known != nil {
		r.receipt = known.Receipt
	}
	r.mayLand = r.mayLand || r.receipt != nil || errors.Is(f.err, ErrOutcomeUnknown)
	if canOfferLess && r.receipt == nil && errors.Is(f.err, ErrInsufficientFunds) {
		r.isShort = true
		return r.send(nil, options)
	}
	return f, f.err
}

// hasSpareFeeCap reports whether a transaction's fee cap is further above the price that it pays than a tag takes it.
func (c Chain) hasSpareFeeCap(tx *types.Transaction) bool {
	return new(big.Int).Sub(tx.GasFeeCap(), c.pricePaid(tx)).Cmp(big.NewInt(feeChoices)) > 0
}

// winnerOf returns the winner of one nonce.
func (r *replacer) winnerOf(use nonceUse) Winner {
	for i, fate := range r.watch.fates {
		switch {
		case r.watch.uses[i] != use, fate == LegReplaced, fate == LegMissed:
		case fate == LegOpen:
			return NoWinnerYet
		case fate == LegPruned:
			return WinnerPruned
		case i < r.originals:
			return r.winnerIfLanded(i)
		default:
			return ReplacementWon
		}
	}
	return OtherWon
}

// winnerIfLanded returns the winner of the nonce that a given transaction has used. The first one with that nonce is the
// original. A later one that does what this call does comes from an earlier call like it.
func (r *replacer) winnerIfLanded(i int) Winner {
	tx, use := r.watch.txs[i], r.watch.uses[i]
	does := func(to *common.Address, value *big.Int, data []byte) bool {
		hasTo := to == tx.To() || to != nil && tx.To() != nil && *to == *tx.To()
		return hasTo && tx.Value().Cmp(cmp.Or(value, common.Big0)) == 0 && bytes.Equal(tx.Data(), data)
	}
	first, call := r.watch.txs[slices.Index(r.watch.uses, use)], r.calls[slices.Index(r.nonces, use)]
	switch {
	case tx.Hash() != first.Hash() && does(&call.To, call.Value, call.Data):
		return ReplacementWon
	case does(first.To(), first.Value(), first.Data()):
		return OriginalWon
	}
	return OtherWon
}

func (r *replacer) winner() Winner {
	winner := r.winnerOf(r.nonces[0])
	for _, use := range r.nonces {
		if other := r.winnerOf(use); other == NoWinnerYet {
			return NoWinnerYet
		} else if other != winner {
			winner = MixedWinners
		}
	}
	if winner != OriginalWon && r.hasOthersLegLanded() {
		return MixedWinners
	}
	return winner
}

// isBlocked reports whether a spent nonce keeps the calls from being sent, and no promise can still decide the others.
func (r *replacer) isBlocked(ctx context.Context) bool {
	isFree := func(use nonceUse) bool { return r.winnerOf(use) == NoWinnerYet }
	if r.mayBePartial || r.mayLand || !slices.ContainsFunc(r.nonces, func(use nonceUse) bool { return !isFree(use) }) {
		return false
	}
	return !slices.ContainsFunc(r.nonces, func(use nonceUse) bool {
		if !isFree(use) {
			return false
		}
		next, err := r.pipeline.client.senderNonce(ctx, use.chain, use.sender)
		return err != nil || next > use.nonce
	})
}

// outcome returns the result of the call. failure says why there may be no winner.
func (r *replacer) outcome(failure error) (*Replacement, error) {
	result := &Replacement{
		Winner: r.winner(), Originals: r.watch.fates[:r.originals:r.originals],
		Txs: r.watch.txs[r.originals:], Fates: r.watch.fates[r.originals:], Receipt: r.receipt,
	}
	isUnknown := result.Winner == NoWinnerYet && (r.mayLand || r.isInDoubt && !slices.Contains(result.Originals, LegLanded))
	if isUnknown {
		failure = fmt.Errorf("%w: either the originals or the new transactions may still land (%v)", ErrOutcomeUnknown, failure)
	}
	for _, use := range r.nonces {
		if call := (repeatable{key: callKey{replacementCall, use}, sent: time.Now()}); isUnknown && r.mayLand {
			_ = r.pipeline.client.unknown.conclude(call, failure)
		}
	}
	switch {
	case result.Winner == ReplacementWon:
		return result, nil
	case isUnknown:
		return result, failure
	case slices.Contains(result.Originals, LegLanded):
		return result, fmt.Errorf("%w: of the given transactions, each is %v; do not repeat those that have landed", ErrAlreadyIncluded, result.Originals)
	case result.Winner == NoWinnerYet:
		return result, fmt.Errorf("%w; the originals may still land", failure)
	case slices.Contains(result.Originals, LegPruned):
		return result, fmt.Errorf("%w: %w", ErrOutcomeUnknown, errMayBePruned)
	case slices.Contains(result.Fates, LegLanded):
		return result, fmt.Errorf("%w: of the new transactions, each is %v; do not repeat those that have landed", ErrAlreadyIncluded, result.Fates)
	case slices.Contains(result.Originals, LegMissed):
		return result, fmt.Errorf("%w: a chain has been removed, and no original has landed", ErrUnknownChain)
	}
	return result, fmt.Errorf("%w: other transactions of the key have used the nonces", ErrNonceTooLow)
}

// outbid raises a tip and a fee cap above those of a draft's rivals, unless its call may not pay that.
func (d *draft) outbid(tip, feeCap *big.Int) (*big.Int, *big.Int) {
	higherTip, higherCap := tip, feeCap
	for _, rival := range d.rivals {
		higherTip, higherCap = above(higherTip, rival.GasTipCap()), above(higherCap, rival.GasFeeCap())
	}
	paid := d.chain.pricePaid(types.NewTx(&types.DynamicFeeTx{GasTipCap: higherTip, GasFeeCap: higherCap}))
	if d.Tip != nil || paid.Cmp(new(big.Int).SetUint64(d.maxGasPrice())) > 0 {
		return tip, feeCap
	}
	// The tag stays if it can at this price, since it keeps two calls from signing the same transaction, and marks a whole bundle.
	spare := new(big.Int).SetUint64((tagOf(tip, feeCap) - tagOf(higherTip, higherCap)) % feeChoices)
	if paid.Cmp(new(big.Int).Add(higherTip, new(big.Int).SetUint64(d.chain.headerBaseFee()))) == 0 {
		return higherTip, spare.Add(spare, higherCap)
	}
	room := new(big.Int).Sub(higherCap, higherTip)
	return spare.Mod(spare, above(common.Big1, room)).Add(spare, higherTip), higherCap
}

// above returns a, or the least number above b if that is more.
func above(a, b *big.Int) *big.Int {
	if a.Cmp(b) > 0 {
		return a
	}
	return new(big.Int).Add(b, common.Big1)
}
