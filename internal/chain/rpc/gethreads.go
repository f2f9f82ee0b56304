package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// gethReads has geth answer the reads of an EVM chain. geth holds blocks that are not shown yet, and may lack some that
// are. So the chain decides which block a tag names, and whether geth is fit to answer. No other method reaches geth.
type gethReads struct {
	*api
	engine *geth.Engine
	client geth.Client // is the engine's
	// costly limits the reads that run the EVM or search logs, so that they leave geth the cores to execute blocks.
	costly *fairqueue.Queue
	// brief does the same for trials with little gas, so that no stranger's long calls keep a request with mustSucceed from its promise.
	brief *fairqueue.Queue
	// stored does the same for the reads of blocks, transactions and receipts, and bulky for those with large answers.
	stored, bulky *fairqueue.Queue
	// receipts and logCounts are by a block's hash, for the blocks whose receipts a search of logs has read.
	receipts  *lru.Cache[common.Hash, []encodedReceipt]
	logCounts *lru.Cache[common.Hash, uint64]
}

// methodsWithGeth returns the methods of an EVM chain.
func (a *api) methodsWithGeth(engine *geth.Engine) jsonrpc.Methods {
	r := &gethReads{api: a, engine: engine, client: engine.Client, costly: fairqueue.NewQueue(max(1, runtime.NumCPU()/4))}
	r.receipts, r.logCounts = lru.NewCache[common.Hash, []encodedReceipt](keptReceipts), lru.NewCache[common.Hash, uint64](maxLogBlocks)
	r.brief, a.geth = fairqueue.NewQueue(max(1, runtime.NumCPU()/4)), r
	r.stored, r.bulky = fairqueue.NewQueue(max(1, runtime.NumCPU()/4)), fairqueue.NewQueue(1)
	methods := a.methods()
	maps.Copy(methods, jsonrpc.Methods{
		"eth_getBlockReceipts":        r.ofBlock("eth_getBlockReceipts"),
		"eth_getTransactionByHash":    r.ofTransaction("eth_getTransactionByHash"),
		"eth_getTransactionReceipt":   r.ofTransaction("eth_getTransactionReceipt"),
		"eth_getRawTransactionByHash": r.ofTransaction("eth_getRawTransactionByHash"),
		"keelhaul_atPending":          atPending(methods),
		"keelhaul_readResults":        r.readResults,
		"keelhaul_estimateCalls":      r.estimateCalls,
		"eth_callBundle":              r.callBundle,
		"eth_simulateV1":              r.tool("eth_simulateV1"),
		"debug_traceCall":             r.tool("debug_traceCall"),
		"debug_traceTransaction":      r.traceTransaction,
		"keelhaul_getResults":         r.results,
	})
	for name, blockAt := range map[string]int{
		"eth_getBalance": 1, "eth_getTransactionCount": 1, "eth_getCode": 1, "eth_getStorageAt": 2,
	} {
		methods[name] = r.ofState(asIs, name, blockAt)
	}
	methods["eth_call"] = r.ofState(r.inTurn, "eth_call", 1)
	methods["eth_estimateGas"] = r.ofSendable("eth_estimateGas", func(result []byte) (gas hexutil.Uint64, err error) {
		err = json.Unmarshal(result, &gas)
		return gas, err
	})
	methods["eth_createAccessList"] = r.ofSendable("eth_createAccessList", func(result []byte) (hexutil.Uint64, error) {
		var list struct {
			GasUsed hexutil.Uint64
			Error   string
		}
		if err := json.Unmarshal(result, &list); err != nil || list.Error != "" {
			return 0, err // A call that fails may use up any gas, so that says nothing of the limit that it needs.
		}
		return list.GasUsed, nil
	})
	methods["eth_getProof"] = r.ofState(r.inTurn, "eth_getProof", 2)
	for pattern := range a.blockMethods() {
		method := r.ofBlock(fmt.Sprintf(pattern, "Number"))
		methods[fmt.Sprintf(pattern, "Number")], methods[fmt.Sprintf(pattern, "Hash")] = byNumber(method), byHash(method)
	}
	return methods
}

// A gethRead calls a method of the engine, on the state after a shown block.
type gethRead func(ctx context.Context, shown promise.BlockNumber, method string, params ...any) (jsonrpc.Encoded, error)

