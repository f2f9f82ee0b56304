// Package evm tests a network in which two chains run on go-ethereum.
package evm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestMain(m *testing.M) { harness.Main(m, "TestAJoinedChainKeepsItsHistoryThroughFaultsAndLeaves") }

// TestEVMChains runs dapps.test.js, then takes geth and its chain away in several ways, and at last has a second geth
// import all that has happened.
// Guarantees: G55, G56.
func TestEVMChains(t *testing.T) {
	harness.LinkGeth(t, harness.Binary)
	harness.InstallNodeModules(t, "../..")
	sdk := filepath.Join(t.TempDir(), "sdk.mjs")
	run(t, "node_modules/.bin/esbuild", "sdk/src/index.ts", "--bundle", "--format=esm", "--outfile="+sdk)

	network := harness.Start(t, devnet.Options{EVM: []string{"quay", "tallis"}, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("quay"):]
	}})
	t.Run("dapps", func(t *testing.T) {
		t.Log(run(t, "env", "GATEWAY="+network.Gateway(0), "SDK="+sdk, "node", "--test", "e2e/evm/dapps.test.js"))
	})
	t.Run("tools", func(t *testing.T) {
		t.Log(run(t, "env", "GATEWAY="+network.Gateway(0), "SDK="+sdk, "node", "--test", "e2e/evm/tools.test.js"))
	})
	t.Run("commands", func(t *testing.T) { theCommandsEstimateTryAndStream(t, network) })
	t.Run("swap", func(t *testing.T) { theExampleSwapFillsNoSingleSide(t, network) })
	t.Run("dashboard", func(t *testing.T) { theDashboardsSwapGetsPromises(t, network) })
	t.Run("pack", aPackedHostRunsGeth)
	t.Run("terms", func(t *testing.T) { aBoundBundleRunsOnGeth(t, network) })
	t.Run("reverts", func(t *testing.T) { theCommandsNameALegThatReverts(t, network) })
	t.Run("vault", func(t *testing.T) { theDepositVaultRejectsAContractsEther(t, network) })
	t.Run("faults", func(t *testing.T) { faultsCostNoFinalBlock(t, network) })
	t.Run("import", func(t *testing.T) { aSecondGethReachesTheSameHead(t, network) })
}

// tenthKey is that of the tenth account of the test mnemonic.
const tenthKey = "2a871d0798f97d79848a013d4936a73bf4cc922c825d33c1cf7073dff6d409c6"

func theCommandsNameALegThatReverts(t *testing.T, network *harness.Network) {
	const precompile = "0x0000000000000000000000000000000000000001" // It needs more gas than a transfer has.
	sent := run(t, harness.Binary, "send", "quay", "--url", network.Gateway(0), "--key", tenthKey, "--to", precompile, "--gas", "21000", "--wait")
	before, _, found := strings.Cut(sent, " has reverted or")
	if !found {
		t.Fatalf("send printed: %s", sent)
	}
	hash := before[strings.LastIndex(before, "0x"):]
	if shown := run(t, harness.Binary, "lookup", hash, "--url", network.Gateway(0)); !strings.Contains(shown, " has reverted or") {
		t.Errorf("lookup printed: %s", shown)
	}
	harness.Eventually(t, "send prints an early result", func() error { // A busy machine may have none in time.
		sent := run(t, harness.Binary, "send", "quay", "--url", network.Gateway(0), "--key", tenthKey, "--to", precompile, "--gas", "21000", "--result")
		if !strings.Contains(sent, `has failed with "out of gas", after 21000 gas`) {
			return errors.New(sent)
		}
		return nil
	})
}

func quayURL(network *harness.Network) string { return network.Gateway(0) + "/chain/quay" }

