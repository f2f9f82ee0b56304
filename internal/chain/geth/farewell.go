package geth

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// SealFarewell gives the engine of a chain that leaves all blocks up to its last, and then one in which the filler burns its ether.
// The filler's key is public, and only the sequencers have kept anybody from spending that. The Engine is of no use afterwards.
func (e *Engine) SealFarewell(ctx context.Context, last blockstore.ID) (BlockID, error) {
	defer e.seals.close()
	if err := e.catchUp(ctx, last); err != nil {
		return BlockID{}, err
	}
	var parent struct{ Timestamp hexutil.Uint64 }
	var nonce hexutil.Uint64
	var balance hexutil.Big
	err := errors.Join(e.Client.Call(ctx, &parent, "eth_getHeaderByHash", last.Hash),
		e.Client.Call(ctx, &nonce, "eth_getTransactionCount", genesis.Filler, last.Hash),
		e.Client.Call(ctx, &balance, "eth_getBalance", genesis.Filler, last.Hash))
	if err != nil {
		return BlockID{}, err
	}
	order := &engineapi.Order{Parent: last.Hash, Extra: []byte("left keelhaul")}
	order.Context = engineapi.Context{Number: uint64(last.Number) + 1, Time: uint64(parent.Timestamp) + 1, Coinbase: payments.FeeVault}
	order.Legs = []engineapi.Leg{{From: genesis.Filler, Raw: evm.LastFiller(e.genesis.Chains[e.chain].ChainID, uint64(nonce), balance.ToInt())}}
	if err := e.seals.call(ctx, e.Client, engineapi.MethodSeal, order, new(engineapi.Sealed)); err != nil {
		return BlockID{}, err
	}
	return e.Client.BlockAt(ctx, "latest")
}
