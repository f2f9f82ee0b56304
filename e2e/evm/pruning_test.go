package evm

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A tally is a network whose EVM chain has a contract that counts its calls.
type tally struct {
	*harness.Network
	t        *testing.T
	chain    string
	user     person
	contract common.Address
	calls    int64
}

// tallyFactoryInput makes the deployment factory create that contract.
var tallyFactoryInput = append(make([]byte, common.HashLength), common.FromHex("66"+"5f546001015f55"+"5f5260076019f3")...)

var factory = common.HexToAddress("0x4e59b44847b379578588920cA78FbF26c0B4956C")

func startTally(t *testing.T, tuning func(*config.Tuning)) *tally {
	harness.LinkGeth(t, harness.Binary)
	n := &tally{t: t, chain: "quay", user: newPerson("user")}
	n.contract = crypto.CreateAddress2(factory, common.Hash{}, crypto.Keccak256(tallyFactoryInput[common.HashLength:]))
	n.Network = harness.Start(t, devnet.Options{EVM: []string{"quay"}, Gateways: 1, Tuning: tuning, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("quay"):][:2]
		g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 1000, 250, 120
		g.Alloc = map[common.Address]*uint256.Int{n.user.address: genesis.Ether(10)}
	}})
	return n
}

// send has a call promised, does something while that is open, and returns its leg once it is honored.
func (n *tally) send(to common.Address, data []byte, meanwhile func()) promise.Leg {
	n.t.Helper()
	c, err := client.Dial(n.t.Context(), n.Gateway(0))
	must(n.t, err)
	var receipt *promise.Receipt
	sender := c.Pipeline(n.t.Context(), n.user.key)
	harness.Eventually(n.t, n.chain+" gives a promise", func() (err error) {
		receipt, err = sender.Send(client.Options{}, client.Call{Chain: n.chain, To: to, Data: data, Gas: 90_000}).Wait()
		return err
	})
	meanwhile()
	verdict, err := c.WaitVerdict(n.t.Context(), receipt)
	if must(n.t, err); verdict.Status != client.Honored {
		n.t.Fatalf("the promise is %s", verdict.Status)
	}
	return receipt.Promise.Legs[0]
}

// count calls the contract, and checks that it has counted every call.
func (n *tally) count(meanwhile func()) {
	n.t.Helper()
	n.send(n.contract, nil, meanwhile)
	n.calls++
	harness.Eventually(n.t, "the count can be read", func() error {
		var count common.Hash
		err := jsonrpc.Call(n.t.Context(), n.Gateway(0)+"/chain/"+n.chain, &count, "eth_getStorageAt", n.contract, "0x0", "latest")
		if err == nil && count != common.BigToHash(big.NewInt(n.calls)) {
			n.t.Fatalf("the count is %s after %d calls", count, n.calls)
		}
		return err
	})
}

func (n *tally) wipe(targets ...string) {
	var undos []func(context.Context) error
	for _, target := range targets {
		_, undo, err := n.Inject(n.t.Context(), devnet.Fault{Do: "wipe", Target: target})
		must(n.t, err)
		undos = append(undos, undo)
	}
	for _, undo := range undos {
		must(n.t, undo(n.t.Context()))
	}
}

// recoverFromBackup takes every disk, and starts a successor from a backup.
func (n *tally) recoverFromBackup() {
	t := n.t
	backup := filepath.Join(t.TempDir(), "backup")
	run(t, harness.Binary, "backup", "--dir", n.Dir, "--out", backup)
	must(t, errors.Join(n.Stop(), os.RemoveAll(devnet.DataDir(n.Dir, ""))))
	run(t, harness.Binary, "recover", "apply", "--dir", n.Dir, "--successor", "--lose-chain-blocks", backup)
	n.resume()
}

func (n *tally) resume() {
	resumed, err := devnet.Up(n.t.Context(), devnet.Options{Dir: n.Dir, Binary: harness.Binary})
	must(n.t, err)
	n.t.Cleanup(func() { _ = resumed.Stop() }) // The test may have stopped it.
	n.Network = &harness.Network{Network: resumed, Dir: n.Dir}
}

