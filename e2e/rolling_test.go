package e2e

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

// TestTheReleaseBeforeIsUpgradedWithNoStop upgrades every node of that release in turn, under its own load and audit.
// One node of each role goes back, and the replicas among them lead. Then all run this release, and its rules start.
// Guarantees under load: G30.
func TestTheReleaseBeforeIsUpgradedWithNoStop(t *testing.T) {
	t.Parallel()
	old := startOldNetwork(t, harness.ReleaseBefore)
	s := old.loadedNetwork
	s.startLoad(old.binary, withoutOffsets(t, backgroundWorkload), devnet.ConfigDir(old.dir))
	admin := func(args ...string) []string { return append([]string{"admin", "--dir", old.dir}, args...) }

	for _, role := range []config.Role{config.Gateway, config.Sequencer, config.Settlement, config.Oracle, config.ChainRole} {
		fails(t, "runs release 6", admin("finish-upgrade")...)
		for _, node := range old.nodes {
			if node.Role == role {
				old.restartWith(harness.Binary, node.Name)
			}
		}
	}
	s.checkServes()

	oneOfEach := []string{"quay", "oracle-1", "settlement-1", "settlement-2", "settlement-3", "sequencer-1", "gateway-1"}
	old.restartWith(old.binary, oneOfEach...)
	succeeds(t, admin("hand-over", "--to", "sequencer-1")...)
	s.checkServes()
	slices.Reverse(oneOfEach)
	old.restartWith(harness.Binary, oneOfEach...)

	succeeds(t, admin("finish-upgrade")...)
	succeeds(t, admin("finish-upgrade")...)
	s.checkServes()
	for _, name := range []string{"oracle-1", "settlement-1", "sequencer-2"} {
		old.stop(name)
		output, err := command(t, append([]string{old.binary}, old.node(name).Argv[1:]...)...).CombinedOutput()
		check(t, expect(err != nil, "%s went back after the upgrade:\n%s", name, output))
		old.start(harness.Binary, name)
	}
	s.refusedNothing(old.withoutClosedBlocks(s.auditUnharmed()))
	old.stop("quay")
	check(t, os.RemoveAll(old.node("quay").DataDir))
	old.launch(old.binary, "quay")
	harness.Eventually(t, "status names a chain that has gone back", func() error {
		output, _ := command(t, harness.Binary, "status", "--dir", old.dir).CombinedOutput() // It fails if there is a problem.
		return expect(strings.Contains(string(output), "quay runs release 6, but release 7 is in force"), "it says:\n%s", output)
	})
	old.restartWith(harness.Binary, "quay")
	succeeds(t, admin("set-chain", "quay", "--gas-limit", "3000000000")...)
	s.checkServes()
}

func (n *oldNetwork) node(name string) *devnet.Node {
	return &n.nodes[slices.IndexFunc(n.nodes, func(node devnet.Node) bool { return node.Name == name })]
}

// restartWith restarts one node after another with a binary, as an operator would.
func (n *oldNetwork) restartWith(binary string, names ...string) {
	for _, name := range names {
		began := time.Now()
		n.stop(name)
		n.start(binary, name)
		n.restarts = append(n.restarts, restart{name, began, time.Now()})
	}
}

// A restart lasts from a node's signal until the network has no problem.
type restart struct {
	node         string
	began, ended time.Time
}

// withoutClosedBlocks takes out of a report the one refusal that G30 allows: that of a request for the next block only, which
// has waited for the restart of one of its own chains until that block closed. Its sender's later nonces, if already
// sent, must be refused with it.
func (n *oldNetwork) withoutClosedBlocks(r report.Report) report.Report {
	dirs, _ := filepath.Glob(filepath.Join(n.output, "history", "*"))
	saved, err := history.Open(dirs...)
	check(n.t, err)
	isNextBlockOnly := map[history.Time]bool{}
	for a := range saved.Workload.Arrivals(saved.Genesis) {
		isNextBlockOnly[history.TimeOf(a.At)] = a.NextBlockOnly
	}
	var allowed []*history.Request
	bySchedule := func(a, b *history.Request) int { return cmp.Compare(a.Scheduled, b.Scheduled) }
	for _, request := range slices.SortedFunc(saved.Requests, bySchedule) {
		if request.Kind != workload.Valid || request.Outcome != history.Refused {
			continue
		}
		hasWaitedFor := func(s restart) bool {
			isOwn := func(leg history.Leg) bool { return saved.Genesis.Chains[leg.Chain].Name == s.node }
			overlaps := saved.At(s.began.UnixMilli()) <= request.Done() && request.Scheduled <= saved.At(s.ended.UnixMilli())
			return overlaps && slices.ContainsFunc(request.Legs, isOwn)
		}
		hasMissedItsBlock := request.Refusal == refusal.Unavailable && isNextBlockOnly[request.Scheduled] &&
			slices.ContainsFunc(n.restarts, hasWaitedFor) && spansACutOff(&saved.Run, request)
		follows := func(earlier *history.Request) bool { return isSentBehind(request, earlier) }
		if hasMissedItsBlock || request.Refusal == refusal.NonceTooHigh && slices.ContainsFunc(allowed, follows) {
			allowed = append(allowed, request)
			r.Refused[request.Refusal.String()]--
		}
	}
	check(n.t, saved.Err())
	return r
}

