package node

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Members and oracles read the list of chains from the record. It reaches the other nodes by the messages here, which no
// actor needs to handle: a role finds the list in config.Network.Current.

// chainSources says from which roles a role learns the list of chains.
var chainSources = map[config.Role][]config.Role{
	config.Sequencer: {config.Settlement, config.Sequencer},
	config.ChainRole: {config.Settlement, config.Sequencer},
	config.Gateway:   {config.Sequencer},
}

const (
	// firstChainsInterval is the time between a node's questions for the list of chains until one is answered.
	firstChainsInterval = 25 * time.Millisecond
	// chainsInterval is that time afterwards. A change is announced at once, so the questions only make up for a loss.
	chainsInterval = 500 * time.Millisecond
)

// HasHeardChains reports whether another node has told this one which chains there are.
func (n *Node) HasHeardChains() bool { return n.heardChains.Load() }

// shareChains announces each change of the list of chains, and asks the sources in turn for one that it has missed.
func (n *Node) shareChains(ctx context.Context) {
	changed := n.Net.ChainsChanged()
	for turn := 0; ; turn++ {
		interval := chainsInterval
		if !n.HasHeardChains() && len(chainSources[n.Role]) > 0 {
			interval = firstChainsInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = n.Net.ChainsChanged()
			news := &protocol.Chains{Registry: n.Net.Current().Registry()}
			for _, name := range n.peers(func(r config.Role) bool { return slices.Contains(chainSources[r], n.Role) }) {
				n.Transport.Send(name, news)
			}
		case <-time.After(interval):
			if sources := n.peers(func(r config.Role) bool { return slices.Contains(chainSources[n.Role], r) }); len(sources) > 0 {
				n.Transport.Send(sources[turn%len(sources)], &protocol.WantChains{Known: n.Net.Current().RegistryVersion})
			}
		}
	}
}

// peers returns the names of the other nodes that have some roles.
func (n *Node) peers(isWanted func(config.Role) bool) (names []string) {
	for _, peer := range n.Net.CurrentNodes() {
		if isWanted(peer.Role) && peer.Name != n.Name {
			names = append(names, peer.Name)
		}
	}
	return names
}

// takeChainsMessages handles the messages about the list of chains, and returns the others.
func (n *Node) takeChainsMessages(from string, messages []any) []any {
	return slices.DeleteFunc(messages, func(message any) bool {
		switch m := message.(type) {
		case *protocol.WantChains:
			answer := new(protocol.Chains)
			if current := n.Net.Current(); current.RegistryVersion > m.Known {
				answer.Registry = current.Registry()
			}
			n.Transport.Send(from, answer)
		case *protocol.Chains:
			n.Net.LearnChains(m.Registry)
			n.heardChains.Store(true)
		default:
			return false
		}
		return true
	})
}
