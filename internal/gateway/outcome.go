package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

var errUnreadableAnswer = refusal.OutcomeUnknown.Because("the sequencer's answer could not be read")

var errOldRules = refusal.Unavailable.Saying("this call had no effect, because the network admits nothing under the rules " +
	"of a release before 5; its operator must run keelhaul admin finish-upgrade")

var errAwaitsRelease7 = refusal.PenaltyTooLow.Saying("until the operator runs keelhaul admin finish-upgrade, a bound " +
	"request with so low a penalty needs a minPenalty above zero")

// An outcomeReader turns the leader's outcomes into replies for clients. It caches the Merkle tree of the last signed
// batch, because the next outcome nearly always belongs to the same batch.
type outcomeReader struct {
	genesis *genesis.Genesis
	batch   *protocol.SignedBatch
	tree    promise.Tree
	// needsUpgrade and slots are those of the leader's last heartbeat.
	needsUpgrade bool
	slots        []protocol.OpenSlot
}

// replyTo returns the result and the error with which to answer a request that has ended. A payment that is already
// known has both, and so has the nonce of a sender that is recovering.
func (r *outcomeReader) replyTo(ended *pipeline.Result) (any, error) {
	kind := ended.Tag.Terms.Kind
	if ended.Tag.UnlessRepeat != nil {
		kind = protocol.KindReceipt
	}
	call, _ := ended.Tag.Owner.(*reusedCall)
	result, err := r.read(kind, &ended.Outcome, ended.Batches, call)
	switch {
	case kind == protocol.KindNonce && ended.Outcome.Refusal == refusal.SenderRecovering:
		return noncesIn(&ended.Outcome), err
	case ended.Outcome.Refusal == refusal.BundleRequired && ended.Tag.Terms.AwaitsRelease7(r.genesis):
		return nil, errAwaitsRelease7
	case err != nil:
		return nil, ended.Tag.Explain(err)
	case result == nil && ended.Tag.UnlessRepeat != nil:
		return nil, ended.Tag.UnlessRepeat
	case ended.Tag.IsPayment && ended.Outcome.IsRepeat:
		return result, refusal.AlreadyKnown
	}
	return result, nil
}

// senderNonces is the result of a nonce query: the sender's next nonce after all open promises, and after the final blocks.
type senderNonces struct{ next, final uint64 }

func noncesIn(o *protocol.Outcome) senderNonces { return senderNonces{o.NextNonce(), o.FinalNonce} }

// finish answers a request for a promise that the Forwarder has ended. Every refusal of such a request passes through
// here, whichever method took it.
func (g *gateway) finish(target *pipeline.Request, o *protocol.Outcome, result any, err error) {
	switch {
	case err != nil:
		refused := &resolver.Refusal{
			Request: target.Terms, Err: err, IsPayment: target.IsPayment,
			Nonces: o.Nonces, Leg: int(o.Leg), MayHaveBroken: o.MayHaveBroken, OverriddenAtMs: o.OverriddenAtMs,
			NeverPromised: o.NeverPromised, IsSpent: o.IsSpent,
		}
		if refused.NeedsCheck() {
			go g.finishOnceChecked(target, func(ctx context.Context) (any, error) { return g.checkRefusal(ctx, target, refused) })
			return
		}
	case target.Terms.AwaitsDelivery && g.wallets.Resolver.MayHaveMissed(promiseIn(result)):
		go g.finishOnceChecked(target, func(ctx context.Context) (any, error) { return g.checkDelivered(ctx, result) })
		return
	}
	g.metrics.count(err)
	target.End(result, err)
}

// promiseIn returns the promise of a result that outcomeReader.read has given to a request for one.
func promiseIn(result any) *promise.Promise {
	if call, isCall := result.(*reusedCall); isCall {
		return &call.receipt.Promise
	}
	return &result.(*promise.Receipt).Promise
}

// finishOnceChecked answers a request with what check finds out from other nodes.
func (g *gateway) finishOnceChecked(target *pipeline.Request, check func(context.Context) (any, error)) {
	// The call's own task may be serving the other calls of its batch. A client that has closed only its sending side
	// still waits for the answer.
	task := ratelimit.Of(target.Ctx).NewTask()
	ctx, cancel := context.WithCancel(fairqueue.With(context.WithoutCancel(target.Ctx), task))
	defer cancel()
	defer context.AfterFunc(ratelimit.Of(ctx).Connection(), cancel)()
	result, err := check(ctx)
	task.End()
	g.metrics.count(err)
	target.End(result, err)
}

