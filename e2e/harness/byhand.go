package harness

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// HandStarted is a network whose nodes a test starts one by one, as an operator would.
type HandStarted struct {
	// Dir is laid out as the directory of a local network.
	Dir string
	// Binary runs the operator's commands, and the nodes that start from now on.
	Binary string

	t       *testing.T
	running map[string]*exec.Cmd
}

// ByHand returns the network in dir, and starts nothing.
func ByHand(t *testing.T, dir string) *HandStarted {
	return &HandStarted{Dir: dir, Binary: Binary, t: t, running: map[string]*exec.Cmd{}}
}

// MoveTo goes on with the network in another directory, such as a successor's. Its logs are checked too.
func (n *HandStarted) MoveTo(dir string) {
	n.Dir = dir
	n.t.Cleanup(func() { checkLogs(n.t, dir) })
}

// Config reads the present configuration.
func (n *HandStarted) Config() *config.Network {
	network, err := config.Load(devnet.ConfigDir(n.Dir))
	Must(n.t, err)
	return network
}

// Start starts each node that does not run, and each geth of a founding chain. It waits until all are ready.
func (n *HandStarted) Start() {
	n.t.Helper()
	n.StartWithout()
	n.Run("status --wait", Timeout.String())
}

// StartWithout is Start for all nodes but some, and waits for nothing.
func (n *HandStarted) StartWithout(absent ...string) {
	n.t.Helper()
	network := n.Config()
	for _, node := range network.Nodes {
		if slices.Contains(absent, node.Name) {
			continue
		}
		args := devnet.NodeArgs(node, network.Dir, devnet.DataDir(n.Dir, node.Name))
		if devnet.HasEngine(network.Genesis, node) {
			name := devnet.EngineName(node.Name)
			engine, flags := devnet.EngineArgs(node, network.Dir, devnet.DataDir(n.Dir, name), devnet.EngineAddress(node))
			n.start(name, engine)
			args = append(args, flags...)
		}
		n.start(node.Name, args)
	}
}

func (n *HandStarted) start(name string, args []string) {
	if n.running[name] != nil {
		return
	}
	path := devnet.LogFile(n.Dir, name)
	Must(n.t, os.MkdirAll(filepath.Dir(path), 0o755))
	log, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	Must(n.t, err)
	cmd := Command(n.t, append([]string{n.Binary}, args...)...)
	cmd.Stdout, cmd.Stderr, n.running[name] = log, log, cmd
	Must(n.t, errors.Join(cmd.Start(), log.Close()))
}

// Stop stops processes in turn, each of which must end without an error.
func (n *HandStarted) Stop(names ...string) {
	n.t.Helper()
	for _, name := range names {
		if err := errors.Join(n.running[name].Process.Signal(syscall.SIGTERM), n.running[name].Wait()); err != nil {
			n.t.Fatalf("stopping %s: %v", name, err)
		}
		delete(n.running, name)
	}
}

// Kill ends processes at once, as a power cut would.
func (n *HandStarted) Kill(names ...string) {
	n.t.Helper()
	n.Signal(syscall.SIGKILL, names...)
	for _, name := range names {
		if err := n.running[name].Wait(); n.running[name].ProcessState.Exited() {
			n.t.Fatalf("%s had ended by itself: %v", name, err)
		}
		delete(n.running, name)
	}
}

// Signal sends a signal to processes.
func (n *HandStarted) Signal(signal syscall.Signal, names ...string) {
	n.t.Helper()
	for _, name := range names {
		Must(n.t, n.running[name].Process.Signal(signal))
	}
}

// Running returns the names of the processes, in the order of network.toml. A geth follows its node.
func (n *HandStarted) Running() (names []string) {
	for _, node := range n.Config().Nodes {
		for _, name := range []string{node.Name, devnet.EngineName(node.Name)} {
			if n.running[name] != nil {
				names = append(names, name)
			}
		}
	}
	return names
}

// Args returns the arguments of an operator's command. It splits the words at spaces.
func (n *HandStarted) Args(words ...string) []string {
	return append(strings.Fields(strings.Join(words, " ")), "--config", devnet.ConfigDir(n.Dir))
}

// Run runs an operator's command, which must succeed, and returns its standard output.
func (n *HandStarted) Run(words ...string) string {
	n.t.Helper()
	return Succeeds(n.t, n.Binary, n.Args(words...)...)
}
