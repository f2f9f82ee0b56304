package client

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// ClaimWithArchive is Claim for an old receipt whose blocks the network's own nodes have pruned. It takes excerpts of those
// blocks from archive, which is an oracle that has kept them. Nobody needs to trust that oracle.
func (r *Record) ClaimWithArchive(ctx context.Context, receipt *promise.Receipt, archive *Record) error {
	excerpts := []hexutil.Bytes{}
	for _, leg := range receipt.Promise.Legs {
		var excerpt hexutil.Bytes
		err := archive.nodes.read(ctx, &excerpt, "keelhaul_getExcerpt", map[string]hexutil.Uint64{
			"chainId": hexutil.Uint64(leg.ChainID), "blockNumber": hexutil.Uint64(leg.BlockNumber), "position": hexutil.Uint64(leg.Position),
		})
		if err == nil {
			excerpts = append(excerpts, excerpt)
		} else if !errors.Is(err, ErrPruned) && !errors.Is(err, ErrLost) { // The network may have the block, or it never became final.
			return err
		}
	}
	return r.nodes.write(ctx, nil, "keelhaul_claim", receipt, excerpts)
}
