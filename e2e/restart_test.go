package e2e

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A network begins without a chain, and restarts without a node of each role. Only a lost disk beside a dead sequencer needs
// the operator, who is told what to do.
//
// Guarantees: G17, G22, G26.
func TestNoSingleDeadNodeKeepsANetworkFromStarting(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	n, alice := harness.ByHand(t, dir), new(gateway).newAccount()
	const three = "127.0.0.1,127.0.0.1,127.0.0.1"
	succeeds(t, "init", "--dir", devnet.ConfigDir(dir), "--port", strconv.Itoa(port), "--gateways", "127.0.0.1", "--chains", "127.0.0.1",
		"--sequencers", three, "--settlement", three, "--oracles", "127.0.0.1,127.0.0.1",
		"--chain", "ferrow:7001:500", "--chain", "quay:7002:500", "--alloc", alice.address.Hex()+"=100")
	network := n.Config()
	url := network.Of(config.Gateway)[0].URL()
	var receipts []*promise.Receipt
	serves := func() {
		t.Helper()
		harness.Eventually(t, "Ferrow answers reads", func() error {
			return jsonrpc.Call(t.Context(), url+"/chain/ferrow", nil, "eth_getTransactionCount", alice.address, "latest")
		})
		alice.gateway = connect(t, url)
		receipt := alice.gateway.awaitAnswer(t, bundle(alice.nextTx(ferrow)), noRefusal)
		alice.gateway.checkHonored(t, receipt)
		receipts = append(receipts, receipt)
	}
	n.StartWithout("quay")
	serves()

	dead := []string{"quay", "sequencer-3", "settlement-3", "oracle-2"}
	for _, restarted := range [][]string{n.Running(), {"sequencer-1", "settlement-2"}} {
		n.Kill(restarted...)
		n.StartWithout(dead...)
		serves()
	}
	fails(t, "add --accept-fork", n.Args("admin waive quay")...)
	check(t, expect(strings.HasPrefix(n.Run("admin waive quay --accept-fork"), "Nothing has changed"), "a needless waiver is called a change"))

	n.Kill("sequencer-2")
	check(t, os.RemoveAll(devnet.DataDir(dir, "sequencer-2")))
	n.StartWithout(dead...)
	const waits = "waits for sequencer-3, because no anchor shows that sequencer-2 forgot nothing"
	fails(t, "a waiver changes nothing", n.Args("admin waive sequencer-3 --accept-fork")...)
	fails(t, waits, n.Args("status")...)
	fails(t, "keelhaul admin replace sequencer-3", n.Args("status")...)

	n.Start()
	serves()
	inOrder(t, receipts)
}

// Guarantees: G22.
func TestARestartDoesWithoutTheHostThatHasHalfOfTheChains(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	n, alice := harness.ByHand(t, dir), new(gateway).newAccount()
	const three = "127.0.0.1,127.0.0.2,127.0.0.3"
	succeeds(t, "init", "--dir", devnet.ConfigDir(dir), "--port", strconv.Itoa(port), "--gateways", "127.0.0.2", "--chains", "127.0.0.2,127.0.0.1,127.0.0.3,127.0.0.1",
		"--sequencers", three, "--settlement", three, "--oracles", "127.0.0.1,127.0.0.2", "--alloc", alice.address.Hex()+"=100",
		"--chain", "ferrow:7001:500", "--chain", "quay:7002:500", "--chain", "tallis:7003:500", "--chain", "brindle:7004:500")
	network := n.Config()
	var lost []string
	for _, node := range network.Nodes {
		if node.Host() == "127.0.0.1" {
			lost = append(lost, node.Name)
		}
	}
	url := network.Of(config.Gateway)[0].URL()
	for _, absent := range [][]string{nil, lost} {
		n.StartWithout(absent...)
		harness.Eventually(t, "Ferrow answers reads", func() error {
			return jsonrpc.Call(t.Context(), url+"/chain/ferrow", nil, "eth_getTransactionCount", alice.address, "latest")
		})
		alice.gateway = connect(t, url)
		alice.gateway.checkHonored(t, alice.gateway.awaitAnswer(t, bundle(alice.nextTx(ferrow)), noRefusal))
		n.Kill(n.Running()...)
	}
}
