package ethrpc

import (
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// transactionByHash implements a method that finds a transaction. A promised one is private until its block is shown,
// but null would tell its sender that it was lost. So the call waits for that block. If the transaction has missed the
// block, the call fails, which ends the wait of viem and ethers for a receipt that will not come.
func (e *endpoint) transactionByHash(ctx context.Context, method string, p jsonrpc.Params) (any, error) {
	var hash common.Hash
	if err := p.Bind(&hash); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(e.inclusionTimeout())
	waiting, stopWaiting := whileConnected(ctx, deadline)
	defer stopWaiting()
	reading, stopReading := whileConnected(ctx, deadline.Add(callTimeout))
	defer stopReading()
	var tx *json.RawMessage
	read := func() error { return e.read(reading, callTimeout, &tx, method, hash) }
	// The chain has shown the block missed, and the transaction is not in it.
	for missed := promise.BlockNumber(0); ; {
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
			return nil, refusal.Unavailable.Because("the transaction is in no block yet, and may have a promise")
		case block == 0 && missed == 0:
			return nil, nil
		case block == 0:
			return nil, refusal.PromiseBroken.Because("it was promised for block %d", missed)
		}
		if _, err := e.awaitHeader(waiting, block); err != nil {
			return nil, refusal.Unavailable.Because("the transaction is promised for block %d, not shown yet", block)
		}
		missed = block
	}
}

// promisedBlock returns a block after the given one for which a transaction is promised, or 0. The leader finds a
// promise by a hash only if the transaction is its one leg. The chain knows the legs of bundles too.
func (e *endpoint) promisedBlock(
	ctx context.Context, hash common.Hash, after promise.BlockNumber,
) (promise.BlockNumber, error) {
	if block, err := e.legBlock(ctx, hash); err == nil && block > after {
		return block, nil
	}
	receipt, err := e.backend.LatestReceipt(ctx, hash)
	if err != nil {
		return 0, err
	}
	if receipt != nil {
		if leg := receipt.Promise.Legs[0]; leg.ChainID == e.genesis.Chains[e.chain].ChainID && leg.BlockNumber > after {
			return leg.BlockNumber, nil
		}
	}
	if block, err := e.deliveredLegBlock(ctx, hash); err != nil || block > after {
		return block, err
	}
	return 0, nil
}

// deliveredLegBlock is legBlock once every leg that was promised before the leader's last answer has reached the chain,
// or has missed its block. Until then, a transaction that the chain does not know may be on its way.
func (e *endpoint) deliveredLegBlock(ctx context.Context, hash common.Hash) (promise.BlockNumber, error) {
	end, err := e.backend.CommitCursor(ctx, e.chain)
	if err == nil {
		err = e.awaitLegs(ctx, end)
	}
	if err != nil {
		return 0, err
	}
	if e.nodes.hasStandby() { // The other node may answer next, and must have come as far.
		return e.legBlock(ctx, hash, hexutil.Uint64(end.Block), hexutil.Uint64(end.Next))
	}
	return e.legBlock(ctx, hash)
}

// awaitLegs waits until the chain has come to end in its stream of legs.
func (e *endpoint) awaitLegs(ctx context.Context, end protocol.Cursor) error {
	defer ratelimit.Of(ctx).BeginLongWait(stallDelay)()
	block, position := hexutil.Uint64(end.Block), hexutil.Uint64(end.Next)
	for backoff := minPollInterval; ; backoff = min(2*backoff, maxPollInterval) {
		var isReached bool
		err := e.read(ctx, callTimeout, &isReached, "keelhaul_hasReached", block, position)
		if err != nil || isReached {
			return err
		}
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, backoff) })
	}
}

// legBlock returns the block, sealed or not, in which the chain holds a transaction, or 0 if it holds it in none.
func (e *endpoint) legBlock(ctx context.Context, hash common.Hash, reached ...any) (promise.BlockNumber, error) {
	var block *hexutil.Uint64
	if err := e.read(ctx, callTimeout, &block, "keelhaul_getLegBlock", append([]any{hash}, reached...)...); err != nil || block == nil {
		return 0, err
	}
	return promise.BlockNumber(*block), nil
}
