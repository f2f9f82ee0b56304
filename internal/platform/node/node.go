// Package node is the shell that every process shares: its configuration, ports and data directory, the HTTP
// endpoints for operators, and one event loop. A role is an Actor on that loop, so its state needs no locks and
// a simulation can drive it without any of this.
package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// A Node is one running process. A role sets its fields and adds its handlers before Run.
type Node struct {
	config.Node
	Net       *config.Network
	DataDir   string
	Logger    *slog.Logger
	Mux       *http.ServeMux
	Metrics   promauto.Factory
	Transport *transport.Transport // nil on an oracle

	// Status runs on the loop. It says whether the node has caught up, and what it adds to /status.
	Status func() (ready bool, extra map[string]any)
	// Prepare, if set, may change a peer's messages on their way to the loop. It is for work that needs no state, such as
	// checking signatures, and runs on the goroutine that reads that peer.
	Prepare func(messages []any) []any
	// Leaving runs on the loop at each tick, once the node has been asked to stop. The node stops when it
	// returns true, or after a few seconds.
	Leaving func(now time.Time) (done bool)

	lock         *os.File
	public, peer net.Listener
	server       *http.Server
	publicTLS    *tls.Config // nil for plain HTTP
	readings     []func()
	eventLoop
	hasFailed atomic.Bool
	visits    chan func()
	failed    chan error
	stopped   chan struct{}
	stall     stallFault
}

// AnyRole lets Open take the role from the configuration.
const AnyRole config.Role = "node"

// Open claims the ports and the data directory of the node name.
func Open(configDir, name, dataDir string, role config.Role) (_ *Node, err error) {
	network, err := config.Load(configDir)
	if err != nil {
		return nil, err
	}
	self, ok := network.Node(name)
	if role == AnyRole {
		if role = self.Role; !ok {
			return nil, fmt.Errorf("%s has no node named %q; use one of its names", config.TopologyFile, name)
		}
	}
	if !ok || self.Role != role {
		return nil, fmt.Errorf("%s has no %s named %q; use one of %v", config.TopologyFile, role, name, network.Names(role))
	}
	registry := prometheus.NewRegistry()
	n := &Node{
		Node: self, Net: network, DataDir: dataDir, Mux: http.NewServeMux(), Metrics: promauto.With(registry),
		Logger:    slog.New(slog.NewTextHandler(stderr(), nil)).With("node", name),
		eventLoop: eventLoop{events: make(chan event, eventQueue), roused: make(chan struct{}, 1)},
		visits:    make(chan func(), visitsPerEvent),
		failed:    make(chan error, 1), stopped: make(chan struct{}),
	}
	n.server = &http.Server{Handler: n.Mux, ErrorLog: slog.NewLogLogger(httpLog{n.Logger.Handler()}, slog.LevelError)}
	defer func() {
		if err != nil {
			n.release()
		}
	}()
	if err = n.claimPorts(); err != nil {
		return nil, err
	}
	n.usePasses()
	if dataDir != "" {
		if err = n.claimDataDir(); err != nil {
			return nil, err
		}
	}
	n.routeOperations(registry)
	return n, nil
}

func (n *Node) claimPorts() (err error) {
	if n.publicTLS, err = n.Net.PublicTLS(n.Node); err != nil {
		return err
	}
	if n.public, err = listen(n.HTTP); err != nil || n.Role == config.Oracle {
		return err
	}
	if n.Role.HasPeerPort() {
		if n.peer, err = listen(n.Peer); err != nil {
			return err
		}
	}
	n.Transport, err = transport.New(n.Net, n.Name, n.Logger)
	return err
}

// listen binds a loopback address as it is, and any other on all interfaces: the name by which others reach a
// machine need not be one of its own addresses.
func listen(address string) (net.Listener, error) {
	host, port, _ := net.SplitHostPort(address)
	if ip := net.ParseIP(host); host != "localhost" && (ip == nil || !ip.IsLoopback()) {
		host = ""
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("port %s is in use; stop what holds it, or change this node's address in %s", port, config.TopologyFile)
	}
	return listener, err
}

// claimDataDir keeps a second process, and another network, out of the directory.
func (n *Node) claimDataDir() (err error) {
	if err := disk.MakeDir(disk.OS, n.DataDir); err != nil {
		return err
	}
	if n.lock, err = os.Open(n.DataDir); err != nil {
		return err
	}
	if syscall.Flock(int(n.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return fmt.Errorf("another process uses %s; stop it, or give this node a directory of its own", n.DataDir)
	}
	// The owner is a file's name, because damage to a disk changes contents.
	owner := filepath.Join(n.DataDir, fmt.Sprintf("%s-%x.owner", n.Role, n.Net.Genesis.Hash().Bytes()[:8]))
	found, err := disk.List(n.DataDir, ".owner")
	if err != nil {
		return err
	}
	if len(found) > 0 && found[0] != owner {
		return fmt.Errorf("%s holds the data of another role or another genesis; restore genesis.json, or use an empty directory", n.DataDir)
	}
	return os.WriteFile(owner, nil, 0o644)
}

func (n *Node) release() {
	if n.Transport != nil {
		n.Transport.Close()
	}
	for _, listener := range []net.Listener{n.public, n.peer} {
		if listener != nil {
			listener.Close()
		}
	}
	n.lock.Close()
}
