package config

import (
	"bytes"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// reloadInterval is the least time between two reads of network.toml.
const reloadInterval = time.Second

// A reloader follows changes to network.toml while a node runs. Only the nodes' addresses and the set of gateways can
// change without a restart.
type reloader struct {
	mu sync.Mutex
	// readAt is when the file was last read.
	readAt time.Time
	// text is the last valid content of the file.
	text []byte
	// latest is the decoded text. It is empty until the file changes for the first time.
	latest Topology
	// removed holds every gateway that any version of the file has removed, or that another node knows to be removed,
	// so that an older copy of the file restores none.
	removed []string
}

// Locate returns a node of the network, with the addresses that network.toml had at most a second ago.
func (n *Network) Locate(name string) Node {
	node, _ := n.Node(name)
	if n.reloader == nil {
		return node
	}
	if moved, ok := n.reloader.topology(n).Node(name); ok {
		node.HTTP = moved.HTTP
		node.Peer = moved.Peer
	}
	return node
}

// CurrentNodes returns the network's nodes, with the addresses and the gateways that network.toml had at most a second
// ago.
func (n *Network) CurrentNodes() []Node {
	if n.reloader == nil {
		return n.Nodes
	}
	latest := n.reloader.topology(n)
	if len(latest.Nodes) == 0 {
		return n.Nodes
	}
	nodes := latest.Of(Gateway)
	for _, node := range n.Nodes {
		if node.Role != Gateway {
			nodes = append(nodes, n.Locate(node.Name))
		}
	}
	return nodes
}

// Removed returns the names of the removed gateways, as network.toml had them at most a second ago, and those given to
// LearnRemoved. The caller must not change the list.
func (n *Network) Removed() []string {
	if n.reloader == nil {
		return n.RemovedGateways
	}
	n.reloader.mu.Lock()
	defer n.reloader.mu.Unlock()
	n.reloader.reloadIfDue(n)
	return n.reloader.removed
}

// RemovedInFile returns how many gateways network.toml listed as removed at most a second ago. Unlike those given to
// LearnRemoved, they outlast a restart.
func (n *Network) RemovedInFile() int {
	if n.reloader != nil {
		if latest := n.reloader.topology(n); len(latest.Nodes) > 0 {
			return len(latest.RemovedGateways)
		}
	}
	return len(n.RemovedGateways)
}

// LearnRemoved adds the gateways that a trusted node knows to be removed. This node's network.toml may be older.
func (n *Network) LearnRemoved(names []string) {
	if n.reloader == nil {
		return
	}
	n.reloader.mu.Lock()
	defer n.reloader.mu.Unlock()
	n.reloader.addRemoved(names)
}

// IsRemoved reports whether the named gateway has been removed.
func (n *Network) IsRemoved(name string) bool { return slices.Contains(n.Removed(), name) }

// URLs returns a function that gives the current URLs of the nodes of a role.
func (n *Network) URLs(role Role) func() []string {
	return func() (urls []string) {
		for _, node := range n.CurrentNodes() {
			if node.Role == role {
				urls = append(urls, node.URL())
			}
		}
		return urls
	}
}

// CanLoadAgain reports whether a restart of a node would accept the directory's genesis.json and network.toml as they
// are now.
func (n *Network) CanLoadAgain(self Node) bool {
	if n.reloader == nil {
		return true
	}
	again, err := Load(n.Dir)
	if err != nil {
		return false
	}
	listed, _ := again.Node(self.Name)
	return listed.Name == self.Name && listed.Role == self.Role && again.Genesis.Hash() == n.Genesis.Hash()
}

// topology returns a shallow copy of the latest topology.
func (r *reloader) topology(n *Network) *Topology {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reloadIfDue(n)
	return new(r.latest)
}

// reloadIfDue reads the file again if reloadInterval has passed. It ignores a file that is missing or invalid, because
// someone may be in the middle of copying the file. The caller holds r.mu.
func (r *reloader) reloadIfDue(n *Network) {
	if time.Since(r.readAt) < reloadInterval {
		return
	}
	r.readAt = time.Now()
	text, err := textfile.Read(filepath.Join(n.Dir, TopologyFile))
	if err != nil || bytes.Equal(text, r.text) {
		return
	}
	t := Topology{Tuning: DefaultTuning()}
	if toml.Unmarshal(text, &t) != nil || t.Validate(n.Genesis) != nil {
		return
	}
	r.text = text
	r.latest = t
	r.addRemoved(t.RemovedGateways)
}

// addRemoved adds the names that r.removed lacks. The caller holds r.mu.
func (r *reloader) addRemoved(names []string) {
	for _, name := range names {
		if !slices.Contains(r.removed, name) {
			r.removed = append(r.removed, name)
		}
	}
}
