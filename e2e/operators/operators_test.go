// Package operators tests what an operator uses: the dashboard, keelhaul status, and the files in deploy/.
// Each test's comment cites the guarantee in docs/guarantees.md that the test checks.
package operators

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestMain(m *testing.M) { harness.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// run runs a program and returns its output. It fails the test if the program fails.
func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, output)
	}
	return string(output)
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

// TestDashboardInABrowser runs dashboard.js, which uses the dashboard in Chromium to send a bundle, kill the leader and
// delay a chain. The page must show each event, and each promise as honored or paid (G1, G45).
func TestDashboardInABrowser(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if _, noNpm := exec.LookPath("npm"); err != nil || noNpm != nil {
		t.Skip("install chromium, Node.js and npm to test the dashboard in a browser")
	}
	run(t, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund", "--prefer-offline")
	harness.TakeCores(t, harness.BusyNetwork)
	network := harness.Start(t, devnet.Options{})
	run(t, "node", "dashboard.js", chromium, network.Gateway(0), fmt.Sprint(harness.Timeout.Milliseconds()))
}

// TestStatusAndMetrics kills the leader and pauses a chain. Both keelhaul status and the new leader's metrics must
// report the faults (G45).
// Guarantees: G45.
func TestStatusAndMetrics(t *testing.T) {
	network := harness.Start(t, devnet.Options{})
	testDeployedMetricsExist(t, network)
	text := run(t, harness.Binary, "status", "--dir", network.Dir, "--wait", harness.Timeout.String())
	if !strings.Contains(text, "All 16 nodes are ready") {
		t.Fatalf("a healthy network's status:\n%s", text)
	}

	killed, _, err := network.Inject(t.Context(), devnet.Fault{Do: "kill", Target: "leader"})
	check(t, err)
	_, _, err = network.Inject(t.Context(), devnet.Fault{Do: "pause", Target: "quay"})
	check(t, err)
	var o monitor.Overview
	harness.Eventually(t, "status names both faults, and fails", func() error {
		text, failure := exec.Command(harness.Binary, "status", "--config", network.Config.Dir, "--json").Output()
		check(t, json.Unmarshal(text, &o))
		want := []string{"quay lags, and gets no promises", killed[0] + " is down", "quay is down"}
		if failure == nil || !slices.Equal(o.Problems, want) {
			return fmt.Errorf("it found %q, and ended with %v", o.Problems, failure)
		}
		return nil
	})

	metrics := scrape(t, network.Config.Locate(o.Leader).URL())
	for _, want := range []string{
		`keelhaul_ready 1`, `keelhaul_sequencer_leader 1`, `keelhaul_sequencer_leader_changes_total [1-9]`,
		`keelhaul_sequencer_epoch 1\.0000(0[2-9]|[1-9]\d?)e\+06`, `keelhaul_sequencer_escrow_ether 1e\+06`,
		`keelhaul_sequencer_chain_accepting{chain="quay"} 0`,
		`keelhaul_sequencer_chain_delay_seconds{chain="quay"} [1-9]`,
	} {
		if !regexp.MustCompile("(?m)^" + want).MatchString(metrics) {
			t.Errorf("the new leader's metrics lack %s", want)
		}
	}
}

// scrape returns the text that a node serves at /metrics.
func scrape(t *testing.T, url string) string {
	t.Helper()
	response, err := http.Get(url + "/metrics")
	check(t, err)
	text, err := io.ReadAll(response.Body)
	check(t, errors.Join(err, response.Body.Close()))
	return string(text)
}

// testDeployedMetricsExist scrapes the targets that Prometheus would, and looks for every metric that the alerts,
// Grafana and the runbooks name, with every label value that they select.
func testDeployedMetricsExist(t *testing.T, network *harness.Network) {
	var groups []struct {
		Targets []string
		Labels  struct{ Role config.Role }
	}
	check(t, json.Unmarshal([]byte(run(t, harness.Binary, "targets", "--config", network.Config.Dir)), &groups))
	var series []string
	for _, group := range groups {
		for line := range strings.Lines(scrape(t, "http://"+group.Targets[0])) {
			series = append(series, fmt.Sprintf(`%s job="keelhaul" role=%q`, strings.Replace(line, "{", " ", 1),
				group.Labels.Role))
		}
	}
	selectors := regexp.MustCompile(`\b((?:keelhaul|process)_[a-z0-9_]+)\b(\{[^}]*\})?`)
	matchers := regexp.MustCompile(`(\w+)(?:=~|!=|=)"([^"]*)"`)
	for _, path := range []string{"../../deploy/alerts.yml", "../../deploy/grafana.json", "../../docs/alerts.md"} {
		named := selectors.FindAllStringSubmatch(strings.ReplaceAll(read(t, path), `\"`, `"`), -1)
		if len(named) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, selector := range named {
			labels := []string{""}
			for _, matcher := range matchers.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(matcher[2], "|") {
					labels = append(labels, fmt.Sprintf("%s=%q", matcher[1], value))
				}
			}
			for _, label := range labels {
				matches := func(s string) bool {
					return strings.HasPrefix(s, selector[1]+" ") && strings.Contains(s, label)
				}
				if !slices.ContainsFunc(series, matches) {
					t.Errorf("%s names %s %s, which no node has", path, selector[1], label)
				}
			}
		}
	}
}

