package geth

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// catchUp gives the engine a sealed block with its state. The engine may be behind, ahead, or on a block that the chain has lost.
func (e *Engine) catchUp(ctx context.Context, target blockstore.ID) error {
	head, err := e.Client.BlockAt(ctx, "latest")
	if mayLackState := target.Number == 0 && e.genesis.Chains[e.chain].HasBroughtState(); err != nil || head.Hash == target.Hash && !mayLackState {
		return err
	}
	shared, err := e.lastSharedBlock(ctx, min(promise.BlockNumber(head.Number), target.Number))
	if e.Disk != nil && (err == nil || errors.Is(err, errNoSharedState)) {
		shared, err = e.chooseStart(ctx, gap{shared: shared, target: target.Number, isShared: err == nil, isEmpty: promise.BlockNumber(head.Number) <= e.start()})
	}
	for number := shared + 1; err == nil && number <= target.Number; number++ {
		if err = e.sealAgain(ctx, number); e.Disk != nil && errors.Is(err, errDiffers) {
			number, err = e.skipFalseBlock(ctx, number, target.Number)
		}
	}
	return err
}

var errDiffers = errors.New(`the result differs from the sealed block; see "A damaged engine" in docs/rollups.md`)

func errFalseBlock(number promise.BlockNumber) error {
	return fmt.Errorf("execute block %d again: %w", number, errDiffers)
}

var errNoSharedState = errors.New("it has no state from which this node's blocks lead on, and no copy of one has been found")

// lastSharedBlock returns the last block, up to that number, that is in both the engine's chain and this one.
func (e *Engine) lastSharedBlock(ctx context.Context, number promise.BlockNumber) (promise.BlockNumber, error) {
	first, err := e.Client.BlockAt(ctx, hexutil.Uint64(0))
	if err != nil {
		return 0, err
	}
	if first.Hash != evm.GenesisHeader(e.genesis, e.chain).Hash() {
		return 0, errors.New("it has another genesis; start it with `keelhaul engine` for this chain")
	}
	kept, err := e.Client.Kept(ctx)
	for ; err == nil && uint64(number) >= kept.States; number-- {
		if number == e.start() {
			return number, nil
		}
		own := e.blocks.Current(number)
		if own == nil {
			return 0, fmt.Errorf("%w: %w", errNoSharedState, errNotRepaired(number))
		}
		var held BlockID
		if held, err = e.Client.BlockAt(ctx, hexutil.Uint64(number)); err == nil && held.Hash == own.Hash {
			return number, nil
		}
	}
	if err != nil {
		return 0, err
	}
	return 0, errNoSharedState
}

func errNotRepaired(number promise.BlockNumber) error {
	return fmt.Errorf("it needs block %d: %w", number, errors.New("this node has yet to fetch that from its copies"))
}

// sealAgain has the engine execute a sealed block of the log, and checks that this gives the same block.
func (e *Engine) sealAgain(ctx context.Context, number promise.BlockNumber) error {
	stored := e.blocks.Current(number)
	if stored == nil {
		return errNotRepaired(number)
	}
	header, err := evm.Decode(stored.Header.Executed)
	if err != nil {
		return err
	}
	legs, err := e.readLegs(stored)
	if err != nil {
		return err
	}
	block := e.blockOf(&stored.Header, legs)
	block.Time, block.Coinbase = header.Time, header.Coinbase
	var sealed engineapi.Sealed
	order := &engineapi.Order{Block: block, Parent: header.ParentHash, Extra: header.Extra, Keep: e.retention()}
	if err := e.seals.call(ctx, e.Client, engineapi.MethodSeal, order, &sealed); err != nil {
		return err
	}
	if string(sealed.Header) != string(stored.Header.Executed) {
		return errFalseBlock(number)
	}
	return nil
}

func (e *Engine) readLegs(stored *blockstore.Block) (legs []blockstore.Leg, err error) {
	for _, part := range stored.Parts {
		encoded, err := e.blocks.Read(part, nil)
		if err != nil {
			return nil, err
		}
		record, err := blockstore.Decode(encoded)
		if err != nil {
			return nil, err
		}
		if record.Run != nil {
			legs = append(legs, record.Run.Legs...)
		}
	}
	return legs, nil
}
