package node

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/process"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// routeTesting adds the endpoints that only a test network has.
func (n *Node) routeTesting() {
	for pattern, handler := range map[string]http.HandlerFunc{
		"POST /fault":              n.injectFault,
		"GET /debug/pprof/":        withoutTurns(pprof.Index),
		"GET /debug/pprof/profile": withoutTurns(pprof.Profile),
		"GET /debug/pprof/trace":   withoutTurns(pprof.Trace),
	} {
		n.Mux.Handle(pattern, n.refuseWebPages(handler))
	}
}

// refuseWebPages keeps a web page in a developer's browser from reaching next. Tools on any machine get through.
// http.CrossOriginProtection is not enough, because it allows every GET, and a GET starts a profile.
func (n *Node) refuseWebPages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		site := r.Header.Get("Sec-Fetch-Site")
		sentByPage := r.Header.Get("Origin") != "" || site == "cross-site" || site == "same-site"
		if sentByPage || !n.isOwnHost(r.Host) {
			const advice = "use a tool such as curl, and address this node by IP address or as network.toml does"
			http.Error(w, "web pages may not use the testing endpoints; "+advice, http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// isOwnHost reports whether a request's Host header is an IP address, localhost or the node's configured name. The
// check defeats DNS rebinding, in which a site points its own name at this node. The browser then sees a single origin,
// and only the Host header reveals the site.
func (n *Node) isOwnHost(header string) bool {
	host := (&url.URL{Host: header}).Hostname()
	configured, _, _ := net.SplitHostPort(n.HTTP)
	return net.ParseIP(host) != nil || host == "localhost" || strings.EqualFold(host, configured)
}

// A Fault is the body of a POST to /fault, which replaces the current fault. The zero value means no fault.
type Fault struct {
	transport.Fault
	// Stall makes every write and fsync to the disk block.
	Stall bool `json:"stall"`
	// Kill makes the node send itself SIGKILL, once it has answered.
	Kill bool `json:"kill,omitzero"`
	// SyncMs makes every fsync take that many milliseconds longer.
	SyncMs int `json:"syncMs,omitzero"`
	// PowerCut makes the node lose its unsynced writes and send itself SIGKILL, PowerCutNotice later. It cannot be undone.
	PowerCut bool `json:"powerCut,omitzero"`
}

// PowerCutNotice is for how long a node remembers its writes before a power cut. Older ones count as written back.
const PowerCutNotice = 500 * time.Millisecond

// cutPower ends the process as a power cut would.
func (n *Node) cutPower(cut *disk.PowerCut) {
	if n.Transport != nil {
		n.Transport.Inject(transport.Fault{Block: config.Roles})
	}
	lost, err := cut.Strike()
	// The log's queue would not be written in time.
	slog.New(slog.NewTextHandler(os.Stderr, nil)).Warn("power cut", "node", n.Name, "lostWrites", lost, "error", err)
	_ = syscall.Kill(syscall.Getpid(), syscall.SIGKILL)
}

// A stallFault starts and ends the stalls of this process's disk.
type stallFault struct {
	// lifetime is a context whose end also ends any stall.
	lifetime context.Context

	mu sync.Mutex
	// end ends the current stall. It is nil between stalls.
	end context.CancelFunc
}

func (s *stallFault) set(stalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case stalled && s.end == nil:
		var stall context.Context
		stall, s.end = context.WithCancel(s.lifetime)
		disk.Stall(stall)
	case !stalled && s.end != nil:
		s.end()
		s.end = nil
	}
}

func (s *stallFault) isActive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end != nil
}

func (n *Node) injectFault(w http.ResponseWriter, r *http.Request) {
	shown := r.URL.Query().Get(config.FaultKeyParameter)
	if key := n.Net.FaultKey; key != "" && subtle.ConstantTimeCompare([]byte(shown), []byte(key)) == 0 {
		http.Error(w, "add ?"+config.FaultKeyParameter+"= with that setting of "+config.TopologyFile, http.StatusForbidden)
		return
	}
	var fault Fault
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 64<<10))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fault); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if fault.Kill && process.Current == nil { // Simulated nodes share one real process.
		w.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(w).Flush() // The fault stands even if its sender has left.
		_ = syscall.Kill(syscall.Getpid(), syscall.SIGKILL)
	}
	if fault.PowerCut && process.Current == nil {
		n.powerCut.Do(func() {
			cut := disk.ExpectPowerCut()
			time.AfterFunc(PowerCutNotice, func() { n.cutPower(cut) })
		})
	}
	n.Logger.Warn("fault injected", "block", fault.Block, "delay", fault.Delay, "ms", fault.Ms, "stall", fault.Stall,
		"syncMs", fault.SyncMs, "paths", len(fault.Paths), "powerCut", fault.PowerCut)
	disk.SlowSyncs(time.Duration(fault.SyncMs) * time.Millisecond)
	n.stall.set(fault.Stall)
	if n.Transport != nil { // An oracle has no peers to be cut off from.
		n.Transport.Inject(fault.Fault)
	}
}

// withoutTurns runs a handler outside fair scheduling. It is for the profiler's handlers, which would otherwise hold a
// turn while they sleep and record.
func withoutTurns(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		fairqueue.Of(r.Context()).End()
		handler(w, r)
	}
}