// TestTheRunbookMovesAChainPausedAndWithItsDisk checks the order of the steps that keep a moved chain's open promises
// and its transactions (G31, G45).
func TestTheRunbookMovesAChainPausedAndWithItsDisk(t *testing.T) {
	steps := regexp.MustCompile(`pause quay && sleep 20[^#]*disable --now keelhaul@quay[^#]*` +
		`tar -cC /var/lib/keelhaul/quay[^#]*replace quay[^#]*ship \$host[^#]*resume quay`)
	if !steps.MatchString(read(t, "../../docs/operating.md")) {
		t.Error("the runbook lacks the steps")
	}
}

// TestTheRunbooksMoveOfAChainFitsItsInstallation runs the move's replace command on the hosts of the runbook (G45).
func TestTheRunbooksMoveOfAChainFitsItsInstallation(t *testing.T) {
	dir := t.TempDir()
	variables := map[string]string{"NET": dir, "A": "10.0.0.1", "B": "10.0.0.2", "C": "10.0.0.3", "NEW": "10.0.0.3"}
	variables["ADDRESS"] = "0x882b32B1a6b2d164E0c6a010806fa4dE9055360C"
	runbook := os.Expand(read(t, "../../docs/operating.md"), func(name string) string { return variables[name] })
	runbook = strings.ReplaceAll(runbook, "\\\n", "")
	find := func(pattern string) []string {
		return strings.Fields(regexp.MustCompile(pattern).FindStringSubmatch(runbook)[1])
	}
	run(t, harness.Binary, find(`keelhaul (init --dir .*)`)...)
	network, err := config.Load(dir)
	check(t, err)
	quay, _ := network.Node("quay")
	if host := find(`root@(\S+) systemctl disable --now keelhaul@quay`)[0]; !strings.HasPrefix(quay.HTTP, host+":") {
		t.Errorf("the runbook takes quay from %s, but installs it at %s", host, quay.HTTP)
	}
	run(t, harness.Binary, find(`keelhaul (admin .* replace quay .*) &&`)...)
}

// TestEveryAlertHasARunbook checks that each alert links to its own section of docs/alerts.md (G45).
// Guarantees: G45.
func TestEveryAlertHasARunbook(t *testing.T) {
	rules, guide := read(t, "../../deploy/alerts.yml"), read(t, "../../docs/alerts.md")
	alerts := regexp.MustCompile(`alert: Keelhaul(\w+)`).FindAllStringSubmatch(rules, -1)
	if runbooks := strings.Count(guide, "\n### "); runbooks != len(alerts) {
		t.Errorf("there are %d alerts and %d runbooks", len(alerts), runbooks)
	}
	for _, alert := range alerts {
		name := alert[1]
		hasRunbook := strings.Contains(guide, "\n### "+name+"\n")
		linksToRunbook := strings.Contains(rules, "alerts.md#"+strings.ToLower(name)+"\n")
		if !hasRunbook || !linksToRunbook {
			t.Errorf("%s has no runbook, or does not link to it", name)
		}
	}
}

// TestPrometheusTakesTheRules checks the Prometheus configuration with promtool, and plays the cases of
// alerts_test.yml against the alerts (G45).
// Guarantees: G45.
func TestPrometheusTakesTheRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("install Prometheus, for promtool, to check the syntax of the alerts")
	}
	run(t, "promtool", "check", "config", "../../deploy/prometheus.yml")
	run(t, "promtool", "test", "rules", "alerts_test.yml")

	// The runbook's steps for gateways that serve TLS must lead Prometheus to their certificates.
	net := t.TempDir()
	run(t, harness.Binary, "init", "--dir", net, "--https", "--gateways", "a", "--sequencers", "a", "--chains", "a",
		"--settlement", "a", "--oracles", "a")
	steps := regexp.MustCompile(`(?s)mkdir -p \$NET/prometheus.*? &\n`).FindString(read(t, "../../docs/operating.md"))
	const fakePrometheus = `prometheus() { cp "$SSL_CERT_FILE" "$NET/trusted"; }`
	run(t, "env", "NET="+net, "PATH="+filepath.Dir(harness.Binary)+":"+os.Getenv("PATH"), "bash", "-ec",
		fakePrometheus+"\ncd ../..\n"+steps+"wait $!")
	written := filepath.Join(net, "prometheus", "prometheus.yml")
	run(t, "promtool", "check", "config", written)
	if read(t, filepath.Join(net, "trusted")) != read(t, filepath.Join(net, "gateways.crt")) {
		t.Error("Prometheus would not trust the gateways")
	}
	if strings.Contains(read(t, written), "ca_file:") {
		t.Error("Prometheus would trust no public authority")
	}
}
