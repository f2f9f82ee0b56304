package e2e

import (
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAChainWithAStandbyLosesEitherNodeAndRefusesNothing adds a standby under load, takes each node away in turn, and
// removes the standby again (G26, G30).
// Guarantees under load: G28.
func TestAChainWithAStandbyLosesEitherNodeAndRefusesNothing(t *testing.T) {
	const standby = "quay.standby"
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	admin := func(args ...string) []string { return append([]string{"admin", "--dir", s.Dir}, args...) }
	checkQuayWorks := func() {
		t.Helper()
		s.gateway.checkHonored(t, s.gateway.promise(t, bundle(s.account.nextTx(quay))))
		var latest, pending string
		wallet := s.Gateway(1) + "/chain/quay"
		check(t, jsonrpc.Call(t.Context(), wallet, &latest, "eth_getTransactionCount", s.account.address, "finalized"))
		check(t, jsonrpc.Call(t.Context(), wallet, &pending, "eth_getTransactionCount", s.account.address, "pending"))
		equal(t, "the final nonce after an honored promise", latest, pending)
	}
	fails(t, "has no standby", admin("remove-standby", "quay")...)
	fails(t, "there is no chain", admin("add-standby", "sequencer-1")...)
	succeeds(t, admin("add-standby", "quay")...)
	fails(t, "can have only one", admin("add-standby", "quay")...)

	for _, fault := range []devnet.Fault{{Do: "kill", Target: "quay"}, {Do: "pause", Target: standby}, {Do: "wipe", Target: "quay"}} {
		_, undo := s.inject(fault.Do, fault.Target)
		checkQuayWorks()
		if fault.Do == "kill" {
			fails(t, "the chain depends on", admin("remove-standby", "quay")...)
		}
		undo()
		s.awaitTwins("quay", standby)
	}
	check(t, syscall.Kill(s.node(standby).PID, syscall.SIGTERM))
	s.awaitExit(standby)
	s.restart(standby)

	succeeds(t, admin("remove-standby", "quay")...)
	// This is what a command leaves that is killed before it starts the node.
	_, err := config.AddNode(s.Config.Dir, config.NewNode{Name: "tallis.standby", Role: config.ChainRole, Host: devnet.Loopback})
	check(t, err)
	succeeds(t, admin("add-standby", "tallis")...)
	succeeds(t, "status", "--config", s.Config.Dir, "--wait", harness.Timeout.String())
	checkQuayWorks()
	s.refusedNothing(s.auditUnharmed())
}

// awaitTwins waits until both nodes of a chain are ready, and have every block that either has as final now.
func (s *loadedNetwork) awaitTwins(names ...string) {
	s.t.Helper()
	var final uint64
	for _, name := range names {
		status, _ := s.node(name).Status(s.t.Context()) // A node that is starting has no block.
		final = max(final, status.Final)
	}
	for _, name := range names {
		harness.Eventually(s.t, name+" has caught up", func() error {
			status, err := s.node(name).Status(s.t.Context())
			return expect(status.Final > final && s.node(name).Ready(s.t.Context()) == nil, "it says %+v, %v", status, err)
		})
	}
}
