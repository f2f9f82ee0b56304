package ethrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestAPrunedBlockBesideADeadStandbyIsNotBlamedOnTheWholeChain(t *testing.T) {
	live, dead := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_getBlockByNumber": func(context.Context, jsonrpc.Params) (any, error) { return nil, refusal.Pruned },
	})), httptest.NewServer(nil)
	defer live.Close()
	defer dead.Close() // It gives no answer in JSON-RPC.
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now())}, 0, nil)
	e.nodes = newChainNodes(func() []string { return []string{live.URL, dead.URL} })
	_, err := e.relay(t.Context(), "eth_getBlockByNumber", nil)
	if !errors.Is(err, refusal.Unavailable) || !strings.Contains(err.Error(), "pruned") {
		t.Errorf("the answer is: %v", err)
	}
}
