package evm

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
	"github.com/keelhaul/keelhaul/promise"
)

// dumpOfStockGeth returns the file that stock geth prints for a chain with these accounts, and its state root.
func dumpOfStockGeth(t *testing.T, alloc types.GenesisAlloc) (path string, root common.Hash) {
	dir, geth := t.TempDir(), gethtest.Program(t, gethtest.Stock)
	config := map[string]any{"chainId": 7007, "terminalTotalDifficulty": 0}
	first, err := json.Marshal(map[string]any{"config": config, "alloc": alloc, "difficulty": "0x0", "gasLimit": "0x1c9c380"})
	must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "genesis.json"), first, 0o600)))
	run(t, geth, "--datadir", dir, "init", "--cache.preimages", filepath.Join(dir, "genesis.json"))
	dump, err := exec.Command(geth, "--datadir", dir, "dump").Output()
	var start struct{ Root common.Hash }
	path = filepath.Join(dir, "dump.jsonl")
	must(t, errors.Join(err, json.NewDecoder(strings.NewReader(string(dump))).Decode(&start), os.WriteFile(path, dump, 0o600)))
	return path, start.Root
}

// TestAChainJoinsAndLeavesWithItsState has a chain of stock geth join a public network, with a million ether of its own.
// Guarantees: G46, G51.
func TestAChainJoinsAndLeavesWithItsState(t *testing.T) {
	t.Parallel()
	harness.LinkGeth(t, harness.Binary)
	banker, team, coded := newPerson("banker"), newPerson("team"), newPerson("coded")
	n := &tally{t: t, chain: "skerry", user: newPerson("user"), contract: common.Address{0xc0}, calls: 41}
	dump, root := dumpOfStockGeth(t, types.GenesisAlloc{
		n.user.address: {Nonce: 7, Balance: genesis.Ether(1e6).ToBig()},
		coded.address:  {Balance: common.Big1, Code: []byte{0}},
		n.contract:     {Nonce: 1, Balance: common.Big1, Code: common.FromHex("5f546001015f55"), Storage: map[common.Hash]common.Hash{{}: {31: 41}}},
	})
	n.Network = harness.Start(t, devnet.Options{Gateways: 1, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("tallis"):][:1]
		g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 1000, 250, 120
		g.Testing = false
		g.InitialBalance, g.Alloc = new(uint256.Int), map[common.Address]*uint256.Int{banker.address: genesis.Ether(10)}
	}})
	add := []string{"admin", "add-chain", "skerry", "--chain-id", "7007", "--evm", "--fee-recipient", team.address.Hex(), "--fee-share", "100"}
	n.keelhaul("at most 50%", add...)
	n.keelhaul("nothing was changed", append(add, "--import", dump, "--state-root", common.Hash{1}.Hex())...)
	n.keelhaul("", append(add, "--import", dump, "--state-root", root.Hex())...)
	n.keelhaul("", "collateral", "deposit", "3", "--key", banker.hex, "--from", "tallis", "--surety", "skerry")
	n.count(func() {})
	n.wantThePastUnknown()
	n.payAndRefuse(coded)
	must(t, errors.Join(n.Stop(), os.RemoveAll(devnet.DataDir(n.Dir, "skerry")), os.RemoveAll(devnet.DataDir(n.Dir, devnet.EngineName("skerry")))))
	must(t, os.RemoveAll(n.Config.ImportDir("skerry"))) // The members have a later state.
	n.resume()
	n.count(func() {})

	url := n.Gateway(0) + "/chain/skerry"
	var nonce, teams, operators hexutil.Uint64
	harness.Eventually(t, "the team gets fees", func() error {
		err := errors.Join(jsonrpc.Call(t.Context(), url, &teams, "eth_getBalance", team.address, "latest"),
			jsonrpc.Call(t.Context(), url, &operators, "eth_getBalance", n.Config.Genesis.Operator, "latest"),
			jsonrpc.Call(t.Context(), url, &nonce, "eth_getTransactionCount", n.user.address, "latest"))
		if err == nil && (teams == 0 || operators > 0 || nonce != 10) {
			err = fmt.Errorf("the team has %d wei, the operator %d, and the user the nonce %d", teams, operators, nonce)
		}
		return err
	})
	n.keelhaul("can withdraw only 0 wei", "withdraw", "1", "--chain", "skerry", "--key", n.user.hex)
	n.keelhaul("stop its node first", "leave", "skerry", "--data", devnet.DataDir(n.Dir, "skerry"), "--out", filepath.Join(t.TempDir(), "geth"))

	backup := filepath.Join(t.TempDir(), "backup")
	n.keelhaul("", "backup", "--out", backup)
	n.count(func() {})
	n.keelhaul("would be undone", "leave", "skerry", "--data", filepath.Join(backup, "copies", "skerry"), "--out", filepath.Join(t.TempDir(), "geth"))

	n.recoverFromBackup()
	n.count(func() {})
	n.refuse(coded)
	n.keelhaul("--abandon-contracts", "admin", "remove-chain", "skerry")
	n.keelhaul("", "admin", "remove-chain", "skerry", "--keeps-state")
	c, err := client.Dial(t.Context(), n.Gateway(0))
	must(t, err)
	for address, wanted := range map[common.Address]*uint256.Int{n.user.address: {}, team.address: {}, banker.address: genesis.Ether(3)} {
		harness.Eventually(t, "the ledger has only the surety", func() error {
			balance, err := c.Balance(t.Context(), address)
			if err == nil && wanted.CmpBig(balance) != 0 {
				err = fmt.Errorf("%s has %s wei", address, balance)
			}
			return err
		})
	}
	n.leaveALiveNetwork()
	n.leave(devnet.DataDir(n.Dir, "skerry"))
}

