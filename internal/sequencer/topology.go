package sequencer

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// A replica works with the chains that its book has. The network's list, in config.Network.Current, may be ahead of the
// book for a moment. The leader then puts it into the log, and until then a new chain's messages are dropped.

// followBookChains gives every part the chains that the book has gained. It must follow each change of the book.
func (s *Sequencer) followBookChains() {
	g := s.book.Genesis()
	if g.RegistryVersion > s.network.Current().RegistryVersion {
		s.network.LearnChains(g.Registry())
	}
	for chain := s.chains.Count(); chain < len(g.Chains); chain++ {
		s.chains.AddChain(g.Chains[chain].Name)
		s.windows.AddChain()
		s.followNodes()
	}
}

// followTopology begins to serve new standbys, and forgets removed ones.
func (s *Sequencer) followTopology(topology *config.Topology) {
	s.chains.SetNodes(topology)
	s.followNodes()
}

func (s *Sequencer) followNodes() {
	s.streams.SetNodes(s.chains.Nodes())
	if s.leadership != nil {
		s.streams.StartLeading(s.now)
	}
}

// sequencers returns the list of the sequencers for other roles, among which a later log's list is the later one.
func (s *Sequencer) sequencers() *protocol.ReplicaList {
	list := s.Replica.List()
	return &protocol.ReplicaList{Since: list.Since.Max(protocol.Basis{Term: s.log.Era.FirstTerm()}), Voters: list.Voters}
}
