package watch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

func TestANodeThatWasReadyIsUpUntilItRestarts(t *testing.T) {
	answers := make(chan devnet.Status, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(<-answers)
	}))
	defer server.Close()
	w := &Watcher{run: new(history.Run), health: map[string]health{}}
	var last devnet.Status
	for i, step := range []struct {
		pid       int
		ready, up bool
	}{{1, false, false}, {1, true, true}, {1, false, true}, {2, false, false}, {2, false, false}, {2, true, true}} {
		answers <- devnet.Status{PID: step.pid, Ready: step.ready}
		last = w.pollStatus(t.Context(), devnet.Node{URL: server.URL}, last)
		if w.health[""].up != step.up {
			t.Fatalf("after poll %d, up is %v", i, !step.up)
		}
	}
}

// A node whose disk is stalled still answers, and may call itself ready.
func TestAStallIsAnOutageOnlyIfItHitsMostSequencers(t *testing.T) {
	stalls, err := workload.Load("../../../../workloads/stalls.json")
	if err != nil {
		t.Fatal(err)
	}
	w := &Watcher{run: &history.Run{Workload: stalls}, health: map[string]health{}}
	for name, role := range map[string]config.Role{
		"first": config.Sequencer, "second": config.Sequencer, "third": config.Sequencer,
		"gateway": config.Gateway, "settlement": config.Settlement, "quay": config.ChainRole,
	} {
		w.nodes = append(w.nodes, devnet.Node{Name: name, Role: role})
		w.health[name] = health{up: true}
	}
	for _, step := range []struct {
		node   string
		change int
		outage bool
	}{{"first", 1, false}, {"first", 1, false}, {"second", 1, true}, {"first", -1, true}, {"first", -1, false}} {
		w.Faulted([]string{step.node}, step.change)
		if w.outage(0) != step.outage {
			t.Fatalf("after the step %+v, the outage is %v", step, !step.outage)
		}
	}
}

func TestOnlyStalledSequencersMakeAStall(t *testing.T) {
	w := &Watcher{nodes: []devnet.Node{{Name: "sequencer", Role: config.Sequencer}, {Name: "quay", Role: config.ChainRole}}}
	up, stalled := health{up: true}, health{up: true, faults: 1, stalled: true}
	for _, c := range []struct {
		sequencer, quay health
		want            history.Subject
	}{
		{stalled, up, history.Stall}, {health{}, up, history.Outage}, {stalled, stalled, history.Outage},
		{up, up, history.Outage}, // The outage has ended a moment ago.
	} {
		w.health = map[string]health{"sequencer": c.sequencer, "quay": c.quay}
		if got := w.kindOfOutage(); got != c.want {
			t.Errorf("%+v gives subject %d", c, got)
		}
	}
}
