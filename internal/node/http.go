package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/limit"
)

// FinishHTTP stops taking HTTP connections, and waits until the requests in progress are answered or ctx ends.
// WebSockets stay open.
func (n *Node) FinishHTTP(ctx context.Context) { _ = n.server.Shutdown(ctx) }

// gate gives API keys and the gateways' rate to gateways only.
func (n *Node) gate() *limit.Gate {
	limits := n.Net.Tuning.Limits
	if n.Role == config.Gateway {
		return limit.NewGate(limits, n.Net.APIKeys)
	}
	limits.AddressRate = limits.NodeRate
	return limit.NewGate(limits, nil)
}

// usePasses sets the nodes' HTTP requests apart from strangers'. An oracle needs no certificate, and so may have no passes.
func (n *Node) usePasses() {
	passes, err := n.Net.Passes(n.Name)
	if err != nil {
		n.Log.Warn("without its certificate this node has a stranger's limits at other nodes, and gateways have them here", "error", err)
	}
	limit.UsePasses(passes)
}

// httpLog drops net/http's line for each failed handshake, with which a stranger could fill the disk.
type httpLog struct{ slog.Handler }

func (l httpLog) Handle(ctx context.Context, r slog.Record) error {
	if strings.HasPrefix(r.Message, "http: TLS handshake error") {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

func (n *Node) routeOperations(registry *prometheus.Registry) {
	n.routeMetrics(registry)
	n.Mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	n.Mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if n.status(r.Context())["ready"] != true {
			http.Error(w, "not caught up", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	n.Mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(n.status(r.Context()))
	})
	if n.Net.Genesis.Testing {
		n.routeTesting()
	}
}

func (n *Node) status(ctx context.Context) map[string]any {
	status := map[string]any{"name": n.Name, "role": n.Role, "ready": false, "pid": os.Getpid()}
	var ready bool
	var extra map[string]any
	if n.Status != nil && n.Call(ctx, func() { ready, extra = n.Status() }) == nil {
		status["ready"] = ready
		maps.Copy(status, extra)
	}
	return status
}
