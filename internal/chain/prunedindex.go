package chain

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// fillIndex asks the keepers, and the chain's other node, for what the index of pruned blocks lacks.
func (d *diskStore) fillIndex(ctx context.Context, keepers []string) error {
	oldest, err := d.history.oldest()
	if err != nil || d.keepsAllBlocks() || d.history.pruned.Gaps(prunedindex.Span{End: oldest}) == nil {
		return nil // The goroutine that prunes meets the same error.
	}
	n := d.node
	peers := slices.Concat(keepers, n.Net.CurrentTopology().NodesOfChain(n.ChainName()))
	peers = slices.DeleteFunc(peers, func(name string) bool { return name == n.Name })
	return copies.OwnDisk(d.history.pruned.Fill(ctx, d.fetch, peers, oldest))
}

// serveIndex serves the transfer protocol.PrunedTables.
func (d *diskStore) serveIndex(argument []byte, w io.Writer) error {
	return d.history.pruned.Serve(d.blocks, prunedindex.Span{End: d.final.Load().Number + 1}, argument, w)
}

// migrateIndex takes over the index of a disk from before release 5. On a full disk, that waits for the next start.
func (d *diskStore) migrateIndex() error {
	h := d.history
	if !h.pruned.IsNew() {
		return nil
	}
	if h.kept.Block() == 0 && d.log.First() > 0 { // The first releases did not note what they had pruned.
		h.kept.NotePeers(d.blocks.Oldest())
	}
	if err := h.pruned.Migrate(d.blocks.Oldest()); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}

// writeIndex adds to a directory what the disks know of the blocks that they have pruned. It has the given blocks.
func (r *Remains) writeIndex(fsys disk.FS, dir string, retainBytes int64, blocks *blockstore.Store) error {
	complete := blocks.CompleteFrom(r.Head().Number)
	var disks []prunedindex.StoppedDisk
	var firstKept promise.BlockNumber
	for _, d := range r.Disks {
		disks = append(disks, prunedindex.StoppedDisk{FS: d.fsys, Dir: d.dir, Last: d.limit})
		firstKept = max(firstKept, blockstore.ReadFirstKept(d.fsys, d.dir))
	}
	index, err := prunedindex.Open(fsys, dir, retainBytes)
	if err != nil {
		return err
	}
	return errors.Join(index.FillFromDisks(disks, complete), index.Close(), blockstore.WriteFirstKept(fsys, dir, min(firstKept, complete)))
}
