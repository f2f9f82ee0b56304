package copies

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// A keeper has an index of pruned blocks, as its chain has, so that the loss of one disk makes no transaction look unknown.

// completeIndex follows a repair of the blocks from first to final, and asks the same peers about the earlier ones.
func (k *Keeper) completeIndex(ctx context.Context, fetch Fetch, peers []string, first promise.BlockNumber, final blockstore.ID) error {
	k.repaired.Store(&final)
	// The copy prunes a moment after the chain, and then makes larger tables of its own blocks than it would get.
	first = min(first, cmp.Or(k.store.Oldest(), first))
	return OwnDisk(k.index.Fill(ctx, fetch, peers, first))
}

// indexAndPrune moves the blocks before floor to the index. On a full disk it leaves a gap, which the chain fills later.
func (k *Keeper) indexAndPrune(floor promise.BlockNumber) error {
	if !k.isLoaded.Load() {
		return nil
	}
	if k.index.Gaps(prunedindex.Span{First: k.store.Oldest(), End: floor}) != nil {
		if err := k.index.Cover(k.store, k.finalBlocks(), floor); err != nil && !errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	if err := k.store.Prune(floor); err != nil {
		return err
	}
	return k.kept.Update(k.store)
}

// finalBlocks returns the stored blocks whose hashes lead to a final one. Those before a hole may have been replaced while this
// node was away.
func (k *Keeper) finalBlocks() prunedindex.Span {
	last := *cmp.Or(k.repaired.Load(), &k.manifest.Load().Final)
	final := prunedindex.Span{First: last.Number + 1, End: last.Number + 1}
	for b := k.store.Confirm(last); b != nil; b = k.store.Confirm(b.Parent()) {
		final.First = b.Header.Number
	}
	return final
}

// ServeIndex serves the transfer protocol.PrunedTables.
func (k *Keeper) ServeIndex(argument []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return k.index.Serve(k.store, k.finalBlocks(), argument, w)
}

func (k *Keeper) closeIndex() error {
	if !k.isLoaded.Load() {
		return nil
	}
	return k.index.Close()
}
