package recovery

import (
	"strings"
	"testing"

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
