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

var brisk = flag.Bool("brisk", false, "keep the default cut-off in the tests under load, which needs a fast, idle machine")

// A scene is a network under the load of keelhaul bench, with one more client for the test to play. The load lasts
// as long as the test needs, so faults follow what has happened and never a schedule.
type scene struct {
	*harness.Network
	t      *testing.T
	g      *gateway // the second, since faults strike the first
	a      *account
	bench  *exec.Cmd
	output string // a directory
}

// underLoad widens the cut-off, so that no promise breaks merely because the machine is slow.
func underLoad(t *testing.T, o devnet.Options) *scene {
	t.Parallel()
	w, err := workload.Load(backgroundWorkload)
	check(t, err)
	rules, tuning := o.Genesis, o.Tuning
	o.Genesis = func(g *genesis.Genesis) {
		if w.Shape(g); rules != nil {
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
	s := &scene{Network: harness.Start(t, o), t: t, output: t.TempDir()}
	s.g = connect(t, s.Gateway(1))
	s.a = s.g.newAccount()
	log, err := os.Create(filepath.Join(s.output, "bench.log"))
	check(t, err)
	defer log.Close()
	s.bench = keelhaul(t, "bench", "--workload", backgroundWorkload, "--config", s.Config.Dir, "--dir", s.output, "--report", filepath.Join(s.output, "report.json"))
	s.bench.Stdout, s.bench.Stderr = log, log
	check(t, s.bench.Start())
	s.awaitText(log.Name(), "receipts/s")
	return s
}

// endLoad waits until every promise of the load has its verdict.
func (s *scene) endLoad() {
	s.t.Helper()
	check(s.t, s.bench.Process.Signal(syscall.SIGUSR1))
	_ = s.bench.Wait() // It also fails for a violation, which is for the caller to judge.
}

// audit ends the load, and demands a clean history.
func (s *scene) audit() report.Report {
	s.t.Helper()
	s.endLoad()
	r, err := readJSON[report.Report](filepath.Join(s.output, "report.json"))
	if err != nil || len(r.Violations) > 0 || r.Honored == 0 {
		s.t.Fatalf("keelhaul bench: %v\n%s", err, read(filepath.Join(s.output, "bench.log")))
	}
	s.t.Logf("%d receipts, %d broken, %d unanswered, refused %v, longest gap %.0f ms", r.Receipts, r.Broken, r.Unanswered, r.Refused, r.LongestGapMs)
	return r
}

// auditUnharmed also demands that every request was answered, and no promise broken.
func (s *scene) auditUnharmed() report.Report {
	s.t.Helper()
	r := s.audit()
	equal(s.t, "the number of broken promises", r.Broken+r.Others.Broken, 0)
	equal(s.t, "the number of unanswered requests", r.Unanswered, 0)
	return r
}

// missedOnly checks that legs missed on no other chains than these.
func missedOnly(t *testing.T, r report.Report, chains ...string) {
	t.Helper()
	for _, m := range r.Misses {
		check(t, expect(slices.Contains(chains, m.Chain), "legs missed on a healthy chain: %+v", m))
	}
}

func (s *scene) inject(do, target string) (name string, undo func()) {
	s.t.Helper()
	targets, undo := inject(s.t, s.Network, devnet.Fault{Do: do, Target: target})
	return targets[0], undo
}

// serves gets a promise for a bundle, and sees it kept.
func (s *scene) serves() {
	s.t.Helper()
	s.g.kept(s.t, s.g.promise(s.t, bundle(s.a.next(ferrow), s.a.next(almsgate))))
}

// keptOrPaid is for the only promise of an account, with one leg that a fault may have kept from its chain.
func (s *scene) keptOrPaid(r *promise.Receipt, a *account) {
	s.t.Helper()
	if s.g.landed(s.t, r.Promise.Legs[0]) {
		s.g.kept(s.t, r)
		return
	}
	s.t.Logf("promise %d missed its block", r.Promise.Sequence)
	equal(s.t, "the verdict on a leg that missed", s.g.awaitVerdict(s.t, r).Status, "broken")
	equal(s.t, "the payment", s.g.paidTo(s.t, a), r.Promise.Penalty.Dec())
}

// isDown checks that a request gets neither a promise nor a verdict on itself, for as long as the gateway holds it.
func (s *scene) isDown(r request) {
	s.t.Helper()
	answers, err := s.g.post(r)
	check(s.t, err)
	check(s.t, expect(answers[0].Error != nil && answers[0].Error.Code == -32002, "with no sequencer fit to serve, the answer is %+v", answers[0]))
}

func (s *scene) node(name string) devnet.Node {
	nodes := s.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == name })]
}

// leader waits until every node is ready and one of that role leads, and returns it and its followers.
func (s *scene) leader(role config.Role) (leader string, followers []string) {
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

func (s *scene) admin(args ...string) []string {
	return append([]string{"admin", "--config", s.Config.Dir}, args...)
}

func (s *scene) logOf(name string) string { return devnet.LogFile(s.Dir, name) }

func (s *scene) awaitText(path, text string) {
	s.t.Helper()
	harness.Eventually(s.t, path+" says "+text, func() error { return expect(strings.Contains(read(path), text), "it has:\n%s", read(path)) })
}

func (s *scene) awaitExit(name string) {
	s.t.Helper()
	harness.Eventually(s.t, name+" has ended", func() error { return expect(syscall.Kill(s.node(name).PID, 0) != nil, "it runs") })
}

// restart starts a node that has ended, and waits until it is ready.
func (s *scene) restart(name string) {
	s.t.Helper()
	_, start := s.inject("kill", name)
	start()
	awaitReady(s.t, []devnet.Node{s.node(name)})
}

func read(path string) string {
	text, _ := os.ReadFile(path) // a missing file has no text
	return string(text)
}
