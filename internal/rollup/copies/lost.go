package copies

import (
	"bufio"
	"context"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// A repair asks for a block by its hash, which the block after it names. If nobody has a block, the hash of the one before
// is lost with it. So the repair asks the keepers, by number, where their copies go on. It takes no block on
// that word, since it could not check one.

// ServeLastBefore serves the transfer protocol.CopiedBefore. 0 stands for no block.
func (k *Keeper) ServeLastBefore(argument []byte, w io.Writer) error {
	var number promise.BlockNumber
	if err := rlp.DecodeBytes(argument, &number); err != nil {
		return err
	}
	if !k.isLoaded.Load() {
		return errLoading
	}
	return rlp.Encode(w, lastBefore(k.store, number).Number)
}

func lastBefore(store *blockstore.Store, number promise.BlockNumber) blockstore.ID {
	if b := store.CurrentBefore(number); b != nil {
		return b.ID()
	}
	return blockstore.ID{}
}

// Denied has the blocks that a Store lacks, and that every peer has denied.
type Denied struct {
	Spans []prunedindex.Span
	// PrunedBefore is the block before which a peer has pruned its own. Only the later ones are lost.
	PrunedBefore promise.BlockNumber
}

// Denied returns what the last repair has asked for in vain.
func (r *Repairer) Denied() Denied { return r.lost }

// noteLost notes the blocks of a hole that every peer denies. after is the Store's last block before it, or 0.
func (r *Repairer) noteLost(ctx context.Context, after promise.BlockNumber, hole *Hole) {
	if len(hole.Failures) > 0 {
		return
	}
	argument, _ := rlp.EncodeToBytes(hole.Number) // A number cannot fail.
	for _, peer := range r.peers {
		var held promise.BlockNumber
		err := r.fetch(ctx, peer, protocol.CopiedBefore, argument, func(in *bufio.Reader) error { return rlp.Decode(in, &held) })
		if err != nil {
			return
		}
		after = max(after, held)
	}
	r.lost.Spans = append(r.lost.Spans, prunedindex.Span{First: after + 1, End: hole.Number + 1})
	if len(r.lost.Spans) == 1 {
		r.lost.PrunedBefore = r.PeersFloor(ctx)
	}
}
