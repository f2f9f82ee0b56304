package e2e

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestReplicasComeAndGoAndNothingIsRefused takes the sequencers and settlement's members from three to five and back
// under load, and removes a leader each time. Then it replaces every certificate, and their authority.
// Guarantees under load: G31.
func TestReplicasComeAndGoAndNothingIsRefused(t *testing.T) {
	s := busyUnderLoad(t, devnet.Options{Genesis: shortSlots})
	before := nodesOf(t, s.Dir)
	for role, noun := range map[config.Role]string{config.Sequencer: "sequencer", config.Settlement: "member"} {
		for range 2 {
			succeeds(t, "admin", "--dir", s.Dir, "add-"+noun)
		}
		for range 2 {
			leader, _ := s.leader(role)
			pid := s.node(leader).PID
			succeeds(t, "admin", "--dir", s.Dir, "remove-"+noun, leader)
			check(t, expect(syscall.Kill(pid, 0) != nil, "%s still runs", leader))
		}
		_, followers := s.leader(role)
		equal(t, "the number of followers", len(followers), 2)
	}
	for _, command := range []string{"authority", "certificate", "revoke"} {
		succeeds(t, "key", command, "--dir", s.Dir)
	}
	succeeds(t, "status", "--dir", s.Dir, "--wait", harness.Timeout.String())
	for name, node := range nodesOf(t, s.Dir) {
		check(t, expect(before[name].PID == 0 || before[name].PID == node.PID, "%s has been restarted", name))
	}

	leader, followers := s.leader(config.Sequencer)
	newest := slices.Max(followers)
	_, restart := s.inject("wipe", newest)
	file := filepath.Join(s.Config.Dir, config.TopologyFile)
	text := read(file)
	fails(t, "majority", "admin", "--dir", s.Dir, "remove-sequencer", leader)
	equal(t, "network.toml after a refusal", read(file), text)
	restart()
	s.leader(config.Sequencer)
	s.handOver(newest)
	s.gateway.Signers = connect(t, s.gateway.url).Signers
	s.checkServes()

	stranger := "\n[[node]]\nname = \"stranger\"\nrole = \"sequencer\"\nhttp = \"" + s.unusedAddress(48) + "\"\npeer = \"" +
		s.unusedAddress(98) + "\"\n"
	check(t, os.WriteFile(file, []byte(text+stranger), 0o644))
	status, _ := keelhaul(t, "status", "--dir", s.Dir).CombinedOutput() // The command fails, because it finds a problem.
	check(t, expect(strings.Contains(string(status), "stranger has no vote"), "the status is:\n%s", status))
	check(t, os.WriteFile(file, []byte(text), 0o644))
	s.refusedNothing(s.auditUnharmed())
	testAHalfAddedReplicaIsAddedAfterAStop(t, s)
}

func testAHalfAddedReplicaIsAddedAfterAStop(t *testing.T, s *loadedNetwork) {
	check(t, s.Stop())
	_, err := config.AddNode(s.Config.Dir, config.NewNode{Name: "late", Role: config.Sequencer, Host: "127.0.0.1"})
	check(t, err)
	resume(t, s.Dir, 0)
	succeeds(t, "admin", "--dir", s.Dir, "add-sequencer", "--name", "late")
	succeeds(t, "status", "--dir", s.Dir, "--wait", harness.Timeout.String())
}

// unusedAddress returns an address in the network's own range of ports.
func (s *loadedNetwork) unusedAddress(offset uint16) string {
	first := netip.MustParseAddrPort(s.Config.Nodes[0].HTTP)
	return netip.AddrPortFrom(first.Addr(), first.Port()+offset).String()
}
