package e2e

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A rollupTeam uses the chain that it adds through a client that was connected before the chain existed.
type rollupTeam struct {
	*loadedNetwork
	client   *client.Client
	receipts []*promise.Receipt
}

var shop = common.Address{0x5b}

// TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused takes a chain through its life, under load and across two
// failovers, while an outsider follows (G46, G47).
// Guarantees: G46, G47.
func TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused(t *testing.T) {
	s := underLoad(t, devnet.Options{})
	connected, err := client.Dial(t.Context(), s.Gateway(1))
	check(t, err)
	team := &rollupTeam{loadedNetwork: s, client: connected}
	oracle := team.startOutsideOracle()
	team.join()
	team.finishInterruptedJoin()
	team.makeMistakes()
	team.change()
	team.follow(oracle)
	team.leave(oracle)

	r := s.auditUnharmed()
	for _, reason := range []string{"unknown_chain", "chain_lagging", "unavailable", "block_full"} {
		equal(t, "the number of refusals with "+reason, r.Refused[reason], 0)
	}
	check(t, s.Stop())
	succeeds(t, "replay", "--dir", s.Dir)
}

// An older configuration stands for commands that have died right after they changed the record.
func TestALocalNetworkStartsAfterInterruptedChangesOfItsChains(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	dir, saved := network.Dir, t.TempDir()
	succeeds(t, "send", "--wait", "--dir", dir) // Until their first promise, restarted sequencers need every chain (G26).
	check(t, os.CopyFS(saved, os.DirFS(devnet.ConfigDir(dir))))
	changeChains := func() {
		succeeds(t, "admin", "--dir", dir, "add-chain", "seventh", "--chain-id", "7007")
		succeeds(t, "admin", "--dir", dir, "remove-chain", "otterby")
	}
	changeChains()
	check(t, errors.Join(network.Stop(), os.RemoveAll(devnet.ConfigDir(dir))))
	check(t, os.CopyFS(devnet.ConfigDir(dir), os.DirFS(saved)))
	check(t, command(t, "chmod", "-R", "go=", devnet.ConfigDir(dir)).Run())

	resumed, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Binary: harness.Binary})
	check(t, err)
	t.Cleanup(func() { check(t, resumed.Stop()) })
	changeChains()
	succeeds(t, "send", "seventh", "ferrow", "--wait-for", "delivered", "--wait", "--dir", dir)
	fails(t, "there is no chain", "admin", "--dir", dir, "resume", "otterby")
}

func (s *rollupTeam) admin(args ...string) []string {
	return append([]string{"admin", "--dir", s.Dir}, args...)
}

// swap asks for a bundle on Ferrow and the new chain, where it pays the shop 1 wei and uses that much gas.
func (s *rollupTeam) swap(gas uint64) error {
	key, _ := crypto.GenerateKey()
	receipt, err := s.client.Pipeline(s.t.Context(), key).Send(client.Options{},
		client.Call{Chain: "seventh", To: shop, Value: big.NewInt(1), Gas: gas},
		client.Call{Chain: "ferrow", To: shop, Value: big.NewInt(1), Gas: 21_000},
	).Wait()
	if err == nil {
		s.receipts = append(s.receipts, receipt)
	}
	return err
}

// amidFailover runs a command, and kills the leader while it runs.
func (s *rollupTeam) amidFailover(args ...string) {
	var output strings.Builder
	cmd := keelhaul(s.t, s.admin(args...)...)
	cmd.Stdout, cmd.Stderr = &output, &output
	check(s.t, cmd.Start())
	_, restart, err := s.Inject(s.t.Context(), devnet.Fault{Do: "kill", Target: "leader"})
	check(s.t, err)
	if err := cmd.Wait(); err != nil {
		s.t.Fatalf("%v: %v\n%s", args, err, &output)
	}
	check(s.t, restart(s.t.Context()))
	harness.Eventually(s.t, "the network is healthy", func() error {
		output, err := keelhaul(s.t, "status", "--dir", s.Dir).CombinedOutput()
		return expect(err == nil, "%s", output)
	})
}

var addSeventh = strings.Fields("add-chain seventh --chain-id 7007 --slot-ms 500 --gas-limit 1000000")

func (s *rollupTeam) join() {
	s.amidFailover(addSeventh...)
	check(s.t, s.swap(21_000))
	chain, _ := s.client.Network().Chain("seventh")
	equal(s.t, "the new chain's slot", chain.Slot, 500*time.Millisecond)
	equal(s.t, "its role in cluster.json", nodesOf(s.t, s.Dir)["seventh"].Role, config.ChainRole)
	equal(s.t, "its ID at a gateway", call[hexutil.Uint64](s.t, s.Gateway(0)+"/chain/seventh", "eth_chainId"), 7007)
}

// finishInterruptedJoin repeats an add-chain that seems to have died before it started the node.
func (s *rollupTeam) finishInterruptedJoin() {
	s.gateway.awaitVerdict(s.t, s.receipts[0])
	check(s.t, s.StopNode("seventh"))
	succeeds(s.t, s.admin(addSeventh...)...)
	check(s.t, s.swap(21_000))
}

