package machine

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// The record decides a block's payouts, fee recipient and gas limit, and announces them a little ahead. A node that has
// not heard from settlement cannot know that there was no such news. So it closes its blocks on time, but seals each
// only once a status covers it. If settlement seems to be down, an EVM chain seals on without that, and posts those blocks
// only once a status has confirmed them. It discards any that name a wrong fee recipient or gas limit.

// announcements says up to which time a node has heard all that the record decides about its blocks.
type announcements struct {
	untilMs int64 // SettlementStatus.AnnouncedMs
	// outrunMs does not rest on the clock of settlement's leader, which could hold up the chain if it were slow. The node
	// has heard of all settlement blocks that had ended by then. That will hold for nextMs at the height nextHeight.
	outrunMs, nextMs int64
	nextHeight       uint64
}

// note takes a status, which counts only if the node has its list of chains. latest is State.latestRules.
func (a *announcements) note(askedMs int64, status *protocol.SettlementStatus, latest *genesis.Genesis) {
	const maxUnshownBlocks = 2 // So many blocks may have ended that a status does not show yet.
	if latest != nil && latest.RegistryVersion < status.RegistryVersion {
		return
	}
	a.untilMs = int64(status.AnnouncedMs)
	if status.Height >= a.nextHeight {
		a.outrunMs, a.nextMs = a.nextMs, askedMs
		a.nextHeight = status.Height + maxUnshownBlocks
	}
}

// isAnnounced reports whether a status covers a block.
func (c *Chain) isAnnounced(number promise.BlockNumber) bool {
	s, a := c.state, &c.finality.announced
	return s.genesis.SealMs(s.chain, number) <= max(a.untilMs, a.outrunMs)
}

// knowsNextPayments reports whether the node knows enough of the record to seal the next block.
func (c *Chain) knowsNextPayments() bool {
	s := c.state
	listIsCutShort := s.due != nil && len(s.due.Payouts) == protocol.MaxDuePayouts
	switch {
	case s.hasMissedPayouts():
		return false
	case c.mustSealForASuccessor():
		return true
	case c.HasTwin() && listIsCutShort && len(s.uncreditedPayouts()) < payments.MaxPayouts:
		return false // The twin may know more of the list, which goes on once the sealed blocks are final.
	}
	return c.isAnnounced(s.Head().Header.Number + 1)
}

// mustSealForASuccessor reports whether the chain has an EVM, and settlement seems lost: the node gets no status, and the
// sequencers tell of no new block either. A successor can take only the sealed blocks of such a chain. The node first waits
// for a grace period if it has missed a settlement block, or has a twin that may know more, since it may have to rebuild.
func (c *Chain) mustSealForASuccessor() bool {
	g, f, now, patience := c.state.genesis, &c.finality, c.tickedAt, protocol.RelayAfter
	if c.HasTwin() || f.heightInPings > f.height {
		patience = time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond
	}
	return c.state.Rules().IsEVM() && min(now.Sub(f.heightAt), now.Sub(f.heightInPingsAt)) > patience
}

// isOutdated reports whether a sealed block has not been posted, and has other parameters than the record gives it.
func (c *Chain) isOutdated(number promise.BlockNumber) bool {
	s := c.state
	if number <= c.finality.offered || number > s.Head().Header.Number {
		return false
	}
	b := s.Block(number)
	wanted := b.Header
	if wanted.SetParameters(s.parameters()); wanted.GasLimit != b.Header.GasLimit && s.Rules().IsEVM() {
		// The legs may have reserved more than the limit, which the header of an executed block no longer shows.
		wanted.GasUsed = b.reservedGas()
		wanted.SetParameters(s.parameters())
	}
	paysFormerOperator := b.Header.Payments != "" && payments.Decode(b.Header.Payments).Operator != s.laterOperatorIn(number)
	return wanted.GasLimit != b.Header.GasLimit || wanted.FeeRecipient != b.Header.FeeRecipient || paysFormerOperator
}

// reservedGas returns the sum of the gas limits of an EVM block's legs.
func (b *Block) reservedGas() (gas uint64) {
	for _, leg := range b.legs {
		var tx ethtx.Tx
		if isVoid := tx.Parse(leg.Raw) != nil; !isVoid {
			gas += tx.Gas
		}
	}
	return gas
}

// mayPost reports whether a sealed block is known to follow the record.
func (c *Chain) mayPost(number promise.BlockNumber) bool {
	return c.isAnnounced(number) && !c.isOutdated(number)
}
