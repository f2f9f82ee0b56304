package config

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/BurntSushi/toml"
)

const rereadEvery = time.Second

// moves follows network.toml while a node runs. Addresses and gateways are all that may change in it without a restart.
type moves struct {
	mu     sync.Mutex
	read   time.Time
	text   []byte
	latest Topology // empty until the file changes
	// removed has every gateway that any version of the file has removed, so an older copy brings none back.
	removed []string
}

// Locate returns a node of the network, with the addresses that network.toml had at most a second ago.
func (n *Network) Locate(name string) Node {
	node, _ := n.Node(name)
	if n.moves == nil {
		return node
	}
	if moved, ok := n.moves.topology(n).Node(name); ok {
		node.HTTP, node.Peer = moved.HTTP, moved.Peer
	}
	return node
}

// CurrentNodes returns the network's nodes, with the addresses and the gateways that network.toml had at most a second ago.
func (n *Network) CurrentNodes() []Node {
	if n.moves == nil {
		return n.Nodes
	}
	latest := n.moves.topology(n)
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

// Removed returns the gateways that network.toml has removed, up to a second ago. The caller must not change the list.
func (n *Network) Removed() []string {
	if n.moves == nil {
		return n.RemovedGateways
	}
	n.moves.mu.Lock()
	defer n.moves.mu.Unlock()
	n.moves.reread(n)
	return n.moves.removed
}

// IsRemoved reports whether name is among Removed.
func (n *Network) IsRemoved(name string) bool { return slices.Contains(n.Removed(), name) }

// URLs returns a function that locates the nodes of a role.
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

func (m *moves) topology(n *Network) *Topology {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reread(n)
	return new(m.latest)
}

// reread passes over a file that is missing or invalid: someone may be in the middle of copying it. The caller holds m.mu.
func (m *moves) reread(n *Network) {
	if time.Since(m.read) < rereadEvery {
		return
	}
	m.read = time.Now()
	text, err := os.ReadFile(filepath.Join(n.Dir, TopologyFile))
	if err != nil || bytes.Equal(text, m.text) {
		return
	}
	t := Topology{Tuning: DefaultTuning()}
	if toml.Unmarshal(text, &t) != nil || t.Validate(n.Genesis) != nil {
		return
	}
	m.text, m.latest = text, t
	for _, name := range t.RemovedGateways {
		if !slices.Contains(m.removed, name) {
			m.removed = append(m.removed, name)
		}
	}
}
