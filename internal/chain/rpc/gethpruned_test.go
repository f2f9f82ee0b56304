package rpc

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// An eagerDisk lets the engine prune all that it can.
type eagerDisk struct{ *fakeDisk }

func (eagerDisk) Retention() engineapi.Retention {
	return engineapi.Retention{FirstBlock: 1 << 30, SpareBytes: 1}
}

// wantPruned checks the reads of a block, whose one transaction has a log.
func (r *gethReadsRig) wantPruned(number promise.BlockNumber, tx common.Hash, isPruned bool) {
	r.T.Helper()
	at := hexutil.Uint64(number)
	for method, params := range map[string][]any{
		"eth_getBalance": {Alice.Address, at}, "eth_getStorageAt": {Alice.Address, "0x0", at}, "eth_call": {jsonObject{}, at},
		"eth_getProof": {Alice.Address, []string{}, at}, "eth_getBlockByNumber": {at, true}, "eth_getBlockByHash": {r.HashAt(number), true},
		"eth_getBlockReceipts": {at}, "eth_getTransactionReceipt": {tx}, "eth_getTransactionByHash": {tx},
		"eth_getLogs": {jsonObject{"fromBlock": at}},
	} {
		var p jsonrpc.Params
		encoded, _ := json.Marshal(params)
		Want(r.T, "error", json.Unmarshal(encoded, &p), nil)
		answer, err := r.methods[method](r.T.Context(), p)
		if coded, _ := errors.AsType[*jsonrpc.Error](err); isPruned && strings.HasPrefix(method, "eth_getBlock") && (coded == nil || coded.Code != codePrunedHistory) {
			r.T.Errorf("%s lacks the code of pruned history: %v", method, err)
		}
		if isAnswer := err == nil && answer != nil; errors.Is(err, refusal.Pruned) != isPruned || isAnswer == isPruned {
			r.T.Errorf("%s of block %d gives %.80s, and %v", method, number, fmt.Sprintf("%s", answer), err)
		}
	}
}

// sealLog seals a block with one log, and returns its transaction.
func (r *gethReadsRig) sealLog() common.Hash {
	r.sealCreations("5f5fa0")
	var block struct{ Transactions []common.Hash }
	Want(r.T, "error", r.geth.Call(r.T.Context(), &block, "eth_getBlockByNumber", "latest", false), nil)
	return block.Transactions[0]
}

// Guarantees: G42.
func TestAReadOfWhatTheEngineHasPrunedIsRefused(t *testing.T) {
	r := newGethReadsRig(t)
	r.engine.Disk = eagerDisk{new(fakeDisk)}
	first := r.sealLog()
	r.wantPruned(1, first, false)
	r.freeze(1)
	for kept := (engineapi.Kept{}); kept.Blocks < 260; {
		r.Seal()
		var err error
		if kept, err = r.geth.Kept(t.Context()); err != nil || r.Sealed() > 5000 {
			t.Fatal("the engine prunes too little: ", err)
		}
	}
	last := r.sealLog()
	r.wantPruned(1, first, true)
	r.wantPruned(r.Sealed(), last, false)
	r.startEngine(r.dir) // Its caches may have had block 0.
	eventually(t, "the engine catches up", r.sealLastAgain)
	for _, q := range []question{ask("eth_getBlockByNumber", "0x0", true), ask("eth_getBlockByHash", r.HashAt(0), false),
		ask("eth_getBlockReceipts", "0x0"), ask("eth_getBlockTransactionCountByNumber", "0x0")} {
		if text, err := r.answer(t.Context(), q); err != nil || text == "null" {
			t.Errorf("%v gives %s, and %v", q, text, err)
		}
	}
	var unknown any
	Want(t, "error", r.call(&unknown, "eth_getTransactionReceipt", common.Hash{1}), nil)
	Want(t, "an unknown receipt", unknown, nil)
	var logs []any
	Want(t, "error", r.call(&logs, "eth_getLogs", jsonObject{"fromBlock": "earliest"}), nil)
	Want(t, "the logs since the earliest block", len(logs), 1)
}

// Guarantees: G56.
func TestAReadOfABlockBeforeAnEnginesCopyIsRefused(t *testing.T) {
	r := newGethReadsRig(t)
	first, second := r.sealLog(), r.sealLog()
	state := r.copyAfter(2)
	Want(t, "error", state.Read(func(_ blockstore.ID, in *bufio.Reader) error { return r.geth.ImportState(t.Context(), in) }), nil)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for kept := (engineapi.Kept{}); kept.Blocks != 2 && ctx.Err() == nil; {
		kept, _ = r.geth.Kept(ctx) // It fails during the restart.
	}
	r.sealLog()
	r.wantPruned(1, first, true)
	r.wantPruned(2, second, false)
}
