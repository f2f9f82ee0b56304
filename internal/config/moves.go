package config

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/BurntSushi/toml"
)

const rereadEvery = time.Second

// moves follows network.toml while a node runs. Addresses are all that may change in it without a restart.
type moves struct {
	mu     sync.Mutex
	read   time.Time
	text   []byte
	latest Topology // empty until the file changes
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

// URLs returns a function that locates the nodes of a role.
func (n *Network) URLs(role Role) func() []string {
	names := n.Names(role)
	return func() (urls []string) {
		for _, name := range names {
			urls = append(urls, n.Locate(name).URL())
		}
		return urls
	}
}

// topology passes over a file that is missing or invalid: someone may be in the middle of copying it.
func (m *moves) topology(n *Network) *Topology {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.read) >= rereadEvery {
		m.read = time.Now()
		t := Topology{Tuning: DefaultTuning()}
		text, err := os.ReadFile(filepath.Join(n.Dir, TopologyFile))
		if err == nil && !bytes.Equal(text, m.text) && toml.Unmarshal(text, &t) == nil && t.Validate(n.Genesis) == nil {
			m.text, m.latest = text, t
		}
	}
	return new(m.latest)
}
