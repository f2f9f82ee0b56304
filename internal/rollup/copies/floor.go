package copies

import (
	"bufio"
	"context"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// ServeFloor serves the transfer protocol.PrunedBefore.
func (k *Keeper) ServeFloor(_ []byte, w io.Writer) error {
	if !k.isLoaded.Load() {
		return errLoading
	}
	return rlp.Encode(w, k.store.Floor())
}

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
