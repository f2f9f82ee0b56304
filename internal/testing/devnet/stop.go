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
	// exitLimit is how long a node gets to end, after SIGTERM and again after SIGKILL.
	exitLimit = 5 * time.Second
	// drainSlots covers a promise with the default maxBlocksAhead, made just before the stop.
	drainSlots = 4
)

// Stop ends every node, whoever started it, in an order that keeps the open promises if the nodes that are left
// can keep them. It may be called again, and then waits for the first call.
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
	n.dismiss()
	n.chores.Wait()
	for _, m := range n.members() {
		_ = n.tellFault(context.Background(), m) // a node that cannot be healed is about to end anyway
	}

	n.end(n.processesOf(config.Gateway))
	if served {
		n.drain()
	}
	// Settlement goes last, so that its record reaches at least as far as any oracle has judged.
	n.end(n.processesOf(config.Sequencer, config.ChainRole, config.Oracle))
	n.end(n.processesOf(config.Settlement))
	n.endStrays()
	n.children.Wait()
	return errors.Join(err, os.RemoveAll(n.keptDir("")), os.RemoveAll(n.trashDir()))
}

// drain waits until every promised block has sealed, or should have.
func (n *Network) drain() {
	limit := drainSlots * time.Duration(n.Config.Genesis.SlotMs) * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	quorum := len(n.of(config.Sequencer))/2 + 1
	for len(n.processesOf(config.Sequencer)) >= quorum {
		if leader, status := n.findLeader(ctx); leader != nil && status.Outstanding == 0 {
			return
		}
		if !sleep(ctx, pollEvery) {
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

// endStrays ends every process that has the command line of one of this network's nodes.
func (n *Network) endStrays() {
	n.end(findProcesses(func(args []string) bool {
		if len(args) < 5 || !slices.Contains(config.Roles, config.Role(args[0])) {
			return false
		}
		node := config.Node{Role: config.Role(args[0]), Name: args[4]}
		return slices.Equal(args, NodeArgs(node, ConfigDir(n.dir), DataDir(n.dir, node.Name)))
	}))
}

// end asks processes to end, and kills those that do not.
func (n *Network) end(processes []process) {
	for _, p := range processes {
		p.signal(syscall.SIGTERM)
		p.signal(syscall.SIGCONT)
	}
	deadline := time.Now().Add(exitLimit)
	for _, p := range processes {
		if !p.await(deadline) {
			n.log.Warn("killing a node that did not end in time", "pid", p.pid)
			p.signal(syscall.SIGKILL)
			p.await(time.Now().Add(exitLimit))
		}
	}
}
