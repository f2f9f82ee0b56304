// Package devnet runs a whole network on one Linux machine, with one process for each node, and injects faults into it.
// A network lives in one directory, which holds config/, data/NAME/, logs/NAME.log, cluster.json, control.sock,
// kept/NAME/ and trash/.
//
// The process that called Up owns the network. The owner holds a lock on the directory, and is the parent of every node
// that Keelhaul starts. Only the owner writes cluster.json and knows which faults are in force. Other processes send it
// requests through control.sock, to inject faults and to add and remove gateways.
//
// A node is recognised by its command line. So a node that a user restarted by hand is found too, and a process that
// got a dead node's pid is never signalled.
//
// devnet.go, configure.go and layout.go start a network, stop.go stops it, and gateways.go adds and removes gateways.
// fault.go, targets.go, postfault.go and disks.go inject faults. process.go, status.go and leader.go track the nodes.
// control.go serves control.sock, and dashboard.go and swap.go implement the dashboard's buttons.
package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Options describe a network. Only Dir is required.
type Options struct {
	Dir string
	// Port is the first of the network's ports. Zero keeps the ports of a resumed network, and means DefaultPort for a
	// new one.
	Port int
	// Gateways and Sequencers are the numbers of nodes in those roles. Zero means 2 and 3 for a new network.
	Gateways, Sequencers int
	// Standbys gives each chain of a new network a standby.
	Standbys bool
	// Zones spreads the nodes of a new network over three zones, each on a loopback address of its own.
	Zones bool
	// EVM names the chains that run on geth, which must lie beside Binary.
	EVM []string
	// Binary is the keelhaul command; by default, the running program.
	Binary string
	// Genesis and Tuning change the defaults. A network is not resumed if Genesis would change its rules.
	Genesis func(*genesis.Genesis)
	Tuning  func(*config.Tuning)
	// Log receives messages about faults, and about nodes that exit unexpectedly.
	Log *slog.Logger
}

// A Node is an element of the list in cluster.json. PID is that of the last process that Keelhaul itself started.
type Node struct {
	Name    string      `json:"name"`
	Role    config.Role `json:"role"`
	PID     int         `json:"pid"`
	URL     string      `json:"url"`
	DataDir string      `json:"dataDir"`
	Argv    []string    `json:"argv"`
}

// A Cluster is the content of cluster.json.
type Cluster struct {
	Nodes []Node `json:"nodes"`
}

// A Network is a running network, as its owner sees it. Its methods may be called concurrently.
type Network struct {
	// Config is the configuration as it was at the start. Config.CurrentNodes also reflects the gateways that were
	// added or removed since.
	Config *config.Network

	dir            string
	log            *slog.Logger
	lock           *os.File
	binary         string
	memberList     atomic.Pointer[[]*member] // replaced under mu, and never changed in place
	scaling        sync.Mutex                // held while a gateway is added or removed
	children       sync.WaitGroup            // one for each child that is not yet reaped
	background     sync.WaitGroup            // the goroutines that run until Stop
	stopBackground context.CancelFunc
	stopOnce       func() error

	mu         sync.Mutex // guards the fields below, and the members' fields
	serving    bool       // from when cluster.json is written until Stop begins
	lastLeader *member
}

// A member is a node of the network, with its process and its faults.
type member struct {
	Node
	process process  // the last process seen; it may have ended
	faults  []*Fault // the faults in force

	postMu sync.Mutex // orders the posts to /fault, and guards posted
	posted postedFault
}

// ConfigDir returns the configuration directory of the network in dir.
func ConfigDir(dir string) string { return filepath.Join(dir, "config") }

// DataDir returns where a node of the network in dir keeps its state.
func DataDir(dir, name string) string { return filepath.Join(dir, "data", name) }

// LogFile returns where a node of the network in dir logs.
func LogFile(dir, name string) string { return filepath.Join(dir, "logs", name+".log") }

// ClusterFile returns the file that lists the nodes of the network in dir. It exists only while they serve.
func ClusterFile(dir string) string { return filepath.Join(dir, "cluster.json") }

