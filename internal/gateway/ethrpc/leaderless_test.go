package ethrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

type leaderlessBackend struct{ Backend }

func (leaderlessBackend) CommitCursor(context.Context, int) (protocol.Cursor, error) {
	return protocol.Cursor{}, refusal.Unavailable
}

func TestOnlyALoneNodeGivesAPendingBalanceWithoutALeader(t *testing.T) {
	node := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_getPending": func(context.Context, jsonrpc.Params) (any, error) { return struct{}{}, nil },
	}))
	defer node.Close()
	rules := genesis.Default(time.Now())
	rules.Chains[0].Engine = genesis.EVM
	for count, want := range map[int]error{1: nil, 2: refusal.Unavailable} {
		e := NewEndpoints(&config.Network{Genesis: rules}, leaderlessBackend{}).of(0)
		e.nodes = newChainNodes(func() []string { return slices.Repeat([]string{node.URL}, count) })
		if _, err := e.pending(t.Context(), common.Address{}, nil); !errors.Is(err, want) {
			t.Errorf("with %d nodes, got %v", count, err)
		}
	}
}
