package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

// A gethReadsRig answers reads from a real geth. It shows every sealed block, and calls the first one final.
type gethReadsRig struct {
	*machinetest.Rig
	log     *disk.Log
	geth    *gethtest.Geth
	engine  *geth.Engine
	nonce   uint64 // the next of alice
	methods jsonrpc.Methods
	api     *api
	dir     string // the engine's
	// lastOrder has sealed the last block, as lastResult.
	lastOrder  *engine.Order
	lastResult *engine.Execution
	// falsify, unless it is nil, changes what the engine executes, as a false read would.
	falsify func(engine.Order) *engine.Order
}

func newGethReadsRig(t *testing.T) *gethReadsRig {
	if testing.Short() {
		t.Skip("it needs geth, whose first build takes minutes")
	}
	r := &gethReadsRig{Rig: machinetest.NewRig(t)}
	g := r.Genesis
	g.Chains, g.Alloc = g.Chains[:1], map[common.Address]*uint256.Int{Alice.Address: genesis.Ether(100)}
	g.Chains[0].UseEVM()
	log, err := disk.Open(t.TempDir(), disk.Options{})
	Want(t, "error", err, nil)
	t.Cleanup(func() { log.Close() })
	r.log = log
	history := historyOf(t, log, g)
	r.Resume(machine.NewState(g, 0))
	r.Rig.Store = r
	r.UseEngine(r)
	r.api = &api{
		rules: r.State.Rules(), history: history, chain: r.Chain,
		currentRules: func() *genesis.Genesis { return g },
		onLoop:       func(_ context.Context, f func()) error { f(); return nil },
		published: func() *machine.Progress {
			return &machine.Progress{CaughtUp: true, Shown: r.Sealed(), Final: 1, ProvenAt: time.Now().Add(time.Hour)}
		},
	}
	r.startEngine(t.TempDir())
	return r
}

// startEngine replaces the engine with one in a directory.
func (r *gethReadsRig) startEngine(dir string) {
	var old geth.Disk
	if r.geth != nil {
		r.geth.Kill()
		old = r.engine.Disk
	}
	r.dir, r.geth = dir, gethtest.TryStart(r.T, dir, r.Genesis, 0)
	r.engine = geth.NewEngine(r.geth.Client, r.Genesis, 0, r.api.history.Blocks, slog.New(slog.DiscardHandler))
	r.engine.Disk, r.methods = old, r.api.methodsWithGeth(r.engine)
}

func (r *gethReadsRig) Append(record []byte) uint64 {
	Want(r.T, "error", r.log.Append(record), nil)
	return r.log.Next() - 1
}

func (r *gethReadsRig) Err() error { return nil }

func (r *gethReadsRig) Executed(promise.BlockNumber) uint64 { return 0 }

func (r *gethReadsRig) Execute(order *engine.Order) (*engine.Execution, bool) {
	if r.falsify != nil {
		order = r.falsify(*order)
	}
	result, err := r.engine.ExecuteNow(r.T.Context(), order)
	Want(r.T, "error", err, nil)
	r.lastOrder, r.lastResult = order, result
	return result, true
}

// creation returns a transaction in which alice runs some init code.
func (r *gethReadsRig) creation(nonce uint64, code string) []byte {
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(r.Genesis.Chains[0].ChainID))
	tx := &types.LegacyTx{Nonce: nonce, Gas: ethtx.MaxGas, GasPrice: big.NewInt(1e9), Data: common.FromHex(code)}
	raw, _ := types.MustSignNewTx(Alice.Key, signer, tx).MarshalBinary()
	return raw
}

// sealCreations seals a block in which alice runs each init code.
func (r *gethReadsRig) sealCreations(codes ...string) {
	var txs [][]byte
	for _, code := range codes {
		txs = append(txs, r.creation(r.nonce, code))
		r.nonce++
	}
	r.Legs(r.Sealed()+1, 0, txs...)
	r.Seal()
}

func (r *gethReadsRig) call(result any, method string, param any) error {
	encoded, _ := json.Marshal(param)
	answer, err := r.methods[method](r.T.Context(), jsonrpc.Params{encoded})
	if err != nil {
		return err
	}
	if text, isText := answer.(jsonrpc.Encoded); isText {
		answer = json.RawMessage(text)
	}
	encoded, _ = json.Marshal(answer)
	return json.Unmarshal(encoded, result)
}

