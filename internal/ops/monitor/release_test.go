package monitor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAnUpgradeIsFinishedOnlyOnceTheLeaderHasTheNewRules(t *testing.T) {
	var asked atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name": "first", "leader": true, "earlierRules": %t}`, asked.Add(1) < 3)
	}))
	defer leader.Close()
	nodes := []config.Node{{Name: "first", Role: config.Sequencer, HTTP: leader.Listener.Addr().String()}}
	network := &config.Network{Dir: t.TempDir(), Genesis: genesis.Default(time.Now()), Topology: config.Topology{Nodes: nodes}}
	if err := New(network, time.Minute).AwaitLatestRules(t.Context()); err != nil || asked.Load() != 3 {
		t.Errorf("after %d questions: %v", asked.Load(), err)
	}
}
