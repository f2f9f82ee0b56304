package e2e

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAnOperatorsOrders runs the commands of keelhaul admin under load. A paused chain stays paused while a sequencer's
// machine is replaced and the leader changes, and nodes of other roles can move too (G31, G45).
// Guarantees under load: G31, G45.
func TestAnOperatorsOrders(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots, Tuning: func(u *config.Tuning) { u.LogMiB = 1 }})
	testAdminRequestsNeedCredentials(t, s)

	open := s.gateway.promise(t, bundle(s.account.nextTx(quay)))
	succeeds(t, s.admin("pause", "quay")...)
	onQuay := bundle(s.account.nextTx(quay))
	staysPaused := func() {
		t.Helper()
		s.checkServes()
		answers, err := s.gateway.post(onQuay)
		check(t, err)
		equal(t, "the answer for a paused chain", answers[0].reason(), "chain_lagging")
		s.gateway.awaitAccepting(t, ferrow, true)
		slots := call[[]struct{ Accepting bool }](t, s.gateway.url, "keelhaul_slots")
		equal(t, "whether Quay accepts", slots[quay].Accepting, false)
	}
	staysPaused()
	s.gateway.checkHonored(t, open)

	// The follower's new machine learns of the pause from a checkpoint. It then leads, and is needed for a majority.
	leader, followers := s.leader(config.Sequencer)
	segments, err := filepath.Glob(filepath.Join(s.node(leader).DataDir, "log", "*.log"))
	check(t, errors.Join(err, expect(len(segments) > 0, "the leader's log was not found")))
	s.inject("wipe", followers[0])
	fails(t, "ready to lead", s.admin("hand-over", "--to", followers[0])...)
	harness.Eventually(t, "the leader has pruned the pause", func() error {
		_, err := os.Stat(slices.Max(segments))
		return expect(errors.Is(err, os.ErrNotExist), "it still has the segment that was the newest")
	})
	s.replace(followers[0])
	installed := strings.Contains(read(s.logOf(followers[0])), "installed a peer's checkpoint")
	equal(t, "whether the new machine began with a checkpoint", installed, true)
	s.handOver(followers[0])
	s.inject("kill", leader)
	staysPaused()
	succeeds(t, s.admin("resume", "quay")...)
	s.gateway.checkHonored(t, s.gateway.promise(t, onQuay))
	// The bench does not know the new address, and counts that replica as down.
	s.auditUnharmed()

	// All oracles and settlement members move, and one chain, so their callers have to find the new HTTP addresses.
	moved := slices.Concat(s.Config.Names(config.Oracle), s.Config.Names(config.Settlement), []string{"almsgate"})
	for _, name := range moved {
		s.inject("wipe", name)
		s.replace(name)
	}
	s.checkServes()
	call[any](t, s.gateway.url, "keelhaul_getSettlementBlock", "latest")
}

// handOver makes a sequencer the leader. It repeats the command, because the leader learns that a replica is ready a
// moment after the replica's /readyz shows it.
func (s *loadedNetwork) handOver(to string) {
	s.t.Helper()
	harness.Eventually(s.t, to+" leads", func() error {
		output, err := keelhaul(s.t, s.admin("hand-over", "--to", to)...).CombinedOutput()
		return errors.Join(err, expect(strings.HasPrefix(string(output), to+" leads"), "%s", output))
	})
}

// replace starts a stopped node at another address.
func (s *loadedNetwork) replace(name string) {
	s.t.Helper()
	const host = "127.0.0.2"
	advice := succeeds(s.t, s.admin("replace", name, "--host", host)...)
	check(s.t, expect(strings.Contains(advice, "--name "+name), "no word of what to run in:\n%s", advice))
	node := s.node(name)
	node.URL = strings.Replace(node.URL, "127.0.0.1", host, 1)
	log, err := os.OpenFile(s.logOf(name), os.O_WRONLY|os.O_APPEND, 0)
	check(s.t, err)
	defer log.Close()
	cmd := command(s.t, node.Argv...)
	cmd.Stderr = log
	check(s.t, cmd.Start())
	awaitReady(s.t, []devnet.Node{node})
}

// testAdminRequestsNeedCredentials checks that the leader takes no admin request from a gateway, from a follower, or
// from the operator of another network.
func testAdminRequestsNeedCredentials(t *testing.T, s *loadedNetwork) {
	leader, followers := s.leader(config.Sequencer)
	foreign, err := config.Create(t.TempDir(), genesis.Default(time.Now()), s.Config.Topology)
	check(t, err)
	ours, err := os.ReadFile(filepath.Join(s.Config.Dir, "ca.crt"))
	check(t, errors.Join(err, os.WriteFile(filepath.Join(foreign.Dir, "ca.crt"), ours, 0o600)))

	adminRequests := []sequencer.AdminRequest{
		{}, {HandOver: true}, {Pause: &admission.Pause{Paused: true}}, {Override: sequencer.PlanOverride(nil)},
	}
	senders := map[string]*config.Network{"gateway-1": s.Config, followers[0]: s.Config, config.OperatorName: foreign}
	for name, network := range senders {
		m, err := transport.New(network, name, slog.New(slog.DiscardHandler))
		check(t, err)
		for _, adminRequest := range adminRequests {
			_, err := adminRequest.Send(t.Context(), m, leader)
			forbidden := err != nil && strings.Contains(err.Error(), transport.ErrForbidden.Error())
			foreignFailed := err != nil && network == foreign
			check(t, expect(forbidden || foreignFailed, "%s sent the admin request %+v: %v", name, adminRequest, err))
		}
	}
	check(t, os.Remove(filepath.Join(foreign.Dir, "keys", config.OperatorName+".key")))
	fails(t, "operator's certificate", "admin", "--config", foreign.Dir, "pause", "ferrow")
}
