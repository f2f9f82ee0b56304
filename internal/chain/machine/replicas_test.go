package machine

import (
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestOnlyTheVotersOfTheLatestListMakeAMajority(t *testing.T) {
	var sources legSources
	for _, name := range strings.Split("abcde", "") {
		sources.replicas = append(sources.replicas, &replica{name: name})
	}
	sources.replicas[0].lastPing.Sequencers = &protocol.ReplicaList{Voters: []string{"a", "b", "c"}}
	sources.replicas[3].lastPing.Sequencers = &protocol.ReplicaList{
		Since: protocol.Basis{Index: 9, Term: 1}, Voters: []string{"c", "d", "e"},
	}
	for names, want := range map[string]bool{"abc": false, "de": true} {
		if got := sources.isMajority(func(r *replica) bool { return strings.Contains(names, r.name) }); got != want {
			t.Errorf("that %s are a majority is %v", names, got)
		}
	}
}

func TestACopyCountsOnlyWhileItsKeeperVotes(t *testing.T) {
	k := newKeepers([]string{"removed", "stays", "learner"})
	for _, name := range k.names {
		k.note(name, &protocol.Copied{IsWhole: true})
	}
	k.follow(&protocol.ReplicaList{Voters: []string{"stays", "added"}})
	k.note("learner", &protocol.Copied{IsWhole: true})
	if count := k.wholeCopies(); count != 1 {
		t.Errorf("%d copies count, want 1", count)
	}
}
