package store

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// repairHistory fetches the retained blocks that are damaged or missing, while the chain runs.
func (d *Store) repairHistory(ctx context.Context, repairer *copies.Repairer) error {
	losses, final := d.Blocks.Losses(), *d.final.Load()
	var first promise.BlockNumber
	if d.History.IsRepaired() { // Then only lost blocks are worth asking for again, and not pruned ones.
		first = d.History.Kept.Block()
	}
	err := repairer.Repair(ctx, first, final)
	d.History.NoteDenied(repairer.Denied())
	if err == nil {
		d.fetchedAt.Store(&losses)
		err = d.fillIndex(ctx, repairer.Peers())
	}
	if err == nil && !d.History.IsRepaired() && d.Blocks.Oldest() > max(d.History.Kept.Block(), 1) {
		d.History.Kept.NotePeers(repairer.PeersFloor(ctx))
	}
	if d.History.IsWholeAfter(final.Number) && err == nil {
		d.History.NoteRepaired(losses)
	}
	if copies.IsDiskError(err) {
		return err
	}
	return nil
}
