package e2e

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestAStaleOracleIsNotReadyAndGivesOnlyAnswersThatCannotChange cuts one oracle off from settlement, and then stops
// settlement. A stale oracle refuses questions about the present, but still gives old verdicts (G27).
// Guarantees: G27.
func TestAStaleOracleIsNotReadyAndGivesOnlyAnswersThatCannotChange(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	oracles := network.Config.Of(config.Oracle)
	first := oracles[0].URL() // A gateway asks the first oracle for as long as that one answers.
	awaitReadyz := func(url string, status int) {
		t.Helper()
		harness.Eventually(t, "the oracle's /readyz changes", func() error {
			return hasStatus(http.DefaultClient, "GET", url+"/readyz", status)
		})
	}
	setConnected := runOracleApart(t, network, oracles[0])
	awaitReadyz(first, http.StatusOK)
	g := connect(t, network.Gateway(0))
	alice := g.newAccount()
	old := g.promise(t, bundle(alice.nextTx(ferrow)))
	g.checkHonored(t, old)

	// The first oracle is cut off from settlement, which continues to make blocks.
	setConnected(false)
	awaitReadyz(first, http.StatusServiceUnavailable)
	fresh := g.promise(t, bundle(alice.nextTx(ferrow)))
	for method, params := range map[string][]any{
		"keelhaul_getVerdict":  {hexutil.Uint64(fresh.Promise.Sequence), fresh.Promise.Hash()},
		"keelhaul_getVerdicts": {"latest"},
		"keelhaul_getEvents":   {"verdicts"},
		"keelhaul_getBalance":  {alice.address},
		"keelhaul_collateral":  {},
	} {
		err := jsonrpc.Call(t.Context(), first, nil, method, params...)
		check(t, expect(errors.Is(err, refusal.Unavailable),
			"the stale oracle answered %s with the error %v", method, err))
	}
	g.checkHonored(t, fresh)
	setConnected(true)
	awaitReadyz(first, http.StatusOK)

	// Settlement stops altogether.
	_, _, err := network.Inject(t.Context(), devnet.Fault{Do: "kill", Target: "settlement"})
	check(t, err)
	for _, oracle := range oracles {
		awaitReadyz(oracle.URL(), http.StatusServiceUnavailable)
	}
	newcomer := connect(t, network.Gateway(1))
	newcomer.checkHonored(t, old, fresh)
	call[map[string]any](t, newcomer.url, "keelhaul_getVerdicts", hexutil.Uint64(1))
}

// runOracleApart restarts an oracle with a copy of the configuration, and returns a function that cuts this oracle
// alone off from settlement, or reconnects it, by changing the members' addresses in that copy.
func runOracleApart(t *testing.T, network *harness.Network, oracle config.Node) (setConnected func(bool)) {
	_, _, err := network.Inject(t.Context(), devnet.Fault{Do: "kill", Target: oracle.Name})
	check(t, err)
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(network.Config.Dir)))
	check(t, keelhaul(t, devnet.NodeArgs(oracle, dir, t.TempDir())...).Start())
	return func(connected bool) {
		check(t, config.EditTopology(dir, func(copied *config.Network) error {
			copied.Nodes = slices.Clone(network.Config.Nodes)
			for i, node := range copied.Nodes {
				if node.Role == config.Settlement && !connected {
					copied.Nodes[i].HTTP = "127.0.0.1:1"
				}
			}
			return nil
		}))
	}
}
