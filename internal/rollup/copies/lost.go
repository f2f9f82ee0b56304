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
// is lost with it. So the repair asks the keepers, by number, where their copies go on.

// ServeLastBefore serves the transfer protocol.CopiedBefore. The zero ID stands for no block.
func (k *Keeper) ServeLastBefore(argument []byte, w io.Writer) error {
	var number promise.BlockNumber
	if err := rlp.DecodeBytes(argument, &number); err != nil {
		return err
	}
	if !k.isLoaded.Load() {
		return errLoading
	}
	return rlp.Encode(w, lastBefore(k.store, number))
}

func lastBefore(store *blockstore.Store, number promise.BlockNumber) blockstore.ID {
	if b := store.CurrentBefore(number); b != nil {
		return b.ID()
	}
	return blockstore.ID{}
}

// Lost returns the blocks that the Store lacked in the last repair, and that every peer then denied.
func (r *Repairer) Lost() []prunedindex.Span { return r.lost }

// beyond notes which blocks are lost with a hole, and returns the block with which the repair goes on, or zero. That is
// the Store's last before the hole, unless most peers name the same later one.
func (r *Repairer) beyond(ctx context.Context, hole *Hole) blockstore.ID {
	next := lastBefore(r.store, hole.Number)
	lost, isAnsweredByAll := prunedindex.Span{First: next.Number + 1, End: hole.Number + 1}, len(hole.Failures) == 0
	argument, _ := rlp.EncodeToBytes(hole.Number) // A number cannot fail.
	votes := map[blockstore.ID]int{}
	for _, peer := range r.peers {
		var held blockstore.ID
		err := r.fetch(ctx, peer, protocol.CopiedBefore, argument, func(in *bufio.Reader) error { return rlp.Decode(in, &held) })
		if err != nil || held.Number >= hole.Number {
			isAnsweredByAll = false
			continue
		}
		lost.First = max(lost.First, held.Number+1)
		if votes[held]++; votes[held] >= Quorum(len(r.peers)) && held.Number > next.Number {
			next = held
		}
	}
	if isAnsweredByAll {
		r.lost = append(r.lost, lost)
	}
	return next
}
