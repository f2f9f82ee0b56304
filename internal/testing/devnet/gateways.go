package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// joinTimeout is how long a new gateway has to find the leader.
const joinTimeout = time.Minute

var errStopping = errors.New("the network is stopping")

// AddGateway adds a gateway to the configuration and starts it. It returns once the gateway follows the leader.
func (n *Network) AddGateway(ctx context.Context) (Node, error) {
	n.scaling.Lock()
	defer n.scaling.Unlock()
	added, err := config.AddGateway(n.Config.Dir, n.Config.NextGatewayName(), loopback, 0)
	if err != nil {
		return Node{}, err
	}
	m := n.newMember(added)
	if err := os.MkdirAll(n.keptDir(m.Name), 0o700); err != nil { // A rewind goes back to an empty disk.
		return Node{}, err
	}
	node, started, err := n.addMember(m)
	if err != nil {
		return Node{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for node.Ready(ctx) != nil {
		if !started.alive() {
			return node, fmt.Errorf("%s was added, but ended as it started: %s",
				m.Name, logTail(LogFile(n.dir, m.Name)))
		}
		if !sleep(ctx, pollInterval) {
			return node, fmt.Errorf("%s was added and runs, but reaches no leader; see keelhaul status", m.Name)
		}
	}
	n.log.Info("gateway added", "node", m.Name, "url", m.URL)
	return node, nil
}

// addMember starts a new member, and adds it to cluster.json.
func (n *Network) addMember(m *member) (Node, process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.serving {
		return Node{}, process{}, errStopping
	}
	n.setMembers(slices.Insert(slices.Clone(n.members()), len(n.of(config.Gateway)), m))
	err := errors.Join(n.start(m), n.writeClusterFile())
	return m.Node, m.process, err
}

// RemoveGateway stops a gateway, and only then revokes its certificate, so that the gateway can answer the requests
// that it has accepted.
func (n *Network) RemoveGateway(name string) error {
	n.scaling.Lock()
	defer n.scaling.Unlock()
	current, err := config.Load(n.Config.Dir)
	if err != nil {
		return err
	}
	if _, err := current.RemovableGateway(name); err != nil {
		return err
	}
	running, err := n.removeMember(name)
	if err != nil {
		return err
	}
	n.terminateGateways([]process{running})
	if err := config.RemoveGateway(n.Config.Dir, name); err != nil {
		return err
	}
	n.log.Info("gateway removed", "node", name)
	return nil
}

// removeMember removes a member from cluster.json, and returns its process.
func (n *Network) removeMember(name string) (process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.members(), func(m *member) bool { return m.Name == name })
	switch {
	case !n.serving:
		return process{}, errStopping
	case i < 0:
		return process{}, fmt.Errorf("%s was not started with this network; stop it, and remove it with --config", name)
	}
	m := n.members()[i]
	m.faults = nil // so that no undo restarts it
	n.setMembers(slices.Delete(slices.Clone(n.members()), i, i+1))
	return m.locate(), n.writeClusterFile()
}

// AddGatewayAt calls AddGateway in the process that runs the network in dir.
func AddGatewayAt(ctx context.Context, dir string) (Node, error) {
	r, err := callOwner(ctx, dir, request{AddGateway: true})
	return r.Added, err
}

// RemoveGatewayAt calls RemoveGateway in the process that runs the network in dir.
func RemoveGatewayAt(ctx context.Context, dir, name string) error {
	_, err := callOwner(ctx, dir, request{RemoveGateway: name})
	return err
}
