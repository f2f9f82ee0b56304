package geth_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
)

func TestEveryTrialAtPendingSeesTheHashOfASealedBlock(t *testing.T) {
	g := genesis.Default(GenesisTime)
	g.Chains[0].UseEVM()
	e := geth.NewEngine(gethtest.Start(t, t.TempDir(), g, 0).Client, g, 0, blockstore.New(g, t.TempDir(), disk.Options{}), nil)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		e.Run(t.Context())
	}()
	t.Cleanup(func() { <-stopped })
	sealed := evm.GenesisHeader(g, 0).Hash()
	e.Follow(&engine.Outlook{Parent: sealed, Blocks: []engine.Order{{Header: protocol.Header{Number: 1}}, {Header: protocol.Header{Number: 2}}}})
	Want(t, "error", e.AwaitPending(t.Context(), protocol.Cursor{}), nil)

	code := fmt.Sprintf("0x5f407f%x14602a575f5ffd5b", sealed) // It reverts unless BLOCKHASH(0) is right.
	for _, method := range []string{"eth_call", "eth_estimateGas", "eth_createAccessList"} {
		result, err := e.Client.ReadPending(t.Context(), method, map[string]any{"from": common.Address{1}, "data": code}, "latest")
		if err != nil || strings.Contains(string(result), "error") {
			t.Errorf("%s gives %s and %v", method, result, err)
		}
	}

	// Block 2 has closed, and has yet to seal. Each trial then runs in block 3, which a send would get.
	open := &engineapi.FirstOpen{Number: 3, Time: uint64(g.SealMs(0, 3) / 1000)}
	call := map[string]any{"from": common.Address{1}, "data": "0x43600314600a575f5ffd5b"} // It reverts unless NUMBER is 3.
	for _, method := range []string{"eth_call", "eth_estimateGas", "eth_createAccessList"} {
		result, err := e.Client.ReadPendingIn(t.Context(), open, method, call, "latest")
		if err != nil || strings.Contains(string(result), "error") {
			t.Errorf("after the cut-off, %s gives %s and %v", method, result, err)
		}
	}
	for method, params := range map[string][]any{
		engineapi.MethodEstimateCalls: {common.Address{1}, []any{map[string]any{"data": call["data"]}}, open},
		engineapi.MethodUseTool:       {"debug_traceCall", []any{call, "latest", map[string]string{"tracer": "callTracer"}}, true, open},
	} {
		var result json.RawMessage
		if err := e.Client.Call(t.Context(), &result, method, params...); err != nil || strings.Contains(string(result), "revert") {
			t.Errorf("after the cut-off, %s gives %s and %v", method, result, err)
		}
	}
}
