package resolver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

// fateOf returns the fate of a transaction whose promise is not at hand. Its chain knows best. While that is away, the
// record may know too.
func (r *Resolver) fateOf(ctx context.Context, tx *ethtx.Tx, mayBeOnItsWay bool) (Fate, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	chainsTurn, endTurn := context.WithTimeout(ctx, sourceTimeout)
	defer endTurn()
	var fate, recorded Fate
	var err error
	InParallel(ctx, 2, func(ctx context.Context, source int) {
		if source == 0 {
			defer endTurn()
			if fate, err = r.chain(tx.ChainID).fateOf(ctx, tx, mayBeOnItsWay); err == nil {
				stop()
			}
		} else if fairqueue.Wait(ctx, func() { <-chainsTurn.Done() }); ctx.Err() == nil {
			recorded = r.fateInRecord(ctx, tx.Hash)
			if c := r.chain(tx.ChainID); recorded == Absent && c.index >= 0 && c.rules.Chains[c.index].HasBroughtState() {
				recorded = Unknown // It may have landed before its chain joined.
			}
			if recorded != Unknown {
				stop()
			}
		}
	})
	switch {
	case err == nil:
		return fate, nil
	case recorded != Unknown:
		return recorded, nil
	}
	return Unknown, err
}

func (r *Resolver) fateInRecord(ctx context.Context, hash common.Hash) Fate {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	switch s, err := r.newestPromise(ctx, hash, api.FindOptions{MayBeBehind: true}); {
	case err != nil:
	case s.Promise != nil:
		if fate := s.recordedFate(s.indexOf(hash)); fate != Absent || !r.mayHaveLostPromises() {
			return fate
		}
	case r.isComplete(s):
		return Absent
	}
	return Unknown
}

var errNoWordOfPromise = refusal.OutcomeUnknown.Because("the transaction has a promise, but no node says whether it broke")

// HasMissed reports whether a promise with one leg, which the leader has just given, has missed its block. The chain knows
// that first, while an oracle may be seconds behind. So an oracle is asked only if the chain cannot tell.
func (r *Resolver) HasMissed(ctx context.Context, p *promise.Promise, isRepeat bool) (bool, error) {
	// A promise that this call has won can be old only after an outage. Sending a new transaction therefore depends on
	// no further node. The gateway's clock is not trusted with a repeat, because it may be slow.
	leg := &p.Legs[0]
	c := r.chain(leg.ChainID)
	wasDue := c.isDue(leg.BlockNumber)
	if !isRepeat && !wasDue {
		return false, nil
	}
	release, hasPlace := r.checks.take(ctx)
	if !hasPlace {
		return false, errNoWordOfPromise
	}
	defer release()
	briefly, cancel := context.WithTimeout(ctx, 2*sourceTimeout)
	defer cancel()
	fate, _, _ := c.fateOfLeg(briefly, leg.TxHash, leg.BlockNumber)
	switch fate {
	case Open: // Most likely the block is still open, which must not take long to say.
		fate = cmp.Or(r.JudgedFate(briefly, p), Open)
	case Unknown:
		if fate = r.JudgedFate(ctx, p); fate == Unknown {
			fate, _, _ = c.fateOfLeg(ctx, leg.TxHash, leg.BlockNumber) // The chain may only have been slow.
		}
	}
	if fate == Open && isRepeat && wasDue {
		fate, _ = c.provenFateOfLeg(ctx, leg.TxHash, leg.BlockNumber)
	}
	if fate == Unknown {
		return false, errNoWordOfPromise
	}
	return fate == Absent, nil
}

