package sequencer

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// followReplicas lets the operator add and remove sequencers, and makes this one ask new members of settlement.
func (h *nodeHost) followReplicas() {
	raftlog.OfferList(h.Node, func() *raftlog.Replica { return h.sequencer.Replica })
	h.FollowTopology(func(t *config.Topology) {
		view := h.sequencer.settlement
		view.members = t.NamesAfter(config.Settlement, view.members)
		h.sequencer.followTopology(t)
	})
}

// sequencers returns the list of the sequencers for other roles, among which a later log's list is the later one.
func (e *environment) sequencers() *protocol.ReplicaList {
	list := e.Replica.List()
	return &protocol.ReplicaList{Since: list.Since.Max(protocol.Basis{Term: e.log.Era.FirstTerm()}), Voters: list.Voters}
}

// id returns the raftlog.Config.LogID. It covers the first voters, so a replica that is wrong about them meets no other.
func (l Log) id() uint64 {
	if len(l.Voters) == 0 {
		return uint64(l.Era)
	}
	return uint64(l.Era) ^ raftlog.DigestOf(l.Voters)
}
