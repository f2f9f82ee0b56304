package chain

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// The record decides a block's payouts, fee recipient and gas limit, and announces them a little ahead. A node that has
// not heard from settlement cannot know that there was no such news. So it closes its blocks on time, but seals each
// only once a status covers it. If settlement seems to be down, the node seals on without that, and posts those blocks
// only once a status has confirmed them. It discards any that name a wrong fee recipient or gas limit.

// announcements says up to which time a node has heard all that the record decides about its blocks.
type announcements struct {
	areMade bool  // false if the member is of release 4, and the node has no twin
	untilMs int64 // SettlementStatus.AnnouncedMs
	// outrunMs does not rest on the clock of settlement's leader, which could hold up the chain if it were slow. The node
	// has heard of all settlement blocks that had ended by then. That will hold for nextMs at the height nextHeight.
	outrunMs, nextMs int64
	nextHeight       uint64
}

// note takes a status, which counts only if the node has its list of chains. latest is State.latestRules.
func (a *announcements) note(now time.Time, status *protocol.SettlementStatus, latest *genesis.Genesis) {
	const maxUnshownBlocks = 2 // So many blocks may have ended that a status does not show yet.
	a.areMade = status.AnnouncedMs > 0
	if latest != nil && latest.RegistryVersion < status.RegistryVersion {
		return
	}
	a.untilMs = int64(status.AnnouncedMs)
	if status.Height >= a.nextHeight {
		a.outrunMs, a.nextMs = a.nextMs, status.AskedAt(now).UnixMilli()
		a.nextHeight = status.Height + maxUnshownBlocks
	}
}

// isAnnounced reports whether a status covers a block.
func (c *Chain) isAnnounced(number promise.BlockNumber) bool {
	s, a := c.state, &c.finality.announced
	return !a.areMade || s.genesis.SealMs(s.chain, number) <= max(a.untilMs, a.outrunMs)
}

// knowsNextPayments reports whether the node knows enough of the record to seal the next block.
func (c *Chain) knowsNextPayments() bool {
	s := c.state
	listIsCutShort := s.due != nil && len(s.due.Payouts) == protocol.MaxDuePayouts
	switch {
	case s.hasMissedPayouts():
		return false
	case c.settlementSeemsLost():
		return true
	case c.hasTwin() && listIsCutShort && len(s.uncreditedPayouts()) < payments.MaxPayouts:
		return false // The twin may know more of the list, which goes on once the sealed blocks are final.
	}
	return c.isAnnounced(s.head().Header.Number + 1)
}

// settlementSeemsLost reports whether the node gets no status, and no sequencer has had a later one. A successor may then
// be needed, which can take only the sealed blocks of an EVM chain. A node that has a twin first waits for a grace
// period, since one of the two must rebuild if they differ even in a payout.
func (c *Chain) settlementSeemsLost() bool {
	g, f, patience := c.state.genesis, &c.finality, protocol.RelayAfter
	if c.hasTwin() {
		patience = time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond
	}
	knowsMore := func(r *replica) bool { return r.lastPing.SettlementHeight > f.height }
	goesOn := !f.behindSince.IsZero() || slices.ContainsFunc(c.sources.replicas, knowsMore)
	return !goesOn && c.tickedAt.Sub(f.heightAt) > patience
}

// isOutdated reports whether a sealed block has not been posted, and has other parameters than the record gives it.
func (c *Chain) isOutdated(number promise.BlockNumber) bool {
	s := c.state
	if number <= c.finality.offered || number > s.head().Header.Number {
		return false
	}
	sealed := &s.block(number).Header
	wanted := *sealed
	wanted.SetParameters(s.parameters())
	// A block's legs may have needed more than the limit. On an EVM chain, the header no longer shows how much.
	hasOtherLimit := wanted.GasLimit != sealed.GasLimit && (!s.rules().IsEVM() || len(s.block(number).Hashes) == 0)
	return hasOtherLimit || wanted.FeeRecipient != sealed.FeeRecipient
}

// mayPost reports whether a sealed block is known to follow the record.
func (c *Chain) mayPost(number promise.BlockNumber) bool {
	return c.isAnnounced(number) && !c.isOutdated(number)
}
