package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// Every request names a first and a last block on each of its chains, the same in all its copies. The last one ends every
// copy that is still on its way. The first one dates the request, so that the sequencers can tell whether a log that they
// have lost may have promised it. This file chooses the bounds that the caller has left out, so that they refuse nothing
// while the call lasts. See journal/named-blocks.md.

// roughClockTTL is how long a reading of the sequencers' clock is good enough for that.
const roughClockTTL = time.Minute

// maxHorizonMs keeps the arithmetic on far limits from overflowing.
const maxHorizonMs = 1 << 52

// nameBlocks returns absolute options with both bounds on each of the chains. Unless isDated is set, the request may have
// been sent at any time before.
func (c *Client) nameBlocks(ctx context.Context, o Options, isDated bool, chainIDs []uint64) Options {
	n := c.Network()
	needsNothing := func(id uint64) bool {
		_, takesPromises := findChain(func(c Chain) bool { return c.ChainID == id }, n.Chains)
		isNamed := func(r BlockRange) bool { return r.ChainID == id && r.Min > 0 && r.Max > 0 }
		return !takesPromises || slices.ContainsFunc(o.Blocks, isNamed)
	}
	if chainIDs = slices.DeleteFunc(slices.Clone(chainIDs), needsNothing); len(chainIDs) == 0 {
		return o
	}
	return c.readClockRoughly(ctx, chainIDs).nameBlocks(n, o, isDated, chainIDs, time.Now())
}

// readClockRoughly returns a reading that errs by a second or so. It never fails: if no gateway tells the time, it takes
// this machine's clock to be as slow as the check of a receipt allows.
func (c *Client) readClockRoughly(ctx context.Context, chainIDs []uint64) *clockReading {
	if known := c.clock.Load(); known != nil && known.isRoughlyRight(chainIDs) {
		return known
	}
	if failed := c.clockFailed.Load(); failed == nil || time.Since(*failed) > clockTTL {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		if reading, err := c.fetchClock(ctx); err == nil && reading.covers(chainIDs) {
			return reading
		}
		c.clockFailed.Store(new(time.Now()))
	}
	guess := &clockReading{arrived: time.Now()}
	for _, id := range chainIDs {
		guess.slots = append(guess.slots, Slot{ChainID: id, Time: guess.arrived, ClosedUntil: guess.arrived.Add(maxClockSkew)})
	}
	return guess
}

// isRoughlyRight reports whether a reading can name the blocks of these chains. One that a gateway has made up for want of
// a leader lasts only as long as an exact one.
func (r *clockReading) isRoughlyRight(chainIDs []uint64) bool {
	age := time.Since(r.arrived)
	hasSlept := (time.Since(r.arrived.Round(0)) - age).Abs() > time.Second // The monotonic clock stops meanwhile.
	isGuess := slices.ContainsFunc(r.slots, func(s Slot) bool { return !s.Accepting && slices.Contains(chainIDs, s.ChainID) })
	return r.covers(chainIDs) && !hasSlept && (age < clockTTL || age < roughClockTTL && !isGuess)
}

// nameBlocks is Client.nameBlocks for a request that is first sent at a moment.
func (r *clockReading) nameBlocks(n *Network, o Options, isDated bool, chainIDs []uint64, moment time.Time) Options {
	named := o.clone()
	for _, slot := range r.slots {
		chain, known := n.ChainByID(slot.ChainID)
		if !known || !slices.Contains(chainIDs, slot.ChainID) {
			continue
		}
		// horizonMs is the latest cut-off at which the call still lasts, or that one of the caller's limits allows.
		horizonMs := max(slot.ClosedUntil.Add(moment.Sub(r.arrived)+callTimeout).UnixMilli(), n.lastNamedMs(o.Blocks))
		if !o.ExpiresAt.IsZero() {
			horizonMs = max(horizonMs, min(o.ExpiresAt.UnixMilli(), maxHorizonMs)+slot.ClosedUntil.Sub(slot.Time).Milliseconds())
		}
		slotMs := n.slotOf(slot.ChainID).Milliseconds()
		closed := max(0, horizonMs-n.GenesisTime.Add(chain.Offset).UnixMilli()) / slotMs
		ahead := max(1, genesis.DefaultBlocksAhead*n.Slot.Milliseconds()/slotMs)
		first := promise.BlockNumber(1)
		if isDated && slot.Accepting { // A block that had not opened yet would make the request wait.
			first = max(first, min(slot.OpenBlock, r.openBlockAt(n, slot, r.arrived)))
		}
		blocks := named.blocksOn(slot.ChainID)
		blocks.Max = cmp.Or(blocks.Max, max(blocks.Min, promise.BlockNumber(closed+ahead)))
		blocks.Min = cmp.Or(blocks.Min, min(first, blocks.Max))
	}
	return named
}

// lastNamedMs returns the Unix time of the last cut-off that opens a block which the ranges name, or 0.
func (n *Network) lastNamedMs(ranges []BlockRange) (ms int64) {
	for _, r := range ranges {
		if chain, known := n.ChainByID(r.ChainID); known {
			before := int64(min(max(r.Min, r.Max), maxBlocks)) - 1
			ms = max(ms, n.GenesisTime.Add(chain.Offset).UnixMilli()+before*n.slotOf(r.ChainID).Milliseconds())
		}
	}
	return ms
}

// blocksOn returns a chain's element of Blocks, which it adds if there is none.
func (o *Options) blocksOn(chainID uint64) *BlockRange {
	i := slices.IndexFunc(o.Blocks, func(r BlockRange) bool { return r.ChainID == chainID })
	if i < 0 {
		i = len(o.Blocks)
		o.Blocks = append(o.Blocks, BlockRange{ChainID: chainID})
	}
	return &o.Blocks[i]
}

// hasFixedEnd reports whether the caller has said when the request ends, in a way that another call can have said too.
func (o *Options) hasFixedEnd() bool {
	return !o.ExpiresAt.IsZero() || slices.ContainsFunc(o.Blocks, func(r BlockRange) bool { return r.Max > 0 })
}
