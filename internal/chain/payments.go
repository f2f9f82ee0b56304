package chain

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Each header counts the payouts that the chain has credited, and settlement numbers them in the same way. So whatever
// block a node continues from, after a restart, a rebuild or its twin's turn, it credits each payout once.

// nextPayments returns the Payments of b, which follows the last sealed block.
func (s *State) nextPayments(b *block) genesis.EncodedPayments {
	sealMs := uint64(s.genesis.SealMs(s.chain, b.Header.Number))
	hasBegun := s.head().Header.Payments != "" || (s.due != nil && sealMs >= s.due.SinceMs)
	if !hasBegun {
		return ""
	}
	var payouts []promise.Payout
	for _, next := range s.uncreditedPayouts() {
		if next.DueMs > sealMs || len(payouts) == payments.MaxPayouts {
			break
		}
		payouts = append(payouts, next.Payout)
	}
	return s.paymentsWith(b, payouts)
}

// uncreditedPayouts returns the payouts that no sealed block has, as far as they are known.
func (s *State) uncreditedPayouts() []protocol.DuePayout {
	if s.due == nil || s.hasMissedPayouts() {
		return nil
	}
	return s.due.Payouts[min(s.lastPayments().PayoutCount-s.due.Credited, uint64(len(s.due.Payouts))):]
}

// knowsNextPayments reports whether the next block would pay what it does at the twin. A node that is cut off from
// settlement still closes its blocks on time, but seals them only once it is back. It could post none before.
func (c *Chain) knowsNextPayments() bool {
	s, a := c.state, &c.twin.announced
	switch {
	case s.hasMissedPayouts():
		return false
	case !a.areMade || c.settlementSeemsLost():
		return true
	case s.due != nil && len(s.due.Payouts) == protocol.MaxDuePayouts && len(s.uncreditedPayouts()) < payments.MaxPayouts:
		return false // The list goes on once the sealed blocks are final.
	}
	return s.genesis.SealMs(s.chain, s.head().Header.Number+1) <= max(a.untilMs, a.outrunMs)
}

// settlementSeemsLost reports whether the node has had no status for a grace period, and no sequencer has had a later one.
// A successor may then be needed, which can take only the sealed blocks of an EVM chain.
func (c *Chain) settlementSeemsLost() bool {
	g, f := c.state.genesis, &c.finality
	return f.behindSince.IsZero() && c.tickedAt.Sub(f.heightAt).Milliseconds() > int64(g.GraceBlocks)*g.SettlementBlockMs
}

// announcements says up to which time a node that has a twin has heard of all payments that are due.
type announcements struct {
	areMade bool  // false if there is no twin, or if the member is of release 3
	untilMs int64 // SettlementStatus.AnnouncedMs
	// outrunMs does not rest on the clock of settlement's leader, which could hold up the chain if it were slow. The node
	// has heard of all settlement blocks that had ended by then. That will hold for nextMs at the height nextHeight.
	outrunMs, nextMs int64
	nextHeight       uint64
}

// note takes a status. A change of the fee recipient or the gas limit alters blocks too, so the status counts only if
// the node has its list of chains. latest is State.latestRules.
func (a *announcements) note(now time.Time, status *protocol.SettlementStatus, latest *genesis.Genesis) {
	const maxUnshownBlocks = 2 // So many blocks may have ended that a status does not show yet.
	a.areMade = status.AnnouncedMs > 0
	if latest == nil || latest.RegistryVersion >= status.RegistryVersion {
		a.untilMs = int64(status.AnnouncedMs)
	}
	if status.Height >= a.nextHeight {
		a.outrunMs, a.nextMs = a.nextMs, status.AskedAt(now).UnixMilli()
		a.nextHeight = status.Height + maxUnshownBlocks
	}
}

// hasMissedPayouts reports whether the twin has credited payouts in final blocks that this node has yet to seal.
// Settlement lists those no more, so the node must fetch the blocks.
func (s *State) hasMissedPayouts() bool {
	return s.due != nil && s.due.Credited > s.lastPayments().PayoutCount
}

func (s *State) lastPayments() *payments.Payments { return payments.Decode(s.head().Header.Payments) }

// paymentsWith returns the Payments of b if it has these payouts.
func (s *State) paymentsWith(b *block, payouts []promise.Payout) genesis.EncodedPayments {
	last := s.lastPayments()
	var fees uint256.Int
	if s.rules().IsEVM() { // Only the execution tells the block's own fees, so it shares those of the blocks before.
		fees.Sub(new(s.accounts.Get(payments.FeeVault).Balance), &last.FeesTotal)
	} else {
		for _, page := range b.transfers {
			for i := range page {
				fees.Add(&fees, widen(page[i].debit)).Sub(&fees, widen(page[i].value))
			}
		}
	}
	return last.Next(s.rules(), fees, payouts).Encode()
}

// creditsAtSeals reports whether accounts change at a seal, and not only when legs arrive.
func (s *State) creditsAtSeals() bool {
	return s.due != nil || s.rules().IsEVM() || s.head().Header.Payments != ""
}

// creditOf returns a credit as a transfer that costs its payer nothing, so that it can be saved and undone like any other.
func creditOf(c *genesis.Chain, to common.Address, amount uint256.Int) transfer {
	return transfer{from: payments.Payer(c), to: to, value: [2]uint64(amount[:])}
}
