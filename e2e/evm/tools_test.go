package evm

import (
	"bufio"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
)

// theCommandsEstimateTryAndStream calls Multicall3 from the command line, which uses the Go client.
func theCommandsEstimateTryAndStream(t *testing.T, network *harness.Network) {
	const multicall, getChainID = "0xcA11bde05977b3631167028862bE2a173976CA11", "0x3408e470"
	stream := exec.CommandContext(t.Context(), harness.Binary, "results", "quay", "--url", network.Gateway(0), "--address", multicall)
	output, err := stream.StdoutPipe()
	must(t, err)
	must(t, stream.Start())
	t.Cleanup(func() { _ = stream.Wait() }) // The test's context has killed it by then.
	lines := bufio.NewScanner(output)
	lines.Scan()

	send := func(flags ...string) string {
		args := append([]string{"send", "quay", "--url", network.Gateway(0), "--key", tenthKey, "--to", multicall}, flags...)
		printed, _ := exec.Command(harness.Binary, args...).CombinedOutput() // The text tells.
		return string(printed)
	}
	for flags, wanted := range map[string]string{
		"--data 0x00000000":                            "would_revert: a call fails on quay",
		"--data 0x00000000 --gas 50000 --must-succeed": "would_revert: txs[0] fails on quay",
		"--data " + getChainID + " --quote":            "gas",
	} {
		if printed := send(strings.Fields(flags)...); !strings.Contains(printed, wanted) || strings.Contains(printed, "malformed") {
			t.Errorf("with %s, send printed: %s", flags, printed)
		}
	}
	if printed := send("--data", getChainID, "--must-succeed", "--exact"); !strings.Contains(printed, "is signed") {
		t.Fatalf("send printed: %s", printed)
	}
	for lines.Scan() {
		if line := lines.Text(); strings.Contains(line, "txHash") {
			if !strings.Contains(line, `"status":"0x1"`) {
				t.Errorf("the first result is %s", line)
			}
			return
		}
	}
	t.Error("the stream has ended")
}

// theExampleSwapFillsNoSingleSide runs a few rounds of the example. Only "exact" rules a one-sided fill out, whatever the timing.
func theExampleSwapFillsNoSingleSide(t *testing.T, network *harness.Network) {
	example := filepath.Join(t.TempDir(), "swap.mjs")
	run(t, "node_modules/.bin/esbuild", "sdk/examples/swap.ts", "--bundle", "--format=esm", "--external:node:*",
		"--alias:@keelhaul/sdk=./sdk/src/index.ts", "--outfile="+example)
	printed, exact := run(t, "node", example, network.Gateway(0), "3"), 0
	for line := range strings.Lines(printed) {
		var counts map[string]any
		if must(t, json.Unmarshal([]byte(line), &counts)); counts["mustSucceed"] == "exact" && counts["one side"] == 0.0 {
			exact++
		}
	}
	if exact != 2 {
		t.Errorf("the example printed:\n%s", printed)
	}
}
