package chain

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A gethReadsRig answers reads from a real geth. It shows every sealed block, and calls the first one final.
type gethReadsRig struct {
	*evmRig
	methods jsonrpc.Methods
}

func newGethReadsRig(t *testing.T) *gethReadsRig {
	if testing.Short() {
		t.Skip("it needs geth, whose first build takes minutes")
	}
	r := newEVMRig(t, 0)
	a := &api{
		rules: r.state.rules(), history: historyOf(t, r.log, r.genesis), chain: r.Chain,
		currentRules: func() *genesis.Genesis { return r.genesis },
		onLoop:       func(_ context.Context, f func()) error { f(); return nil },
		published: func() *progress {
			return &progress{caughtUp: true, shown: r.state.durable, final: 1, provenAt: time.Now().Add(time.Hour)}
		},
	}
	return &gethReadsRig{r, a.methodsWithGeth(r.geth.Client)}
}

// sealCreations seals a block in which the first user runs each init code.
func (r *gethReadsRig) sealCreations(codes ...string) {
	from, legs := r.users[0], &protocol.Legs{Block: r.state.durable + 1}
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(r.genesis.Chains[0].ChainID))
	for _, code := range codes {
		tx := &types.LegacyTx{Nonce: r.nonces[from.address], Gas: ethtx.MaxGas, GasPrice: big.NewInt(1e9), Data: common.FromHex(code)}
		raw, _ := types.MustSignNewTx(from.key, signer, tx).MarshalBinary()
		legs.Txs = append(legs.Txs, raw)
		r.nonces[from.address]++
	}
	r.state.acceptLegs(&VerifiedLegs{Legs: legs}, r, &r.Counts)
	r.sealThrough(legs.Block)
}

func (r *gethReadsRig) call(result any, method string, param any) error {
	encoded, _ := json.Marshal(param)
	answer, err := r.methods[method](r.t.Context(), jsonrpc.Params{encoded})
	if err != nil {
		return err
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
		want(r.t, "error", r.call(&changes, "keelhaul_readFilter", f), nil)
		if changes.Next == f.Next {
			return logs
		}
		want(r.t, "whether a poll is bounded", len(slices.Concat(changes.Results...)) < maxChangesBytes+1000, true)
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
		{"address": crypto.CreateAddress(r.users[0].address, 4), "topics": []any{[]any{topic(1), nil}}}, {"address": carol},
	} {
		got := r.follow(filter, 1)
		var wanted []json.RawMessage
		for number := range r.state.durable {
			var logs []json.RawMessage
			filter["blockHash"] = r.state.block(number + 1).hash
			want(t, "error", r.geth.Client.Call(t.Context(), &logs, "eth_getLogs", filter), nil)
			wanted = append(wanted, logs...)
		}
		if !bytes.Equal(slices.Concat(got...), slices.Concat(wanted...)) {
			t.Errorf("%v: the filter's %d logs differ from geth's %d", filter, len(got), len(wanted))
		}
	}
	want(t, "final logs", len(r.follow(jsonObject{"toBlock": "finalized"}, 1)), 2)
	want(t, "logs up to block 1", len(r.follow(jsonObject{"fromBlock": "0x0", "toBlock": "0x1"}, 1)), 2)
	want(t, "logs from block 3", len(r.follow(jsonObject{"fromBlock": "0x3"}, 1)), 10)

	var start apitypes.FilterChanges
	want(t, "error", r.call(&start, "keelhaul_readFilter", apitypes.Filter{Logs: []byte(`{"toBlock":"finalized"}`)}), nil)
	want(t, "the start of a filter of final logs", start.Next.Block, 2)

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
	want(t, "logs", len(got), blocks*logs)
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
		refusal.Malformed:   {"to": carol, "authorizationList": []any{}},
		refusal.Unsupported: {"to": payments.DepositVault, "value": "0x1"},
		refusal.FeeTooLow:   {"to": carol, "maxFeePerGas": "0xffffffff", "maxPriorityFeePerGas": "0x1"},
		refusal.TooLarge:    {"to": carol, "data": "0x" + strings.Repeat("00", ethtx.MaxBytes)},
	} {
		tx["from"] = r.users[0].address
		for _, method := range []string{"eth_estimateGas", "eth_createAccessList"} {
			if err := r.call(new(any), method, tx); !errors.Is(err, reason) {
				t.Errorf("%s gave %v; want %v", method, err, reason)
			}
		}
	}
}
