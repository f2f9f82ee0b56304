package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// transactionReceipt implements eth_getTransactionReceipt.
func (e *endpoint) transactionReceipt(ctx context.Context, p jsonrpc.Params) (any, error) {
	receipt, err := e.relay(ctx, "eth_getTransactionReceipt", p)
	var hash common.Hash
	if encoded, _ := receipt.(jsonrpc.Encoded); err == nil && string(encoded) == "null" && p.Bind(&hash) == nil {
		err = e.resolver.CheckBeyondIndex(ctx, e.genesis.Chains[e.chain].ChainID, hash)
	}
	return receipt, err
}

// transactionByHash implements a method that finds a transaction. A promised one is private until its block is shown,
// but null would tell its sender that it was lost. So the call waits for that block. If the transaction has missed the
// block, the call fails, which ends the wait of viem and ethers for a receipt that will not come.
func (e *endpoint) transactionByHash(ctx context.Context, method string, p jsonrpc.Params) (any, error) {
	var hash common.Hash
	if err := p.Bind(&hash); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(InclusionTimeout(e.genesis, e.chain))
	waiting, stopWaiting := whileConnected(ctx, deadline)
	defer stopWaiting()
	reading, stopReading := whileConnected(ctx, deadline.Add(callTimeout))
	defer stopReading()
	var tx *json.RawMessage
	read := func() error { return e.read(reading, callTimeout, &tx, method, hash) }
	// The chain has shown the block missed, and the transaction is not in it.
	for missed, isPruned := promise.BlockNumber(0), false; ; {
		if err := read(); err != nil || tx != nil {
			return tx, err
		}
		block, err := e.promisedBlock(waiting, hash, missed)
		switch {
		case err != nil:
			// The transaction may have landed while the call waited. If not, it may still be promised.
			if err := read(); err != nil || tx != nil {
				return tx, err
			}
			if refusal.IsForgotten(err) {
				return nil, err
			}
			return nil, refusal.Unavailable.Because("the transaction is in no block yet, and may have a promise")
		case block == 0 && missed == 0:
			return nil, nil
		case block == 0:
			return nil, e.errMissed(reading, missed, isPruned)
		}
		_, err = e.awaitHeader(waiting, block)
		if isPruned = errors.Is(err, refusal.Pruned); errors.Is(err, refusal.Lost) {
			return nil, err
		} else if err != nil && !isPruned {
			return nil, refusal.Unavailable.Because("the transaction is promised for block %d, not shown yet", block)
		}
		missed = block
	}
}

// errMissed returns the error for a transaction that the chain has not found in its promised block. That proves a miss only if the
// chain still knows which transactions the block had.
func (e *endpoint) errMissed(ctx context.Context, block promise.BlockNumber, isPruned bool) error {
	isIndexed := !isPruned
	if isPruned {
		if err := e.read(ctx, callTimeout, &isIndexed, "keelhaul_isIndexedFrom", hexutil.Uint64(block)); err != nil {
			return err
		}
	}
	if !isIndexed {
		return refusal.Pruned.Because("it was promised for block %d, and the chain no longer knows which transactions that had", block)
	}
	return refusal.PromiseBroken.Because("it was promised for block %d", block)
}

// promisedBlock returns a block after the given one for which a transaction is or was promised, or 0.
func (e *endpoint) promisedBlock(ctx context.Context, hash common.Hash, after promise.BlockNumber) (promise.BlockNumber, error) {
	return e.resolver.PromisedBlock(ctx, e.genesis.Chains[e.chain].ChainID, hash, after)
}
