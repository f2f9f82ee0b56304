package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// ErrLastBlockSealed refuses a bundle whose last block has sealed. Like refusal.Expired, it says that the request never
// had a promise.
var ErrLastBlockSealed = refusal.BlockFull.Because("the last block that the bundle allows has sealed, so name a later one")

// A Refusal is a request for a promise that is about to be refused.
type Refusal struct {
	// Request has its senders recovered.
	Request *protocol.Request
	Err     error
	// These are what the book has said with the refusal, in its protocol.Outcome.
	Nonces         protocol.Nonces
	Leg            int
	IsSpent        bool
	NeverPromised  bool
	MayHaveBroken  bool
	OverriddenAtMs uint64
	// IsPayment is set for a wallet's transaction. A wallet takes "nonce too low" to mean that another one has the nonce,
	// whereas other clients look their transactions up after it.
	IsPayment bool
}

// NeedsCheck reports whether a refusal might hide that the request, or one of its transactions, was carried out before. It
// is false for nearly all refusals of new requests, which therefore cost no read.
func (f *Refusal) NeedsCheck() bool {
	switch reason, _ := errors.AsType[refusal.Reason](f.Err); reason {
	case refusal.None, refusal.AlreadyKnown, refusal.OutcomeUnknown, refusal.Pruned, refusal.Overloaded, refusal.Malformed:
		return false
	case refusal.NonceTooLow:
		return f.IsPayment || f.Nonces == protocol.NoncesUnsettled
	case refusal.Unavailable:
		if f.Nonces == protocol.NoncesUnchecked { // No leader has seen the request, and the next may have its receipt.
			return f.IsPayment
		}
	}
	return f.Nonces != protocol.NoncesFree || f.deniesPromise()
}

func (f *Refusal) deniesPromise() bool {
	return errors.Is(f.Err, refusal.Expired) || f.Err == ErrLastBlockSealed
}

// isOptional reports whether the refusal stands if no source answers. That is so if the book vouches for it, or if the book
// has not seen the request, and the refusal only asks for the same call again.
func (f *Refusal) isOptional() bool {
	return f.NeverPromised ||
		f.Nonces == protocol.NoncesUnchecked && (errors.Is(f.Err, refusal.Unavailable) || errors.Is(f.Err, refusal.RateLimited))
}

// asSpent returns the answer for a nonce that a final block has used, while the sender's next nonce is in doubt.
func (f *Refusal) asSpent() error {
	detail := fmt.Sprintf("a final block has used the nonce of txs[%d]", f.Leg)
	return &refusal.Error{Reason: refusal.NonceTooLow, Detail: detail, ChainID: f.Request.Txs[f.Leg].ChainID, NonceUnknown: true}
}

// inDoubt returns the answer for when no source can tell.
func (f *Refusal) inDoubt() error {
	switch {
	case f.isOptional():
		return f.Err
	case f.IsPayment:
		return refusal.OutcomeUnknown.Because("the nonce may be spent, and no node says by which transaction")
	case errors.Is(f.Err, refusal.SenderRecovering): // That states the doubt itself.
		return f.Err
	}
	return refusal.Unavailable.Because("no node can tell now whether the request was carried out before")
}

// Check returns the true answer to a refused request: an error, or else the promise that the request got longer ago than
// the leader remembers. It only reads, and makes no further request for a promise.
func (r *Resolver) Check(ctx context.Context, f *Refusal) (*Search, error) {
	earlier, err := r.check(ctx, f)
	isDoubt := errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.Pruned)
	if doubt, ok := errors.AsType[*refusal.Error](err); ok && isDoubt && f.deniesPromise() && f.Nonces == protocol.NoncesFree {
		marked := *doubt
		marked.LimitsPassed = true
		return nil, &marked
	}
	return earlier, err
}

func (r *Resolver) check(ctx context.Context, f *Refusal) (*Search, error) {
	if f.IsSpent && !f.IsPayment {
		return nil, f.asSpent()
	}
	places := &r.checks
	if f.isOptional() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, sourceTimeout/2)
		defer cancel()
		places = &r.optionalChecks
	}
	release, hasPlace := places.take(ctx)
	if !hasPlace {
		return nil, f.inDoubt()
	}
	defer release()
	leg, answer := f.Leg, f.Err
	if f.Nonces != protocol.NoncesFree && (f.IsPayment || !errors.Is(f.Err, refusal.NonceTooLow)) {
		leg, answer = r.checkLegs(ctx, f)
	}
	switch {
	case errors.Is(answer, refusal.NonceTooLow) && f.IsSpent:
		return nil, f.asSpent()
	case errors.Is(answer, refusal.NonceTooLow) && f.Nonces == protocol.NoncesUnsettled && leg < len(f.Request.Txs):
		return nil, r.withSettledNonce(ctx, &f.Request.Txs[leg], leg)
	case answer == f.Err && f.deniesPromise():
		return r.checkNeverPromised(ctx, f)
	}
	return nil, answer
}

