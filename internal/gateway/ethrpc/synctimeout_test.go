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

// A heldLeader refuses each request once its channel is closed.
type heldLeader struct {
	idleLeader
	released chan struct{}
}

func (l heldLeader) Promise(_ context.Context, _ *protocol.Request, reply func(*promise.Receipt, error)) {
	go func() {
		<-l.released
		reply(nil, refusal.ChainLagging)
	}()
}

// Guarantees: G43.
func TestATimeoutEndsTheWaitForTheLeadersAnswer(t *testing.T) {
	g, leader := genesis.Default(time.Now()), heldLeader{released: make(chan struct{})}
	gateway := httptest.NewServer(newEndpoint(&config.Network{Genesis: g}, 0, leader).server())
	defer gateway.Close()
	send := func(timeout any) error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		return jsonrpc.Call(ctx, gateway.URL, nil, "eth_sendRawTransactionSync", sign(g.Chains[0].ChainID, 0, 21_000), timeout)
	}
	if err := send(1); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("while the leader is silent, the call got %v", err)
	}
	close(leader.released)
	for _, timeout := range []any{60_000, "none"} {
		if err := send(timeout); !errors.Is(err, refusal.ChainLagging) {
			t.Errorf("with the timeout %v, in place of the leader's answer, the call got %v", timeout, err)
		}
	}
}
