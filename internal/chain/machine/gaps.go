package machine

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A chain gets no promises until its overdue blocks are final. So that a stop costs the same however long it was, a
// chain makes up for only MaxBacklogMs of slots, and leaves a genesis.Gap for the rest. For the same reason it stops
// sealing once settlement has taken no block for that long.

const (
	maxBacklogBlocks = 1500
	// maxEVMBacklogMs is lower, since geth takes milliseconds even for an empty block.
	maxEVMBacklogMs = 5 * 60_000
)

// MaxBacklogMs returns how much time in empty blocks a chain lets wait for finality. Every gap makes the clients
// fetch the network again, so a chain leaves none while the blocks are cheap.
func MaxBacklogMs(g *genesis.Genesis, chain int) int64 {
	if g.Chains[chain].IsEVM() {
		return maxEVMBacklogMs
	}
	return maxBacklogBlocks * g.Slot(chain)
}

// lastToSeal returns the last block that the chain should have sealed by now. It leaves a gap if one is called for.
func (c *Chain) lastToSeal(now time.Time) promise.BlockNumber {
	s, nowMs := c.state, c.clock.ms(now)
	g, maxBacklogMs := s.genesis, MaxBacklogMs(s.genesis, s.chain)
	if c.finality.release < genesis.Release2 || nowMs-g.SealMs(s.chain, s.final+1) <= maxBacklogMs {
		return g.BlockAt(s.chain, nowMs)
	}
	lastUsed := c.lastUsedBlock()
	limit := lastUsed + promise.BlockNumber(maxBacklogMs/g.Slot(s.chain)) + 1
	from := max(lastUsed, s.closed) + 1
	// The record adopts no gap beyond its own time. After a stop, that is old until settlement has made a block.
	overdueMs := c.clock.msBySettlementsWord(now) - g.SealMs(s.chain, from)
	if overdueMs <= maxBacklogMs && nowMs-g.SealMs(s.chain, from) > maxBacklogMs {
		return min(from-1, limit)
	}
	// The sequencers may see the block before the gap become final first, and then close this much of what follows it.
	closableMs := int64(protocol.LastPromisable(g, s.chain, from)-from) * g.Slot(s.chain)
	lengthMs := (overdueMs - closableMs) / genesis.GapUnitMs * genesis.GapUnitMs
	isAfterLastGap := s.Rules().DelayMs(from) == s.Rules().DelayMs(math.MaxUint64)
	knowsUsedBlocks := c.phase != trailing && c.sources.hearsCurrent(now)
	isCalledFor := from <= limit && overdueMs > maxBacklogMs && lengthMs > 0
	if isCalledFor && isAfterLastGap && knowsUsedBlocks {
		s.noteDelay(from, s.Rules().DelayMs(from)+uint64(lengthMs))
	}
	return min(s.genesis.BlockAt(s.chain, nowMs), limit)
}

// hasUnrecordedGap reports whether the chain follows a gap that the sequencers cannot know yet. They would promise blocks for
// times at which the chain does not seal them.
func (s *State) hasUnrecordedGap() bool {
	return s.Rules().DelayMs(math.MaxUint64) > s.parameters().DelayMs(math.MaxUint64)
}

// lastUsedBlock returns the last block that may have been promised, or closed to promises. No gap may delay it.
func (c *Chain) lastUsedBlock() promise.BlockNumber {
	s := c.state
	last := protocol.LastPromisable(s.genesis, s.chain, max(s.final, c.finality.accepted))
	if n := len(s.unsealed); n > 0 {
		last = max(last, s.unsealed[n-1].Header.Number)
	}
	if old := s.genesis.Succession; old != nil && s.chain < len(old.Heads) {
		last = max(last, protocol.LastOldBlock(s.genesis.Founding(), s.chain))
	}
	for _, r := range c.sources.replicas {
		last = max(last, r.lastPing.Closed)
	}
	return last
}

// noteDelay makes a delay hold from a block on. A chain thus follows its own gap before the record has it.
func (s *State) noteDelay(from promise.BlockNumber, delayMs uint64) {
	if delayMs != s.Rules().DelayMs(from) {
		s.genesis = s.genesis.WithGap(s.chain, genesis.Gap{From: from, DelayMs: delayMs})
	}
}
