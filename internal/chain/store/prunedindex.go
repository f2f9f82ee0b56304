package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
)

// fillIndex asks the keepers, and the chain's other node, for what the index of pruned blocks lacks.
func (d *Store) fillIndex(ctx context.Context, keepers []string) error {
	oldest, err := d.History.Oldest()
	if err != nil || d.History.Pruned.Gaps(prunedindex.Span{End: oldest}) == nil {
		return nil // The goroutine that prunes meets the same error.
	}
	n := d.node
	peers := slices.Concat(keepers, n.Net.CurrentTopology().NodesOfChain(n.ChainName()))
	peers = slices.DeleteFunc(peers, func(name string) bool { return name == n.Name })
	return copies.OwnDisk(d.History.Pruned.Fill(ctx, d.fetch, peers, oldest))
}

// serveIndex serves the transfer protocol.PrunedTables.
func (d *Store) serveIndex(argument []byte, w io.Writer) error {
	return d.History.Pruned.Serve(d.Blocks, prunedindex.Span{End: d.final.Load().Number + 1}, argument, w)
}

// migrateIndex takes over the index of a disk from before release 5. On a full disk, that waits for the next start.
func (d *Store) migrateIndex() error {
	h := d.History
	if brought := h.Genesis.Chains[h.Chain].BroughtNumber; brought > 0 { // No earlier release had such a chain.
		return h.Pruned.StartAfter(brought)
	}
	if !h.Pruned.IsNew() {
		return nil
	}
	if h.Kept.Block() == 0 && d.log.First() > 0 { // The first releases did not note what they had pruned.
		h.Kept.NotePeers(d.Blocks.Oldest())
	}
	if err := h.Pruned.Migrate(d.Blocks.Oldest()); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}
