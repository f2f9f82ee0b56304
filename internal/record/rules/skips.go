package rules

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// This file keeps the receipts claimable whose statements an override has lost: see "Skipped numbers" in
// internal/record/README.md.

// skipWindowMs is for how long they can be claimed. It is part of the rules.
const skipWindowMs = 7 * 24 * 60 * 60 * 1000

// skipState is what the State keeps of skipped sequence numbers, from release 5 on.
type skipState struct {
	// LastDeadline is that of the last statement, but at most the block of that statement.
	LastDeadline uint64
	// Open has the skips whose receipts can still be claimed, oldest first.
	Open []skip
}

// A skip is a range of sequence numbers that the record's statements have passed over.
type skip struct {
	Numbers record.Span
	// FirstDeadline lies before that of any honest promise there. It keeps out the keys that were retired long ago.
	FirstDeadline uint64
	ClaimsUntil   uint64
}

// noteSkip begins step 2. It opens a window for the numbers that this block has skipped, if any, and keeps the rollup
// blocks that their promises can name. Positions are promised in order, so those blocks all await statements until a later
// promise on their chain is stated.
func (a *blockApplier) noteSkip(first promise.Sequence) {
	if a.hasOnlyShortWindows() {
		return
	}
	if a.Skips == nil {
		a.Skips = &skipState{LastDeadline: a.Height}
	}
	s := a.Skips
	s.Open = slices.DeleteFunc(s.Open, func(k skip) bool { return k.ClaimsUntil < a.Height })
	if succession := a.genesis.Succession; succession != nil {
		first = max(first, succession.FirstSequence)
	}
	hasSkipped := a.block.First > first
	if hasSkipped {
		s.Open = append(s.Open, skip{
			Numbers:       record.Span{First: first, Count: uint64(a.block.First - first)},
			FirstDeadline: s.LastDeadline - min(s.LastDeadline, a.lookback),
			ClaimsUntil:   a.Height + a.skipWindow(),
		})
		a.postponeWithdrawals()
	}
	for chain := range a.Chains {
		if hasSkipped || a.followsSkip(chain) {
			a.Chains[chain].keepUnstated(a.Height, a.skipsUntil())
		}
		// A split can be reported only once a statement has passed its position, which on a quiet chain may take any time.
		a.Chains[chain].keepUnstated(a.Height-min(a.Height, maxDeadlineLead(a.genesis)), a.Height+a.lookback)
	}
}

// keepUnstated makes the blocks that were final by one settlement block, and have unstated positions, await statements at least
// until another.
func (t *chainTip) keepUnstated(finalBy, until uint64) {
	for i := range t.Awaiting {
		if r := &t.Awaiting[i]; r.FinalAt <= finalBy && !t.hasStated(&r.Rollup) {
			r.KeptUntil = max(r.KeptUntil, until)
		}
	}
}

// followsSkip reports whether no statement has named a chain since the last skip.
func (s *State) followsSkip(chain int) bool {
	return s.Splits != nil && chain < len(s.Splits.Chains) && s.Splits.Chains[chain].FollowsSkip
}

func (s *State) openSkips() []skip {
	if s.Skips == nil {
		return nil
	}
	return s.Skips.Open
}

// skipsUntil returns the last block in which a skipped promise can be claimed, or 0.
func (s *State) skipsUntil() (last uint64) {
	for _, k := range s.openSkips() {
		last = k.ClaimsUntil
	}
	return last
}

// skipOf returns the open skip that may have lost a promise, or nil.
func (s *State) skipOf(p *promise.Promise) *skip {
	skips := s.openSkips()
	for i := range skips {
		if skips[i].Numbers.Has(p.Sequence) && p.Deadline >= skips[i].FirstDeadline {
			return &skips[i]
		}
	}
	return nil
}

// claimsUntil returns the last block in which a promise of this network can be claimed.
func (s *State) claimsUntil(p *promise.Promise) uint64 {
	if k := s.skipOf(p); k != nil {
		return max(s.lastClaimBlock(p.Deadline), k.ClaimsUntil)
	}
	return s.lastClaimBlock(p.Deadline)
}

// skipWindow returns for how many blocks a skip is open.
func (s *State) skipWindow() uint64 {
	return max(s.lookback, uint64(skipWindowMs/s.genesis.SettlementBlockMs))
}

// hasLapsed reports whether, in a block, the claim window of every deadline for which a receipt's key is registered has closed.
func (s *State) hasLapsed(r *promise.Receipt, block uint64) bool {
	return r.Verify(s.domain, s.signersFor(block-min(block, s.genesis.ClaimWindow))) != nil
}

// isInSkippedWindow reports whether a skip keeps a valid receipt claimable. Nothing tells a thief's receipts from the honest ones of
// the same key. So a skip revives no key that had lapsed, and one that lapses later gets no more than an honest log can have lost.
func (e *evidence) isInSkippedWindow(r *promise.Receipt) bool {
	p := &r.Promise
	k := e.skipOf(p)
	switch {
	case k == nil || e.now > k.ClaimsUntil:
		return false
	case e.isBeforeRelease7() || !e.hasLapsed(r, e.now):
		return true
	case e.hasLapsed(r, k.ClaimsUntil-e.skipWindow()) || p.Penalty.Gt(e.genesis.MaxPenalty):
		return false
	}
	cost := e.costOf(k)
	budget := e.genesis.ChainBudget(new(uint256.Int).Add(&e.Ledger.Escrow, cost))
	budget.Mul(&budget, uint256.NewInt(uint64(len(e.Chains))))
	return e.missed(p) == 0 || !new(uint256.Int).Add(cost, &p.Penalty).Gt(&budget)
}

// costOf returns the sum of the penalties of a skip's claimed promises that are due and broken.
func (e *evidence) costOf(k *skip) *uint256.Int {
	if e.skipCosts[k] == nil {
		if e.skipCosts == nil {
			e.skipCosts = map[*skip]*uint256.Int{}
		}
		e.skipCosts[k] = new(uint256.Int)
		for _, t := range e.Tracked {
			e.addSkipCost(k, t)
		}
	}
	return e.skipCosts[k]
}

// countSkipCost keeps the results of costOf true after a claim, so that each claim need not pass over all earlier ones.
func (e *evidence) countSkipCost(t *trackedPromise) {
	if k := e.skipOf(&t.Promise); e.skipCosts[k] != nil {
		e.addSkipCost(k, t)
	}
}

func (e *evidence) addSkipCost(k *skip, t *trackedPromise) {
	p := &t.Promise
	if t.Issuer != thisNetwork || !k.Numbers.Has(p.Sequence) {
		return
	}
	if t.Verdict.Missed != 0 || (t.Verdict.JudgedAt == 0 && e.due(p.Deadline, p.Legs) && e.missed(p) != 0) {
		e.skipCosts[k].Add(e.skipCosts[k], &t.Verdict.Penalty)
	}
}