// read calls a method of an engine that holds a shown block, and the state after it.
func (r *gethReads) read(ctx context.Context, shown promise.BlockNumber, method string, params ...any) (jsonrpc.Encoded, error) {
	result, err := r.readIf(ctx, shown, func(k engineapi.Kept) bool { return uint64(shown) >= k.States }, method, params...)
	if errors.Is(err, geth.ErrPruned) {
		return nil, refusal.Pruned.Because("the state after block %d", shown)
	}
	return result, err
}

// readBlocks calls a method of an engine that holds the blocks from first up to a shown one, but perhaps not their states.
func (r *gethReads) readBlocks(ctx context.Context, first, shown promise.BlockNumber, method string, params ...any) (jsonrpc.Encoded, error) {
	result, err := r.readIf(ctx, shown, func(k engineapi.Kept) bool { return shown == 0 || uint64(first) >= k.Blocks }, method, params...)
	if errors.Is(err, geth.ErrPruned) {
		return nil, refusal.Pruned.Because("block %d", first)
	}
	return result, err
}

func (r *gethReads) readIf(ctx context.Context, shown promise.BlockNumber, isEnough func(engineapi.Kept) bool, method string, params ...any) (jsonrpc.Encoded, error) {
	b, err := r.sealedBlock(ctx, shown)
	if err != nil {
		return nil, err
	}
	return r.readOn(ctx, b, isEnough, method, params...)
}

// readOn calls a method of an engine whose chain has a block.
func (r *gethReads) readOn(ctx context.Context, b *history.Block, isEnough func(engineapi.Kept) bool, method string, params ...any) (jsonrpc.Encoded, error) {
	return r.pass(ctx, func() (json.RawMessage, error) {
		return r.client.Read(ctx, geth.BlockID{Number: hexutil.Uint64(b.Header.Number), Hash: b.Hash}, isEnough, method, params...)
	})
}

// pass makes a call of the engine, and returns its outcome as a client should get it.
func (r *gethReads) pass(ctx context.Context, call func() (json.RawMessage, error)) (jsonrpc.Encoded, error) {
	var result json.RawMessage
	var err error
	fairqueue.Wait(ctx, func() { result, err = call() })
	answered, isAnswer := errors.AsType[*geth.Error](err)
	switch {
	case err == nil:
		return jsonrpc.Encoded(result), nil
	case errors.Is(err, geth.ErrPruned), isAnswer && answered.Code == engineapi.CodeNeedsRoom:
		return nil, err
	case !isAnswer || answered.IsOutage():
		return nil, r.errGethAway()
	case answered.Code == engineapi.CodeTooLarge:
		return nil, refusal.TooLarge.Saying("%s", answered.Message)
	case answered.Code == engineapi.CodeTooManyLogs:
		return nil, refusal.TooLarge.Because("the pending legs have too many such logs; name fewer addresses or topics")
	}
	passed := &jsonrpc.Error{Code: answered.Code, Message: answered.Message}
	if passed.Code == rpcclient.CodeReverted {
		_ = json.Unmarshal(answered.Data, &passed.Data.Revert) // A revert need not have data.
	}
	return nil, passed
}

// head returns the last block that geth has executed.
func (r *gethReads) head(ctx context.Context) (promise.BlockNumber, error) {
	ctx, cancel := context.WithTimeout(ctx, engineapi.ReadTimeout)
	defer cancel()
	var head geth.BlockID
	var err error
	if fairqueue.Wait(ctx, func() { head, err = r.client.BlockAt(ctx, "latest") }); err != nil {
		return 0, r.errGethAway()
	}
	return promise.BlockNumber(head.Number), nil
}

// firstKept returns the first block that the engine has not pruned.
func (r *gethReads) firstKept(ctx context.Context) (promise.BlockNumber, error) {
	ctx, cancel := context.WithTimeout(ctx, engineapi.ReadTimeout)
	defer cancel()
	var kept engineapi.Kept
	var err error
	if fairqueue.Wait(ctx, func() { kept, err = r.client.Kept(ctx) }); err != nil {
		return 0, r.errGethAway()
	}
	return promise.BlockNumber(kept.Blocks), nil
}

func (r *gethReads) errGethAway() error {
	return refusal.Unavailable.Because("the execution client of %s is down, or catching up", r.rules.Name)
}

// withBlock returns the parameters of a call, with a block's number in place of the one at that index.
func withBlock(p jsonrpc.Params, index int, number promise.BlockNumber) []any {
	params := append(p.Any(), make([]any, max(0, index+1-len(p)))...)
	params[index] = hexutil.Uint64(number)
	return params
}

