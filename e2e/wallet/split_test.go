package wallet

import (
	"encoding/json"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// buildSplitter builds a keelhaul whose sequencers ignore bindings.
func buildSplitter(t *testing.T) string {
	dir := t.TempDir()
	honest, err := filepath.Abs(filepath.Join(root, "internal/core/protocol/terms.go"))
	must(t, err)
	source, err := os.ReadFile(honest)
	must(t, err)
	edited, overlay, binary := filepath.Join(dir, "terms.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "keelhaul")
	must(t, os.WriteFile(edited, []byte(strings.ReplaceAll(string(source), "refusal.BundleRequired", "refusal.None")), 0o600))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{honest: edited}})
	must(t, err)
	must(t, os.WriteFile(overlay, text, 0o600))
	must(t, harness.Build(binary, "-overlay", overlay))
	return binary
}

// refusedBundle sends a bound bundle whose second leg cannot be paid for, so that the operator is left with its first.
func refusedBundle(t *testing.T, c *client.Client, victim *user) ([]*types.Transaction, client.Options) {
	chains, options := c.Network().Chains, client.Options{Penalty: big.NewInt(1e16)}
	return c.Pipeline(t.Context(), victim.key).Send(options,
		client.Call{Chain: chains[0].Name}, client.Call{Chain: chains[1].Name, Value: genesis.Ether(5000).ToBig()}).Txs(), options
}

// TestAnOperatorWhoIncludesABoundLegAlonePaysOnce reports one split with the command and with both clients (G48).
// Guarantees: G48.
func TestAnOperatorWhoIncludesABoundLegAlonePaysOnce(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Binary: buildSplitter(t), Genesis: func(g *genesis.Genesis) { g.Chains = g.Chains[:2] }})
	ctx, victim := t.Context(), newUser(t, network)
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	txs, options := refusedBundle(t, c, victim)
	alone, err := c.Promise(ctx, txs[:1], client.Options{})
	must(t, err)
	_, err = c.WaitVerdict(ctx, alone)
	must(t, err)

	raw := []string{hexOf(t, txs[0]), hexOf(t, txs[1])}
	out := run(t, harness.Binary, "report-split", "--url", network.Gateway(0), "--tx", raw[0], "--tx", raw[1], "--penalty", "0.01")
	if !strings.HasPrefix(out, "Leg 0 was included without") {
		t.Error(out)
	}
	bundle, err := (&client.Request{Txs: txs, Options: options}).Bundle()
	must(t, err)
	must(t, c.ReportSplit(ctx, bundle, txs[0], nil))
	harness.InstallNodeModules(t, root)
	run(t, "npm", "run", "build", "--workspace", "sdk")
	run(t, "node", "e2e/wallet/split.js", network.Gateway(1), options.Penalty.String(), raw[0], raw[1])

	statement, err := c.Statement(ctx, victim.address, c.Network().GenesisTime)
	if must(t, err); statement.Closing.Cmp(options.Penalty) != 0 {
		t.Errorf("the victim's statement is %+v", statement)
	}
	must(t, network.Stop())
	run(t, harness.Binary, "replay", "--dir", network.Dir)
}
