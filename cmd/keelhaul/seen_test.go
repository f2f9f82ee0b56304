package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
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

// withMember returns a new public network whose only member has these methods.
func withMember(t *testing.T, methods jsonrpc.Methods) *config.Network {
	member := httptest.NewServer(jsonrpc.Handler(methods))
	t.Cleanup(member.Close)
	dir := initAt(t, "127.0.0.2", initCmd{}).Dir
	var network *config.Network
	err := config.EditTopology(dir, func(n *config.Network) error {
		for i := range n.Nodes {
			if n.Nodes[i].Role == config.Settlement {
				n.Nodes[i].HTTP = member.Listener.Addr().String()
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
		history     byte
		first, last uint64
		isLost      bool
		seen        uint64
	}
	var now atomic.Pointer[story]
	network := withMember(t, jsonrpc.Methods{"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
		var number hexutil.Uint64
		switch s, err := now.Load(), json.Unmarshal(p[0], &number); {
		case err != nil || uint64(number) > s.last:
			return nil, err
		case uint64(number) < s.first:
			return nil, refusal.Pruned
		default:
			return map[string]any{"hash": common.Hash{s.history, byte(number)}}, nil
		}
	}})
	for _, s := range []story{{1, 1, 10, false, 9}, {1, 1, 20, false, 19}, {2, 1, 15, true, 19}, {2, 1, 30, true, 19}, {1, 25, 40, false, 39}} {
		now.Store(&s)
		o := &monitor.Overview{Verdicts: &monitor.VerdictTotals{SettlementBlock: s.last}}
		witnessRecord(t.Context(), network, o)
		seen, err := network.ReadSeen(disk.OS)
		if err != nil || seen.Block != s.seen || strings.Contains(strings.Join(o.Problems, ""), "has lost blocks") != s.isLost {
			t.Errorf("with %+v, block %d is noted, and the problems are %q: %v", s, seen.Block, o.Problems, err)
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
	})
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
