package machine

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Sequencers and settlement's members come and go. network.toml says which of them the chain talks to. Which of them
// count toward a majority is for their logs to say, whose lists come with each Ping and each settlement status.

// FollowTopology makes the chain talk to the replicas that have been added, and forget those that have been removed.
func (c *Chain) FollowTopology(t *config.Topology) {
	c.finality.members = t.NamesAfter(config.Settlement, c.finality.members)
	ls := &c.sources
	names := t.NamesAfter(config.Sequencer, ls.names())
	ls.replicas = slices.DeleteFunc(ls.replicas, func(r *replica) bool { return !slices.Contains(names, r.name) })
	if !slices.Contains(ls.replicas, ls.source) {
		ls.source = nil
	}
	for _, name := range names {
		if ls.replicaNamed(name) == nil {
			ls.replicas = append(ls.replicas, &replica{name: name})
		}
	}
}

func (ls *legSources) names() (names []string) {
	for _, r := range ls.replicas {
		names = append(names, r.name)
	}
	return names
}

// isMajority reports whether a condition is met by most voters of the latest list that any sequencer has.
func (ls *legSources) isMajority(meets func(*replica) bool) bool {
	var latest *protocol.ReplicaList
	for _, r := range ls.replicas {
		if list := r.lastPing.Sequencers; list != nil && (latest == nil || latest.Since.Before(list.Since)) {
			latest = list
		}
	}
	if latest == nil {
		latest = &protocol.ReplicaList{Voters: ls.names()}
	}
	return latest.IsMajority(func(name string) bool {
		r := ls.replicaNamed(name)
		return r != nil && meets(r)
	})
}

// follow makes the voters among settlement's members the keepers that count. A new one repeats its report by itself.
func (k *keepers) follow(members *protocol.ReplicaList) {
	if members == nil || len(members.Voters) == 0 || slices.Equal(members.Voters, k.names) {
		return
	}
	reports := make([]protocol.Copied, len(members.Voters))
	for i, name := range members.Voters {
		if before := slices.Index(k.names, name); before >= 0 {
			reports[i] = k.reports[before]
		}
	}
	k.names, k.reports = members.Voters, reports
}
