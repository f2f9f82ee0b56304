package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// joinTimeout is how long a new node has to answer, and a new gateway to find the leader.
const joinTimeout = time.Minute

var errStopping = errors.New("the network is stopping")

// StartNode starts a node that has been added to network.toml, unless it runs already. It returns once the node answers
// or, for a gateway, once it follows the leader.
func (n *Network) StartNode(ctx context.Context, name string) (Node, error) {
	n.scaling.Lock()
	defer n.scaling.Unlock()
	current, err := config.Load(n.Config.Dir)
	if err != nil {
		return Node{}, err
	}
	entry, isListed := current.Node(name)
	if !isListed {
		return Node{}, fmt.Errorf("%s has no node named %q", config.TopologyFile, name)
	}
	if err := os.MkdirAll(n.keptDir(name), 0o700); err != nil { // A rewind goes back to an empty disk.
		return Node{}, err
	}
	var node Node
	var started process
	for _, m := range n.newMembers(current.Current(), entry) {
		if node, started, err = n.addMember(m); err != nil {
			return Node{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		if status, err := node.Status(ctx); err == nil && (status.Ready || node.Role != config.Gateway) {
			n.log.Info("node added", "node", name, "url", node.URL)
			return node, nil
		}
		if !started.alive() {
			return node, fmt.Errorf("%s was added, but ended as it started: %s", name, logTail(LogFile(n.dir, name)))
		}
		if !sleep(ctx, pollInterval) {
			return node, fmt.Errorf("%s was added and runs, but reaches no leader; see keelhaul status", name)
		}
	}
}

// addMember adds a member to cluster.json and starts it, as far as that has not been done.
func (n *Network) addMember(m *member) (Node, process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.serving {
		return Node{}, process{}, errStopping
	}
	members := n.members()
	if i := n.indexOf(m.Name); i >= 0 {
		m = members[i]
	} else {
		place := len(members)
		if peers := n.of(m.Role); len(peers) > 0 {
			place = slices.Index(members, peers[len(peers)-1]) + 1
		}
		n.setMembers(slices.Insert(slices.Clone(members), place, m))
	}
	var err error
	if !m.locate().alive() {
		err = errors.Join(n.start(m), n.writeClusterFile())
	}
	return m.Node, m.process, err
}

func (n *Network) indexOf(name string) int {
	return slices.IndexFunc(n.members(), func(m *member) bool { return m.Name == name })
}

// StopNode stops a node for good, and removes it from cluster.json, if it is there. Call it before config.RemoveNode
// revokes the node's certificate, so that the node can finish what it has accepted.
func (n *Network) StopNode(name string) error {
	n.scaling.Lock()
	defer n.scaling.Unlock()
	return errors.Join(n.stopMember(name), n.stopMember(EngineName(name)))
}

func (n *Network) stopMember(name string) error {
	running, err := n.removeMember(name)
	if running.alive() {
		n.terminateWithin(gatewayExitTimeout, []process{running})
		n.log.Info("node removed", "node", name)
	}
	return err
}

// removeMember removes a member from cluster.json, and returns its process.
func (n *Network) removeMember(name string) (process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := n.indexOf(name)
	switch {
	case !n.serving:
		return process{}, errStopping
	case i < 0:
		return process{}, nil
	}
	m := n.members()[i]
	m.faults = nil // so that no undo restarts it
	n.setMembers(slices.Delete(slices.Clone(n.members()), i, i+1))
	return m.locate(), n.writeClusterFile()
}

// StartNodeAt calls StartNode in the process that runs the network in dir.
func StartNodeAt(ctx context.Context, dir, name string) (Node, error) {
	r, err := callOwner(ctx, dir, request{StartNode: name})
	return r.Added, err
}

// HasStarted reports whether the network that runs in dir has taken up a node of its configuration.
func HasStarted(dir, name string) bool {
	var cluster Cluster
	text, err := os.ReadFile(ClusterFile(dir))
	return err == nil && json.Unmarshal(text, &cluster) == nil &&
		slices.ContainsFunc(cluster.Nodes, func(n Node) bool { return n.Name == name })
}

// StopNodeAt calls StopNode in the process that runs the network in dir.
func StopNodeAt(ctx context.Context, dir, name string) error {
	_, err := callOwner(ctx, dir, request{StopNode: name})
	return err
}

// AddGatewayAt adds a gateway to the network that runs in dir, and starts it.
func AddGatewayAt(ctx context.Context, dir string) (Node, error) {
	current, err := LoadRunning(dir)
	if err != nil {
		return Node{}, err
	}
	wanted := config.NewNode{Name: current.NextName(config.Gateway), Role: config.Gateway, Host: Loopback}
	if _, err := config.AddNode(current.Dir, wanted); err != nil {
		return Node{}, err
	}
	return StartNodeAt(ctx, dir, wanted.Name)
}

// RemoveGatewayAt stops a gateway of the network that runs in dir, and removes it.
func RemoveGatewayAt(ctx context.Context, dir, name string) error {
	current, err := LoadRunning(dir)
	if err != nil {
		return err
	}
	if _, err := current.Removable(config.Gateway, name); err != nil {
		return err
	}
	if err := StopNodeAt(ctx, dir, name); err != nil {
		return err
	}
	return config.RemoveNode(current.Dir, name)
}

// Loopback is the host of a local network's nodes.
const Loopback = loopback

// LoadRunning returns the configuration of the network in dir, or an error if that network does not run.
func LoadRunning(dir string) (*config.Network, error) {
	if !Runs(dir) {
		return nil, notRunning(dir)
	}
	return config.Load(ConfigDir(dir))
}
