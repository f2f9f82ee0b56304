package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// largestUnits is the size of the largest request.
var largestUnits = forwarder.Units(2 << 20)

func TestHeavyClientsLeaveCapacityFree(t *testing.T) {
	for _, attackers := range []int{1, 5, 50} {
		var b backlog
		loads := make([]int64, attackers)
		for i := range 100 * attackers {
			load := loads[i%attackers] + largestUnits
			if b.reserve(ratelimit.Load{AllConnections: load, Connection: load}, largestUnits) {
				loads[i%attackers] = load
			}
		}
		taken := b.units.Load()
		if taken < maxBacklog/2-largestUnits || !b.reserve(ratelimit.Load{AllConnections: 1, Connection: 1}, 1) {
			t.Errorf("%d attackers took %d units of %d", attackers, taken, maxBacklog)
		}
	}
}

func TestMessagesThatAreStillBeingDecodedLeaveCapacityFreeToo(t *testing.T) {
	var b backlog
	for range 100 {
		b.reserve(ratelimit.Load{AllConnections: largestUnits, Connection: largestUnits}, largestUnits)
	}
	if taken := b.units.Load(); taken > maxBacklog-largestUnits {
		t.Errorf("%d units were admitted, of %d", taken, maxBacklog)
	}
}

// TestBacklogIsBounded sends requests that bypass reserve, as the further requests of a wallet's call do.
// Guarantees: G16.
func TestBacklogIsBounded(t *testing.T) {
	for _, c := range []struct{ size, fit int }{{0, maxBacklog}, {1 << 20, 97}} {
		g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
		g.recovery.freeWorkers = 0 // No worker starts, so the requests stay in the queue.
		request := &protocol.Request{Txs: []ethtx.Tx{{Raw: make([]byte, c.size)}}}
		refused := 0
		for range c.fit + 2 {
			g.forward(t.Context(), request)(func(_ any, err error) {
				if errors.Is(err, refusal.Overloaded) {
					refused++
				}
			})
		}
		if refused != 2 || g.recovery.length() != c.fit {
			t.Errorf("of requests of %d bytes, %d wait and %d were refused", c.size, g.recovery.length(), refused)
		}
	}
}

func TestAReadOfThePendingNoncePassesTheLoadShedder(t *testing.T) {
	g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
	g.recovery.freeWorkers = 0 // No worker starts, so a request would stay in the queue.
	g.backlog.units.Store(maxBacklog - 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.Nonce(ctx, 0, txtest.Sender); !errors.Is(err, refusal.Overloaded) || g.recovery.length() > 0 {
		t.Errorf("with no capacity, got %v", err)
	}
}
