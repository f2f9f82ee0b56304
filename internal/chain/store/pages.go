package store

import (
	"context"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/promise"
)

// The disk takes no payout, and no checkpoint, for which its pages of the cashbook do not account. That holds for the blocks
// that the node seals, and for those that it fetches.

// pageWait is how long a rebuild waits for the pages, before it tries again with a later target.
const pageWait = 2 * time.Second

func (d *Store) newPages() *pagestore.Store {
	return pagestore.New(pagestore.Config{
		FS: disk.OS, DataDir: d.node.DataDir, Fetch: d.fetch, Logger: d.node.Logger, GathersSignatures: true,
		Members: func() []string { return machine.KeepersOf(d.node.Net.CurrentTopology()) },
	})
}

// noteStatus has the pages follow a status that a member has sent.
func (d *Store) noteStatus(member string, status *protocol.SettlementStatus) {
	mark := pagestore.MarkOf(status)
	mark.From = member
	d.Pages.Note(mark)
}

// BookedPayouts returns how many payouts the chain may have credited.
func (d *Store) BookedPayouts() uint64 { return d.Pages.Booked(d.chain).Payouts }

// isBooked reports whether the pages reach a final block.
func (d *Store) isBooked(final promise.BlockNumber) bool {
	return final <= d.Pages.Booked(d.chain).Final
}

func (d *Store) awaitBooked(ctx context.Context, final promise.BlockNumber) error {
	ctx, cancel := context.WithTimeout(ctx, pageWait)
	defer cancel()
	for changed := d.Pages.Changed(); !d.isBooked(final); changed = d.Pages.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("no member has supplied the cashbook up to block %d", final)
		}
	}
	return nil
}

// NewRepairer returns a copies.Repairer that fetches the chain's blocks into a store on this disk.
func (d *Store) NewRepairer(blocks *blockstore.Store, keepers []string) *copies.Repairer {
	r := copies.NewRepairer(blocks, &d.node.Net.Current().Chains[d.chain], d.fetch, keepers)
	r.Check = func(h *protocol.Header) error { return d.Pages.CheckBlock(d.chain, h) }
	return r
}
