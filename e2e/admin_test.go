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

func TestAnOperatorsOrders(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots, Tuning: func(u *config.Tuning) { u.LogMiB = 1 }})
	testOrdersNeedCredentials(t, s)

	open := s.g.promise(t, bundle(s.a.next(quay)))
	succeeds(t, s.admin("pause", "quay")...)
	onQuay := bundle(s.a.next(quay))
	staysPaused := func() {
		t.Helper()
		s.serves()
		answers, err := s.g.post(onQuay)
		check(t, err)
		equal(t, "the answer for a paused chain", answers[0].reason(), "chain_lagging")
		s.g.awaitAccepting(t, ferrow, true)
		equal(t, "whether Quay accepts", call[[]struct{ Accepting bool }](t, s.g.url, "keelhaul_slots")[quay].Accepting, false)
	}
	staysPaused()
	s.g.kept(t, open)

	// The new machine gets the pause in a checkpoint, and is needed for a majority once it leads.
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
	s.g.kept(t, s.g.promise(t, onQuay))
	// Bench does not know the new address, and counts that replica as down.
	s.auditUnharmed()

	// With every one of them elsewhere, gateways and oracles have to find the new HTTP addresses.
	for _, name := range slices.Concat(s.Config.Names(config.Oracle), s.Config.Names(config.Settlement), []string{"almsgate"}) {
		s.inject("wipe", name)
		s.replace(name)
	}
	s.serves()
	call[any](t, s.g.url, "keelhaul_getSettlementBlock", "latest")
}

// handOver insists, because the leader hears a moment later than /readyz shows it that a replica is ready.
func (s *scene) handOver(to string) {
	s.t.Helper()
	harness.Eventually(s.t, to+" leads", func() error {
		output, err := keelhaul(s.t, s.admin("hand-over", "--to", to)...).CombinedOutput()
		return errors.Join(err, expect(strings.HasPrefix(string(output), to+" leads"), "%s", output))
	})
}

// replace starts a node that is down at another address.
func (s *scene) replace(name string) {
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

func testOrdersNeedCredentials(t *testing.T, s *scene) {
	leader, followers := s.leader(config.Sequencer)
	foreign, err := config.Create(t.TempDir(), genesis.Default(time.Now()), s.Config.Topology)
	check(t, err)
	ours, err := os.ReadFile(filepath.Join(s.Config.Dir, "ca.crt"))
	check(t, errors.Join(err, os.WriteFile(filepath.Join(foreign.Dir, "ca.crt"), ours, 0o600)))

	orders := []sequencer.AdminRequest{{}, {HandOver: true}, {Pause: &admission.Pause{Paused: true}}, {OverrideAt: 1 << 31}}
	for name, network := range map[string]*config.Network{"gateway-1": s.Config, followers[0]: s.Config, config.OperatorName: foreign} {
		m, err := transport.New(network, name, slog.New(slog.DiscardHandler))
		check(t, err)
		for _, order := range orders {
			_, err := order.Send(t.Context(), m, leader)
			check(t, expect(err != nil && (network == foreign || strings.Contains(err.Error(), transport.ErrForbidden.Error())), "%s gave the order %+v: %v", name, order, err))
		}
	}
	check(t, os.Remove(filepath.Join(foreign.Dir, "keys", config.OperatorName+".key")))
	fails(t, "operator's certificate", "admin", "--config", foreign.Dir, "pause", "ferrow")
}
