package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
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
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// shortSlots shortens a slot from 2 s to 500 ms and a settlement block from 1 s to 200 ms, so that verdicts come
// sooner. The grace period keeps its default length: 150 settlement blocks of 200 ms are 30 s.
func shortSlots(g *genesis.Genesis) {
	g.SlotMs = 500
	g.SettlementBlockMs = 200
	g.GraceBlocks = 150
}

// TestTheLossOfOneNodeHarmsNobody kills, pauses, isolates and cuts off the leader under load, and then kills a gateway,
// an oracle and a settlement member. Each fault lasts until a promise made during the fault has been judged, and no
// promise may break (G18, G28).
// Guarantees under load: G18, G28.
func TestTheLossOfOneNodeHarmsNobody(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	for _, do := range []string{"kill", "pause", "isolate", "cut"} {
		leader, _ := s.leader(config.Sequencer)
		_, undo := s.inject(do, leader)
		s.checkServes()
		undo()
	}
	member, _ := s.leader(config.Settlement)
	for _, target := range []string{"gateway", "oracle", member} {
		s.inject("kill", target)
	}
	s.checkServes()
	r := s.auditUnharmed()
	check(t, expect(r.LeaderChanges >= 3, "the leader changed only %d times", r.LeaderChanges))
}

// TestALeaderThatCannotReachSettlementServesOn blocks the leader's connections to settlement (G20). Promising stops
// once the settlement status is half a grace period old, so the fault lasts longer than that.
// Guarantees under load: G20.
func TestALeaderThatCannotReachSettlementServesOn(t *testing.T) {
	const grace = 24 * time.Second
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		g.GraceBlocks = uint64(grace.Milliseconds() / g.SettlementBlockMs)
	}})
	leader, _ := s.leader(config.Sequencer)
	response, err := http.Post(s.node(leader).URL+"/fault", "application/json",
		strings.NewReader(`{"block":["settlement"]}`))
	check(t, err)
	response.Body.Close()
	check(t, expect(response.StatusCode < 300, "the cut was refused: %s", response.Status))
	for cut := time.Now(); time.Since(cut) < grace*2/3; {
		s.checkServes()
	}
	s.auditUnharmed()
}

// TestFiveSequencersSurviveTheLossOfTwo twice takes away the leader and a follower under load. Service continues, and
// no promise breaks (G21).
// Guarantees under load: G21.
func TestFiveSequencersSurviveTheLossOfTwo(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots, Sequencers: 5})
	leader, followers := s.leader(config.Sequencer)
	_, first := s.inject("wipe", followers[0])
	_, second := s.inject("wipe", leader)
	s.checkServes()
	first()
	second()
	leader, _ = s.leader(config.Sequencer)
	s.inject("pause", "follower")
	s.inject("kill", leader)
	s.checkServes()
	s.auditUnharmed()
}

// TestALaggingAndAHaltedChainHarmNoOther delays Quay and pauses Tallis under load. Their open promises break and are
// paid, and no leg misses on another chain (G26).
// Guarantees under load: G26.
func TestALaggingAndAHaltedChainHarmNoOther(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.GraceBlocks = 12 }})
	halted := s.gateway.promise(t, bundle(s.account.nextTx(ferrow), s.account.nextTx(tallis)))
	_, resume := s.inject("pause", "tallis")
	b := s.gateway.newAccount()
	lagged, heal := promiseAsQuayLags(t, s.Network, s.gateway, bundle(b.nextTx(ferrow), b.peekTx(quay)))
	s.checkServes()
	equal(t, "the verdict on the lagging chain", s.gateway.awaitVerdict(t, lagged).Status, "broken")
	equal(t, "the verdict on the halted chain", s.gateway.awaitVerdict(t, halted).Status, "broken")
	equal(t, "the payment for the halted chain", s.gateway.paidTo(t, s.account), halted.Promise.Penalty.Dec())

	resume()
	heal()
	s.gateway.checkHonored(t, s.gateway.awaitAnswer(t, bundle(b.nextTx(quay), b.nextTx(tallis)), noRefusal))
	r := s.audit()
	missedOnly(t, r, "quay", "tallis")
	check(t, expect(r.Broken > 0 && r.Refused["chain_lagging"] > 0, "the load did not feel the faults: %+v", r.Counts))
}

// TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging pauses a follower, so that a majority needs the leader's own
// disk, and then makes the leader's writes fail. The leader must exit without giving a receipt (G5, G25).
// Guarantees under load: G25.
func TestALeaderWhoseDiskIsFullStopsWithoutAcknowledging(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	s.checkServes()
	leader, followers := s.leader(config.Sequencer)
	_, resume := s.inject("pause", followers[0])
	// The limit applies to each file. The replicated log exceeds the limit, but the text log has room for an error.
	size := uint64(len(read(s.logOf(leader))) + 4096)
	check(t, unix.Prlimit(s.node(leader).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil))
	b := s.gateway.newAccount()
	request := bundle(b.nextTx(ferrow))
	s.checkUnavailable(request)
	s.awaitExit(leader)
	s.awaitText(s.logOf(leader), "free or replace the disk")

	resume()
	// The other follower may hold the request's entry, and commit the entry only now. It must then get a later block.
	s.gateway.checkHonored(t, s.gateway.promise(t, request))
	s.checkServes()
	s.restart(leader)
	s.inject("kill", followers[1])
	s.checkServes()
	s.audit()
}