// TestAChainThatHasPrunedKeepsItsContracts waits until no disk has the block that made a contract. Then it takes the engine's disk,
// then the node's too, and then every disk but a backup. At last the chain leaves, from a member's copy.
// Guarantees: G42, G56.
func TestAChainThatHasPrunedKeepsItsContracts(t *testing.T) {
	t.Parallel()
	n := startTally(t, func(u *config.Tuning) { u.RetainFor = 4 * time.Second })
	creation := n.send(factory, tallyFactoryInput, func() {})
	wantPruned := func() {
		t.Helper()
		for method, params := range map[string][]any{
			"eth_getTransactionReceipt": {creation.TxHash}, "eth_getCode": {n.contract, hexutil.Uint64(creation.BlockNumber)},
		} {
			harness.Eventually(t, method+" is refused", func() error {
				var answer any
				err := jsonrpc.Call(t.Context(), quayURL(n.Network), &answer, method, params...)
				if err == nil && (answer == nil || answer == "0x") {
					t.Fatalf("%s denies the contract", method)
				}
				if errors.Is(err, refusal.Pruned) {
					return nil
				}
				return fmt.Errorf("it gives %v, and %w", answer, err)
			})
		}
	}
	n.count(func() {})
	wantPruned()
	n.awaitPrunedCopies(creation.BlockNumber)
	engine := devnet.EngineName("quay")
	n.count(func() { n.wipe(engine) })
	n.count(func() { n.wipe("quay", engine) })
	wantPruned()

	n.recoverFromBackup()
	n.count(func() {})
	n.leave(filepath.Join(devnet.DataDir(n.Dir, "settlement-1"), "copies", "quay"))
}

// TestAnArchiveNodePrunesNothing also takes the disk of its engine, which must then execute every block again, and then
// that of its node too.
func TestAnArchiveNodePrunesNothing(t *testing.T) {
	t.Parallel()
	n := startTally(t, func(u *config.Tuning) { u.RetainFor = 2 * time.Second })
	nodes := n.Nodes()
	node := nodes[slices.IndexFunc(nodes, func(m devnet.Node) bool { return m.Name == "quay" })]
	_, restart, err := n.Inject(t.Context(), devnet.Fault{Do: "wipe", Target: "quay"})
	must(t, err)
	once := harness.Command(t, append(node.Argv, "--archive")...)
	must(t, once.Start())
	harness.Eventually(t, "the node notes that it is an archive", func() error {
		_, err := os.Stat(filepath.Join(node.DataDir, "chain-archive"))
		return err
	})
	_, _ = once.Process.Kill(), once.Wait() // It ends either way.
	must(t, restart(t.Context()))

	creation := n.send(factory, tallyFactoryInput, func() {})
	n.awaitCopyAfter(creation.BlockNumber)
	n.count(func() { n.wipe(devnet.EngineName("quay")) })
	wantFirstBlock := func() {
		harness.Eventually(t, "the first state, receipt and logs can be read", func() error {
			var count common.Hash
			var receipt struct{ Status hexutil.Uint64 }
			var legBlock hexutil.Uint64
			url, at := quayURL(n.Network), hexutil.Uint64(creation.BlockNumber)
			err := errors.Join(jsonrpc.Call(t.Context(), url, &receipt, "eth_getTransactionReceipt", creation.TxHash),
				jsonrpc.Call(t.Context(), url, &count, "eth_getStorageAt", n.contract, "0x0", at),
				jsonrpc.Call(t.Context(), url, new([]any), "eth_getLogs", map[string]any{"fromBlock": at}),
				jsonrpc.Call(t.Context(), node.URL, &legBlock, "keelhaul_getLegBlock", creation.TxHash))
			if errors.Is(err, refusal.Pruned) || err == nil && (receipt.Status != 1 || count != common.Hash{} || legBlock != at) {
				t.Fatalf("the status is %d, the count %s, the leg's block %d, and the error %v", receipt.Status, count, legBlock, err)
			}
			return err
		})
	}
	wantFirstBlock()
	n.count(func() { n.wipe("quay", devnet.EngineName("quay")) })
	wantFirstBlock()
	_, err = os.Stat(filepath.Join(node.DataDir, "chain-archive"))
	must(t, err)
}

func TestAnArchiveThatBeginsAfterPruningKeepsItsFirstState(t *testing.T) {
	t.Parallel()
	n := startTally(t, func(u *config.Tuning) { u.RetainFor = 2 * time.Second })
	n.awaitPrunedCopies(n.send(factory, tallyFactoryInput, func() {}).BlockNumber)
	must(t, os.WriteFile(filepath.Join(n.Config.Dir, "quay.archive"), nil, 0o644))
	n.count(func() { n.wipe("quay", devnet.EngineName("quay")) })
	later := n.send(n.contract, nil, func() {})
	n.calls++
	n.awaitCopyAfter(later.BlockNumber)
	n.count(func() { n.wipe(devnet.EngineName("quay")) })
	var receipt struct{ Status hexutil.Uint64 }
	if must(t, jsonrpc.Call(t.Context(), quayURL(n.Network), &receipt, "eth_getTransactionReceipt", later.TxHash)); receipt.Status != 1 {
		t.Errorf("a later receipt has the status %d", receipt.Status)
	}
}

// awaitPrunedCopies waits until no member has a block.
func (n *tally) awaitPrunedCopies(block promise.BlockNumber) {
	for _, member := range n.Config.Names(config.Settlement) {
		harness.Eventually(n.t, member+" prunes its copy", func() error {
			if first := blockstore.ReadFirstKept(disk.OS, copies.Dir(devnet.DataDir(n.Dir, member), "quay")); first <= block {
				return fmt.Errorf("it keeps block %d", first)
			}
			return nil
		})
	}
}
