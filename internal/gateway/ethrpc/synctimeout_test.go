package ethrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A slowLeader refuses each request after half a second.
type slowLeader struct{ idleLeader }

func (slowLeader) Promise(_ context.Context, _ *protocol.Request, reply func(*promise.Receipt, error)) {
	time.AfterFunc(500*time.Millisecond, func() { reply(nil, refusal.ChainLagging) })
}

func TestAShortTimeoutDoesNotCutTheWaitForTheLeadersAnswer(t *testing.T) {
	g := genesis.Default(time.Now())
	gateway := httptest.NewServer(newEndpoint(&config.Network{Genesis: g}, 0, slowLeader{}).server())
	defer gateway.Close()
	err := jsonrpc.Call(t.Context(), gateway.URL, nil, "eth_sendRawTransactionSync", sign(g.Chains[0].ChainID, 0, 21_000), 1)
	if !errors.Is(err, refusal.ChainLagging) {
		t.Errorf("in place of the leader's answer, the call got %v", err)
	}
}