// faultsCostNoFinalBlock has a promise open at each fault. No promise may break, and no read may deny an honored one.
func faultsCostNoFinalBlock(t *testing.T, network *harness.Network) {
	ctx := t.Context()
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	key, err := crypto.HexToECDSA(tenthKey)
	must(t, err)
	payer := c.Pipeline(ctx, key)
	engine := devnet.EngineName("quay")
	var honored []promise.Leg
	for _, faults := range [][]devnet.Fault{
		{{Do: "kill", Target: "leader"}},
		{{Do: "kill", Target: engine}},
		{{Do: "wipe", Target: engine}},
		{{Do: "kill", Target: "quay"}},
		{{Do: "wipe", Target: "quay"}, {Do: "wipe", Target: engine}},
	} {
		var receipt *promise.Receipt
		harness.Eventually(t, "quay gives a promise", func() (err error) {
			receipt, err = payer.Send(client.Options{}, client.Call{Chain: "quay", To: common.Address{0xfe}, Value: common.Big1}).Wait()
			return err
		})
		var undos []func(context.Context) error
		for _, fault := range faults {
			_, undo, err := network.Inject(ctx, fault)
			must(t, err)
			undos = append(undos, undo)
		}
		if len(faults) == 1 && faults[0].Target == engine {
			awaitClosed(t, network)
		}
		for _, undo := range undos {
			must(t, undo(ctx))
		}
		harness.Eventually(t, "the earlier legs can be read", func() error { return findLegs(t, network, honored) })
		verdict, err := c.WaitVerdict(ctx, receipt)
		if must(t, err); verdict.Status != client.Honored {
			t.Fatalf("after %v, the promise is %s", faults, verdict.Status)
		}
		honored = append(honored, receipt.Promise.Legs...)
	}
	harness.Eventually(t, "all legs can be read", func() error { return findLegs(t, network, honored) })
}

// awaitClosed waits until quay gets no promises. It must not be the lag of its finality that closes it.
func awaitClosed(t *testing.T, network *harness.Network) {
	g, began := network.Config.Genesis, time.Now()
	harness.Eventually(t, "quay closes", func() error {
		var slots []struct{ Accepting bool }
		if err := jsonrpc.Call(t.Context(), network.Gateway(0), &slots, "keelhaul_slots"); err != nil || !slots[g.ChainByName("quay")].Accepting {
			return err
		}
		if time.Since(began).Milliseconds() > int64(g.GraceBlocks/3)*g.SettlementBlockMs {
			t.Fatal("quay still gets promises, although its geth is down")
		}
		return errors.New("it is open")
	})
}

// findLegs fails the test unless each leg has its promised place, or the chain says that it cannot answer now.
func findLegs(t *testing.T, network *harness.Network, legs []promise.Leg) error {
	for _, leg := range legs {
		var tx struct{ Hash common.Hash }
		err := jsonrpc.Call(t.Context(), quayURL(network), &tx, "eth_getTransactionByBlockNumberAndIndex",
			hexutil.Uint64(leg.BlockNumber), hexutil.Uint64(leg.Position))
		if errors.Is(err, refusal.Unavailable) {
			return err
		}
		if err != nil || tx.Hash != leg.TxHash {
			t.Fatalf("%+v reads as %s, %v", leg, tx.Hash, err)
		}
	}
	return nil
}

// aSecondGethReachesTheSameHead gives a new geth the blocks that anyone can fetch from a gateway.
func aSecondGethReachesTheSameHead(t *testing.T, network *harness.Network) {
	ctx, g := t.Context(), network.Config.Genesis
	var final geth.BlockID
	harness.Eventually(t, "quay names its final block", func() error {
		return jsonrpc.Call(ctx, quayURL(network), &final, "eth_getHeaderByNumber", "finalized")
	})
	var response *http.Response
	harness.Eventually(t, "quay serves its blocks", func() (err error) {
		if response, err = http.Get(quayURL(network) + api.BlocksPath + "?from=1"); err == nil && response.StatusCode != http.StatusOK {
			err = errors.Join(errors.New(response.Status), response.Body.Close())
		}
		return err
	})
	defer response.Body.Close()
	second := gethtest.StartStock(t, t.TempDir(), g, g.ChainByName("quay"))
	for blocks := json.NewDecoder(response.Body); blocks.More(); {
		var public machine.PublicBlock
		must(t, blocks.Decode(&public))
		header, err := evm.Decode(public.Header.Executed)
		must(t, err)
		b := geth.Block{Header: header, Withdrawals: new(protocol.Header(public.Header)).Credits(g).Withdrawals(header.Number.Uint64())}
		for _, tx := range public.Txs {
			if len(tx) == 0 {
				tx = evm.Filler(public.Header.ChainID, public.FillerNonce)
				public.FillerNonce++
			}
			b.Txs = append(b.Txs, tx)
		}
		must(t, second.Import(ctx, b))
	}
	if held, err := second.BlockAt(ctx, final.Number); err != nil || held != final {
		t.Fatalf("the second geth has %v (%v), and the network %v", held, err, final)
	}
}

// run runs a program at the repository's root, and returns its output.
func run(t *testing.T, name string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, name, args...)
	command.Dir = "../.."
	output, err := command.CombinedOutput()
	if err != nil {
		must(t, fmt.Errorf("%s: %w\n%s", command, err, output))
	}
	return string(output)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
