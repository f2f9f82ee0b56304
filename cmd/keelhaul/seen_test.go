package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
)

// withMember returns a new public network whose only member and only oracle have these methods.
func withMember(t *testing.T, ofMember, ofOracle jsonrpc.Methods) *config.Network {
	servers := map[config.Role]*httptest.Server{}
	for role, methods := range map[config.Role]jsonrpc.Methods{config.Settlement: ofMember, config.Oracle: ofOracle} {
		servers[role] = httptest.NewServer(jsonrpc.Handler(methods))
		t.Cleanup(servers[role].Close)
	}
	dir := initAt(t, "127.0.0.2", initCmd{}).Dir
	var network *config.Network
	err := config.EditTopology(dir, func(n *config.Network) error {
		for i := range n.Nodes {
			if server := servers[n.Nodes[i].Role]; server != nil {
				n.Nodes[i].HTTP = server.Listener.Addr().String()
			}
		}
		network = n
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return network
}

// Guarantees: G35.
func TestStatusNoticesThatEveryDiskAndAnchorHasGoneBack(t *testing.T) {
	type story struct {
		history                   byte
		first, oraclesFirst, last uint64
		isLost                    bool
		seen                      uint64
	}
	var now atomic.Pointer[story]
	blockAt := func(isOracle bool, p jsonrpc.Params) (any, error) {
		var number hexutil.Uint64
		switch s, err := now.Load(), json.Unmarshal(p[0], &number); {
		case err != nil || uint64(number) > s.last:
			return nil, err
		case uint64(number) < s.oraclesFirst || (!isOracle && uint64(number) < s.first):
			return nil, refusal.Pruned
		default:
			return map[string]any{"hash": common.Hash{s.history, byte(number)}}, nil
		}
	}
	methods := func(isOracle bool) jsonrpc.Methods {
		return jsonrpc.Methods{"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) { return blockAt(isOracle, p) }}
	}
	network := withMember(t, methods(false), methods(true))
	for _, s := range []story{
		{1, 1, 1, 10, false, 9}, {1, 1, 1, 20, false, 19},
		{2, 1, 1, 15, true, 19}, {2, 1, 1, 30, true, 19}, {2, 25, 25, 30, true, 19}, // The fork is remembered once it is pruned.
		{1, 1, 1, 40, false, 39},                            // The newer disks are back.
		{2, 45, 1, 50, true, 39}, {1, 45, 1, 50, false, 49}, // Only the oracle has the block.
		{1, 55, 55, 60, false, 59},
	} {
		now.Store(&s)
		o := &monitor.Overview{Verdicts: &monitor.VerdictTotals{SettlementBlock: s.last}}
		problem := witnessRecord(t.Context(), network, o)
		seen, err := network.ReadSeen(disk.OS)
		if err != nil || seen.Block != s.seen || (problem != nil) != s.isLost {
			t.Errorf("with %+v, block %d is noted, and the problem is %v: %v", s, seen.Block, problem, err)
		}
	}
}

func TestANonceAloneRepeatsNoOtherCommandsTransaction(t *testing.T) {
	var first atomic.Pointer[record.OperatorTx]
	network := withMember(t, jsonrpc.Methods{
		"keelhaul_collateral": func(context.Context, jsonrpc.Params) (any, error) { return struct{}{}, nil },
		"keelhaul_move": func(_ context.Context, p jsonrpc.Params) (any, error) {
			var encoded hexutil.Bytes
			_ = json.Unmarshal(p[0], &encoded)
			action, err := record.DecodeAction(encoded)
			if err == nil && !first.CompareAndSwap(nil, action.OperatorTx) && action.OperatorTx.Tag != 0 && action.OperatorTx.Tag != first.Load().Tag {
				err = refusal.NonceTooLow
			}
			return nil, err
		},
	}, nil)
	run := func(flags operatorTxFlags) error {
		flags.Config = network.Dir
		s, err := flags.connect()
		if err != nil {
			t.Fatal(err)
		}
		return flags.record(t.Context(), s, &record.OperatorTx{Kind: record.DepositEscrow})
	}
	nonceAlone := operatorTxFlags{Nonce: new(uint64)}
	if err := errors.Join(run(nonceAlone), run(nonceAlone)); err != nil {
		t.Errorf("a run with a nonce, and its repeat: %v", err)
	}
	first.Store(nil)
	if err := errors.Join(run(operatorTxFlags{}), run(operatorTxFlags{Nonce: new(uint64), AnyTag: true})); err != nil {
		t.Errorf("a run, and its repeat with any tag: %v", err)
	}
	if _, isOpen := errors.AsType[promisedError](run(nonceAlone)); !isOpen {
		t.Error("another command's transaction counts as that of a run with the nonce alone")
	}
}
