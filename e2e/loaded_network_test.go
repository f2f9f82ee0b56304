package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// backgroundWorkload is the load of underLoad. It lasts 25 minutes, unless the test ends it sooner.
const backgroundWorkload = "testdata/background.json"

// loadedNetwork is a network under the load of keelhaul bench, with one more client that the test controls. The load
// lasts as long as the test needs, so faults follow events and never a schedule.
type loadedNetwork struct {
	*harness.Network
	t       *testing.T
	gateway *gateway // gateway is a client of gateway-2, because the fault target "gateway" strikes gateway-1.
	account *account // account is the test's own account, which the load does not use.
	bench   *exec.Cmd
	output  string // output is the directory of the bench's log, history and report.
}

// underLoad marks the test as parallel, and starts a network and its load. It returns once the bench reports its
// progress. The load is backgroundWorkload: 60 requests a second over all six chains, with some duplicate and invalid
// requests. The network has the shipped cut-off, lag limit and election timeout.
func underLoad(t *testing.T, o devnet.Options) *loadedNetwork {
	t.Parallel()
	return startUnderLoad(t, o)
}

// busyUnderLoad does what underLoad does, for a test that needs more cores.
func busyUnderLoad(t *testing.T, o devnet.Options, benchFlags ...string) *loadedNetwork {
	t.Parallel()
	harness.TakeCores(t, harness.BusyNetwork)
	return startUnderLoad(t, o, benchFlags...)
}

// startUnderLoad does what underLoad does, for a test that is parallel already.
func startUnderLoad(t *testing.T, o devnet.Options, benchFlags ...string) *loadedNetwork {
	w, err := workload.Load(backgroundWorkload)
	check(t, err)
	rules := o.Genesis
	o.Genesis = func(g *genesis.Genesis) {
		w.Shape(g)
		if rules != nil {
			rules(g)
		}
	}
	s := &loadedNetwork{Network: harness.Start(t, o), t: t, output: t.TempDir()}
	s.gateway = connect(t, s.Gateway(1))
	s.account = s.gateway.newAccount()
	s.startLoad(harness.Binary, backgroundWorkload, s.Config.Dir, benchFlags...)
	return s
}

// startLoad starts the bench of the given binary, and returns once it reports its progress.
func (s *loadedNetwork) startLoad(binary, workload, configDir string, benchFlags ...string) {
	t := s.t
	log, err := os.Create(filepath.Join(s.output, "bench.log"))
	check(t, err)
	defer log.Close()
	s.bench = command(t, binary, "bench", "--workload", workload, "--config", configDir, "--dir", s.output,
		"--report", filepath.Join(s.output, "report.json"))
	s.bench.Args = append(s.bench.Args, benchFlags...)
	s.bench.Stdout, s.bench.Stderr = log, log
	check(t, s.bench.Start())
	s.awaitText(log.Name(), "receipts/s")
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

// inject applies the fault do to a target, until undo is called or the test ends. It returns the name of the first node
// that the fault struck. Package devnet defines the faults and the targets.
func (s *loadedNetwork) inject(do, target string) (name string, undo func()) {
	s.t.Helper()
	targets, undo := inject(s.t, s.Network, devnet.Fault{Do: do, Target: target})
	return targets[0], undo
}

// checkServes gets a promise for a bundle, and checks that the promise is honored.
func (s *loadedNetwork) checkServes() {
	s.t.Helper()
	s.gateway.checkHonored(s.t, s.gateway.promise(s.t, bundle(s.account.nextTx(ferrow), s.account.nextTx(almsgate))))
}

// checkUnavailable checks that a request is neither promised nor refused on its merits, for as long as the gateway
// holds the request.
func (s *loadedNetwork) checkUnavailable(r request) {
	s.t.Helper()
	answers, err := s.gateway.post(r)
	check(s.t, err)
	unavailable := answers[0].Error != nil && answers[0].Error.Code == -32002
	check(s.t, expect(unavailable, "with no sequencer able to serve, the answer is %+v", answers[0]))
}

// node returns the node with the given name.
func (s *loadedNetwork) node(name string) devnet.Node {
	nodes := s.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == name })]
}

// leader waits until every node is ready and one node of the role leads. It returns the names of that node and of its
// followers.
func (s *loadedNetwork) leader(role config.Role) (leader string, followers []string) {
	s.t.Helper()
	awaitReady(s.t, s.Nodes())
	replicas := slices.DeleteFunc(s.Nodes(), func(node devnet.Node) bool { return node.Role != role })
	harness.Eventually(s.t, "one node leads", func() error {
		followers = nil
		for _, node := range replicas {
			if status, _ := node.Status(s.t.Context()); status.Leader {
				leader = node.Name
			} else {
				followers = append(followers, node.Name)
			}
		}
		return expect(len(followers) == len(replicas)-1, "the followers are %v", followers)
	})
	return leader, followers
}

// admin returns the arguments for a keelhaul admin command on this network.
func (s *loadedNetwork) admin(args ...string) []string {
	return append([]string{"admin", "--config", s.Config.Dir}, args...)
}

// logOf returns the path of a node's text log.
func (s *loadedNetwork) logOf(name string) string { return devnet.LogFile(s.Dir, name) }

// awaitText waits until the file at path contains text.
func (s *loadedNetwork) awaitText(path, text string) {
	s.t.Helper()
	harness.Eventually(s.t, path+" says "+text, func() error {
		return expect(strings.Contains(read(path), text), "it has:\n%s", read(path))
	})
}

// awaitExit waits until a node's process has ended.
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

// read returns the content of a file, or the empty string if the file cannot be read.
func read(path string) string {
	text, _ := os.ReadFile(path) // A missing file counts as empty.
	return string(text)
}
