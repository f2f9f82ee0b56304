// Package devnet runs a whole network on one Linux machine, each node a process, and injects faults into it.
// A network lives in one directory:
//
//	config/   data/NAME/   logs/NAME.log   cluster.json   control.sock   kept/NAME/   trash/
//
// The process that called Up owns the network. It holds a lock on the directory, is the parent of every node that
// Keelhaul starts, and alone writes cluster.json and knows which faults are in force. Other processes ask it for
// faults, and to add and remove gateways, through control.sock. A node is recognised by its command line, so one that a user restarted by hand is
// found too, and a process that inherited a dead node's pid is never signalled.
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

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Options describe a network. Only Dir is required.
type Options struct {
	Dir string
	// Port is the first of the network's ports. Zero keeps those of a resumed network, and is DefaultPort otherwise.
	Port                 int
	Gateways, Sequencers int
	// Binary is the keelhaul command; by default, the running program.
	Binary string
	// Genesis and Tuning change the defaults. A network is not resumed if Genesis would change its rules.
	Genesis func(*genesis.Genesis)
	Tuning  func(*config.Tuning)
	// Log is told of faults, and of nodes that die unasked.
	Log *slog.Logger
}

// A Node is an entry of cluster.json. PID is that of the last process that Keelhaul itself started.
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
	Config *config.Network // as it was at the start; CurrentNodes follows the gateways

	dir      string
	log      *slog.Logger
	lock     *os.File
	binary   string
	roster   atomic.Pointer[[]*member] // replaced under mu, and never changed in place
	scaling  sync.Mutex                // held while a gateway is added or removed
	children sync.WaitGroup            // one for each child that is not yet reaped
	chores   sync.WaitGroup            // the goroutines that run until Stop
	dismiss  context.CancelFunc
	stopOnce func() error

	mu         sync.Mutex // guards what follows, and the members
	serving    bool       // from when cluster.json is written until Stop begins
	lastLeader *member
}

// A member is a node, and what has been done to it.
type member struct {
	Node
	process process  // the last one seen; it may have ended
	faults  []*Fault // in force

	telling sync.Mutex // orders the posts to /fault, and guards told
	told    toldFault
}

// ConfigDir returns the configuration directory of the network in dir.
func ConfigDir(dir string) string { return filepath.Join(dir, "config") }

// DataDir returns where a node of the network in dir keeps its state.
func DataDir(dir, name string) string { return filepath.Join(dir, "data", name) }

// LogFile returns where a node of the network in dir logs.
func LogFile(dir, name string) string { return filepath.Join(dir, "logs", name+".log") }

// ClusterFile returns the file that lists the nodes of the network in dir. It exists only while they serve.
func ClusterFile(dir string) string { return filepath.Join(dir, "cluster.json") }

// Up makes or resumes the network in o.Dir, and returns once promises are served. The context bounds only the
// start: the network runs until Stop, or until this process dies.
func Up(ctx context.Context, o Options) (*Network, error) {
	n, err := open(o)
	if err != nil {
		return nil, err
	}
	var chores context.Context
	chores, n.dismiss = context.WithCancel(context.Background())
	n.stopOnce = sync.OnceValue(n.stop)
	if err := n.launch(ctx, chores); err != nil {
		return nil, errors.Join(err, n.Stop())
	}
	return n, nil
}

// open takes the directory and settles the configuration. If it fails, it has changed no file.
func open(o Options) (_ *Network, err error) {
	n := &Network{log: cmp.Or(o.Log, slog.New(slog.DiscardHandler))}
	if n.binary, err = findBinary(o.Binary); err != nil {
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
	n.endStrays()
	if n.Config, err = configure(ConfigDir(n.dir), o); err != nil {
		return nil, err
	}
	var members []*member
	for _, c := range n.Config.Nodes {
		members = append(members, n.newMember(c))
	}
	n.setMembers(members)
	return n, nil
}

func (n *Network) newMember(c config.Node) *member {
	data := DataDir(n.dir, c.Name)
	argv := append([]string{n.binary}, NodeArgs(c, n.Config.Dir, data)...)
	return &member{Node: Node{Name: c.Name, Role: c.Role, URL: c.URL(), DataDir: data, Argv: argv}}
}

func (n *Network) members() []*member { return *n.roster.Load() }

func (n *Network) setMembers(members []*member) { n.roster.Store(&members) }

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

// launch starts the nodes, and the owner's chores once they serve.
func (n *Network) launch(ctx, chores context.Context) error {
	// An owner that was killed leaves its cluster.json, which must not pass for this one's.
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
	n.chores.Go(func() { n.serveControl(chores, control) })
	n.chores.Go(func() { n.watch(chores) })
	n.chores.Go(func() { n.emptyTrash(chores) })

	n.mu.Lock()
	defer n.mu.Unlock()
	n.serving = true
	return n.publish()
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

// publish writes cluster.json in one step, so that a reader never sees half of it. The caller holds n.mu.
func (n *Network) publish() error {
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
