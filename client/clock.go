package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/promise"
)

// clockTTL is how long a reading of the sequencers' clock is used. The cut-offs move with the chains' delays.
const clockTTL = 2 * time.Second

// A clockReading relates the sequencers' clock, and the cut-offs of blocks, to this machine's monotonic clock. It takes
// the answer to have needed no time on its way. So it errs towards an earlier time and block, and never a later one.
type clockReading struct {
	arrived time.Time
	slots   []Slot // never empty
}

// timeAt returns what the sequencers' clock shows at a moment.
func (r *clockReading) timeAt(moment time.Time) time.Time {
	return r.slots[0].Time.Add(moment.Sub(r.arrived))
}

// openBlockAt returns the first block of a slot's chain that has not closed at a moment. For a moment before OpenSince
// the cut-off is not known, so only the blocks that had sealed count as closed.
func (r *clockReading) openBlockAt(n *Network, slot Slot, moment time.Time) promise.BlockNumber {
	closedUntil := slot.ClosedUntil.Add(moment.Sub(r.arrived))
	if then := r.timeAt(moment); then.Before(slot.OpenSince) && then.Before(closedUntil) {
		closedUntil = then
	}
	chain, _ := n.ChainByID(slot.ChainID)
	sinceGenesis := max(0, closedUntil.Sub(n.GenesisTime)-chain.Offset)
	return promise.BlockNumber(sinceGenesis/n.slotOf(slot.ChainID)) + 1
}

// expectsCutoff reports whether a block of one of the chains is due to close between the reading and a moment. Only a
// new reading can say that it did.
func (r *clockReading) expectsCutoff(n *Network, chainIDs []uint64, moment time.Time) bool {
	return slices.ContainsFunc(r.slots, func(slot Slot) bool {
		return slices.Contains(chainIDs, slot.ChainID) && r.openBlockAt(n, slot, moment) > r.openBlockAt(n, slot, r.arrived)
	})
}

// covers reports whether the reading has each of the chains. One may have been added since.
func (r *clockReading) covers(chainIDs []uint64) bool {
	return !slices.ContainsFunc(chainIDs, func(id uint64) bool {
		return !slices.ContainsFunc(r.slots, func(slot Slot) bool { return slot.ChainID == id })
	})
}

// readClock returns a reading that is younger than clockTTL, and tells which blocks of the chains were open at a call.
func (c *Client) readClock(ctx context.Context, chainIDs []uint64, called time.Time) (*clockReading, error) {
	known := c.clock.Load()
	if known != nil && time.Since(known.arrived) < clockTTL && known.covers(chainIDs) && !known.expectsCutoff(c.Network(), chainIDs, called) {
		return known, nil
	}
	return c.fetchClock(ctx)
}

func (c *Client) fetchClock(ctx context.Context) (*clockReading, error) {
	reading, err := c.fetchShared(ctx, "keelhaul_slots", func(ctx context.Context) (any, error) {
		slots, err := c.Slots(ctx)
		if err != nil {
			return nil, err
		}
		if len(slots) == 0 || slots[0].Time.UnixMilli() == 0 {
			return nil, fmt.Errorf("%w: keelhaul_slots does not tell the time", ErrUnavailable)
		}
		reading := &clockReading{time.Now(), slots}
		c.clock.Store(reading)
		c.suggestions.CompareAndSwap(nil, suggestionsOf(slots)) // That spares a first request a round trip.
		return reading, nil
	})
	if err != nil {
		return nil, err
	}
	return reading.(*clockReading), nil
}
