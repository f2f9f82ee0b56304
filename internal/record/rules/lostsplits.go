package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// This file judges the split of a leg whose statement an override may have lost: see "Splits" in
// internal/record/README.md.
//
// The record has only hashes, so it cannot show that the bundle's other leg is absent. It can show that another transaction
// has taken that leg's nonce. The lost promise is then broken too, and its receipt may be claimed before or afterwards.
// So both payments enter the leg in the paid list, and the later one takes the earlier into account.

// legID stands for a transaction at its position in the paid list.
func legID(leg *promise.Leg) common.Hash { return crypto.Keccak256Hash(record.Encode(leg)) }

// bundleID stands for a whole bundle in the paid list.
func bundleID(bundle *promise.Bundle) common.Hash { return splitID(bundle, common.Address{}) }

// checkLostSplit is checkSplit for a leg that has no statement, in a block that became final at finalAt. It changes what is due
// into what the lost promise would surely have paid.
func (e *evidence) checkLostSplit(a *record.Action, leg *boundLeg, finalAt uint64, due *paidSplit) (done bool, err error) {
	const mayBeLost = "the transaction's promise may have been lost in an override; claim its receipt"
	if e.Tree == nil || finalAt < e.Tree.First || e.carriedUntil(leg.chain, leg.BlockNumber) > 0 {
		return false, refusal.NoSplit.Because(mayBeLost)
	}
	mayBePaidUnlisted := leg.chain < len(e.Tree.Unlisted) && leg.BlockNumber <= e.Tree.Unlisted[leg.chain]
	// The record cannot tell a lost leg from one that its chain has staged, so neither the surety nor the operator may pay.
	mayBeStaged := e.Transit.Chains[leg.chain].Surety.Concerns(leg.BlockNumber)
	if mayBePaidUnlisted || mayBeStaged {
		return false, refusal.NoSplit.Because(mayBeLost)
	}
	due.ID, due.Payee, due.bundle = legID(&leg.Leg), leg.bundle.Beneficiary, bundleID(leg.bundle)
	if !e.isBeforeRelease7() {
		rates := penalty.RatesOf(e.genesis)
		due.Penalty = rates.OfLostSplit(leg.baseFee, &leg.terms)
	}
	if e.isPaid(due.ID) || e.isPaid(due.bundle) {
		return true, nil
	}
	shown := a.Split.Replacement
	if shown == nil {
		return false, refusal.NoSplit.Because(mayBeLost + ", or show the replacement of another of the bundle's legs")
	}
	missing, errOfMissing := ethtx.Decode(a.Split.OtherTx)
	other, errOfOther := ethtx.Decode(shown.Tx)
	isInBundle := func(tx *ethtx.Tx) bool {
		return slices.ContainsFunc(leg.bundle.Legs, func(l promise.BundleLeg) bool { return isLeg(tx, l) })
	}
	if errOfMissing != nil || errOfOther != nil || !isInBundle(&missing) || isInBundle(&other) ||
		other.From != missing.From || other.ChainID != missing.ChainID || other.Nonce != missing.Nonce {
		return false, refusal.NoSplit.Because("otherTx must be a leg of the bundle, and its replacement another " +
			"transaction with the same sender, chain and nonce")
	}
	_, _, err = e.checkIncluded(a, legAt(&other, shown.BlockNumber, shown.Position))
	return false, err
}

func (s *State) isPaid(id common.Hash) bool {
	_, isPaid := s.PaidVerdict(id)
	return isPaid
}

// markPaid enters an ID in the paid list that has had no payment of its own.
func (s *State) markPaid(id common.Hash, missed uint16) {
	if !s.isPaid(id) {
		s.notePaid(record.Verdict{PromiseHash: id, JudgedAt: s.Height, Missed: missed})
	}
}

// deductSplits returns a claimed promise that is broken, less the penalty that splits of its legs have paid, and keeps any
// more of those from being paid.
func (s *State) deductSplits(p *promise.Promise, missed uint16) *promise.Promise {
	rest := *p
	for i := 0; len(p.Legs) > 1 && i < len(p.Legs); i++ {
		id := legID(&p.Legs[i])
		split, _ := s.PaidVerdict(id)
		rest.Penalty = above(cappedPenalty(&rest), split.Penalty)
		s.markPaid(id, missed)
	}
	return &rest
}

// markEarlierClaims marks the legs of the claims that were paid before release 6.
func (s *State) markEarlierClaims() {
	for _, t := range s.Tracked {
		if t.Verdict.Missed != 0 {
			s.deductSplits(&t.Promise, t.Verdict.Missed)
		}
	}
}

// lastBlocksOfLostPromises returns record.Tree.Unlisted, for a tree that begins now.
func (s *State) lastBlocksOfLostPromises() []promise.BlockNumber {
	last := make([]promise.BlockNumber, len(s.Chains))
	for chain := range last {
		if s.followsSkip(chain) || s.hasSpanAfterSkip(chain) {
			last[chain] = protocol.LastPromisable(s.genesis, chain, s.Chains[chain].Final.Header.Number)
		}
	}
	return last
}

// hasSpanAfterSkip reports whether a chain's first statement since a skip is within the look-back. No report can use an older
// one from before the tree.
func (s *State) hasSpanAfterSkip(chain int) bool {
	followsSkip := func(span statedSpan) bool { return span.FollowsSkip }
	return s.Splits != nil && chain < len(s.Splits.Chains) && slices.ContainsFunc(s.Splits.Chains[chain].Spans, followsSkip)
}
