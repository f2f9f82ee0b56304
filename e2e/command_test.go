package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

var command = harness.Command

// keelhaul returns a keelhaul command with the given arguments, which has not been started.
func keelhaul(t *testing.T, args ...string) *exec.Cmd {
	return command(t, append([]string{harness.Binary}, args...)...)
}

// succeeds runs keelhaul, checks that the command succeeds, and returns its standard output.
func succeeds(t *testing.T, args ...string) string {
	t.Helper()
	return harness.Succeeds(t, harness.Binary, args...)
}

// fails runs keelhaul, and checks that the command fails and prints the advice.
func fails(t *testing.T, advice string, args ...string) {
	t.Helper()
	output, err := keelhaul(t, args...).CombinedOutput()
	check(t, expect(err != nil && strings.Contains(string(output), advice),
		"keelhaul %v: %v, and no word of %q in:\n%s", args, err, advice, output))
}

// readJSON decodes the JSON file at path.
func readJSON[T any](path string) (v T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return v, err
	}
	return v, json.Unmarshal(text, &v)
}

// absent checks that nothing exists at path.
func absent(t *testing.T, path string) {
	t.Helper()
	_, err := os.Stat(path)
	check(t, expect(errors.Is(err, fs.ErrNotExist), "%s exists", path))
}

// up runs keelhaul up, and waits for its cluster.json.
func up(t *testing.T, dir string, port int) *exec.Cmd {
	cmd := keelhaul(t, "up", "--dir", dir, "--port", strconv.Itoa(port))
	cmd.Stderr = t.Output()
	check(t, cmd.Start())
	harness.Eventually(t, "promises are served", func() error {
		_, err := os.Stat(devnet.ClusterFile(dir))
		return err
	})
	return cmd
}

// nodesOf returns the nodes in a network's cluster.json, by name.
func nodesOf(t *testing.T, dir string) map[string]devnet.Node {
	cluster, err := readJSON[devnet.Cluster](devnet.ClusterFile(dir))
	check(t, err)
	nodes := map[string]devnet.Node{}
	for _, node := range cluster.Nodes {
		nodes[node.Name] = node
	}
	return nodes
}

// startFault starts keelhaul fault with a duration of an hour, and returns once the command has named its target.
func startFault(t *testing.T, dir, do, target string) (cmd *exec.Cmd, name string) {
	cmd = keelhaul(t, "fault", "--dir", dir, do, target, "--for", "1h")
	cmd.Stderr = t.Output()
	output, err := cmd.StdoutPipe()
	check(t, errors.Join(err, cmd.Start()))
	line, err := bufio.NewReader(output).ReadString(',')
	check(t, err)
	return cmd, strings.TrimSuffix(strings.TrimPrefix(line, do+": "), ",")
}

// interrupt sends SIGINT to a command, and checks that the command exits with status 0.
func interrupt(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	check(t, cmd.Process.Signal(os.Interrupt))
	check(t, cmd.Wait())
}

// runningIn returns the command lines that mention a node's data directory in dir.
func runningIn(dir string) (found []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), devnet.DataDir(dir, "")) {
			found = append(found, string(line))
		}
	}
	return found
}

