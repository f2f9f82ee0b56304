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

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// FinishHTTP stops taking HTTP connections, and waits until the requests in progress are answered or ctx ends.
// WebSockets stay open.
func (n *Node) FinishHTTP(ctx context.Context) { _ = n.server.Shutdown(ctx) }

// gate gives API keys and the gateways' rate to gateways only.
func (n *Node) gate() *ratelimit.PortGuard {
	limits := n.Net.Tuning.Limits
	scheduler := fairqueue.NewScheduler(publicCores(n.Role))
	if n.Role == config.Gateway {
		gate := ratelimit.NewPortGuard(limits, n.Net.APIKeys)
		gate.ScheduleTasks(scheduler)
		return gate
	}
	limits.AddressRate = limits.NodeRate
	gate := ratelimit.NewPortGuard(limits, nil)
	gate.Schedule(scheduler)
	return gate
}

// usePasses sets the nodes' HTTP requests apart from strangers'. An oracle needs no certificate, and so may have no passes.
func (n *Node) usePasses() {
	passes, err := n.Net.NodeTokens(n.Name)
	if err != nil {
		n.Logger.Warn("without its certificate this node has a stranger's limits at other nodes, and gateways have them here", "error", err)
	}
	ratelimit.UseNodeTokens(passes)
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
	statuses := &snapshot[status]{take: n.takeStatus, pause: statusEvery}
	n.Mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	n.Mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		current, err := statuses.get(r.Context())
		if err != nil || !current.ready {
			http.Error(w, "not caught up", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	n.Mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		current, err := statuses.get(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Write(current.text)
	})
	if n.Net.Genesis.Testing {
		n.routeTesting()
	}
}

// A status is the answer to /status.
type status struct {
	ready bool
	text  []byte
}

func (n *Node) takeStatus() (status, error) {
	fields := map[string]any{"name": n.Name, "role": n.Role, "ready": false, "pid": os.Getpid(), "removedGateways": len(n.Net.Removed())}
	var ready bool
	var extra map[string]any
	if n.Status != nil && n.Call(context.Background(), func() { ready, extra = n.Status() }) == nil {
		fields["ready"] = ready
		maps.Copy(fields, extra)
	}
	if n.stall.inForce() {
		fields["stallInjected"] = true
	}
	text, err := json.Marshal(fields)
	return status{ready: fields["ready"] == true, text: append(text, '\n')}, err
}
