package rules

import (
	"slices"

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
			ClaimsUntil:   a.Height + max(a.lookback, uint64(skipWindowMs/a.genesis.SettlementBlockMs)),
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

// claimsUntil returns the last block in which a promise of this network can be claimed.
func (s *State) claimsUntil(p *promise.Promise) uint64 {
	last := s.lastClaimBlock(p.Deadline)
	for _, k := range s.openSkips() {
		if k.Numbers.Has(p.Sequence) && p.Deadline >= k.FirstDeadline {
			return max(last, k.ClaimsUntil)
		}
	}
	return last
}
