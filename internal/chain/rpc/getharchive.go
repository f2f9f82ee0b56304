package rpc

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// An archive whose node has lost its disk gets back only the blocks that the members have kept. Its engine still has the older
// ones, and they are the chain's own as long as they lead to the node's final block.

func (a *api) isArchive() bool {
	return a.geth != nil && a.geth.engine != nil && a.geth.engine.Disk != nil && a.geth.engine.Disk.IsArchive()
}

// sealedBlock returns a block of the node's history, or else of an archive's engine. The latter has no Parts.
func (a *api) sealedBlock(ctx context.Context, number promise.BlockNumber) (*history.Block, error) {
	b, lack := a.history.Block(number)
	if !refusal.IsForgotten(lack) || !a.isArchive() {
		return b, lack
	}
	final, err := a.history.Block(a.published().Final)
	if err != nil || final.Header.Number < number {
		return nil, lack
	}
	isEnough := func(k engineapi.Kept) bool { return uint64(number) >= k.Blocks }
	encoded, err := a.geth.readOn(ctx, final, isEnough, "eth_getHeaderByNumber", hexutil.Uint64(number))
	if errors.Is(err, geth.ErrPruned) {
		return nil, lack
	}
	var header types.Header
	if err == nil {
		err = json.Unmarshal(encoded, &header)
	}
	if err != nil {
		return nil, err
	}
	return &history.Block{Header: protocol.Header{Number: number, GasUsed: header.GasUsed, Executed: evm.Encode(&header)}, Hash: header.Hash()}, nil
}

// hashesOf returns the hashes of the transactions of a result of sealedBlock. That of a filler may be zero.
func (r *gethReads) hashesOf(ctx context.Context, b *history.Block) ([]common.Hash, error) {
	if b.Parts != nil {
		return r.history.Hashes(b)
	}
	read := engineapi.StoredRead{Method: "eth_getBlockByNumber", Params: jsonrpc.Params{[]byte(`"latest"`), []byte("false")}}
	encoded, err := r.readStored(ctx, b, read)
	var block struct{ Transactions []common.Hash }
	if err == nil {
		err = json.Unmarshal(encoded, &block)
	}
	return block.Transactions, err
}