// checkLegs returns the true answer as far as a request's transactions decide it, and the index of the one that it concerns.
func (r *Resolver) checkLegs(ctx context.Context, f *Refusal) (leg int, answer error) {
	answers, doubts := make([]error, len(f.Request.Txs)), make([]error, len(f.Request.Txs))
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	InParallel(ctx, len(answers), func(ctx context.Context, i int) {
		var isKnown bool
		if isKnown, answers[i] = r.checkLeg(ctx, f, i); !isKnown {
			doubts[i] = f.inDoubt()
		} else if answers[i] != nil {
			stop()
		}
	})
	for i, answer := range answers {
		if answer != nil {
			return i, answer
		}
	}
	return f.Leg, cmp.Or(append(doubts, f.Err)...)
}

// withSettledNonce refuses a transaction whose nonce is taken, once it is known which nonce the sender must use instead.
// If that stays in doubt, it is enough that the transaction is in a block.
func (r *Resolver) withSettledNonce(ctx context.Context, tx *ethtx.Tx, leg int) error {
	var next uint64
	var err error
	var fate Fate
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	InParallel(ctx, 2, func(ctx context.Context, source int) {
		if source == 1 {
			fate, _ = r.fateOf(ctx, tx, false) // An error leaves it unknown.
			return
		}
		poll(ctx, func() bool {
			next, err = r.sequencers.Nonce(ctx, r.chain(tx.ChainID).index, tx.From)
			return !errors.Is(err, refusal.SenderRecovering)
		})
		stop()
	})
	if err != nil && fate == Landed {
		detail := fmt.Sprintf("txs[%d] itself is in a block", leg)
		return &refusal.Error{Reason: refusal.NonceTooLow, Detail: detail, ChainID: tx.ChainID, NonceUnknown: true}
	}
	if err != nil || tx.Nonce >= next {
		return refusal.SenderRecovering.Because("the nonce of txs[%d] may be spent, even by that very transaction", leg)
	}
	detail := fmt.Sprintf("the next nonce of the sender of txs[%d] is %d", leg, next)
	return &refusal.Error{Reason: refusal.NonceTooLow, Detail: detail, ChainID: tx.ChainID, ExpectedNonce: next}
}

// checkLeg returns the error that must replace a refusal because of the request's transaction i, if any.
func (r *Resolver) checkLeg(ctx context.Context, f *Refusal, i int) (isKnown bool, answer error) {
	tx := &f.Request.Txs[i]
	c := r.chain(tx.ChainID)
	nonces, promisedNext := r.askBook(ctx, f, c, tx)
	if nonces == protocol.NoncesFree {
		return true, nil
	}
	isTooLow := errors.Is(f.Err, refusal.NonceTooLow)
	var fate Fate
	var err error
	poll(ctx, func() bool {
		fate, err = r.fateOf(ctx, tx, nonces == protocol.NoncesTaken)
		// A chain that the leader takes to be well is most likely restarting. It gets promises a moment before it answers.
		return !isTooLow || !errors.Is(err, refusal.Unavailable) || !c.hasNodes()
	})
	switch {
	case f.IsPayment && fate == Landed:
		return true, refusal.AlreadyKnown.Because("the transaction is in a block")
	case f.IsPayment && fate == Open:
		return true, refusal.AlreadyKnown.Because("the transaction is promised for a block")
	case fate == Open && errors.Is(f.Err, refusal.BundleRequired): // The whole bundle, for which it asks, gets the receipt.
		return true, nil
	case isTooLow && refusal.IsForgotten(err):
		return true, errSpentLongAgo(i)
	case isTooLow || fate == Unknown && !refusal.IsForgotten(err):
		return fate == Absent, nil
	}
	// The sender's nonce shows whether another transaction has replaced this one. It also closes a gap in the chain's index.
	briefly, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	landedNext, err := c.nextNonce(briefly, tx.From)
	if err != nil && fate == Absent && nonces == protocol.NoncesTaken {
		landedNext = r.sequencers.FinalNonce(ctx, c.index, tx.From)
	}
	detail := fmt.Sprintf("txs[%d] itself is promised or in a block", i)
	switch isSpent := tx.Nonce < landedNext; {
	case fate == Unknown && isSpent && nonces == protocol.NoncesTaken:
		return true, errSpentLongAgo(i)
	case fate == Unknown:
		return err == nil && !isSpent && nonces != protocol.NoncesTaken, nil
	case fate == Absent && err != nil && f.Nonces == protocol.NoncesTaken && !errors.Is(f.Err, refusal.SenderRecovering):
		detail = fmt.Sprintf("another transaction has the nonce of txs[%d]", i) // The book's word must do.
	case fate == Absent && !isSpent:
		return true, nil
	case fate == Absent && nonces != protocol.NoncesTaken && f.IsPayment:
		// No leader has vouched that nothing was on its way, so the transaction itself may have landed just now.
		if fate, _ = c.fateOf(ctx, tx, false); fate != Absent {
			return false, nil
		}
		fallthrough
	case fate == Absent:
		detail = fmt.Sprintf("a block has used the nonce of txs[%d]", i)
	}
	tooLow := &refusal.Error{Reason: refusal.NonceTooLow, Detail: detail, ChainID: tx.ChainID, ExpectedNonce: promisedNext}
	// Only the leader knows the next nonce, since a chain may lack the legs of the last receipts.
	tooLow.NonceUnknown = promisedNext <= tx.Nonce
	tooLow.ExpectedNonce = max(tooLow.ExpectedNonce, landedNext)
	return true, tooLow
}