// FatesOfLegs returns the fate of the transaction of each leg of a broken promise. That the promise broke does not mean
// that they are dead: other legs may have been kept, a late block may have one, and so may a newer promise.
func (r *Resolver) FatesOfLegs(ctx context.Context, sought common.Hash, s *Search) []Fate {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	fates := make([]Fate, len(s.Promise.Legs))
	InParallel(ctx, len(fates), func(ctx context.Context, i int) {
		leg := &s.Promise.Legs[i]
		c := r.chain(leg.ChainID)
		if c.hasLeft() {
			fates[i] = r.fateAfterRemoval(ctx, sought, s, i)
			return
		}
		var err error
		if fates[i] = s.recordedFate(i); fates[i] == Unknown {
			fates[i], _, err = c.fateOfLeg(ctx, leg.TxHash, leg.BlockNumber)
		}
		switch {
		case fates[i] != Absent:
		case leg.TxHash != sought: // The search has ruled out a newer request only for that one.
			fates[i], err = c.fateAfterResend(ctx, leg)
		case r.mayHaveLostPromises():
			fates[i], err = c.fateAfterLoss(ctx, leg)
		}
		if errors.Is(err, errBeyondIndex) || errors.Is(err, refusal.Lost) {
			fates[i] = Forgotten
		}
	})
	return fates
}

// fateAfterResend returns the fate of a leg that has missed its block, and whose transaction may have been sent again.
func (c chain) fateAfterResend(ctx context.Context, leg *promise.Leg) (Fate, error) {
	if _, err := c.sequencers.LatestReceipt(ctx, leg.TxHash); err != nil { // It fails while a request waits in the book.
		return Unknown, err
	}
	block, err := c.deliveredLegBlock(ctx, leg.TxHash)
	return c.fateAfterMiss(ctx, leg, block, err)
}

// fateAfterLoss returns the fate of a leg that the record calls missed, if the record may lack its block or a newer promise.
func (c chain) fateAfterLoss(ctx context.Context, leg *promise.Leg) (Fate, error) {
	block, err := c.legBlock(ctx, leg.TxHash)
	return c.fateAfterMiss(ctx, leg, block, err)
}

// fateAfterMiss returns the fate of a missed leg's transaction, given the results of legBlock.
func (c chain) fateAfterMiss(ctx context.Context, leg *promise.Leg, block promise.BlockNumber, err error) (Fate, error) {
	fate := Unknown
	if err == nil {
		fate, _, err = c.fateOfLeg(ctx, leg.TxHash, block)
	}
	if block > 0 || fate != Absent && !errors.Is(err, refusal.Pruned) {
		return fate, err
	}
	if err := c.checkKnowsFrom(ctx, leg.BlockNumber); err != nil {
		return Unknown, err
	}
	return Absent, nil // The horizon of the index of pruned blocks, and any gap in it, lie before the leg's block.
}

// IsIncluded reports whether each leg of a promise is in its block. It says no only if a leg is known to be missing, or not
// to be there yet, so that no answer takes back an earlier one.
func (r *Resolver) IsIncluded(ctx context.Context, p *promise.Promise) (bool, error) {
	ctx, stop := context.WithTimeout(ctx, 2*sourceTimeout)
	defer stop()
	var isMissing atomic.Bool
	unknown := make([]error, len(p.Legs))
	InParallel(ctx, len(p.Legs), func(ctx context.Context, i int) {
		leg := &p.Legs[i]
		c := r.chain(leg.ChainID)
		switch block, err := c.receiptBlock(ctx, leg.TxHash); {
		case err != nil && c.mayHaveSealed(leg.BlockNumber): // The clock may be slow, so it decides only if the chain is silent.
			unknown[i] = refusal.Unavailable.Because("it has a promise, but chain %d does not say now whether block %d has the leg",
				leg.ChainID, leg.BlockNumber)
		case block != leg.BlockNumber:
			isMissing.Store(true)
			stop()
		}
	})
	if isMissing.Load() {
		return false, nil
	}
	return true, cmp.Or(unknown...)
}