// leaveALiveNetwork stops the chain's node, whose disk must then pass for the final block, and for no other history.
func (n *tally) leaveALiveNetwork() {
	t, data := n.t, devnet.DataDir(n.Dir, n.chain)
	must(t, n.StopNode(n.chain))
	n.keelhaul("", "leave", n.chain, "--data", data, "--out", filepath.Join(t.TempDir(), "geth"))

	network, err := config.Load(n.Config.Dir)
	must(t, err)
	known, err := store.SavedRegistry(disk.OS, data)
	must(t, errors.Join(err, network.LoadChains()))
	network.LearnChains(known)
	g := network.Current()
	var final struct{ Number hexutil.Uint64 }
	must(t, jsonrpc.Call(t.Context(), n.Gateway(0), &final, "keelhaul_getFinalBlock", hexutil.Uint64(7007)))
	for _, number := range []hexutil.Uint64{1, final.Number} {
		departure := &moving.Departure{
			Genesis: g, Chain: g.ChainByName(n.chain), From: data, ImportDir: network.ImportDir(n.chain), Program: gethtest.Program(t, geth.ProgramName),
			Out: filepath.Join(t.TempDir(), "geth"), Final: &blockstore.ID{Number: promise.BlockNumber(number), Hash: common.Hash{1}},
			Progress: func(_, _ promise.BlockNumber) {},
		}
		if _, err := departure.Run(t.Context()); !errors.Is(err, moving.ErrBehind) {
			t.Errorf("if another block %d is final, leaving ends with %v", number, err)
		}
	}
}

// wantThePastUnknown asks about a payment from before the chain joined, and about the ether of a contract that it has brought.
func (n *tally) wantThePastUnknown() {
	t := n.t
	c, err := client.Dial(t.Context(), n.Gateway(0))
	must(t, err)
	for nonce, wanted := range map[uint64]client.LegFate{6: client.LegPruned, 7: client.LegReplaced} {
		tx := types.MustSignNewTx(n.user.key, types.NewEIP155Signer(big.NewInt(7007)), &types.LegacyTx{Nonce: nonce, To: &n.user.address, Gas: 21_000, GasPrice: big.NewInt(1e9)})
		harness.Eventually(t, "the fate of a payment is known", func() error {
			fates, err := c.Fates(t.Context(), []*types.Transaction{tx})
			if err == nil && fates[0] == client.LegOpen {
				return errors.New("it is open")
			} else if err == nil && fates[0] != wanted {
				t.Fatalf("the nonce %d has the fate %s", nonce, fates[0])
			}
			return err
		})
		raw, _ := tx.MarshalBinary()
		err := jsonrpc.Call(t.Context(), n.Gateway(0)+"/chain/"+n.chain, nil, "eth_sendRawTransaction", hexutil.Bytes(raw))
		if errors.Is(err, refusal.NonceTooLow) != (wanted == client.LegReplaced) {
			t.Errorf("a repeat with the nonce %d gets %v", nonce, err)
		}
	}
	output, err := harness.Command(t, harness.Binary, "follow", "chain", n.chain, "--url", n.Gateway(0), "--once", "--account", n.contract.Hex()).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "do not say how much ether") {
		t.Errorf("follow chain says %s, and %v", output, err)
	}
}

// payAndRefuse pays an account that has both code and a key, and checks that it cannot send that ether on.
func (n *tally) payAndRefuse(coded person) {
	c, err := client.Dial(n.t.Context(), n.Gateway(0))
	must(n.t, err)
	var receipt *promise.Receipt
	sender, payment := c.Pipeline(n.t.Context(), n.user.key), client.Call{Chain: n.chain, To: coded.address, Value: big.NewInt(1e18), Gas: 30_000}
	harness.Eventually(n.t, n.chain+" gives a promise", func() (err error) {
		receipt, err = sender.Send(client.Options{}, payment).Wait()
		return err
	})
	_, err = c.WaitVerdict(n.t.Context(), receipt)
	must(n.t, err)
	n.refuse(coded)
}

