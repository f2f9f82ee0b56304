package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const backgroundWorkload = "testdata/background.json"

// brisk makes the tests under load stricter: they keep the default cut-off and allow no load shedding. It is off
// because a busy machine then breaks promises by itself. Turn it on where the machine is fast and idle.
var brisk = flag.Bool("brisk", false,
	"keep the default cut-off in the tests under load, which needs a fast, idle machine")

// loadedNetwork is a network under the load of keelhaul bench, with one more client that the test controls. The load
// lasts as long as the test needs, so faults follow events and never a schedule.
type loadedNetwork struct {
	*harness.Network
	t      *testing.T
	g      *gateway // g is the second gateway, since faults strike the first.
	a      *account // a is the test's own account.
	bench  *exec.Cmd
	output string // output is the directory of the bench's log, history and report.
}

// underLoad marks the test as parallel, and starts a network and its load. Without -brisk it widens the cut-off, so
// that no promise breaks merely because the machine is slow.
func underLoad(t *testing.T, o devnet.Options) *loadedNetwork {
	t.Parallel()
	w, err := workload.Load(backgroundWorkload)
	check(t, err)
	rules, tuning := o.Genesis, o.Tuning
	o.Genesis = func(g *genesis.Genesis) {
		w.Shape(g)
		if rules != nil {
			rules(g)
		}
	}
	o.Tuning = func(u *config.Tuning) {
		if !*brisk {
			u.Cutoff, u.LagLimit = 3*time.Second, 2500*time.Millisecond
		}
		if tuning != nil {
			tuning(u)
		}
	}
	s := &loadedNetwork{Network: harness.Start(t, o), t: t, output: t.TempDir()}
	s.g = connect(t, s.Gateway(1))
	s.a = s.g.newAccount()
	log, err := os.Create(filepath.Join(s.output, "bench.log"))
	check(t, err)
	defer log.Close()
	s.bench = keelhaul(t, "bench", "--workload", backgroundWorkload, "--config", s.Config.Dir, "--dir", s.output,
		"--report", filepath.Join(s.output, "report.json"))
	s.bench.Stdout, s.bench.Stderr = log, log
	check(t, s.bench.Start())
	s.awaitText(log.Name(), "receipts/s")
	return s
}

// endLoad stops the load, and waits until every promise of the load has its verdict.
func (s *loadedNetwork) endLoad() {
	s.t.Helper()
	check(s.t, s.bench.Process.Signal(syscall.SIGUSR1))
	_ = s.bench.Wait() // The bench also fails if it finds a violation, which the caller judges.
}

// audit ends the load, and checks that the bench's audit found no violation.
func (s *loadedNetwork) audit() report.Report {
	s.t.Helper()
	s.endLoad()
	r, err := readJSON[report.Report](filepath.Join(s.output, "report.json"))
	if err != nil || len(r.Violations) > 0 || r.Honored == 0 {
		s.t.Fatalf("keelhaul bench: %v\n%s", err, read(filepath.Join(s.output, "bench.log")))
	}
	s.t.Logf("%d receipts, %d broken, %d unanswered, refused %v, longest gap %.0f ms", r.Receipts, r.Broken,
		r.Unanswered, r.Refused, r.LongestGapMs)
	return r
}

// auditUnharmed does what audit does, and also checks that every request was answered and no promise broke.
func (s *loadedNetwork) auditUnharmed() report.Report {
	s.t.Helper()
	r := s.audit()
	equal(s.t, "the number of broken promises", r.Broken+r.Others.Broken, 0)
	equal(s.t, "the number of unanswered requests", r.Unanswered, 0)
	return r
}

// missedOnly checks that legs missed their blocks only on the given chains.
func missedOnly(t *testing.T, r report.Report, chains ...string) {
	t.Helper()
	for _, m := range r.Misses {
		check(t, expect(slices.Contains(chains, m.Chain), "legs missed on a healthy chain: %+v", m))
	}
}

func (s *loadedNetwork) inject(do, target string) (name string, undo func()) {
	s.t.Helper()
	targets, undo := inject(s.t, s.Network, devnet.Fault{Do: do, Target: target})
	return targets[0], undo
}

// checkServes gets a promise for a bundle, and checks that the promise is honored.
func (s *loadedNetwork) checkServes() {
	s.t.Helper()
	s.g.checkHonored(s.t, s.g.promise(s.t, bundle(s.a.next(ferrow), s.a.next(almsgate))))
}

// checkHonoredOrPaid checks that a promise was honored if its leg was included, and paid otherwise. The promise must
// have one leg, and must be the account's only promise.
func (s *loadedNetwork) checkHonoredOrPaid(r *promise.Receipt, a *account) {
	s.t.Helper()
	if s.g.isIncluded(s.t, r.Promise.Legs[0]) {
		s.g.checkHonored(s.t, r)
		return
	}
	s.t.Logf("promise %d missed its block", r.Promise.Sequence)
	equal(s.t, "the verdict on a leg that missed", s.g.awaitVerdict(s.t, r).Status, "broken")
	equal(s.t, "the payment", s.g.paidTo(s.t, a), r.Promise.Penalty.Dec())
}

// checkUnavailable checks that a request is neither promised nor refused on its merits, for as long as the gateway
// holds the request.
func (s *loadedNetwork) checkUnavailable(r request) {
	s.t.Helper()
	answers, err := s.g.post(r)
	check(s.t, err)
	unavailable := answers[0].Error != nil && answers[0].Error.Code == -32002
	check(s.t, expect(unavailable, "with no sequencer able to serve, the answer is %+v", answers[0]))
}

func (s *loadedNetwork) node(name string) devnet.Node {
	nodes := s.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == name })]
}

// leader waits until every node is ready and one node of the role leads. It returns the names of that node and of its
// followers.
func (s *loadedNetwork) leader(role config.Role) (leader string, followers []string) {
	s.t.Helper()
	awaitReady(s.t, s.Nodes())
	harness.Eventually(s.t, "one node leads", func() error {
		followers = nil
		for _, name := range s.Config.Names(role) {
			if status, _ := s.node(name).Status(s.t.Context()); status.Leader {
				leader = name
			} else {
				followers = append(followers, name)
			}
		}
		return expect(len(followers) == len(s.Config.Of(role))-1, "the followers are %v", followers)
	})
	return leader, followers
}

// admin returns the arguments for a keelhaul admin command on this network.
func (s *loadedNetwork) admin(args ...string) []string {
	return append([]string{"admin", "--config", s.Config.Dir}, args...)
}

func (s *loadedNetwork) logOf(name string) string { return devnet.LogFile(s.Dir, name) }

func (s *loadedNetwork) awaitText(path, text string) {
	s.t.Helper()
	harness.Eventually(s.t, path+" says "+text, func() error {
		return expect(strings.Contains(read(path), text), "it has:\n%s", read(path))
	})
}

func (s *loadedNetwork) awaitExit(name string) {
	s.t.Helper()
	harness.Eventually(s.t, name+" has ended", func() error {
		return expect(syscall.Kill(s.node(name).PID, 0) != nil, "it runs")
	})
}

// restart starts a node that has ended, and waits until it is ready.
func (s *loadedNetwork) restart(name string) {
	s.t.Helper()
	_, start := s.inject("kill", name)
	start()
	awaitReady(s.t, []devnet.Node{s.node(name)})
}

func read(path string) string {
	text, _ := os.ReadFile(path) // A missing file counts as empty.
	return string(text)
}
