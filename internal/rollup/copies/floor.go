package copies

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// ServeFloor serves the transfer protocol.PrunedBefore.
func (k *Keeper) ServeFloor(_ []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return rlp.Encode(w, max(k.store.Floor(), k.kept.Block()))
}

// Peers returns the peers, in the order in which to ask them.
func (r *Repairer) Peers() []string { return slices.Clone(r.peers) }

// PeersFloor returns the highest number before which a peer has pruned its blocks. A silent peer has pruned none.
func (r *Repairer) PeersFloor(ctx context.Context) (highest promise.BlockNumber) {
	for _, peer := range r.peers {
		var floor promise.BlockNumber
		if r.fetch(ctx, peer, protocol.PrunedBefore, nil, func(in *bufio.Reader) error { return rlp.Decode(in, &floor) }) == nil {
			highest = max(highest, floor)
		}
	}
	return highest
}

// CopyIndex adds what the peers know of the blocks before first to a directory that no node uses.
func (r *Repairer) CopyIndex(ctx context.Context, dir string, first promise.BlockNumber) error {
	index, err := prunedindex.Open(disk.OS, dir, prunedindex.Unbounded)
	if err != nil {
		return err
	}
	err = errors.Join(index.Fill(ctx, r.fetch, r.peers, first), index.Close())
	return errors.Join(err, blockstore.WriteFirstKept(disk.OS, dir, min(first, r.PeersFloor(ctx))))
}
