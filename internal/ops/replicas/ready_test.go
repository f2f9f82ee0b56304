package replicas

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Guarantees: G31.
func TestANewReplicaThatFallsBehindAgainIsStillAwaited(t *testing.T) {
	const unreadyAnswers = 36 // A check of fitness gives up after fewer.
	network := &config.Network{Genesis: genesis.Default(time.Now())}
	var answers atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := answers.Add(1)
		_ = json.NewEncoder(w).Encode(map[string]any{
			"name": "sequencer-4", "role": config.Sequencer, "genesis": network.Genesis.Hash(), "ready": n == 1 || n > 1+unreadyAnswers,
		})
	}))
	defer server.Close()
	network.Nodes = []config.Node{{Name: "sequencer-4", Role: config.Sequencer, HTTP: server.Listener.Addr().String()}}
	g := &Group{network: network, monitor: monitor.New(network, time.Minute)}
	if err := g.awaitReady(t.Context(), network.Nodes[0]); err != nil || answers.Load() <= 1+unreadyAnswers {
		t.Errorf("after %d answers, the wait ends with %v", answers.Load(), err)
	}
}
