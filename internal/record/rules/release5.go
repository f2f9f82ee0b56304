package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// This file is frozen. A recovery by release 5 had no paid list, so it guessed what lost settlement blocks had paid. These rules act
// on such guesses, which a recovery now passes on, and never adds to.

// presumePaid counts the penalties that lost blocks have paid to a beneficiary towards its claim, if those blocks can have
// judged it. Nothing shows which promises they were for, but the sum comes out the same in any order of claims.
func (a *blockApplier) presumePaid(by issuer, p *promise.Promise) {
	awards := a.estates[by-1].Unexplained
	i, isListed := slices.BinarySearchFunc(awards, p.Beneficiary, func(a ledger.Account, address common.Address) int {
		return a.Address.Cmp(address)
	})
	if !isListed || awards[i].Balance.Lt(new(cappedPenalty(p))) || a.wasUnstated(by, p) || a.checkOldWindow(by, p) == nil {
		return
	}
	left := awards[i].Balance
	for _, presumed := range a.Presumed {
		if presumed.Issuer == uint(by) && presumed.Beneficiary == p.Beneficiary {
			left = above(left, presumed.Amount)
		}
	}
	if !left.IsZero() {
		a.Presumed = append(a.Presumed, record.PresumedPayment{
			Issuer: uint(by), PromiseHash: p.Hash(), Beneficiary: p.Beneficiary, Amount: penalty.Least(left, cappedPenalty(p)),
		})
	}
}

// payPenalty pays what a broken promise's beneficiary has not got yet, and returns what Ledger.Pay does.
func (a *blockApplier) payPenalty(by issuer, hash common.Hash, p *promise.Promise) uint256.Int {
	due := cappedPenalty(p)
	if by == thisNetwork {
		return a.Ledger.Pay(hash, p.Beneficiary, due)
	}
	if i := slices.IndexFunc(a.Presumed, func(presumed record.PresumedPayment) bool { return presumed.PromiseHash == hash }); i >= 0 {
		due = above(due, a.Presumed[i].Amount)
	}
	paid := a.Ledger.Pay(hash, p.Beneficiary, due)
	if a.Transit != nil && !a.followsAdvance(by, p) {
		a.Transit.Repay(a.Ledger, hash, p.Beneficiary, paid)
	}
	return paid
}

// followsAdvance reports whether one of a promise's legs was due after its beneficiary's advance was paid out. Its penalty
// cannot have been the source of that.
func (a *blockApplier) followsAdvance(by issuer, p *promise.Promise) bool {
	untilMs, isKnown := a.advancedUntilMs[p.Beneficiary]
	return isKnown && slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool {
		c, chain := a.evidenceOf(&a.estates[by-1], &leg), a.genesis.ChainByID(leg.ChainID)
		if c == nil {
			return false
		}
		delayMs := a.genesis.Chains[chain].DelayMs(min(leg.BlockNumber, c.Head)) // A later gap may be a successor's.
		return uint64(a.genesis.UndelayedSealMs(chain, leg.BlockNumber))+delayMs >= untilMs
	})
}

// cancelRepeatedWithdrawals settles the operator's prepaid advance by its withdrawals, which may repeat lost ones.
// Once the window for a predecessor's receipts has closed, none counts as a repeat.
func (a *blockApplier) cancelRepeatedWithdrawals() {
	if a.Transit != nil && a.genesis.Succession != nil && a.Height <= a.genesis.Succession.ClaimsUntil {
		a.Transit.CancelPrepaidWithdrawals(a.Ledger, a.genesis.Operator)
	}
}

// above returns a - b, or zero if b is larger.
func above(a, b uint256.Int) uint256.Int { return *a.Sub(&a, new(penalty.Least(a, b))) }
