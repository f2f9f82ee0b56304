package watch

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/internal/devnet"
	"github.com/keelhaul/keelhaul/internal/history"
)

func TestANodeThatWasReadyIsUpUntilItRestarts(t *testing.T) {
	answers := make(chan devnet.Status, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(<-answers) }))
	defer server.Close()
	w := &Watcher{run: new(history.Run), health: map[string]health{}}
	var last devnet.Status
	for i, step := range []struct {
		pid       int
		ready, up bool
	}{{1, false, false}, {1, true, true}, {1, false, true}, {2, false, false}, {2, false, false}, {2, true, true}} {
		answers <- devnet.Status{PID: step.pid, Ready: step.ready}
		if last = w.pollStatus(t.Context(), devnet.Node{URL: server.URL}, last); w.health[""].trusted != step.up {
			t.Fatalf("after poll %d, up is %v", i, !step.up)
		}
	}
}
