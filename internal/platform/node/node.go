// Package node is the shell that every Keelhaul process shares: its configuration, ports and data directory, the HTTP
// endpoints for operators, and one event loop. A role is an Actor on that loop, so the role's state needs no locks, and
// a simulation can drive the role without this package.
//
// Invariants:
//   - The actor's methods, and all functions posted to the loop, run one at a time, though not always on the same
//     goroutine.
//   - Events from one goroutine are handled in order, and each burst of events is followed by Actor.Flush.
//   - No new burst of events starts after Fail, or after Run has returned.
//   - Unauthenticated clients can cost the loop only a fixed amount of time, and logging never waits for the disk.
//
// node.go opens a node, and loop.go runs it; start with those two. public.go bounds the work that clients cause on the
// loop. http.go and metrics.go serve operators, and testing.go serves fault injection and profiles on test networks.
// listen.go binds the ports, and log.go is the log's queue. runtime.go and signatures.go apply settings that hold for the whole process.
package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// A Node is one running process. A role sets its fields and adds its handlers before Run.
type Node struct {
	config.Node
	// Net is the configuration of the whole network.
	Net     *config.Network
	DataDir string
	// DataState says what Open found in DataDir.
	DataState manifest.State
	// Waived names the witnesses that a member does without, until it first has a leader.
	Waived []string
	// AnchorDir is where a member or a sequencer keeps its anchor, outside DataDir. See the package anchor.
	AnchorDir string
	Logger    *slog.Logger
	// Mux routes the requests of the node's public HTTP port.
	Mux     *http.ServeMux
	Metrics promauto.Factory
	// resources is set at a gateway, before it serves HTTP.
	resources clientResources
	// Transport is nil on an oracle, which has no peers.
	Transport *transport.Transport

	// Status reports whether the node has caught up, and returns the role's own fields for /status. It runs on the
	// event loop.
	Status func() (ready bool, extra map[string]any)
	// StoredSigner is set by a sequencer. It reads a file, so /status asks it off the event loop.
	StoredSigner *config.StoredSigner
	// Prepare is optional, and may change a peer's messages before they reach the event loop. It is for work that needs
	// no state, such as checking signatures, and runs on the goroutine that reads from that peer.
	Prepare func(from string, messages []any) []any
	// Leaving is optional, and lets the role hand over its work. Once the node has been asked to stop, Leaving runs on
	// the event loop at each tick. The node stops when Leaving returns true, or after shutdownTimeout.
	Leaving func(now time.Time) (done bool)

	// lock is the data directory, held open with an exclusive flock.
	lock         io.Closer
	public, peer net.Listener
	server       *http.Server
	// identity is nil on an oracle that has no certificate.
	identity *config.Identity
	// publicTLS is nil if the public port speaks plain HTTP.
	publicTLS *tls.Config
	// readings has a function for each Reading, which samples its value on the event loop.
	readings []func()
	// latencies holds the histograms of Latency, by name.
	latencies sync.Map
	eventLoop
	hasFailed atomic.Bool
	// mayLackChains is set until a gateway has learned the list of chains.
	mayLackChains atomic.Bool
	// stuckCalls counts the calls that callUnlessStuck has given up on, and that the event loop has not run yet.
	stuckCalls atomic.Int32
	// publicCalls holds the functions of PublicCall until they run.
	publicCalls chan func()
	// failed carries the first error given to Fail.
	failed chan error
	// stopped is closed when Run returns.
	stopped chan struct{}
	stall   stallFault
	// powerCut begins the one power cut that a test may inject.
	powerCut sync.Once
}

// AnyRole lets Open take the role from the configuration.
const AnyRole config.Role = "node"

// Open loads the configuration, and claims the ports and the data directory of the named node. The node must have the
// given role. An empty dataDir means that the node keeps no data.
func Open(configDir, name, dataDir string, role config.Role) (*Node, error) {
	network, err := config.Load(configDir)
	if err != nil {
		return nil, err
	}
	return OpenIn(network, name, dataDir, role)
}

