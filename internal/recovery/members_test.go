package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

func TestAFileThatLacksAVoterOfTheBestLogIsRefused(t *testing.T) {
	s := &Survey{logs: []memberLog{{&settlement.StoppedLog{Voters: []string{"first", "added"}}, "first", true}}}
	s.Network = newWorld(t, "first").network()
	if err := s.checkMembers(); err == nil || !strings.Contains(err.Error(), "added") {
		t.Errorf("with an old file, the check gives %v", err)
	}
	s.Network.Revoked = []string{"added"}
	if err := s.checkMembers(); err != nil {
		t.Errorf("a member that has been removed since is missed: %v", err)
	}
}

func TestANewGroupsOverrideBeginsWithThePresentSequencers(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putAnchors(members...)
	w.putFerrow(height)
	changed := w.network()
	changed.Founders = map[config.Role][]string{config.Sequencer: {"removed"}}
	keepOnlyTheConfiguration(w, &Plan{next: changed})
	if f := w.plan(Choices{}).founding; !f.Overrides || !slices.Equal(f.Voters, []string{"sequencer"}) {
		t.Errorf("the group overrides the sequencers: %t, with the voters %v", f.Overrides, f.Voters)
	}
}
