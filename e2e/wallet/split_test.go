package wallet

import (
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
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

// A refusedBundle is bound, and its second leg cannot be paid for, so that the operator is left with its first.
type refusedBundle struct {
	client.Request
	bundle *promise.Bundle
}

func sendRefusedBundle(t *testing.T, c *client.Client, victim *user) refusedBundle {
	chains := c.Network().Chains
	sent := c.Pipeline(t.Context(), victim.key).Send(client.Options{Penalty: big.NewInt(1e16)},
		client.Call{Chain: chains[0].Name}, client.Call{Chain: chains[1].Name, Value: genesis.Ether(5000).ToBig()})
	request := client.Request{Txs: sent.Txs(), Options: sent.Options()}
	bundle, err := request.Bundle()
	must(t, err)
	return refusedBundle{request, bundle}
}

// reportByCommand runs keelhaul report-split, and returns what it prints.
func (b refusedBundle) reportByCommand(t *testing.T, network *harness.Network, flags ...string) string {
	g := network.Config.Genesis
	for _, blocks := range b.Options.Blocks {
		flags = append(flags, "--block", fmt.Sprintf("%s=%d..%d", g.Chains[g.ChainByID(blocks.ChainID)].Name, blocks.Min, blocks.Max))
	}
	return run(t, harness.Binary, append([]string{
		"report-split", "--url", network.Gateway(0), "--tx", hexOf(t, b.Txs[0]), "--tx", hexOf(t, b.Txs[1]), "--penalty", "0.01",
	}, flags...)...)
}

// reportBySDK reports the first leg with the TypeScript client, which must have been built.
func (b refusedBundle) reportBySDK(t *testing.T, network *harness.Network, replacement ...string) {
	blocks, err := json.Marshal(b.Options.Blocks)
	must(t, err)
	run(t, "node", append([]string{
		"e2e/wallet/split.js", network.Gateway(1), b.Options.Penalty.String(), string(blocks), hexOf(t, b.Txs[0]), hexOf(t, b.Txs[1]),
	}, replacement...)...)
}

func hexOf(t *testing.T, tx *types.Transaction) string {
	encoded, err := tx.MarshalBinary()
	must(t, err)
	return hexutil.Encode(encoded)
}

// TestAnOperatorWhoIncludesABoundLegAlonePaysOnce reports one split with the command and with both clients (G48).
// Guarantees: G48.
func TestAnOperatorWhoIncludesABoundLegAlonePaysOnce(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Binary: buildSplitter(t), Genesis: func(g *genesis.Genesis) { g.Chains = g.Chains[:2] }})
	ctx, victim := t.Context(), newUser(t, network)
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	refused := sendRefusedBundle(t, c, victim)
	alone, err := c.Promise(ctx, refused.Txs[:1], client.Options{})
	must(t, err)
	_, err = c.WaitVerdict(ctx, alone)
	must(t, err)

	out := refused.reportByCommand(t, network)
	if !strings.HasPrefix(out, "Leg 0 was included without") {
		t.Error(out)
	}
	must(t, c.ReportSplit(ctx, refused.bundle, refused.Txs[0], nil))
	harness.InstallNodeModules(t, root)
	run(t, "npm", "run", "build", "--workspace", "sdk")
	refused.reportBySDK(t, network)

	statement, err := c.Statement(ctx, victim.address, c.Network().GenesisTime)
	if must(t, err); statement.Closing.Cmp(refused.Options.Penalty) != 0 {
		t.Errorf("the victim's statement is %+v", statement)
	}
	must(t, network.Stop())
	run(t, harness.Binary, "replay", "--dir", network.Dir)
}
