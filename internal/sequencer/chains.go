package sequencer

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A replica works with the chains that its book has. The network's list, in config.Network.Current, may be ahead of the
// book for a moment. The leader then puts it into the log, and until then a new chain's messages are dropped.

// followBookChains gives every part the chains that the book has gained. It must follow each change of the book.
func (s *Sequencer) followBookChains() {
	g := s.keeper.book.Genesis()
	if g.RegistryVersion > s.network.Current().RegistryVersion {
		s.network.LearnChains(g.Registry())
	}
	for chain := len(s.chains.links); chain < len(g.Chains); chain++ {
		s.chains.addChain(g.Chains[chain].Name)
		s.windows.addChain()
		if s.leadership != nil {
			s.streams.startLeading()
		}
	}
}

// followTopology begins to serve new standbys, and forgets removed ones.
func (s *Sequencer) followTopology(topology *config.Topology) {
	s.chains.setNodes(topology)
	if s.leadership != nil {
		s.streams.startLeading()
	}
}

// receiveFromChain handles a message that only a chain sends.
func (s *Sequencer) receiveFromChain(from string, message any) {
	peer := s.chains.link(from)
	if peer == nil {
		return
	}
	switch m := message.(type) {
	case *protocol.Pong:
		peer.handlePong(s.now, m)
	case *protocol.LegsAck:
		peer.handleAck(m)
		peer.stream.noteAck(m)
	case *protocol.PullLegs:
		s.streams.handlePull(peer.nodeLink, m)
	case *protocol.Accounts:
		if s.intake != nil {
			s.intake.importer.handleAccounts(peer.chain, m)
		}
	}
}
