package machine

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Each header counts the payouts that the chain has credited, and settlement numbers them in the same way. So whatever
// block a node continues from, after a restart, a rebuild or its twin's turn, it credits each payout once.

// nextPayments returns the Payments of b, which follows the last sealed block.
func (s *State) nextPayments(b *Block) genesis.EncodedPayments {
	if !s.paysIn(b.Header.Number) {
		return ""
	}
	return s.paymentsWith(b, s.booked(s.payoutsDueIn(b.Header.Number)), s.laterOperatorIn(b.Header.Number))
}

// laterOperatorIn returns the Operator that a block's payments must name.
func (s *State) laterOperatorIn(number promise.BlockNumber) common.Address {
	return cmp.Or(s.latestRules, s.genesis).LaterOperatorAt(s.genesis.SealMs(s.chain, number))
}

// paysIn reports whether the chain's payments have begun by an unsealed block.
func (s *State) paysIn(number promise.BlockNumber) bool {
	return s.Head().Header.Payments != "" || (s.due != nil && uint64(s.genesis.SealMs(s.chain, number)) >= s.due.SinceMs)
}

// payoutsDueIn returns the payouts that are due in the block after the last sealed one.
func (s *State) payoutsDueIn(number promise.BlockNumber) (payouts []promise.Payout) {
	sealMs := uint64(s.genesis.SealMs(s.chain, number))
	for _, next := range s.uncreditedPayouts() {
		if next.DueMs > sealMs || len(payouts) == payments.MaxPayouts {
			break
		}
		payouts = append(payouts, next.Payout)
	}
	return payouts
}

// booked returns those of the next payouts that the disk's cashbook has.
func (s *State) booked(next []promise.Payout) []promise.Payout {
	if s.bookedPayouts == nil || len(next) == 0 {
		return next
	}
	credited := s.lastPayments().PayoutCount
	return next[:min(uint64(len(next)), max(*s.bookedPayouts, credited)-credited)]
}

// withFormerTimes gives the overdue payouts their times back, unless those have yet to come. A node that catches up would
// otherwise credit a payout in a block from before it was made, and a successor dates it by that block.
func withFormerTimes(nowMs int64, reported *protocol.DuePayments) *protocol.DuePayments {
	if reported == nil || !slices.ContainsFunc(reported.Payouts, func(p protocol.DuePayout) bool { return p.FormerDueMs > 0 }) {
		return reported
	}
	due := *reported
	due.Payouts = slices.Clone(due.Payouts)
	for i := range due.Payouts {
		if p := &due.Payouts[i]; p.FormerDueMs <= uint64(nowMs) {
			p.DueMs = max(p.DueMs, p.FormerDueMs)
		}
	}
	return &due
}

// uncreditedPayouts returns the payouts that no sealed block has, as far as they are known.
func (s *State) uncreditedPayouts() []protocol.DuePayout {
	if s.due == nil || s.hasMissedPayouts() {
		return nil
	}
	return s.due.Payouts[min(s.lastPayments().PayoutCount-s.due.Credited, uint64(len(s.due.Payouts))):]
}

// hasMissedPayouts reports whether the twin has credited payouts in final blocks that this node has yet to seal.
// Settlement lists those no more, so the node must fetch the blocks.
func (s *State) hasMissedPayouts() bool {
	return s.due != nil && s.due.Credited > s.lastPayments().PayoutCount
}

func (s *State) lastPayments() *payments.Payments { return payments.Decode(s.Head().Header.Payments) }

// paymentsWith returns the Payments of b if it has these payouts, and that Operator.
func (s *State) paymentsWith(b *Block, payouts []promise.Payout, operator common.Address) genesis.EncodedPayments {
	last := s.lastPayments()
	var fees uint256.Int
	if s.Rules().IsEVM() { // Only the execution tells the block's own fees, so it shares those of the blocks before.
		fees.Sub(new(s.accounts.Get(payments.FeeVault).Balance), &last.FeesTotal)
	} else {
		for _, page := range b.transfers {
			for i := range page {
				fees.Add(&fees, widen(page[i].debit)).Sub(&fees, widen(page[i].value))
			}
		}
	}
	next := last.Next(s.Rules(), fees, payouts)
	next.Withdrawals, next.Operator = b.withdrawals, operator
	return next.Encode()
}

// noteIfWithdrawal keeps a withdrawal for the header of a simulated chain, of whose transactions the record has only the hashes.
func (b *Block) noteIfWithdrawal(tx *ethtx.Tx, rules *genesis.Chain) {
	if payments.IsWithdrawal(rules, tx) && !rules.IsEVM() && len(b.withdrawals) < payments.MaxWithdrawals {
		b.withdrawals = append(b.withdrawals, slices.Clone(tx.Raw))
	}
}

// creditsAtSeals reports whether accounts change at a seal, and not only when legs arrive.
func (s *State) creditsAtSeals() bool {
	return s.due != nil || s.Rules().IsEVM() || s.Head().Header.Payments != ""
}

// CreditOf returns a credit as a transfer that costs its payer nothing, so that it can be saved and undone like any other.
func CreditOf(c *genesis.Chain, to common.Address, amount uint256.Int) Transfer {
	return Transfer{From: payments.Payer(c), To: to, value: [2]uint64(amount[:])}
}
