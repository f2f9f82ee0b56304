package e2e

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestFollowersThatShareTheWorkFailAndHarmNobody has the leader share its work at any load. It pauses one follower,
// cuts the other off from the chains, and kills the leader. No promise may break (G18).
// Guarantees under load: G18.
func TestFollowersThatShareTheWorkFailAndHarmNobody(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots, Tuning: func(u *config.Tuning) { u.ShareMiBPerSecond = 1e-6 }})
	s.checkServes()
	leader, followers := s.leader(config.Sequencer)
	equal(t, "the level of sharing", metricValue(t, s.node(leader).URL, "keelhaul_sequencer_sharing"), 2)
	for i, do := range []string{"pause", "cut"} {
		_, undo := s.inject(do, followers[i])
		s.checkServes()
		undo()
	}
	s.inject("kill", "leader")
	s.checkServes()
	s.auditUnharmed()
}
