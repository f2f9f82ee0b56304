package devnet

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const (
	// exitTimeout is how long a node has to exit, after SIGTERM and again after SIGKILL.
	exitTimeout = 5 * time.Second
	// gatewayExitTimeout is longer, because a gateway first answers the calls that it has started, for up to 12 s.
	gatewayExitTimeout = 15 * time.Second
	// drainSlots is how many slots drain waits at most. That covers a promise with the default maxBlocksAhead that was
	// made just before the stop.
	drainSlots = 4
)

// Stop ends every node, whoever started it. It stops them in an order that lets the open promises be honored, if the
// running nodes are able to honor them. A second call waits for the first.
func (n *Network) Stop() error { return n.stopOnce() }

func (n *Network) stop() error {
	defer n.lock.Close()
	n.mu.Lock()
	served := n.serving
	n.serving = false
	for _, m := range n.members() {
		m.faults = nil
		m.locate().signal(syscall.SIGCONT)
	}
	n.mu.Unlock()
	err := os.RemoveAll(ClusterFile(n.dir))
	n.stopBackground()
	n.background.Wait()
	for _, m := range n.members() {
		_ = n.postFault(context.Background(), m) // a node that cannot be healed is about to end anyway
	}

	n.terminateGateways(n.processesOf(config.Gateway))
	if served {
		n.drain()
	}
	// Settlement goes last, so that its record reaches at least as far as any oracle has judged.
	n.terminate(n.processesOf(config.Sequencer, config.ChainRole, config.Oracle))
	n.terminate(n.processesOf(config.Settlement, Engine))
	n.terminateLeftovers()
	n.children.Wait()
	return errors.Join(err, os.RemoveAll(n.keptDir("")), os.RemoveAll(n.trashDir()))
}

// drain waits until every promised block has sealed, or should have.
func (n *Network) drain() {
	limit := drainSlots * time.Duration(max(n.Config.Genesis.SlotMs, n.Config.Current().LongestSlot())) * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	quorum := len(n.of(config.Sequencer))/2 + 1
	for len(n.processesOf(config.Sequencer)) >= quorum {
		if leader, status := n.findLeader(ctx); leader != nil && status.Outstanding == 0 {
			return
		}
		if !sleep(ctx, pollInterval) {
			n.log.Warn("stopping with promises that may be open; they are judged when the network resumes")
			return
		}
	}
}

func (n *Network) processesOf(roles ...config.Role) (running []process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.of(roles...) {
		if p := m.locate(); p.alive() {
			running = append(running, p)
		}
	}
	return running
}

// terminateLeftovers ends every process that has the command line of one of this network's nodes.
func (n *Network) terminateLeftovers() {
	n.terminateGateways(n.findLeftovers(config.Gateway))
	n.terminate(n.findLeftovers(config.Roles...))
}

func (n *Network) findLeftovers(roles ...config.Role) []process {
	return findProcesses(func(args []string) bool {
		if len(args) < 5 || !slices.Contains(roles, config.Role(args[0])) {
			return false
		}
		node := config.Node{Role: config.Role(args[0]), Name: args[4]}
		return slices.Equal(args, NodeArgs(node, ConfigDir(n.dir), DataDir(n.dir, node.Name)))
	})
}

func (n *Network) terminate(processes []process) { n.terminateWithin(exitTimeout, processes) }

func (n *Network) terminateGateways(processes []process) {
	n.terminateWithin(gatewayExitTimeout, processes)
}

// terminateWithin sends SIGTERM to the processes, and kills those that do not exit in time.
func (n *Network) terminateWithin(timeout time.Duration, processes []process) {
	for _, p := range processes {
		p.signal(syscall.SIGTERM)
		p.signal(syscall.SIGCONT)
	}
	deadline := time.Now().Add(timeout)
	for _, p := range processes {
		if !p.await(deadline) {
			n.log.Warn("killing a node that did not end in time", "pid", p.pid)
			p.signal(syscall.SIGKILL)
			p.await(time.Now().Add(exitTimeout))
		}
	}
}
