package evm

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// TestAChainLeavesWithExactlyItsFinalBlocks has a joined chain seal a call while settlement is down. The members return with HTTPS.
// Guarantees: G51.
func TestAChainLeavesWithExactlyItsFinalBlocks(t *testing.T) {
	t.Parallel()
	n, add := startWithDump(t)
	n.keelhaul("", add...)
	n.keelhaul("", add...)
	n.keelhaul("has another --slot-ms", append(add, "--slot-ms", "3000")...)
	first := n.send(n.contract, nil, func() {})
	n.calls++
	n.awaitCopyAfter(first.BlockNumber)
	n.count(func() {})

	must(t, config.EditTopology(n.Config.Dir, func(network *config.Network) error {
		for i, node := range network.Nodes {
			network.Nodes[i].HTTPS = node.Role == config.Settlement
		}
		return nil
	}))
	run(t, harness.Binary, "key", "certificate", "--config", n.Config.Dir)
	c, err := client.Dial(t.Context(), n.Gateway(0))
	must(t, err)
	members := slices.DeleteFunc(n.Nodes(), func(node devnet.Node) bool { return node.Role != config.Settlement })
	for _, member := range members {
		_, _, err := n.Inject(t.Context(), devnet.Fault{Do: "kill", Target: member.Name})
		must(t, err)
	}
	var receipt *promise.Receipt
	sender := c.Pipeline(t.Context(), n.user.key)
	harness.Eventually(t, "the chain gives a promise without settlement", func() (err error) {
		receipt, err = sender.Send(client.Options{}, client.Call{Chain: n.chain, To: n.contract, Gas: 90_000}).Wait()
		return err
	})
	network, err := config.Load(n.Config.Dir)
	must(t, err)
	node, _ := network.Node(n.chain)
	harness.Eventually(t, "the chain seals the call", func() error {
		response, err := http.Get(node.URL() + "/status")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var status struct{ Sealed promise.BlockNumber }
		if err = json.NewDecoder(response.Body).Decode(&status); err == nil && status.Sealed < receipt.Promise.Legs[0].BlockNumber {
			err = fmt.Errorf("it has sealed block %d", status.Sealed)
		}
		return err
	})
	must(t, n.StopNode(n.chain))

	for _, member := range members {
		restarted := harness.Command(t, member.Argv...)
		restarted.Stderr = t.Output()
		must(t, restarted.Start())
	}
	harness.Eventually(t, "settlement answers", func() error {
		return harness.Command(t, harness.Binary, "collateral", "show", "--dir", n.Dir).Run()
	})
	out := filepath.Join(t.TempDir(), "geth")
	n.keelhaul("", "leave", n.chain, "--data", devnet.DataDir(n.Dir, n.chain), "--out", out)
	n.wantReceipt(n.goOnAlone(out), first)
}

// TestAChainThatHasPrunedLeavesWithWhatItServes leaves from the node, and from a member's copy. Each block has fees.
func TestAChainThatHasPrunedLeavesWithWhatItServes(t *testing.T) {
	t.Parallel()
	n := startTally(t, func(u *config.Tuning) { u.RetainFor = 20 * time.Second })
	n.send(factory, tallyFactoryInput, func() {})
	c, err := client.Dial(t.Context(), n.Gateway(0))
	must(t, err)
	data, copied := devnet.DataDir(n.Dir, n.chain), copies.Dir(devnet.DataDir(n.Dir, "settlement-1"), n.chain)
	sender, legs := c.Pipeline(t.Context(), n.user.key), []promise.Leg{}
	var served promise.Leg
	harness.Eventually(t, "the chain has pruned, and serves a receipt from before the copy of its state", func() error {
		receipt, err := sender.Send(client.Options{}, client.Call{Chain: n.chain, To: n.user.address, Gas: 21_000}).Wait()
		if err != nil {
			return err
		}
		legs = append(legs, receipt.Promise.Legs[0])
		state := copies.NewStateFile(disk.OS, copied)
		must(t, state.Load())
		first, at := blockstore.ReadFirstKept(disk.OS, copied), state.Block().Number
		i := slices.IndexFunc(legs, func(leg promise.Leg) bool { return leg.BlockNumber >= at })
		if first <= 1 || at <= 32 || i <= 0 || legs[i-1].BlockNumber < first+8 {
			return fmt.Errorf("a member keeps block %d, and has the state of block %d", first, at)
		}
		served = legs[i-1]
		return nil
	})
	must(t, n.StopNode(n.chain))
	fromNode, fromCopy := filepath.Join(t.TempDir(), "geth"), filepath.Join(t.TempDir(), "geth")
	n.keelhaul("", "leave", n.chain, "--data", data, "--out", fromNode)
	must(t, n.Stop())
	n.keelhaul("", "leave", n.chain, "--data", copied, "--out", fromCopy, "--lose-chain-blocks")
	n.wantReceipt(n.goOnAlone(fromNode), served)
	n.goOnAlone(fromCopy)
}