// TestUpStopsAndResumes stops a local network with a promise open, and starts the network again. No process is left
// behind, the promise is remembered and honored (G1, G6), and a replay gives the live digest (G34).
func TestUpStopsAndResumes(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	owner := up(t, dir, port)
	nodes := nodesOf(t, dir)
	equal(t, "the number of nodes", len(nodes), 16)
	equal(t, "the number of processes", len(runningIn(dir)), 16)
	fails(t, "already running", "up", "--dir", dir)
	g := connect(t, nodes["gateway-1"].URL)
	a := g.newAccount()
	judged := g.promise(t, bundle(a.nextTx(ferrow), a.nextTx(quay)))
	g.checkHonored(t, judged)
	testFaultCommand(t, dir)

	// The stop must reach a paused node and a node that was restarted by hand, and must not break an open promise.
	byHand := restartByHand(t, nodes["oracle-1"])
	live, err := nodes["oracle-1"].Status(t.Context())
	check(t, err)
	pause, _ := startFault(t, dir, "pause", "oracle-2")
	request := bundle(a.nextTx(ferrow), a.nextTx(quay))
	open := g.promise(t, request)
	interrupt(t, owner)
	check(t, expect(len(runningIn(dir)) == 0, "left behind: %q", runningIn(dir)))
	check(t, byHand.Wait())
	check(t, expect(pause.Wait() != nil, "keelhaul fault reports success though its network stopped"))
	absent(t, devnet.ClusterFile(dir))

	var replayed struct {
		SettlementBlock, Honored, Broken uint64
		Digest, Paid                     string
	}
	check(t, json.Unmarshal([]byte(succeeds(t, "replay", "--dir", dir,
		"--json", "--to", fmt.Sprint(live.SettlementBlock))), &replayed))
	equal(t, "the replay", fmt.Sprint(replayed), fmt.Sprintf("{%d 1 0 %s 0}", live.SettlementBlock, live.Digest))

	port, release, err := devnet.ReservePorts()
	check(t, err)
	defer release()
	owner = up(t, dir, port)
	g = connect(t, fmt.Sprint("http://127.0.0.1:", port))
	samePromise(t, g, request, open)
	later := g.promise(t, bundle(a.nextTx(ferrow), a.nextTx(quay)))
	equal(t, "the next sequence number", later.Promise.Sequence, open.Promise.Sequence+1)
	g.checkHonored(t, judged, open, later)

	check(t, owner.Process.Kill())
	harness.Eventually(t, "the nodes follow their owner", func() error {
		return expect(len(runningIn(dir)) == 0, "%q", runningIn(dir))
	})
}

// testFaultCommand checks that keelhaul fault rejects bad arguments, picks its targets and undoes its faults.
func testFaultCommand(t *testing.T, dir string) {
	fails(t, "use one of kill", "fault", "--dir", dir, "melt", "leader")
	fails(t, "use leader, follower", "fault", "--dir", dir, "kill", "nobody")
	fails(t, "only a chain can lag", "fault", "--dir", dir, "lag", "leader", "--ms", "100")

	before := nodesOf(t, dir)["gateway-2"]
	succeeds(t, "fault", "--dir", dir, "kill", "gateway-2", "--for", "10ms")
	after := nodesOf(t, dir)["gateway-2"]
	check(t, expect(after.PID != before.PID && syscall.Kill(after.PID, 0) == nil,
		"cluster.json has pid %d, and had %d", after.PID, before.PID))
	equal(t, "signalling the old process", syscall.Kill(before.PID, 0), error(syscall.ESRCH))

	// An isolated follower looks healthy from outside. The second fault can avoid that follower only if the command
	// remembers the first fault.
	first, isolated := startFault(t, dir, "isolate", "follower")
	second, paused := startFault(t, dir, "pause", "follower")
	check(t, expect(isolated != paused, "%s is the target of both faults", paused))
	silence, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := nodesOf(t, dir)[paused].Status(silence)
	check(t, expect(err != nil, "%s answers while it is paused", paused))
	interrupt(t, first)
	check(t, second.Process.Kill())
	awaitReady(t, []devnet.Node{after, nodesOf(t, dir)[isolated], nodesOf(t, dir)[paused]})
}

// restartByHand kills a node, and starts the node again outside the control of keelhaul up.
func restartByHand(t *testing.T, node devnet.Node) *exec.Cmd {
	check(t, syscall.Kill(node.PID, syscall.SIGKILL))
	harness.Eventually(t, node.Name+" is reaped", func() error {
		return expect(syscall.Kill(node.PID, 0) != nil, "it is there")
	})
	cmd := command(t, node.Argv...)
	cmd.Stderr = t.Output()
	check(t, cmd.Start())
	awaitReady(t, []devnet.Node{node})
	return cmd
}