// refuse checks that a wallet is told why an account with code cannot send.
func (n *tally) refuse(coded person) {
	tx := &types.LegacyTx{To: &n.user.address, Gas: 21_000, GasPrice: big.NewInt(1e9)}
	raw, err := types.MustSignNewTx(coded.key, types.NewEIP155Signer(big.NewInt(7007)), tx).MarshalBinary()
	must(n.t, err)
	harness.Eventually(n.t, "an account with code is refused", func() error {
		err := jsonrpc.Call(n.t.Context(), n.Gateway(0)+"/chain/"+n.chain, nil, "eth_sendRawTransaction", hexutil.Bytes(raw))
		if err == nil {
			n.t.Fatal("an account with code has got a promise")
		} else if strings.Contains(err.Error(), "has code on "+n.chain) {
			return nil
		}
		return err
	})
}

// keelhaul runs a command on the network. It must fail with some words, or succeed if there are none.
func (n *tally) keelhaul(wantFailure string, args ...string) {
	n.t.Helper()
	output, err := exec.CommandContext(n.t.Context(), harness.Binary, append(args, "--dir", n.Dir)...).CombinedOutput()
	if (err != nil) != (wantFailure != "") || !strings.Contains(string(output), wantFailure) {
		n.t.Fatalf("keelhaul %v: %v\n%s", args, err, output)
	}
}

// leave stops the whole network, and has stock geth go on with the chain from one disk.
func (n *tally) leave(disk string) {
	t, out := n.t, filepath.Join(n.t.TempDir(), "geth")
	must(t, n.Stop())
	n.keelhaul("settlement does not say", "leave", n.chain, "--data", disk, "--out", out)
	n.keelhaul("", "leave", n.chain, "--data", disk, "--out", out, "--lose-chain-blocks")
	n.keelhaul("exists", "leave", n.chain, "--data", disk, "--out", out, "--lose-chain-blocks")
	n.goOnAlone(out)
}

// goOnAlone starts stock geth, which must find out the directory's scheme by itself, and has it count one call. It returns geth's URL.
func (n *tally) goOnAlone(out string) string {
	t := n.t
	address := harness.FreeAddress(t)
	host, port, _ := net.SplitHostPort(address)
	geth := harness.Command(t, gethtest.Program(t, gethtest.Stock), "--dev", "--dev.period", "1", "--datadir", out,
		"--history.logs.disable", "--history.transactions", "0", "--http", "--http.addr", host, "--http.port", port, "--ipcdisable", "--pcscdpath", "", "--verbosity", "1")
	geth.Stderr = t.Output()
	must(t, geth.Start())
	t.Cleanup(func() { // The test's end interrupts it.
		const afterPanic = 2
		if _ = geth.Wait(); geth.ProcessState.ExitCode() == afterPanic {
			t.Error("stock geth has panicked as it stopped, before it had saved its state")
		}
	})
	call := func(result any, method string, params ...any) error {
		return jsonrpc.Call(t.Context(), "http://"+address, result, method, params...)
	}
	var nonce, chainID, fillers hexutil.Uint64
	harness.Eventually(t, "stock geth answers", func() error {
		return errors.Join(call(&nonce, "eth_getTransactionCount", n.user.address, "latest"), call(&chainID, "eth_chainId"),
			call(&fillers, "eth_getBalance", genesis.Filler, "latest"))
	})
	if fillers > 1e6 {
		t.Errorf("anybody can spend the filler's %d wei", fillers)
	}
	tx := &types.LegacyTx{Nonce: uint64(nonce), To: &n.contract, Gas: 90_000, GasPrice: big.NewInt(1e9)}
	raw, err := types.MustSignNewTx(n.user.key, types.NewEIP155Signer(big.NewInt(int64(chainID))), tx).MarshalBinary()
	must(t, errors.Join(err, call(nil, "eth_sendRawTransaction", hexutil.Bytes(raw))))
	harness.Eventually(t, "stock geth counts on", func() error {
		var count common.Hash
		if err := call(&count, "eth_getStorageAt", n.contract, "0x0", "latest"); err != nil || count == common.BigToHash(big.NewInt(n.calls+1)) {
			return err
		}
		return fmt.Errorf("the count is %s after %d calls", count, n.calls+1)
	})
	var head struct{ Miner common.Address }
	must(t, call(&head, "eth_getBlockByNumber", "latest", false))
	if head.Miner == common.HexToAddress("0x71562b71999873DB5b286dF957af199Ec94617F7") {
		t.Error("the fees go to geth's public key for developers")
	}
	return "http://" + address
}