// spansACutOff reports whether a block of one of a request's chains may have closed before its answer. A chain's delay, up to
// the lag limit, makes a block close earlier, and a gateway's view of the cut-off is as old as a heartbeat's way to it.
func spansACutOff(run *history.Run, request *history.Request) bool {
	const heartbeatTransit = 100 * time.Millisecond
	tuning := config.DefaultTuning()
	return slices.ContainsFunc(request.Legs, func(leg history.Leg) bool {
		lastClosed := func(at time.Duration) promise.BlockNumber {
			return run.Genesis.BlockAt(int(leg.Chain), run.StartMs+(at+tuning.Cutoff).Milliseconds())
		}
		return lastClosed(request.Scheduled.Duration()-heartbeatTransit) < lastClosed(request.Done().Duration()+tuning.LagLimit)
	})
}

// isSentBehind reports whether a request has a nonce after one of an earlier request, whose answer had yet to come.
func isSentBehind(request, earlier *history.Request) bool {
	followsALeg := func(leg history.Leg) bool {
		return slices.ContainsFunc(earlier.Legs, func(l history.Leg) bool { return l.Chain == leg.Chain && l.Nonce < leg.Nonce })
	}
	return request.Sender == earlier.Sender && request.Scheduled <= earlier.Done() && slices.ContainsFunc(request.Legs, followsALeg)
}

func (n *oldNetwork) stop(name string) {
	pid := n.node(name).PID
	check(n.t, syscall.Kill(pid, syscall.SIGTERM))
	if cmd := n.byHand[name]; cmd != nil {
		check(n.t, cmd.Wait())
	}
	harness.Eventually(n.t, name+" has ended", func() error { return expect(syscall.Kill(pid, 0) != nil, "it runs") })
}

// start starts a node, and waits until the network has no problem.
func (n *oldNetwork) start(binary, name string) {
	n.launch(binary, name)
	succeeds(n.t, "status", "--dir", n.dir, "--wait", harness.Timeout.String())
}

func (n *oldNetwork) launch(binary, name string) {
	log, err := os.OpenFile(devnet.LogFile(n.dir, name), os.O_WRONLY|os.O_APPEND, 0)
	check(n.t, err)
	defer log.Close()
	cmd := command(n.t, append([]string{binary}, n.node(name).Argv[1:]...)...)
	cmd.Stdout, cmd.Stderr = log, log
	n.t.Logf("%s: starting %s with %s", time.Now().Format(time.StampMilli), name, binary)
	check(n.t, cmd.Start())
	n.node(name).PID = cmd.Process.Pid
	n.byHand[name] = cmd
}

func TestTheBenchFoundsANetworkThatTheProgramOfItsNodesCanRun(t *testing.T) {
	program := harness.BuildCommit(t, harness.ReleaseBefore)
	dir, port := harness.Reserve(t)
	load, err := workload.Load(backgroundWorkload)
	check(t, err)
	load.Phases = load.Phases[len(load.Phases)-1:]
	load.Phases[0].Seconds = 2
	text, err := json.Marshal(load)
	check(t, err)
	file, reportFile := filepath.Join(t.TempDir(), "workload.json"), filepath.Join(t.TempDir(), "report.json")
	check(t, os.WriteFile(file, text, 0o644))
	succeeds(t, "bench", "--workload", file, "--program", program, "--dir", dir, "--port", strconv.Itoa(port), "--report", reportFile)
	result, err := readJSON[report.Report](reportFile)
	check(t, err)
	if result.Receipts == 0 {
		t.Error("no request got a receipt")
	}
}