// OpenIn is Open for a configuration that is in memory.
func OpenIn(network *config.Network, name, dataDir string, role config.Role) (_ *Node, err error) {
	self, ok := network.Node(name)
	if role == AnyRole {
		role = self.Role
		if !ok {
			return nil, fmt.Errorf("%s has no node named %q; use one of its names", config.TopologyFile, name)
		}
	}
	if !ok || self.Role != role {
		return nil, fmt.Errorf("%s has no %s named %q; use one of %v",
			config.TopologyFile, role, name, network.Names(role))
	}
	if err := network.CheckHost(self); err != nil {
		return nil, err
	}
	registry := prometheus.NewRegistry()
	n := &Node{
		Node: self, Net: network, DataDir: dataDir, Mux: http.NewServeMux(), Metrics: promauto.With(registry),
		Logger:      slog.New(slog.NewTextHandler(stderr(), nil)).With("node", name),
		eventLoop:   eventLoop{events: make(chan event, eventQueueLength), wakeUp: make(chan struct{}, 1)},
		publicCalls: make(chan func(), publicCallsPerEvent),
		failed:      make(chan error, 1),
		stopped:     make(chan struct{}),
	}
	n.mayLackChains.Store(role == config.Gateway)
	n.server = &http.Server{
		Handler:  n.refusingPlain(n.refusingMisdirected(n.Mux)),
		ErrorLog: slog.NewLogLogger(httpLog{n.Logger.Handler()}, slog.LevelError),
	}
	defer func() {
		if err != nil {
			n.closePorts()
			n.Close()
		}
	}()
	if err = n.claimPorts(); err != nil {
		return nil, err
	}
	if err = n.loadIdentity(); err != nil {
		return nil, err
	}
	if dataDir != "" {
		if err = n.claimDataDir(); err != nil {
			return nil, err
		}
	}
	n.routeOperations(registry)
	return n, nil
}

// claimPorts opens the listeners, and creates the Transport of every role but the oracle.
func (n *Node) claimPorts() (err error) {
	n.publicTLS, err = n.Net.PublicTLS(n.Node)
	if err != nil {
		return err
	}
	n.public, err = n.listen(n.HTTP)
	if err != nil || n.Role == config.Oracle {
		return err
	}
	if n.Role.HasPeerPort() {
		if n.peer, err = n.listen(n.Peer); err != nil {
			return err
		}
	}
	n.Transport, err = transport.New(n.Net, n.Name, n.Logger)
	return err
}

// claimDataDir locks the data directory against a second process, and checks its manifest.
func (n *Node) claimDataDir() (err error) {
	if err := disk.MakeDir(disk.OS, n.DataDir); err != nil {
		return err
	}
	if n.lock, err = disk.TryLockDir(n.DataDir); errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("another process uses %s; stop it, or give this node a directory of its own", n.DataDir)
	} else if err != nil {
		return err
	}
	owner := manifest.Of(n.Net, n.Node)
	n.DataState, err = owner.Check(disk.OS, n.DataDir)
	if err != nil || n.DataState == manifest.Marked {
		return err
	}
	return owner.Write(disk.OS, n.DataDir)
}

// migrateMarks gives a marked data directory its manifest. It is called only once the role has accepted the data, so
// that a directory which is too old is refused unharmed.
func (n *Node) migrateMarks() error {
	if n.DataState != manifest.Marked {
		return nil
	}
	return manifest.Of(n.Net, n.Node).Write(disk.OS, n.DataDir)
}

// Close unlocks the data directory. A role writes and closes its files after Run has returned, so only a caller that knows it
// to have ended may call Close. A command leaves that to the end of its process.
func (n *Node) Close() {
	if n.lock != nil {
		n.lock.Close()
	}
}

// closePorts also works on a node that is only partly open.
func (n *Node) closePorts() {
	if n.Transport != nil {
		n.Transport.Close()
	}
	for _, listener := range []net.Listener{n.public, n.peer} {
		if listener != nil {
			listener.Close()
		}
	}
}
