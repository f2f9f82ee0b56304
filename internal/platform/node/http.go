package node

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/platform/version"
)

// FinishHTTP stops taking HTTP connections, and waits until the requests in progress are answered or ctx ends.
// WebSockets stay open.
func (n *Node) FinishHTTP(ctx context.Context) { _ = n.server.Shutdown(ctx) }

// maxConnectionsOffGateway bounds the clients of a node that is no gateway, and whose memory is needed for other work.
const maxConnectionsOffGateway = 10_000

// newPortGuard returns the guard of the public HTTP port. Only a gateway accepts API keys and gives each IP address
// AddressRate. Every other role gives each IP address NodeRate, and schedules all work on the port fairly.
func (n *Node) newPortGuard() *ratelimit.PortGuard {
	limits := n.Net.Tuning.Limits
	scheduler := fairqueue.NewScheduler(publicCores(n.Role))
	if n.Role == config.Gateway {
		guard := ratelimit.NewGatewayGuard(limits, n.Net.APIKeys)
		guard.TrustProxies(n.Net.Proxies)
		if inForce := guard.Connections().Capacity; inForce < limits.Connections {
			n.Logger.Warn("memory_mib or the limit on open files allows fewer connections than tuning.limits.connections",
				"allowed", inForce)
		}
		n.resources = resourcesOf(guard)
		n.registerResourceMetrics()
		go n.Net.Follow(n.stopped, func(current *config.Topology) {
			guard.SetKeys(current.APIKeys)
			guard.TrustProxies(current.Proxies)
		})
		guard.ScheduleTasks(scheduler)
		return guard
	}
	limits.AddressRate = limits.NodeRate
	limits.Connections = min(limits.Connections, maxConnectionsOffGateway)
	guard := ratelimit.NewPortGuard(limits, nil)
	guard.TrustProxies(n.Net.Proxies)
	guard.Schedule(scheduler)
	if n.identity != nil {
		guard.AcceptNodes(n.Node, n.identity)
	}
	return guard
}

// isOutsider reports whether the node is an oracle that follows the record through a gateway.
func (n *Node) isOutsider() bool {
	_, followsGateway := n.Net.Node(config.AnyGateway)
	return followsGateway
}

// loadIdentity reads the node's certificate. An oracle may have none, because anyone may run one.
func (n *Node) loadIdentity() (err error) {
	if n.isOutsider() {
		return nil
	}
	n.identity, err = n.Net.Identity(n.Name)
	if err != nil && n.Role == config.Oracle {
		n.Logger.Warn("without its certificate this oracle follows the record within a public "+
			"client's limits, and no gateway asks it", "error", err)
		return nil
	}
	return err
}

// IdentifyProcess makes the process call other nodes over mutual TLS, as this node. Call it only in a process that runs
// this node and nothing else.
func (n *Node) IdentifyProcess() {
	nodecall.Trust(n.Net)
	if n.identity != nil {
		nodecall.Identify(n.Net, n.identity)
	}
}

