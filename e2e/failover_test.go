package e2e

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func shortSlots(g *genesis.Genesis) { g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 500, 200, 150 }

// Each fault lasts until a promise made under it has been judged.
func TestTheLossOfOneNodeHarmsNobody(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	for _, do := range []string{"kill", "pause", "isolate", "cut"} {
		leader, _ := s.leader(config.Sequencer)
		_, undo := s.inject(do, leader)
		s.serves()
		undo()
	}
	member, _ := s.leader(config.Settlement)
	for _, target := range []string{"gateway", "oracle", member} {
		s.inject("kill", target)
	}
	s.serves()
	r := s.auditUnharmed()
	check(t, expect(r.LeaderChanges >= 3, "the leader changed only %d times", r.LeaderChanges))
}

// Promising stops once the view of settlement is half the grace period old, so the cut lasts longer than that.
func TestALeaderThatCannotReachSettlementServesOn(t *testing.T) {
	const grace = 24 * time.Second
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.GraceBlocks = uint64(grace.Milliseconds() / g.SettlementBlockMs) }})
	leader, _ := s.leader(config.Sequencer)
	response, err := http.Post(s.node(leader).URL+"/fault", "application/json", strings.NewReader(`{"block":["settlement"]}`))
	check(t, err)
	response.Body.Close()
	check(t, expect(response.StatusCode < 300, "the cut was refused: %s", response.Status))
	for cut := time.Now(); time.Since(cut) < grace*2/3; {
		s.serves()
	}
	s.auditUnharmed()
}

func TestFiveSequencersSurviveTheLossOfTwo(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots, Sequencers: 5})
	leader, followers := s.leader(config.Sequencer)
	_, first := s.inject("wipe", followers[0])
	_, second := s.inject("wipe", leader)
	s.serves()
	first()
	second()
	leader, _ = s.leader(config.Sequencer)
	s.inject("pause", "follower")
	s.inject("kill", leader)
	s.serves()
	s.auditUnharmed()
}

func TestALaggingAndAHaltedChainHarmNoOther(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.GraceBlocks = 12 }})
	halted := s.g.promise(t, bundle(s.a.next(ferrow), s.a.next(tallis)))
	_, resume := s.inject("pause", "tallis")
	b := s.g.newAccount()
	lagged, heal := promiseIntoLag(t, s.Network, s.g, bundle(b.next(ferrow), b.draft(quay)))
	s.serves()
	equal(t, "the verdict on the lagging chain", s.g.awaitVerdict(t, lagged).Status, "broken")
	equal(t, "the verdict on the halted chain", s.g.awaitVerdict(t, halted).Status, "broken")
	equal(t, "the payment for the halted chain", s.g.paidTo(t, s.a), halted.Promise.Penalty.Dec())

	resume()
	heal()
	s.g.kept(t, s.g.awaitAnswer(t, bundle(b.next(quay), b.next(tallis)), ""))
	r := s.audit()
	missedOnly(t, r, "quay", "tallis")
	check(t, expect(r.Broken > 0 && r.Refused["chain_lagging"] > 0, "the load did not feel the faults: %+v", r.Counts))
}

// With a follower paused, the leader's own disk is needed for a majority.
func TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	s.serves()
	leader, followers := s.leader(config.Sequencer)
	_, resume := s.inject("pause", followers[0])
	// The limit is on any one file. It lies inside the replicated log, and leaves room for last words.
	size := uint64(len(read(s.logOf(leader))) + 4096)
	check(t, unix.Prlimit(s.node(leader).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil))
	b := s.g.newAccount()
	request := bundle(b.next(ferrow))
	s.isDown(request)
	s.awaitExit(leader)
	s.awaitText(s.logOf(leader), "free or replace the disk")

	resume()
	// The other follower may hold the request, and commit it only now, too late for its block.
	s.keptOrPaid(s.g.promise(t, request), b)
	s.serves()
	s.restart(leader)
	s.inject("kill", followers[1])
	s.serves()
	s.audit()
}

// A chain is one process, so its restart cannot pass unnoticed, and is left out.
func TestARollingRestartRefusesAndBreaksNothing(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	terminate := func(name string) (lastWords string) {
		before := len(read(s.logOf(name)))
		check(t, syscall.Kill(s.node(name).PID, syscall.SIGTERM))
		s.awaitExit(name)
		defer s.restart(name)
		return read(s.logOf(name))[before:]
	}
	for _, role := range []config.Role{config.Sequencer, config.Settlement} {
		_, followers := s.leader(role)
		for _, name := range followers {
			terminate(name)
		}
		s.serves() // by when the leader has heard that both are fit again
		leader, _ := s.leader(role)
		lastWords := terminate(leader)
		check(t, expect(strings.Contains(lastWords, "new leader"), "%s left without a successor:\n%s", leader, lastWords))
	}
	for _, name := range slices.Concat(s.Config.Names(config.Gateway), s.Config.Names(config.Oracle)) {
		terminate(name)
	}
	s.serves()
	refusedNothing(t, s.auditUnharmed())
	testGatewayDrains(t, s)
}

// refusedNothing allows for a machine so slow that a gateway sheds load, which leaves gaps in nonces too.
func refusedNothing(t *testing.T, r report.Report) {
	t.Helper()
	for reason, count := range r.Refused {
		shed := reason == "overloaded" || reason == "nonce_too_high" && r.Refused["overloaded"] > 0
		check(t, expect(count == 0 || shed && !*brisk, "%d requests were refused as %s", count, reason))
	}
}

func testGatewayDrains(t *testing.T, s *scene) {
	_, resume := s.inject("pause", "sequencers")
	answered := make(chan error, 1)
	go func() {
		_, err := s.g.post(bundle(s.a.next(ferrow)))
		answered <- err
	}()
	harness.Eventually(t, "the gateway holds the request", func() error {
		return expect(!strings.Contains(get(s.g.url+"/status"), `"backlog":0`), "its backlog is empty")
	})
	check(t, syscall.Kill(s.node("gateway-2").PID, syscall.SIGTERM))
	harness.Eventually(t, "the gateway takes no more connections", func() error { return expect(get(s.g.url+"/healthz") == "", "it answers") })
	resume()
	check(t, <-answered)
	s.awaitExit("gateway-2")
}

// get returns the body at url, or nothing if there is no answer.
func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}