// TestARollingRestartRefusesAndBreaksNothing restarts the nodes one at a time under load, and no request may be refused
// (G30). The chains are left out, because a chain is one process and its restart cannot go unnoticed.
// Guarantees under load: G30.
func TestARollingRestartRefusesAndBreaksNothing(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	terminate := func(name string) (finalLog string) {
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
		s.checkServes() // By the end of this call, the leader knows that both followers can lead again.
		leader, _ := s.leader(role)
		finalLog := terminate(leader)
		check(t, expect(strings.Contains(finalLog, "new leader"), "%s left without a successor:\n%s", leader, finalLog))
	}
	for _, name := range slices.Concat(s.Config.Names(config.Gateway), s.Config.Names(config.Oracle)) {
		terminate(name)
	}
	s.checkServes()
	s.refusedNothing(s.auditUnharmed())
	testGatewayDrains(t, s)
}

// TestARestartOfAPausedChainBreaksNothing restarts a chain under load as the runbook says: it pauses the chain, and
// waits until every block that can have promises has sealed (G30).
// Guarantees under load: G30.
func TestARestartOfAPausedChainBreaksNothing(t *testing.T) {
	s := underLoad(t, devnet.Options{Genesis: shortSlots})
	succeeds(t, s.admin("pause", "quay")...)
	time.Sleep((genesis.MaxBlocksAhead + 2) * time.Duration(s.Config.Genesis.SlotMs) * time.Millisecond)
	check(t, syscall.Kill(s.node("quay").PID, syscall.SIGTERM))
	s.awaitExit("quay")
	s.restart("quay")
	succeeds(t, s.admin("resume", "quay")...)
	s.gateway.checkHonored(t, s.gateway.promise(t, bundle(s.account.nextTx(quay))))
	s.auditUnharmed()
}

// refusedNothing checks that the load met no refusal.
func (s *loadedNetwork) refusedNothing(r report.Report) {
	s.t.Helper()
	for reason, count := range r.Refused {
		if count != 0 {
			s.logRefusals()
			s.t.Fatalf("%d requests were refused as %s, of the refusals %v", count, reason, r.Refused)
		}
	}
}

// logRefusals prints the terms of the first valid requests that were refused, and what their gateways said.
func (s *loadedNetwork) logRefusals() {
	dirs, _ := filepath.Glob(filepath.Join(s.output, "history", "*"))
	saved, err := history.Open(dirs...)
	check(s.t, err)
	left := 50
	for r := range saved.Requests {
		if r.Kind != workload.Valid || r.Outcome != history.Refused || left == 0 {
			continue
		}
		left--
		sent := time.UnixMilli(saved.StartMs).Add(r.Scheduled.Duration())
		var legs []string
		for _, leg := range r.Legs {
			chain := int(leg.Chain)
			untilSeal := saved.Genesis.SealMs(chain, saved.Genesis.BlockAt(chain, sent.UnixMilli())+1) - sent.UnixMilli()
			legs = append(legs, fmt.Sprintf("nonce %d on %s, %d ms before a seal", leg.Nonce, saved.Genesis.Chains[chain].Name, untilSeal))
		}
		s.t.Logf("at %s, sender %d sent %q (next block only: %t, bound: %t, attempts: %d), and after %v got %v %q",
			sent.Format("15:04:05.000"), r.Sender, legs, r.NextBlockOnly, r.IsBound, r.Attempts, r.Latency.Duration(), r.Refusal, r.Problem)
	}
	check(s.t, saved.Err())
}

// testGatewayDrains checks that a gateway that is asked to stop still answers a request that it has already received.
// The request goes to s.gateway, which is the node gateway-2. All sequencers are paused, so that the request is still
// unanswered when gateway-2 gets SIGTERM.
func testGatewayDrains(t *testing.T, s *loadedNetwork) {
	_, resume := s.inject("pause", "sequencers")
	answered := make(chan error, 1)
	go func() {
		_, err := s.gateway.post(bundle(s.account.nextTx(ferrow)))
		answered <- err
	}()
	harness.Eventually(t, "the gateway holds the request", func() error {
		return expect(!strings.Contains(get(s.gateway.url+"/status"), `"backlog":0`), "its backlog is empty")
	})
	check(t, syscall.Kill(s.node("gateway-2").PID, syscall.SIGTERM))
	harness.Eventually(t, "the gateway takes no more connections", func() error {
		return expect(get(s.gateway.url+"/healthz") == "", "it answers")
	})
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