// TestBadInputSaysHowToFixIt gives the commands wrong flags and files. Each error must say what to do, and a failed
// command must leave no directory behind (G45).
func TestBadInputSaysHowToFixIt(t *testing.T) {
	t.Parallel()
	port, release, err := devnet.ReservePorts()
	check(t, err)
	defer release()
	dir := filepath.Join(t.TempDir(), "network")
	configDir, data := devnet.ConfigDir(dir), devnet.DataDir(dir, "gateway-1")
	node := []string{"gateway", "--config", configDir, "--name", "gateway-1", "--data", data}
	taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	check(t, err)
	defer taken.Close()

	fails(t, "--port", "up", "--dir", dir, "--port", strconv.Itoa(port))
	fails(t, "keelhaul up", "fault", "--dir", dir, "kill", "leader")
	fails(t, "keelhaul init", node...)
	workload := filepath.Join(t.TempDir(), "workload.json")
	check(t, os.WriteFile(workload, []byte(`{"name": "typo", "acounts": 5}`), 0o644))
	fails(t, "acounts", "bench", "--workload", workload, "--dir", dir, "--report", filepath.Join(dir, "report.json"))
	absent(t, dir)

	const host = "127.0.0.1"
	initialize := []string{
		"init", "--dir", configDir, "--port", strconv.Itoa(port), "--gateways", host, "--sequencers", "a,b,c",
		"--chains", "a,b", "--settlement", "a,b,c", "--oracles", "c",
	}
	check(t, expect(strings.Contains(succeeds(t, initialize...), "keelhaul sequencer --config"),
		"init does not say what to run"))
	fails(t, "already holds a network", initialize...)
	made, err := config.Load(configDir)
	check(t, err)
	equal(t, "whether init allows faults unasked", made.Genesis.Testing, false)
	equal(t, "the limits that init makes unasked", made.Tuning.Limits, config.DefaultLimits())
	for _, flags := range [][]string{{"--testing"}, {"--workload", "../workloads/smoke.json"}} {
		equal(t, "the limits of init "+flags[0], initOnLoopback(t, nil, t.TempDir(), port, flags...).Tuning.Limits,
			config.LoadTestLimits())
	}
	fails(t, "is in use", node...)
	fails(t, "sequencer-3", "sequencer", "--config", configDir, "--name", "sequencer-4", "--data", data)

	check(t, os.WriteFile(filepath.Join(configDir, config.TopologyFile), []byte("[tuning]\nelektion = '1s'\n"), 0o644))
	fails(t, "elektion", node...)
	fails(t, "elektion", "up", "--dir", dir)
	absent(t, data)
}

// TestDemo runs keelhaul demo to its end, where every promise is honored or paid (G1), and checks that no process is
// left behind.
func TestDemo(t *testing.T) {
	t.Parallel()
	dir, _ := harness.Reserve(t)
	story := succeeds(t, "demo", "--dir", dir)
	check(t, expect(strings.Contains(story, "/dashboard"), "the demo did not give the dashboard's address:\n%s", story))
	check(t, expect(strings.Contains(story, "kept or paid"), "the demo did not reach its end:\n%s", story))
	check(t, expect(len(runningIn(dir)) == 0, "left behind: %q", runningIn(dir)))
}

// TestBenchOnTheSmokeWorkload runs the smoke workload, in which the leader changes and a chain lags. The audit must
// find every promise honored (G1, G26).
func TestBenchOnTheSmokeWorkload(t *testing.T) {
	t.Parallel()
	harness.TakeCores(t, harness.BusyNetwork)
	dir, port := harness.Reserve(t)
	path := filepath.Join(t.TempDir(), "report.json")
	t.Log(succeeds(t, "bench", "--workload", "../workloads/smoke.json", "--dir", dir, "--port", strconv.Itoa(port),
		"--report", path))
	check(t, expect(len(runningIn(dir)) == 0, "left behind: %q", runningIn(dir)))
	report, err := readJSON[struct {
		Receipts, Honored, Broken, LeaderChanges int
		Paid                                     string
		Faults, Violations                       []any
	}](path)
	check(t, err)
	check(t, expect(report.Violations != nil && len(report.Violations) == 0,
		"the violations are %#v", report.Violations))
	check(t, expect(report.Receipts > 0 && report.Honored+report.Broken >= report.Receipts,
		"not every receipt has a verdict: %+v", report))
	check(t, expect(len(report.Faults) == 2 && report.LeaderChanges > 0, "the faults did not strike: %+v", report))
	check(t, expect(report.Broken == 0 && report.Paid == "0", "a lag of seconds broke a promise: %+v", report))
}
