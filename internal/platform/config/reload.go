package config

import (
	"bytes"
	"cmp"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// reloadInterval is the least time between two reads of network.toml.
const reloadInterval = time.Second

// A reloader follows changes to network.toml while a node runs. The tuning changes only at a restart.
type reloader struct {
	restart restartCheck

	mu sync.Mutex
	// readAt is when the file was last read.
	readAt time.Time
	// text is the last valid content of the file.
	text []byte
	// latest is the decoded text. It is nil until the file changes for the first time.
	latest *Topology
	// removed holds every revocation that any version of the file has had, or that another node has told of, so that
	// an older copy of the file undoes none.
	removed []string
	// told has the last revocations that each replica has named, and hearsay those that HearRemoved has added.
	told    map[string][]string
	hearsay []string
}

// CurrentTopology returns what network.toml held at most a second ago. The pointer changes only when the file
// does. The caller must not change the topology. The call may read the disk, so an event loop uses Follow.
func (n *Network) CurrentTopology() *Topology {
	if n.reloader == nil {
		return &n.Topology
	}
	n.reloader.mu.Lock()
	defer n.reloader.mu.Unlock()
	n.reloader.reloadIfDue(n)
	return cmp.Or(n.reloader.latest, &n.Topology)
}

// Follow calls changed with each new result of CurrentTopology, until stop is closed.
func (n *Network) Follow(stop <-chan struct{}, changed func(*Topology)) {
	ticker := time.NewTicker(reloadInterval / 4)
	defer ticker.Stop()
	for known := &n.Topology; ; {
		select {
		case <-ticker.C:
		case <-stop:
			return
		}
		if current := n.CurrentTopology(); current != known {
			known = current
			changed(current)
		}
	}
}

// find returns a node of the current file or else, since an older copy may have replaced that, of the loaded one.
func (n *Network) find(name string) (Node, bool) {
	node, wasLoaded := n.Node(name)
	current, isListed := n.CurrentTopology().Node(name)
	if !wasLoaded {
		return current, isListed
	}
	if isListed {
		node.HTTP, node.Peer = current.HTTP, current.Peer
	}
	return node, true
}

// Locate returns a node of the network, with the addresses that network.toml had at most a second ago.
func (n *Network) Locate(name string) Node {
	node, _ := n.find(name)
	return node
}

// CurrentNodes returns the nodes of CurrentTopology.
func (n *Network) CurrentNodes() []Node { return n.CurrentTopology().Nodes }

// Removed returns the revocations that network.toml had at most a second ago, and those given to LearnRemoved. The
// caller must not change the list.
func (n *Network) Removed() []string {
	if n.reloader == nil {
		return n.revocations()
	}
	n.reloader.mu.Lock()
	defer n.reloader.mu.Unlock()
	n.reloader.reloadIfDue(n)
	return n.reloader.removed
}

// RemovedInFile returns how many revocations network.toml had at most a second ago. Unlike those given to LearnRemoved,
// they outlast a restart.
func (n *Network) RemovedInFile() int { return len(n.CurrentTopology().revocations()) }

// LearnRemoved adds the revocations of gateways that a trusted node knows. This node's network.toml may be older.
func (n *Network) LearnRemoved(revocations []string) {
	if n.reloader == nil {
		return
	}
	ofGateways := slices.DeleteFunc(slices.Clone(revocations), func(revocation string) bool {
		name, _, _ := strings.Cut(revocation, generationSeparator)
		node, isListed := n.find(name)
		return name == OperatorName || (isListed && node.Role != Gateway)
	})
	n.reloader.mu.Lock()
	defer n.reloader.mu.Unlock()
	n.reloader.addRemoved(ofGateways)
}

// IsRemoved reports whether the named node has been removed.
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
	r.latest = &t
	r.addRemoved(t.revocations())
}

// addRemoved adds the names that r.removed lacks. The caller holds r.mu.
func (r *reloader) addRemoved(names []string) {
	for _, name := range names {
		if !slices.Contains(r.removed, name) {
			r.removed = append(r.removed, name)
		}
	}
}

// NamesAfter returns the nodes of a role for a running node that has known some already. It forgets only those that have
// been removed, because the file may be an old copy.
func (t *Topology) NamesAfter(role Role, known []string) []string {
	names := t.Names(role)
	for _, name := range known {
		if !slices.Contains(names, name) && !slices.Contains(t.revocations(), name) {
			names = append(names, name)
		}
	}
	return names
}