// refusingMisdirected refuses the requests that name another node; see config.AddresseeParameter. The refusal is no
// JSON-RPC error, so its receiver takes the node that it wanted for absent.
func (n *Node) refusingMisdirected(next http.Handler) http.Handler {
	own, alias := n.Net.Addressee(n.Name), ""
	if n.Role == config.Gateway {
		alias = n.Net.Addressee(config.AnyGateway)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if named := r.URL.Query().Get(config.AddresseeParameter); named != "" && named != own && named != alias {
			http.Error(w, "this is "+own+"; update network.toml", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// refusingPlain refuses plain HTTP at a node with HTTPS, whose port takes both unless it is a gateway's.
func (n *Node) refusingPlain(next http.Handler) http.Handler {
	if !n.HTTPS || n.Role == config.Gateway || n.Net.MayHaveOlderHosts() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ratelimit.IsPlain(r) {
			http.Error(w, "this node serves only "+n.URL(), http.StatusBadRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// httpLog drops the line that net/http logs for each failed TLS handshake, with which any client could fill the disk.
type httpLog struct{ slog.Handler }

func (l httpLog) Handle(ctx context.Context, r slog.Record) error {
	if strings.HasPrefix(r.Message, "http: TLS handshake error") {
		return nil
	}
	return l.Handler.Handle(ctx, r)
}

// routeOperations adds the endpoints for operators: /metrics, /healthz, /readyz and /status.
func (n *Node) routeOperations(registry *prometheus.Registry) {
	n.routeMetrics(registry)
	statuses := &snapshot[status]{take: n.takeStatus, pause: statusInterval}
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

// stuckAfter is how long the operators' endpoints wait for the event loop.
const stuckAfter = time.Second

var errStuck = errors.New("the event loop is stuck")

// callUnlessStuck is Call for the operators' endpoints, which must answer even while the event loop waits for a stalled
// disk. After errStuck, f may still run later.
func (n *Node) callUnlessStuck(f func()) error {
	if n.stuckCalls.Load() > 0 {
		return errStuck
	}
	result := make(chan error, 1)
	go func() { result <- n.Call(context.Background(), f) }()
	select {
	case err := <-result:
		return err
	case <-time.After(stuckAfter):
		n.stuckCalls.Add(1)
		go func() {
			<-result
			n.stuckCalls.Add(-1)
		}()
		return errStuck
	}
}

// takeStatus builds the answer to /status. If the event loop has stopped or is stuck, the node is not ready.
func (n *Node) takeStatus() (status, error) {
	fields := map[string]any{
		"name":            n.Name,
		"role":            n.Role,
		"ready":           false,
		"version":         version.Current.Version,
		"release":         genesis.LatestRelease,
		"pid":             os.Getpid(),
		"removedGateways": n.Net.RemovedInFile(),
		"genesis":         n.Net.Genesis.Hash(),
		"addresses":       n.Net.AddressDigest(),
	}
	n.resources.describe(fields)
	if n.Role == config.Sequencer {
		fields["gatewayNames"] = n.gatewayNames()
	}
	if n.identity != nil {
		fields["certificate"] = n.identity.Status()
	} else if n.Role == config.Oracle && !n.isOutsider() {
		fields["problem"] = "it runs without its certificate, so restarted members would wait for it in vain; " +
			"ship its keys, and restart it"
	}
	if c := n.publicCertificate(); c != nil && config.IsDueForRenewal(n.Node, c) {
		fields["httpsExpires"] = c.NotAfter
	}
	if n.Transport != nil {
		fields["peerVersions"] = n.Transport.Versions()
		fields["unlinked"] = n.Transport.Unlinked()
	}
	if n.Net.Locate(n.Name) != n.Node {
		fields["moved"] = true
	}
	if n.StoredSigner != nil {
		fields["storedSigner"] = n.StoredSigner.Address()
	}
	if !n.canLoadCertificates() {
		fields["badCertificates"] = true
	}
	if !n.Net.CanLoadAgain(n.Node) {
		fields["badSettings"] = true
	}
	var ready bool
	var extra map[string]any
	if n.Status != nil {
		err := n.callUnlessStuck(func() { ready, extra = n.Status() })
		if err == nil {
			fields["ready"] = ready
			maps.Copy(fields, extra)
		}
	}
	if disk.FoundDamage() {
		fields["ready"], fields["diskDamaged"] = false, true
	}
	if n.stall.isActive() {
		fields["stallInjected"] = true
	}
	text, err := json.Marshal(fields)
	return status{ready: fields["ready"] == true, text: append(text, '\n')}, err
}

// publicCertificate returns the certificate with which the node serves HTTPS, or nil.
func (n *Node) publicCertificate() *x509.Certificate {
	if n.publicTLS == nil {
		return nil
	}
	return n.publicTLS.Certificates[0].Leaf
}

// certificatesExpire returns when the first of the certificates ends that Keelhaul has made for the node.
func (n *Node) certificatesExpire() time.Time {
	first := n.identity.Status().Expires
	if c := n.publicCertificate(); c != nil && config.IsGenerated(n.Node, c) && c.NotAfter.Before(first) {
		return c.NotAfter
	}
	return first
}

// canLoadCertificates reports whether the files that claimPorts read would still let the node start.
func (n *Node) canLoadCertificates() bool {
	listed := n.Node
	for _, current := range n.Net.CurrentNodes() {
		if current.Name == n.Name {
			listed = current // network.toml may have turned HTTPS on or off since.
		}
	}
	_, err := n.Net.PublicTLS(listed)
	if err == nil && !n.isOutsider() {
		_, err = n.Net.Identity(n.Name)
	}
	return err == nil
}

// gatewayNames returns the names of the gateways that are connected, listed or removed.
func (n *Node) gatewayNames() []string {
	current := config.Topology{Nodes: n.Net.CurrentNodes()}
	names := slices.Concat(n.Transport.Gateways(), n.Net.Names(config.Gateway), current.Names(config.Gateway),
		n.Net.Removed())
	slices.Sort(names)
	return slices.Compact(names)
}
