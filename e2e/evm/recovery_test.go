package evm

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

// burner is a contract of a joined chain that uses up all gas.
var burner = common.Address{0xb0}

// startWithDump starts a network for tests, and returns the command by which a chain with the tally's contract joins it.
func startWithDump(t *testing.T, flags ...string) (n *tally, add []string) {
	harness.LinkGeth(t, harness.Binary)
	n = &tally{t: t, chain: "skerry", user: newPerson("user"), contract: common.Address{0xc0}}
	dump, root := dumpOfStockGeth(t, types.GenesisAlloc{
		n.user.address: {Balance: genesis.Ether(1e6).ToBig()},
		n.contract:     {Nonce: 1, Balance: common.Big0, Code: common.FromHex("5f546001015f55")},
		burner:         {Nonce: 1, Balance: common.Big0, Code: []byte{0xfe}},
	})
	n.Network = harness.Start(t, devnet.Options{Gateways: 1, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[:1]
		g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 1000, 250, 120
	}})
	return n, append([]string{"admin", "add-chain", "skerry", "--chain-id", "7007", "--evm", "--import", dump, "--state-root", root.Hex()}, flags...)
}

// awaitCopyAfter uses gas until the chain's node has a copy of a later state than a block's.
func (n *tally) awaitCopyAfter(block promise.BlockNumber) {
	c, err := client.Dial(n.t.Context(), n.Gateway(0))
	must(n.t, err)
	sender := c.Pipeline(n.t.Context(), n.user.key)
	harness.Eventually(n.t, "the node has a later copy of the state", func() error {
		state := copies.NewStateFile(disk.OS, devnet.DataDir(n.Dir, n.chain))
		if err := state.Load(); err != nil || state.Block().Number > block {
			return err
		}
		receipt, err := sender.Send(client.Options{}, client.Call{Chain: n.chain, To: burner, Gas: 15_000_000}).Wait()
		if err == nil && receipt.Promise.Legs[0].Position >= 7 {
			_, err = c.WaitVerdict(n.t.Context(), receipt)
		}
		return errors.Join(errors.New("it has none"), err)
	})
}

// wantReceipt fails if an endpoint denies a leg's receipt.
func (n *tally) wantReceipt(url string, leg promise.Leg) {
	n.t.Helper()
	harness.Eventually(n.t, "the old receipt is served", func() error {
		var receipt *struct{ BlockNumber hexutil.Uint64 }
		err := jsonrpc.Call(n.t.Context(), url, &receipt, "eth_getTransactionReceipt", leg.TxHash)
		if errors.Is(err, refusal.Pruned) {
			n.t.Fatal(err)
		}
		if err == nil && (receipt == nil || uint64(receipt.BlockNumber) != uint64(leg.BlockNumber)) {
			err = fmt.Errorf("it is %v", receipt)
		}
		return err
	})
}

// checkPublicGenesis has stock geth make the chain's block 0 from what a gateway gives anyone.
func (n *tally) checkPublicGenesis() {
	t, url, dir := n.t, n.Gateway(0)+"/chain/"+n.chain, n.t.TempDir()
	var text []byte
	var first struct{ Hash common.Hash }
	harness.Eventually(t, "the chain gives its genesis", func() error {
		response, err := http.Get(url + "/genesis.json")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
			err = errors.New(string(text))
		}
		return errors.Join(err, jsonrpc.Call(t.Context(), url, &first, "eth_getBlockByNumber", "0x0", false))
	})
	must(t, os.WriteFile(filepath.Join(dir, "genesis.json"), text, 0o600))
	output, err := harness.Command(t, gethtest.Program(t, gethtest.Stock), "--datadir", dir, "--log.format", "json", "init", filepath.Join(dir, "genesis.json")).CombinedOutput()
	if err != nil || !strings.Contains(string(output), first.Hash.Hex()) {
		t.Errorf("block 0 is %s, and geth says:\n%s", first.Hash, output)
	}
}

// TestRecoveriesKeepAllOfAJoinedChain makes a successor from a backup that is older than the chain's first block, and then another
// from whole disks.
// Guarantees: G35, G56.
func TestRecoveriesKeepAllOfAJoinedChain(t *testing.T) {
	t.Parallel()
	n, add := startWithDump(t, "--host", devnet.Loopback)
	run(t, harness.Binary, append(add, "--config", n.Config.Dir)...) // This starts no node.
	imported, backup := n.Config.ImportDir(n.chain), filepath.Join(t.TempDir(), "backup")
	must(t, os.Rename(imported, imported+".away"))
	n.keelhaul("no member has the state of skerry", "backup", "--out", backup)
	must(t, os.Rename(imported+".away", imported))
	n.keelhaul("", "backup", "--out", backup)
	must(t, errors.Join(n.Stop(), os.RemoveAll(devnet.DataDir(n.Dir, "")), os.RemoveAll(imported)))
	n.keelhaul("", "recover", "apply", "--successor", "--lose-chain-blocks", backup)
	n.resume()
	first := n.send(n.contract, nil, func() {})
	n.calls++
	n.checkPublicGenesis()
	n.awaitCopyAfter(first.BlockNumber)
	n.count(func() {})

	must(t, n.Stop())
	harness.CheckInventory(t, n.Dir, backup)
	withoutEngine := []string{"recover", "plan", "--successor", "--dir", n.Dir, "--without", devnet.DataDir(n.Dir, devnet.EngineName(n.chain))}
	if plan := harness.Succeeds(t, harness.Binary, withoutEngine...); !strings.Contains(plan, "receipts and logs of skerry") {
		t.Errorf("without the engine's directory:\n%s", plan)
	}
	n.keelhaul("", "recover", "apply", "--successor")
	n.resume()
	n.count(func() {})
	n.wantReceipt(n.Gateway(0)+"/chain/"+n.chain, first)
}