// ofState returns a method that reads the state after the block which its parameter at that index selects. limit is
// asIs or inTurn.
func (r *gethReads) ofState(limit func(gethRead) gethRead, name string, blockAt int) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var which *blockTag
		if blockAt < len(p) {
			if err := json.Unmarshal(p[blockAt], &which); err != nil {
				return nil, refusal.Malformed.Because("parameter %d: %.200s", blockAt+1, err)
			}
		}
		if which.isPending() && slices.Contains(pendingMethods, name) {
			if err := r.awaitPending(ctx); err != nil {
				return nil, err
			}
			return limit(r.readPending)(ctx, 0, name, withBlock(p, blockAt, 0)...)
		}
		number, err := r.resolveShown(ctx, which)
		if err != nil {
			return nil, err
		}
		return limit(r.read)(ctx, number, name, withBlock(p, blockAt, number)...)
	}
}

// ofSendable returns a method that prepares a transaction for sending. It refuses one that a send would refuse, with the gas
// that geth's result names.
func (r *gethReads) ofSendable(name string, gasOf func(result []byte) (hexutil.Uint64, error)) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var t trial
		if err := p.Bind(&t.tx, &t.after, new(&t.accounts), new(&t.block)); err != nil {
			return nil, err
		}
		t.tx.Gas = nil
		if _, err := r.checkAsSent(&t); err != nil {
			return nil, apitypes.WithGethMessage(err)
		}
		result, err := r.ofState(r.inTurn, name, 1)(ctx, p)
		if err != nil {
			return nil, err
		}
		gas, err := gasOf(result.(jsonrpc.Encoded))
		if err == nil && uint64(gas) > t.tx.minGas() {
			t.tx.Gas = &gas
			_, err = r.checkAsSent(&t)
		}
		return result, apitypes.WithGethMessage(err)
	}
}

// errReadTimeout has the code and the words of geth's own error.
var errReadTimeout = &jsonrpc.Error{Code: -32000, Message: fmt.Sprintf("execution aborted (timeout = %v)", engineapi.ReadTimeout)}

func asIs(read gethRead) gethRead { return read }

// inTurn returns a read for a method that runs the EVM.
func (r *gethReads) inTurn(read gethRead) gethRead {
	return func(ctx context.Context, shown promise.BlockNumber, method string, params ...any) (jsonrpc.Encoded, error) {
		return r.execute(ctx, func(ctx context.Context) (jsonrpc.Encoded, error) { return read(ctx, shown, method, params...) })
	}
}

// inEngine runs work, which calls the engine with the context that it gets, in its turn. If a call is canceled, the turn lasts until the
// engine has stopped it. A client that leaves would otherwise take more of the engine's cores than there are turns.
func inEngine(ctx context.Context, turns *fairqueue.Queue, work func(context.Context) error) error {
	turn, err := turns.Take(ctx)
	if err != nil {
		return err
	}
	watched, afterStop := geth.WatchCalls(ctx)
	defer afterStop(turn.Release)
	return work(watched)
}

// execute makes a read once it has its turn among the costly ones. It is canceled after engineapi.ReadTimeout, which the engine
// itself applies only to eth_call.
func (r *gethReads) execute(ctx context.Context, read func(context.Context) (jsonrpc.Encoded, error)) (jsonrpc.Encoded, error) {
	return r.executeIn(ctx, r.costly, read)
}

func (r *gethReads) executeIn(
	ctx context.Context, turns *fairqueue.Queue, read func(context.Context) (jsonrpc.Encoded, error),
) (result jsonrpc.Encoded, err error) {
	err = inEngine(ctx, turns, func(watched context.Context) error {
		limited, cancel := context.WithTimeout(watched, engineapi.ReadTimeout)
		defer cancel()
		// The call is to blame for a timeout only if geth has answered something else meanwhile.
		var wasWorking atomic.Bool
		defer time.AfterFunc(engineapi.ReadTimeout/2, func() {
			probing, cancel := context.WithTimeout(ctx, engineapi.ReadTimeout/4)
			defer cancel()
			_, err := r.client.BlockAt(probing, "latest")
			wasWorking.Store(err == nil)
		}).Stop()
		result, err = read(limited)
		if err != nil && limited.Err() != nil && ctx.Err() == nil && wasWorking.Load() {
			return errReadTimeout
		}
		return err
	})
	return result, err
}
