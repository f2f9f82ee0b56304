package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/bench/report"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const lightWorkload = `{
  "name": "light", "seed": 1, "accounts": 100, "connections": 6,
  "chains": {"ferrow": {"weight": 0.6}, "quay": {"weight": 0.4, "offsetMs": 1000}},
  "legs": {"1": 0.7, "2": 0.3},
  "transactions": [{"share": 1, "gas": 30000, "dataBytes": 100}],
  "phases": [{"seconds": 4, "rate": 50}]
}`

// TestBenchLoadsARunningNetworkAloneAndInShares runs a workload on a network once whole, and then split between two
// bench processes. The audit, on which most guarantees rely, must pass although the network has been used before and
// has another client.
func TestBenchLoadsARunningNetworkAloneAndInShares(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file, reportFile := filepath.Join(dir, "light.json"), filepath.Join(dir, "report.json")
	check(t, os.WriteFile(file, []byte(lightWorkload), 0o644))
	w, err := workload.Load(file)
	check(t, err)
	network := harness.Start(t, devnet.Options{Genesis: w.Shape})
	bench := []string{"bench", "--workload", file, "--config", network.Config.Dir}
	readReport := func() report.Report {
		r, err := readJSON[report.Report](reportFile)
		check(t, err)
		check(t, expect(r.Receipts > 0 && r.Honored+r.Broken == r.Receipts,
			"%d receipts got %d verdicts", r.Receipts, r.Honored+r.Broken))
		return r
	}

	succeeds(t, append(bench, "--dir", filepath.Join(dir, "alone"), "--report", reportFile)...)
	alone := readReport()

	bench = append(bench, "--dir", dir, "--start", time.Now().Add(10*time.Second).Format(time.RFC3339))
	second := keelhaul(t, append(bench, "--share", "2/2")...)
	second.Stderr = t.Output()
	check(t, second.Start())
	succeeds(t, append(bench, "--share", "1/2")...)
	check(t, second.Wait())
	histories, _ := filepath.Glob(filepath.Join(dir, "history", "*"))
	check(t, expect(len(histories) == 2, "the histories are %v", histories))
	fails(t, "every share", "audit", histories[0])
	succeeds(t, "audit", "--report", reportFile, histories[1], histories[0])
	equal(t, "what the shares offered", readReport().Offered, alone.Offered)
}

func TestBenchKillsTheLeaderOfANetworkThatItHasNotStarted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file, reportFile := filepath.Join(dir, "kill.json"), filepath.Join(dir, "report.json")
	text := `{"faults": [{"at": 1, "do": "kill", "target": "leader"}],` + lightWorkload[1:]
	check(t, os.WriteFile(file, []byte(text), 0o644))
	w, err := workload.Load(file)
	check(t, err)
	network := harness.Start(t, devnet.Options{Genesis: w.Shape})
	succeeds(t, "bench", "--workload", file, "--config", network.Config.Dir, "--dir", dir, "--report", reportFile)
	r, err := readJSON[report.Report](reportFile)
	check(t, err)
	check(t, expect(len(r.Faults) == 1 && r.LeaderChanges > 0, "%v made %d new leaders", r.Faults, r.LeaderChanges))
	for _, node := range network.Nodes() {
		_, err := node.Status(t.Context())
		equal(t, "whether "+node.Name+" is dead", err != nil, node.Name == r.Faults[0].Nodes[0])
	}
}