// Up creates or resumes the network in o.Dir, and returns once promises are served. The context bounds only the start:
// the network runs until Stop, or until this process dies.
func Up(ctx context.Context, o Options) (*Network, error) {
	n, err := open(o)
	if err != nil {
		return nil, err
	}
	var background context.Context
	background, n.stopBackground = context.WithCancel(context.Background())
	n.stopOnce = sync.OnceValue(n.stop)
	if err := n.launch(ctx, background); err != nil {
		return nil, errors.Join(err, n.Stop())
	}
	return n, nil
}

// open locks the directory, and creates or updates the configuration. If it fails, it has changed no file.
func open(o Options) (_ *Network, err error) {
	n := &Network{log: cmp.Or(o.Log, slog.New(slog.DiscardHandler))}
	if n.binary, err = findBinary(o.Binary); err != nil {
		return nil, err
	}
	if _, err := geth.Find(n.binary); err != nil && len(o.EVM) > 0 {
		return nil, err
	}
	if n.dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if _, err := os.Stat(n.dir); errors.Is(err, fs.ErrNotExist) {
		defer os.Remove(n.dir) // succeeds only if it is still empty
	}
	if n.lock, err = lockDir(n.dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			n.lock.Close()
		}
	}()
	if err := n.checkScratch(); err != nil {
		return nil, err
	}
	n.terminateLeftovers()
	if n.Config, err = configure(ConfigDir(n.dir), o); err != nil {
		return nil, err
	}
	var members []*member
	for _, c := range n.Config.Nodes {
		members = append(members, n.newMembers(n.Config.Current(), c)...)
	}
	n.setMembers(members)
	return n, nil
}

func (n *Network) newMember(c config.Node) *member {
	data := DataDir(n.dir, c.Name)
	argv := append([]string{n.binary}, NodeArgs(c, n.Config.Dir, data)...)
	return &member{Node: Node{Name: c.Name, Role: c.Role, URL: c.URL(), DataDir: data, Argv: argv}}
}

func (n *Network) members() []*member { return *n.memberList.Load() }

func (n *Network) setMembers(members []*member) { n.memberList.Store(&members) }

func findBinary(path string) (string, error) {
	if path == "" {
		return os.Executable()
	}
	return filepath.Abs(path)
}

func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("a network is already running in %s; stop it, or choose another --dir (%w)", dir, err)
	}
	return f, nil
}

// launch starts the nodes. Once they serve, it starts the owner's background goroutines and writes cluster.json.
func (n *Network) launch(ctx, background context.Context) error {
	// An owner that was killed leaves its cluster.json behind, which must not be mistaken for this owner's.
	if err := errors.Join(os.RemoveAll(ClusterFile(n.dir)), n.KeepDisks()); err != nil {
		return err
	}
	for _, m := range n.members() {
		n.mu.Lock()
		err := n.start(m)
		n.mu.Unlock()
		if err != nil {
			return err
		}
	}
	if err := n.awaitService(ctx); err != nil {
		return err
	}
	control, err := n.listen()
	if err != nil {
		return err
	}
	n.background.Go(func() { n.serveControl(background, control) })
	n.background.Go(func() { n.monitor(background) })
	n.background.Go(func() { n.emptyTrash(background) })

	n.mu.Lock()
	defer n.mu.Unlock()
	n.serving = true
	return n.writeClusterFile()
}

// Nodes returns what cluster.json holds now.
func (n *Network) Nodes() []Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cluster().Nodes
}

func (n *Network) cluster() (c Cluster) {
	for _, m := range n.members() {
		c.Nodes = append(c.Nodes, m.Node)
	}
	return c
}

// writeClusterFile replaces cluster.json atomically, so that a reader never sees half of it. The caller holds n.mu.
func (n *Network) writeClusterFile() error {
	text, _ := json.MarshalIndent(n.cluster(), "", "  ") // has no field that can fail
	path := ClusterFile(n.dir)
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// of returns the members that have one of the roles.
func (n *Network) of(roles ...config.Role) []*member {
	return slices.DeleteFunc(slices.Clone(n.members()), func(m *member) bool { return !slices.Contains(roles, m.Role) })
}