// follow returns all the changes of a filter from a block on.
func (r *gethReadsRig) follow(filter jsonObject, from promise.BlockNumber) (logs []json.RawMessage) {
	f := apitypes.Filter{Next: apitypes.LogPlace{Block: from}}
	f.Logs, _ = json.Marshal(filter)
	for {
		var changes apitypes.FilterChanges
		Want(r.T, "error", r.call(&changes, "keelhaul_readFilter", f), nil)
		if changes.Next == f.Next {
			return logs
		}
		Want(r.T, "whether a poll is bounded", len(slices.Concat(changes.Results...)) < maxChangesBytes+1000, true)
		logs, f.Next = append(logs, changes.Results...), changes.Next
	}
}

func TestFiltersGiveTheLogsThatGethHas(t *testing.T) {
	r := newGethReadsRig(t)
	// This init code emits logs whose one topic counts down.
	emit := func(count int) string { return fmt.Sprintf("61%04x5b805f5fa16001900380600357", count) }
	r.sealCreations(emit(2))
	r.sealCreations(emit(3), "00", emit(20_000), emit(5))
	r.sealCreations()
	r.sealCreations(emit(1), emit(9))
	topic := func(n int64) common.Hash { return common.BigToHash(big.NewInt(n)) }
	for _, filter := range []jsonObject{
		{}, {"topics": []any{topic(2)}}, {"topics": []any{[]any{topic(9), topic(19_000)}}}, {"topics": []any{nil, nil}},
		{"address": crypto.CreateAddress(Alice.Address, 4), "topics": []any{[]any{topic(1), nil}}}, {"address": Carol},
	} {
		got := r.follow(filter, 1)
		var wanted []json.RawMessage
		for number := range r.Sealed() {
			var logs []json.RawMessage
			filter["blockHash"] = r.State.Block(number + 1).Hash
			Want(t, "error", r.geth.Client.Call(t.Context(), &logs, "eth_getLogs", filter), nil)
			wanted = append(wanted, logs...)
		}
		if !bytes.Equal(slices.Concat(got...), slices.Concat(wanted...)) {
			t.Errorf("%v: the filter's %d logs differ from geth's %d", filter, len(got), len(wanted))
		}
	}
	Want(t, "final logs", len(r.follow(jsonObject{"toBlock": "finalized"}, 1)), 2)
	Want(t, "logs up to block 1", len(r.follow(jsonObject{"fromBlock": "0x0", "toBlock": "0x1"}, 1)), 2)
	Want(t, "logs from block 3", len(r.follow(jsonObject{"fromBlock": "0x3"}, 1)), 10)

	var start apitypes.FilterChanges
	Want(t, "error", r.call(&start, "keelhaul_readFilter", apitypes.Filter{Logs: []byte(`{"toBlock":"finalized"}`)}), nil)
	Want(t, "the start of a filter of final logs", start.Next.Block, 2)

	err := r.call(new(any), "eth_getLogs", jsonObject{"fromBlock": "earliest"})
	if !errors.Is(err, refusal.TooLarge) || !strings.HasSuffix(err.Error(), "Try with this block range [0x0, 0x2].") {
		t.Errorf("too many logs: %v", err)
	}
}

func TestAPollOfManySmallBlocksIsBoundedInBytes(t *testing.T) {
	const blocks, logs = 6, 3000
	r := newGethReadsRig(t)
	for range blocks {
		r.sealCreations(fmt.Sprintf("61%04x5b805f5fa16001900380600357", logs))
	}
	got := r.follow(jsonObject{}, 1)
	Want(t, "logs", len(got), blocks*logs)
	for i, text := range got {
		var log types.Log
		if err := json.Unmarshal(text, &log); err != nil || log.BlockNumber != uint64(1+i/logs) || log.Index != uint(i%logs) {
			t.Fatalf("log %d is %s", i, text)
		}
	}
}

func TestAnEVMChainEstimatesNothingThatItWouldRefuse(t *testing.T) {
	r := newGethReadsRig(t)
	for reason, tx := range map[error]jsonObject{
		nil:                 {"data": "0x00"},
		refusal.Malformed:   {"to": Carol, "authorizationList": []any{}},
		refusal.Unsupported: {"to": payments.DepositVault, "value": "0x1"},
		refusal.FeeTooLow:   {"to": Carol, "maxFeePerGas": "0xffffffff", "maxPriorityFeePerGas": "0x1"},
		refusal.TooLarge:    {"to": Carol, "data": "0x" + strings.Repeat("00", ethtx.MaxBytes)},
	} {
		tx["from"] = Alice.Address
		for _, method := range []string{"eth_estimateGas", "eth_createAccessList"} {
			if err := r.call(new(any), method, tx); !errors.Is(err, reason) {
				t.Errorf("%s gave %v; want %v", method, err, reason)
			}
		}
	}
}

