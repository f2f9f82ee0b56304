package geth

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// blocksForGeth is how many blocks before its head stock geth needs whole. As it stops, it reads the one that far back, and panics
// before it has saved its state if that is missing. With --dev it also needs the last that it calls finalized, which is nearer.
const blocksForGeth = 127

// SealFarewell gives the engine of a chain that leaves all blocks up to its last, and then one in which the filler burns its ether,
// and which shares the last fees. The filler's key is public, and only the sequencers have kept anybody from spending that.
// Empty blocks follow if the engine has too few for stock geth. The Engine is of no use afterwards.
func (e *Engine) SealFarewell(ctx context.Context, last blockstore.ID) (BlockID, error) {
	defer e.seals.close()
	if err := e.catchUp(ctx, last); err != nil {
		return BlockID{}, err
	}
	var parent struct{ Timestamp hexutil.Uint64 }
	var nonce hexutil.Uint64
	var balance hexutil.Big
	var vault hexutil.U256
	err := errors.Join(e.Client.Call(ctx, &parent, "eth_getHeaderByHash", last.Hash),
		e.Client.Call(ctx, &nonce, "eth_getTransactionCount", genesis.Filler, last.Hash),
		e.Client.Call(ctx, &balance, "eth_getBalance", genesis.Filler, last.Hash),
		e.Client.Call(ctx, &vault, "eth_getBalance", payments.FeeVault, last.Hash))
	if err != nil {
		return BlockID{}, err
	}
	order := &engineapi.Order{Parent: last.Hash, Extra: []byte("left keelhaul")}
	order.Context = engineapi.Context{Number: uint64(last.Number) + 1, Time: uint64(parent.Timestamp) + 1, Coinbase: payments.FeeVault}
	order.Legs = []engineapi.Leg{{From: genesis.Filler, Raw: evm.LastFiller(e.genesis.Chains[e.chain].ChainID, uint64(nonce), balance.ToInt())}}
	order.Payments = e.lastFees(last, uint256.Int(vault))
	kept, err := e.Client.Kept(ctx)
	for err == nil {
		var head BlockID
		if err = e.seals.call(ctx, e.Client, engineapi.MethodSeal, order, new(engineapi.Sealed)); err == nil {
			head, err = e.Client.BlockAt(ctx, "latest")
		}
		if err == nil && (kept.Blocks <= 1 || order.Number >= kept.Blocks+blocksForGeth) {
			return head, nil
		}
		next := &engineapi.Order{Parent: head.Hash, Extra: order.Extra}
		next.Context = engineapi.Context{Number: order.Number + 1, Time: order.Time + 1, Coinbase: order.Coinbase}
		order = next
	}
	return BlockID{}, err
}

// lastFees returns the credits with which the block after last would have shared what the fee vault has gained.
func (e *Engine) lastFees(last blockstore.ID, vault uint256.Int) evm.Credits {
	b := e.blocks.Current(last.Number)
	if b == nil || b.Header.Payments == "" {
		return nil
	}
	h, paid := b.Header, payments.Decode(b.Header.Payments)
	if _, isOverpaid := vault.SubOverflow(&vault, &paid.FeesTotal); isOverpaid {
		return nil
	}
	next := paid.Next(&e.genesis.Chains[e.chain], vault, nil)
	next.Operator = paid.Operator
	h.Payments = next.Encode()
	return h.Credits(e.genesis)
}
