// Package wallet tests a running network as wallets, bridges and market makers use it: through /chain/NAME,
// subscriptions, the Go and TypeScript clients, the contracts and the commands. Each test's comment cites the
// guarantees in docs/guarantees.md that the test checks.
package wallet

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

const root = "../.."

func TestMain(m *testing.M) { harness.Main(m) }

// TestUsers runs every client, library and example against one healthy network (G11, G43). Its last subtest kills nodes
// of that network while two clients trade.
// Guarantees: G11, G43.
func TestUsers(t *testing.T) {
	harness.InstallNodeModules(t, root)
	run(t, "npm", "test", "--workspace", "sdk")
	example := filepath.Join(t.TempDir(), "example")
	run(t, "go", "build", "-o", example, "./client/example")

	harness.TakeCores(t, harness.BusyNetwork)
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) {
		// Twelve transfers to one recipient then take half of the recipient's share, and the next transfer costs more
		// than the base fee.
		g.Chains[g.ChainByName("otterby")].GasLimit = 1_000_000
	}})
	signer, err := network.Config.SigningKey(network.Config.Names(config.Sequencer)[0])
	must(t, err)
	chromium, _ := exec.LookPath("chromium")
	node := func(args ...string) func(*testing.T, *harness.Network) {
		return func(t *testing.T, _ *harness.Network) {
			t.Log(run(t, "env", append([]string{
				"GATEWAY=" + network.Gateway(0), "MEMBER=" + network.Config.Of(config.Settlement)[0].URL(),
				"SIGNER_KEY=" + hexutil.Encode(crypto.FromECDSA(signer)), "CHROMIUM=" + chromium, "node",
			}, args...)...))
		}
	}
	t.Run("healthy", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T, *harness.Network){
			"libraries": unchangedLibraries, "sync": sendSync, "bundle": sendBundle, "commands": commands,
			"pipeline":  pipeline,
			"bound":     boundBundles,
			"mutants":   mutatedReceipts,
			"sdk":       node("--test", "sdk/dist/test/live.test.js"),
			"contracts": node("--test", "contracts/test/bridge.test.js", "contracts/test/oldest.test.js"),
			"openrpc":   node("e2e/wallet/openrpc.js"),
			"example": func(t *testing.T, _ *harness.Network) {
				out := run(t, example, network.Gateway(1))
				if strings.Count(out, "is honored") != 100 || !strings.Contains(out, "all 100 were judged") {
					t.Error(out)
				}
			},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, network)
			})
		}
	})
	t.Run("cover", func(t *testing.T) { namedCover(t, network) }) // It needs Otterby to itself.
	t.Run("failing", func(t *testing.T) { tradeThroughFailures(t, network) })
}

// TestTheGuideQuotesCodeThatIsTested checks that every code block in docs/integrating.md comes from a file that
// TestUsers runs. The package guide runs the commands.
func TestTheGuideQuotesCodeThatIsTested(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile(filepath.Join(root, path))
		must(t, err)
		return string(text)
	}
	squeeze := func(code string) string { return strings.Join(strings.Fields(code), " ") }
	sources := map[string]string{
		"ts": "sdk/examples/wallet.ts", "go": "client/example/main.go", "solidity": "contracts/examples/Bridge.sol",
		"js": "contracts/test/bridge.test.js",
	}
	quoted := map[string]bool{}
	codeBlock := regexp.MustCompile("(?s)```(\\w+)\n(.*?)```")
	for _, block := range codeBlock.FindAllStringSubmatch(read("docs/integrating.md"), -1) {
		if block[1] == "sh" {
			continue
		}
		quoted[block[1]] = true
		if !strings.Contains(squeeze(read(sources[block[1]])), squeeze(block[2])) {
			t.Errorf("%s does not hold\n%s", sources[block[1]], block[2])
		}
	}
	if len(quoted) != len(sources) {
		t.Errorf("the guide quotes only %v", quoted)
	}
}

// run runs a program and returns its output. It fails the test if the program fails.
func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	out, err := tryRun(t, "", name, args...)
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", name, args[len(args)-1], err, out)
	}
	return out
}

// tryRun runs a program at the repository's root, and returns the program's standard output. If the program fails, its
// standard error is appended.
func tryRun(t *testing.T, input, name string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	defer cancel()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, name, args...)
	command.Dir, command.Stdin, command.Stderr = root, strings.NewReader(input), &stderr
	stdout, err := command.Output()
	if err != nil {
		stdout = append(stdout, stderr.Bytes()...)
	}
	return strings.TrimSpace(string(stdout)), err
}
