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

// A receipt leaves before its chain has the legs, so not even a lone node can tell that it has them all.
func TestNoNodeGivesAPendingBalanceWithoutALeader(t *testing.T) {
	node := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_atPending": func(context.Context, jsonrpc.Params) (any, error) { return "0x1", nil },
	}))
	defer node.Close()
	rules := genesis.Default(time.Now())
	rules.Chains[0].Engine = genesis.EVM
	for _, count := range []int{1, 2} {
		e := NewEndpoints(&config.Network{Genesis: rules}, leaderlessBackend{}).of(0)
		e.nodes = newChainNodes(func() []string { return slices.Repeat([]string{node.URL}, count) })
		p := jsonrpc.Params{[]byte(`"` + common.Address{}.Hex() + `"`), []byte(`"pending"`)}
		if _, err := e.balance(t.Context(), p); !errors.Is(err, refusal.Unavailable) {
			t.Errorf("with %d nodes, got %v", count, err)
		}
	}
}