func errSpentLongAgo(leg int) error {
	return refusal.Pruned.Saying("the nonce of txs[%d] is spent, and no node knows any longer whether by this very "+
		"transaction; check its recipient before you pay anew", leg)
}

// askBook returns what the book knows of the nonce of one of a refused request's transactions. If it had to ask, it also
// returns the sender's next nonce, unless that counts a leg which may have missed.
func (r *Resolver) askBook(ctx context.Context, f *Refusal, c chain, tx *ethtx.Tx) (protocol.Nonces, uint64) {
	switch {
	case errors.Is(f.Err, refusal.NonceTooLow):
		return protocol.NoncesTaken, 0
	case f.Nonces == protocol.NoncesUnknown && len(f.Request.Txs) == 1,
		f.isOptional() && errors.Is(f.Err, refusal.Unavailable): // There is no leader to ask.
		return protocol.NoncesUnknown, 0
	}
	next, err := r.sequencers.Nonce(ctx, c.index, tx.From)
	switch {
	case err != nil && !errors.Is(err, refusal.SenderRecovering):
		if f.Nonces == protocol.NoncesTaken || f.Nonces == protocol.NoncesUnsettled {
			return protocol.NoncesTaken, 0
		}
		return protocol.NoncesUnknown, 0
	case tx.Nonce < next && err != nil:
		return protocol.NoncesTaken, 0
	case tx.Nonce < next:
		return protocol.NoncesTaken, next
	}
	return protocol.NoncesFree, next
}

// checkNeverPromised is Check for a request that has no transaction in any block. A promise whose legs have all missed
// leaves a trace only in the record. The leader's archive keeps each promise until it is there, so the two ranges join.
func (r *Resolver) checkNeverPromised(ctx context.Context, f *Refusal) (*Search, error) {
	id := f.Request.DeriveID()
	hash, options := f.Request.Txs[0].Hash, api.FindOptions{RequestID: &id}
	s, err := r.searchRecord(ctx, hash, options)
	if err == nil {
		s = r.searchOlder(ctx, hash, options, s)
	}
	admittedSinceMs := f.Request.NearItsEndMs(r.net.Current())
	switch {
	case err != nil, s.Promise != nil && s.Promise.RequestID != id:
		return nil, f.inDoubt()
	case s.Promise != nil:
		return s, nil
	case f.OverriddenAtMs > 0:
		return nil, refusal.Pruned.Saying("the request's limits have passed, and none of its transactions is in a block; " +
			"an override may have lost a promise for it, so claim its receipt if you hold one; a min in blocks rules that out")
	case f.NeverPromised, s.answer.SinceMs == 0, !f.MayHaveBroken && admittedSinceMs >= uint64(s.answer.SinceMs):
		return nil, f.Err
	}
	return nil, cmp.Or(s.older, refusal.Pruned.Saying("the request's limits have passed, and none of its transactions is in a "+
		"block; the record no longer shows whether it had a promise that broke"))
}
