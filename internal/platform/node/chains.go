package node

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Members and oracles read the list of chains from the record. Any other node sees its version in each settlement status
// or leader's heartbeat, and asks the sender for a list that it lacks. No actor handles that: a role finds the list in
// config.Network.Current.

// MayLackChains reports whether a gateway has yet to learn, since its start, which chains there are.
func (n *Node) MayLackChains() bool { return n.mayLackChains.Load() }

// takeChainsMessages handles the messages about the list of chains, and returns the others. It drops a settlement status
// that is ahead of the node's list, so no actor ever gets one.
func (n *Node) takeChainsMessages(from string, messages []any) []any {
	return slices.DeleteFunc(messages, func(message any) bool {
		switch m := message.(type) {
		case *protocol.WantChains:
			n.Transport.Send(from, &protocol.Chains{Registry: n.Net.Current().Registry()})
			return true
		case *protocol.Chains:
			n.Net.LearnChains(m.Registry)
			return true
		case *protocol.SettlementStatus:
			return n.askIfBehind(from, m.RegistryVersion)
		case *protocol.RelayedSettlementStatus:
			return n.askIfBehind(from, m.Status.RegistryVersion)
		case *protocol.Heartbeat:
			if !n.askIfBehind(from, m.RegistryVersion) {
				n.mayLackChains.Store(false)
			}
		}
		return false
	})
}

// askIfBehind reports whether a peer has a later version of the list, and if so, asks for it.
func (n *Node) askIfBehind(peer string, version uint64) bool {
	isBehind := version > n.Net.Current().RegistryVersion
	if isBehind {
		n.Transport.Send(peer, &protocol.WantChains{})
	}
	return isBehind
}