func TestOnlyAPaymentWhoseRecipientAPromisedLegMayCreateWaitsForIt(t *testing.T) {
	r := newGethReadsRig(t)
	r.sealCreations("00")
	var running sync.WaitGroup
	running.Go(func() { r.engine.Run(t.Context()) })
	t.Cleanup(running.Wait)
	outlook := r.Outlook()
	r.engine.Follow(outlook)
	Want(t, "error", r.engine.AwaitPending(t.Context(), outlook.Cursor), nil)
	estimate := func(promised protocol.Cursor, to common.Address) (any, error) {
		params := jsonrpc.Params{}
		for _, param := range []any{promised, "keelhaul_estimateCalls", []any{Alice.Address, []jsonObject{{"to": to, "value": "0x1"}}}} {
			encoded, _ := json.Marshal(param)
			params = append(params, encoded)
		}
		return r.methods["keelhaul_atPending"](t.Context(), params)
	}
	const plain = "[{0x5208 { 0x}}] <nil>"
	notRun := protocol.Cursor{Block: r.Sealed() + 1, Next: 1}
	Want(t, "the estimate for an unused address", fmt.Sprint(estimate(outlook.Cursor, Carol)), plain)
	Want(t, "the estimate for an address with a nonce, behind a leg", fmt.Sprint(estimate(notRun, Alice.Address)), plain)
	if guess, err := estimate(notRun, Carol); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("before a leg has run that may create its recipient, a payment gets %v, and %v", guess, err)
	}
}

func TestLogsUpToPendingStartAtNoBlockBeyondIt(t *testing.T) {
	r := newGethReadsRig(t)
	r.sealCreations("00")
	var running sync.WaitGroup
	running.Go(func() { r.engine.Run(t.Context()) })
	t.Cleanup(running.Wait)
	outlook := r.Outlook()
	r.engine.Follow(outlook)
	Want(t, "error", r.engine.AwaitPending(t.Context(), outlook.Cursor), nil)
	logsFrom := func(block hexutil.Uint64) jsonObject { return jsonObject{"fromBlock": block, "toBlock": "pending"} }
	var logs []any
	Want(t, "the error from the open block", r.call(&logs, "eth_getLogs", logsFrom(2)), nil)
	Want(t, "the next is malformed", errors.Is(r.call(&logs, "eth_getLogs", logsFrom(3)), refusal.Malformed), true)
	params := jsonrpc.Params{}
	for _, param := range []any{apitypes.Promised{Open: 3}, "eth_getLogs", []any{logsFrom(3)}} {
		encoded, _ := json.Marshal(param)
		params = append(params, encoded)
	}
	Want(t, "the logs of a block that a gateway calls open", fmt.Sprint(r.methods["keelhaul_atPending"](t.Context(), params)), "[] <nil>")
}

func TestAnAccessListTellsHowItsCallFails(t *testing.T) {
	r := newGethReadsRig(t)
	for code, failure := range map[string]string{"0xfe": "invalid opcode: INVALID", "0x5b5f56": "out of gas", "0x5f5ffd": "execution reverted"} {
		var list struct{ Error string }
		// With the default gas, the traced loop would race the time limit of a read.
		Want(t, "error", r.call(&list, "eth_createAccessList", jsonObject{"from": Alice.Address, "data": code, "gas": "0x186a0"}), nil)
		Want(t, "the failure of "+code, list.Error, failure)
	}
}

func TestAnEVMChainIsSyncingUntilItsGethHasEveryShownBlock(t *testing.T) {
	r := newGethReadsRig(t)
	r.sealCreations()
	r.sealCreations()
	syncing := func() string {
		answer, err := r.methods["eth_syncing"](t.Context(), nil)
		return fmt.Sprint(answer, err)
	}
	Want(t, "with every block", syncing(), "false <nil>")
	Want(t, "error", r.geth.SetHead(t.Context(), r.HashAt(0)), nil)
	Want(t, "with no block", syncing(), "map[currentBlock:0x0 highestBlock:0x2 startingBlock:0x0] <nil>")
	r.geth.Kill()
	Want(t, "without geth, it is unavailable", strings.Contains(syncing(), refusal.Unavailable.String()), true)
}