// checkRefusal returns the true answer to a request whose refusal may hide that it was carried out before.
func (g *gateway) checkRefusal(ctx context.Context, target *pipeline.Request, refused *resolver.Refusal) (any, error) {
	timeout := statusTimeout
	// A wallet asks no other gateway, and does not ask again. And no other gateway would learn a nonce sooner.
	if target.IsPayment || refused.Nonces == protocol.NoncesUnsettled && errors.Is(refused.Err, refusal.NonceTooLow) {
		timeout = max(timeout, forwarder.UnknownAfter-time.Since(target.ForwardedAt()))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	earlier, err := g.wallets.Resolver.Check(ctx, refused)
	switch {
	case earlier == nil:
		return nil, err
	case target.Terms.AwaitsDelivery:
		return nil, errHasBroken(earlier)
	}
	return g.answerWith(ctx, earlier)
}

// checkDelivered returns a receipt for a client that waits for the delivery, if the chains bear that out.
func (g *gateway) checkDelivered(ctx context.Context, receipt any) (any, error) {
	if err := g.wallets.Resolver.CheckDelivered(ctx, promiseIn(receipt)); err != nil {
		return nil, err
	}
	return receipt, nil
}

func errHasBroken(earlier *resolver.Search) error {
	return refusal.PromiseBroken.Because("the request was admitted as promise %d", earlier.Promise.Sequence)
}

// answerWith returns the answer to a request whose only trace is an old promise, of which no leg has landed.
func (g *gateway) answerWith(ctx context.Context, earlier *resolver.Search) (any, error) {
	if receipt := g.history.receiptOf(ctx, earlier); receipt != nil {
		return receipt, nil
	}
	return nil, errHasBroken(earlier)
}

// read returns the result or the error with which to answer a request of the given kind. call may be nil.
func (r *outcomeReader) read(
	kind protocol.RequestKind, o *protocol.Outcome, batches []protocol.SignedBatch, call *reusedCall,
) (any, error) {
	switch {
	case o.Refusal == refusal.OutcomeUnknown && kind != protocol.KindPromise:
		return nil, refusal.Unavailable // A query changes nothing, so it has no outcome to be unsure of.
	case o.Refusal != refusal.None:
		return nil, r.refusal(o)
	case kind == protocol.KindNonce:
		return noncesIn(o), nil
	case kind == protocol.KindQuote:
		return o.Quote, nil
	case kind == protocol.KindBalance:
		return cmp.Or(o.Amount, new(uint256.Int)), nil
	case kind == protocol.KindReceipt && len(o.Statement) == 0:
		return nil, nil
	case int(o.Batch) >= len(batches):
		return nil, errUnreadableAnswer
	}
	if call != nil {
		return call, r.readReceipt(&call.receipt, o, &batches[o.Batch])
	}
	receipt := new(promise.Receipt)
	return receipt, r.readReceipt(receipt, o, &batches[o.Batch])
}

// refusal returns the error for a refused request, with the details that help the client to correct the request.
func (r *outcomeReader) refusal(o *protocol.Outcome) error {
	if o.Refusal >= refusal.Count || int(o.Chain) >= len(r.genesis.Chains) {
		return errUnreadableAnswer
	}
	chain := &r.genesis.Chains[o.Chain]
	switch o.Refusal {
	case refusal.NonceTooLow, refusal.NonceTooHigh:
		detail := fmt.Sprintf("the next nonce on %s is %d", chain.Name, o.NextNonce())
		if o.Leg > 0 {
			detail += fmt.Sprintf(" for the sender of txs[%d], whose legs must count up from that one by one", o.Leg)
		}
		return &refusal.Error{Reason: o.Refusal, Detail: detail, ChainID: chain.ChainID, ExpectedNonce: o.NextNonce()}
	case refusal.Unavailable:
		if r.needsUpgrade {
			return errOldRules
		}
		if o.Number == protocol.BlocksHaveClosed {
			return o.Refusal.Because("the blocks that maxBlocksAhead allows on %s closed while the request was on its way", chain.Name)
		}
	case refusal.UnknownChain:
		if !chain.IsOpen() {
			return errRemoved(chain)
		}
	case refusal.Pruned:
		return o.Refusal.Because("%s has been removed from the network, so this call had no effect; "+
			"keelhaul_getTransactionStatus tells whether an earlier one had, which the sequencers no longer know", chain.Name)
	case refusal.Underpriced:
		detail := fmt.Sprintf("this request must offer %d wei a gas on %s", o.MinGasPrice(), chain.Name)
		return &refusal.Error{Reason: o.Refusal, Detail: detail, ChainID: chain.ChainID, MinGasPrice: o.MinGasPrice()}
	case refusal.AccountLimit:
		if o.MinGasPrice() == 0 {
			return o.Refusal.Because("on %s", chain.Name)
		}
		detail := fmt.Sprintf("on %s, unless the transaction offers %d wei a gas", chain.Name, o.MinGasPrice())
		return &refusal.Error{Reason: o.Refusal, Detail: detail, ChainID: chain.ChainID, MinGasPrice: o.MinGasPrice()}
	case refusal.BundleRequired:
		return o.Refusal.Because("txs[%d] is bound to other legs or terms", o.Leg)
	case refusal.Unsupported:
		if o.Number == protocol.SenderHasCode {
			return o.Refusal.Saying("the sender of txs[%d] has code on %s, and Ethereum takes no transaction from such an account", o.Leg, chain.Name)
		}
		return o.Refusal.Saying("the ether of txs[%d] would be lost, because nobody can spend from its recipient; only keelhaul "+
			"withdraw and keelhaul collateral deposit can send to the deposit vault, %s", o.Leg, payments.DepositVault)
	case refusal.PenaltyTooLow:
		if bought := o.Amount; bought != nil && bought.Lt(r.genesis.MaxPenalty) {
			return o.Refusal.Because("the penalty is %d times the fees, which makes %s wei",
				r.genesis.PenaltyMultiple, bought.Dec())
		}
		return o.Refusal.Because("no fee buys a penalty above %s wei", r.genesis.MaxPenalty.Dec())
	case refusal.ChainLagging:
		if int(o.Chain) < len(r.slots) && r.slots[o.Chain].Closure != protocol.NotClosed {
			return o.Refusal.Because("%s gets no promises, because %s", chain.Name, r.slots[o.Chain].Closure)
		}
		return o.Refusal.Because("on %s", chain.Name)
	case refusal.InsufficientFunds, refusal.BlockFull, refusal.AccountBusy, refusal.SenderRecovering,
		refusal.TooEarly, refusal.Contended:
		return o.Refusal.Because("on %s", chain.Name)
	}
	return o.Refusal
}

// readReceipt builds the receipt for an outcome's promise, and reuses its slices. The Merkle proof is derived from the
// batch's tree, or is taken from the outcome if the batch came without its tree.
func (r *outcomeReader) readReceipt(receipt *promise.Receipt, o *protocol.Outcome, signed *protocol.SignedBatch) error {
	if signed != r.batch {
		r.batch = signed
		r.tree = slices.Grow(r.tree[:0], len(signed.Tree)/common.HashLength)
		for flat := signed.Tree; len(flat) >= common.HashLength; flat = flat[common.HashLength:] {
			r.tree = append(r.tree, common.Hash(flat))
		}
	}
	receipt.Batch, receipt.Signature = signed.Batch, signed.Signature
	in := wire.Reader{Rest: o.Statement}
	in.Statement(&receipt.Promise, o.Sequence())
	leaf := uint64(o.Sequence() - signed.Batch.FirstSequence)
	leaves := int(signed.Batch.Count)
	switch {
	case in.Err != nil || leaf >= uint64(leaves):
		return errUnreadableAnswer
	case len(r.tree) == 0:
		receipt.Proof = append(receipt.Proof[:0], o.Proof...)
	case len(r.tree) == promise.TreeSize(leaves):
		receipt.Proof = r.tree.AppendProof(receipt.Proof[:0], int(leaf), leaves)
	default:
		return errUnreadableAnswer
	}
	return nil
}