// PromisedBlock returns a block of a chain, after the given one, for which a transaction is or was promised, or 0.
func (r *Resolver) PromisedBlock(
	ctx context.Context, chainID uint64, hash common.Hash, after promise.BlockNumber,
) (promise.BlockNumber, error) {
	blockIn := func(p *promise.Promise) promise.BlockNumber {
		for _, leg := range p.Legs {
			if leg.TxHash == hash && leg.ChainID == chainID && leg.BlockNumber > after {
				return leg.BlockNumber
			}
		}
		return 0
	}
	c := r.chain(chainID)
	if block, err := c.legBlock(ctx, hash); err == nil && block > after {
		return block, nil
	}
	receipt, err := r.sequencers.LatestReceipt(ctx, hash)
	if err != nil {
		return 0, err
	}
	if receipt != nil && blockIn(&receipt.Promise) > 0 {
		return blockIn(&receipt.Promise), nil
	}
	block, gap := c.deliveredLegBlock(ctx, hash)
	if block > after || gap != nil && !errors.Is(gap, refusal.Pruned) {
		return block, gap
	}
	if after > 0 { // The chain has every leg that can still land, and the caller knows of a miss already.
		return 0, nil
	}
	s, err := r.newestPromise(ctx, hash, api.FindOptions{MayBeBehind: true})
	if err != nil {
		return 0, err
	}
	if s.Promise == nil {
		return 0, cmp.Or(gap, s.older)
	}
	if block = blockIn(s.Promise); block > 0 && s.recordedFate(s.indexOf(hash)) == Landed {
		return 0, refusal.Pruned.Because("block %d has the transaction", block)
	}
	return block, nil
}

// ruleOutPromise takes a search that has found no promise. It returns nil if no node knows of any, refusal.Pruned if only
// the transaction's chain still does, and refusal.Unavailable while a node that may know is away.
func (r *Resolver) ruleOutPromise(ctx context.Context, hash common.Hash, s *Search) error {
	if s.older != nil || r.isComplete(s) {
		return s.older
	}
	chains := r.net.Current().Chains
	found, unknown, gone := make([]error, len(chains)), make([]error, len(chains)), make([]error, len(chains))
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	InParallel(ctx, len(chains), func(ctx context.Context, i int) {
		if chains[i].HasLeft() {
			if r.mayHaveLostPromises() || uint64(r.net.Current().SealMs(i, 0)) < uint64(s.answer.SinceMs) {
				gone[i] = refusal.Pruned.Because("the record has no promise for it, and nobody can rule out an older one on %s, "+
					"which has been removed", chains[i].Name)
			}
			return
		}
		c := r.chain(chains[i].ChainID)
		block, err := c.legBlock(ctx, hash)
		if err == nil && block == 0 && chains[i].IsEVM() {
			block, err = c.receiptBlock(ctx, hash)
		}
		switch {
		case block > 0:
			found[i] = refusal.Pruned.Saying("%s has the transaction in block %d, so do not pay again; its promise is pruned "+
				"from the record, or was lost in a recovery", chains[i].Name, block)
			stop()
		case refusal.IsForgotten(err):
			unknown[i] = refusal.Pruned.Because("the record has no promise for it, and %s cannot rule out an older one", chains[i].Name)
		case err != nil:
			unknown[i] = refusal.Unavailable.Because("the record has no promise for it, and %s, which may know of an older "+
				"one, does not answer", chains[i].Name)
		}
	})
	return cmp.Or(slices.Concat(found, unknown, gone)...)
}

// maxParallelReads bounds the reads that one call has under way.
const maxParallelReads = 16

// InParallel calls read for each index below count, each time as a task of the client of ctx.
func InParallel(ctx context.Context, count int, read func(context.Context, int)) {
	caller := fairqueue.Of(ctx)
	var readers sync.WaitGroup
	for first := range min(count, maxParallelReads) {
		readers.Go(func() {
			task := caller.Fork()
			defer task.End()
			for i := first; i < count; i += maxParallelReads {
				read(fairqueue.With(ctx, task), i)
			}
		})
	}
	fairqueue.Wait(ctx, readers.Wait)
}
