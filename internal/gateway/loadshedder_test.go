package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
)

// TestBacklogIsBounded sends requests that bypass reserve, as the further requests of a wallet's call do.
// Guarantees: G16.
func TestBacklogIsBounded(t *testing.T) {
	for _, c := range []struct{ size, fit int }{{0, pipeline.MaxBacklog}, {1 << 20, 97}} {
		g := newIdleGateway()
		request := &protocol.Request{Txs: []ethtx.Tx{{Raw: make([]byte, c.size)}}}
		refused := 0
		for range c.fit + 2 {
			g.forward(t.Context(), request)(func(_ any, err error) {
				if errors.Is(err, refusal.Overloaded) {
					refused++
				}
			})
		}
		if refused != 2 || g.pipeline.Queued() != c.fit {
			t.Errorf("of requests of %d bytes, %d wait and %d were refused", c.size, g.pipeline.Queued(), refused)
		}
	}
}

func TestAReadOfThePendingNoncePassesTheLoadShedder(t *testing.T) {
	g := newIdleGateway()
	g.setBacklog(pipeline.MaxBacklog - 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.Nonce(ctx, 0, txtest.Sender); !errors.Is(err, refusal.Overloaded) || g.pipeline.Queued() > 0 {
		t.Errorf("with no capacity, got %v", err)
	}
}