func (s *rollupTeam) makeMistakes() {
	state := func() string {
		return fmt.Sprint(call[map[string]any](s.t, s.Gateway(0), "keelhaul_collateral")["operatorNonce"],
			read(filepath.Join(s.Config.Dir, config.TopologyFile)))
	}
	before := state()
	for advice, args := range map[string]string{
		"no ID is used twice":   "add-chain eighth --chain-id 7007",
		"no name is used twice": "add-chain seventh --chain-id 7008",
		"another --gas-limit":   "add-chain seventh --chain-id 7007 --slot-ms 500 --gas-limit 2000000",
		"has been given before": "add-chain sequencer-1 --chain-id 7008",
		"between 200 and 12000": "add-chain eighth --chain-id 7008 --slot-ms 199",
		"has no zones":          "add-chain eighth --chain-id 7008 --zone north",
		"between 21000":         "set-chain seventh --gas-limit 20000",
		"no chain named":        "remove-chain eighth",
	} {
		fails(s.t, advice, s.admin(strings.Fields(args)...)...)
	}
	succeeds(s.t, s.admin(strings.Fields("add-chain seventh --chain-id 7007 --slot-ms 500 --gas-limit 1000000")...)...)
	equal(s.t, "the operator's nonce, with network.toml,", state(), before)
}

func (s *rollupTeam) change() {
	const gas, limit = 3_000_000, 30_000_000
	check(s.t, expect(s.swap(gas) != nil, "a leg above the gas limit was promised"))
	succeeds(s.t, s.admin("set-chain", "seventh", "--gas-limit", fmt.Sprint(limit), "--fee-recipient", shop.Hex())...)
	harness.Eventually(s.t, "the larger leg is promised", func() error { return s.swap(gas) })
	type parameters struct {
		GasLimit hexutil.Uint64
		Miner    common.Address
	}
	url := s.Gateway(0) + "/chain/seventh"
	harness.Eventually(s.t, "a block shows the change", func() error {
		shown := call[parameters](s.t, url, "eth_getBlockByNumber", "finalized", false)
		return expect(shown == parameters{limit, shop}, "it has %+v", shown)
	})
	equal(s.t, "block 1", call[parameters](s.t, url, "eth_getBlockByNumber", "0x1", false), parameters{GasLimit: 1_000_000})
}

func (s *rollupTeam) startOutsideOracle() (url string) {
	address := harness.FreeAddress(s.t)
	cmd := keelhaul(s.t, "follow", "record", "--url", s.Gateway(0), "--data", s.t.TempDir(), "--listen", address)
	check(s.t, cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() }) // The test's end interrupts it.
	return "http://" + address
}

func (s *rollupTeam) follow(oracle string) {
	for _, receipt := range s.receipts {
		s.gateway.awaitVerdict(s.t, receipt)
	}
	printed := succeeds(s.t, "follow", "chain", "seventh", "--url", s.Gateway(0), "--oracle", oracle, "--once", "--account", shop.Hex())
	balance := call[*hexutil.Big](s.t, s.Gateway(0)+"/chain/seventh", "eth_getBalance", shop, "latest").ToInt()
	equal(s.t, "what the shop has earned", new(big.Int).Sub(balance, ether(1000)).Int64(), int64(len(s.receipts))+s.shopsFees())
	check(s.t, expect(strings.Contains(printed, fmt.Sprintf("has %v wei", balance)), "the follower printed %s", printed))
}

// shopsFees returns half of the fees of the team's legs that have landed since the shop became the fee recipient.
func (s *rollupTeam) shopsFees() (fees int64) {
	type landing struct {
		BlockNumber, GasUsed, EffectiveGasPrice hexutil.Uint64
	}
	url := s.Gateway(0) + "/chain/seventh"
	for _, receipt := range s.receipts {
		leg := call[landing](s.t, url, "eth_getTransactionReceipt", receipt.Promise.Legs[0].TxHash)
		if call[struct{ Miner common.Address }](s.t, url, "eth_getBlockByNumber", leg.BlockNumber, false).Miner == shop {
			fees += int64(leg.GasUsed*leg.EffectiveGasPrice) / 2
		}
	}
	return fees
}

func (s *rollupTeam) leave(oracle string) {
	check(s.t, s.swap(21_000))
	s.amidFailover("remove-chain", "seventh")
	check(s.t, expect(errors.Is(s.swap(21_000), client.ErrUnknownChain), "a removed chain is not refused as unknown"))
	_, isListed := nodesOf(s.t, s.Dir)["seventh"]
	equal(s.t, "whether cluster.json still has the chain", isListed, false)
	harness.Eventually(s.t, "the members have erased their copies", func() error {
		left, err := filepath.Glob(copies.Dir(devnet.DataDir(s.Dir, "*"), "seventh*"))
		return expect(err == nil && len(left) == 0, "they have %v: %v", left, err)
	})
	newcomer, err := client.Dial(s.t.Context(), s.Gateway(0))
	check(s.t, err)
	equal(s.t, "the number of chains", len(newcomer.Network().Chains), 6)
	for _, r := range s.receipts {
		for _, url := range []string{s.Gateway(0), oracle} {
			v := call[verdict](s.t, url, "keelhaul_getVerdict", hexutil.Uint64(r.Promise.Sequence), r.Promise.Hash())
			equal(s.t, "the verdict at "+url, v.Status, "honored")
		}
		check(s.t, newcomer.Verify(s.t.Context(), r))
		equal(s.t, "the result of a claim", call[common.Hash](s.t, s.Gateway(0), "keelhaul_claim", r), r.Promise.Hash())
	}
}
