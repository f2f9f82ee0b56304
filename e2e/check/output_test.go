package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
)

// endlessWorkload is a light load that lasts until the test ends it.
const endlessWorkload = `{
  "name": "endless", "seed": 1, "accounts": 100, "connections": 2,
  "chains": {"ferrow": {"weight": 0.5}, "quay": {"weight": 0.5}},
  "legs": {"1": 1},
  "transactions": [{"share": 1, "gas": 21000, "dataBytes": 0}],
  "phases": [{"seconds": 3600, "rate": 20}]
}`

// TestTheProgramPrintsWhatTheSchedulesLookFor runs the real bench, and provokes each line that `check play` or
// `check evaluate` searches for. If such a line were reworded, a rule that forbids it would hold for every run.
func TestTheProgramPrintsWhatTheSchedulesLookFor(t *testing.T) {
	p := &player{keelhaul: harness.Binary, outDir: t.TempDir()}
	p.networkDir, p.firstPort = harness.Reserve(t)
	bench := startEndlessBench(t, p)
	awaitBenchOutput(t, p, "(?m)"+loadStartLine.String())

	// A wiped chain rebuilds its state only if one of its blocks is final.
	harness.Eventually(t, "a block of quay is final", func() error {
		quay := []string{p.urls("gateways")[0] + "/chain/quay"}
		block, err := await[struct{ Number number }](t.Context(), quay, "eth_getBlockByNumber", "finalized", false)
		if err == nil && block.Number == 0 {
			return errors.New("only the genesis block is final")
		}
		return err
	})
	p.inject("wipe", "quay")
	if exit := p.facts.Aimed[0].Exit; exit != 0 {
		t.Fatalf("keelhaul fault exited with %d", exit)
	}
	harness.Eventually(t, "quay logs the end of its rebuild", func() error {
		if !p.hasRebuilt("quay")() {
			return errors.New("its log has no such line")
		}
		return nil
	})
	harness.Eventually(t, "each replica logs its start and its being trusted", func() error {
		return checkReplicaLogs(filepath.Join(p.networkDir, logsDirectory))
	})

	sequencers, err := p.findSequencers()
	must(t, err)
	must(t, syscall.Kill(sequencers[0], syscall.SIGKILL))
	awaitBenchOutput(t, p, regexp.QuoteMeta(nodeEndedText))

	must(t, bench.Signal(syscall.SIGUSR1)) // The signal ends the load, and the bench goes on to its audit.
	awaitBenchOutput(t, p, "(?m)^"+regexp.QuoteMeta(loadEndText))
	awaitBenchOutput(t, p, "(?m)^"+regexp.QuoteMeta(auditStartText))
}

func TestANodeThatFailsPrintsACrashLine(t *testing.T) {
	empty := t.TempDir()
	node := exec.Command(harness.Binary, "sequencer", "--config", empty, "--name", "sequencer-1", "--data", empty)
	output, err := node.CombinedOutput()
	if err == nil || !crashLine.Match(output) {
		t.Errorf("a sequencer without a configuration ended with %v, and printed:\n%s", err, output)
	}
}

// startEndlessBench configures the player's network, and runs the bench on it until the test ends.
func startEndlessBench(t *testing.T, p *player) *os.Process {
	workloadPath := filepath.Join(p.outDir, "workload.json")
	must(t, os.WriteFile(workloadPath, []byte(endlessWorkload), 0o666))
	must(t, p.configure(workloadPath))
	output, err := os.Create(filepath.Join(p.outDir, benchOutputFile))
	must(t, err)
	defer output.Close()
	bench := exec.CommandContext(t.Context(), p.keelhaul, "bench", "--workload", workloadPath, "--dir", p.networkDir)
	bench.Stdout = output
	bench.Stderr = output
	bench.Cancel = func() error { return bench.Process.Signal(syscall.SIGTERM) } // The bench then stops its nodes.
	must(t, bench.Start())
	t.Cleanup(func() { _ = bench.Wait() }) // Only the bench's output matters here, and not its exit code.
	return bench.Process
}

func awaitBenchOutput(t *testing.T, p *player, pattern string) {
	t.Helper()
	wanted := regexp.MustCompile(pattern)
	harness.Eventually(t, "the bench prints "+strconv.Quote(pattern), func() error {
		output, err := os.ReadFile(filepath.Join(p.outDir, benchOutputFile))
		if err == nil && !wanted.Match(output) {
			return fmt.Errorf("it has printed:\n%s", output)
		}
		return err
	})
}

// checkReplicaLogs requires that the rules can read one start, and the time until trust, from each replica's log.
func checkReplicaLogs(dir string) error {
	const replicas = 6 // The network has three sequencers and three settlement members.
	logs, err := readLogs(dir)
	if err != nil {
		return err
	}
	replicaLogs := (&evidence{logs: logs}).replicaLogs()
	if len(replicaLogs) != replicas {
		return fmt.Errorf("%d of %d replicas have a log", len(replicaLogs), replicas)
	}
	for node, log := range replicaLogs {
		times, err := catchUpTimes(log)
		if err != nil || len(times) != 1 || !logEndLine.MatchString(log) {
			return errors.Join(err, fmt.Errorf("%s logged:\n%s", node, log))
		}
	}
	return nil
}
