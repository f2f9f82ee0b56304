package evm

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"os/exec"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A person has a key, which commands take as hex.
type person struct {
	key     *ecdsa.PrivateKey
	hex     string
	address common.Address
}

func newPerson(name string) person {
	secret := crypto.Keccak256([]byte(name))
	key := crypto.ToECDSAUnsafe(secret)
	return person{key, hexutil.Encode(secret), crypto.PubkeyToAddress(key.PublicKey)}
}

// TestEtherMovesBetweenTheLedgerAndBothKindsOfChain runs a network where only a banker has ether, and the escrow is empty.
// Quay has an EVM, and Tallis is simulated (G50, G51).
// Guarantees: G50.
func TestEtherMovesBetweenTheLedgerAndBothKindsOfChain(t *testing.T) {
	harness.LinkGeth(t, harness.Binary)
	banker, user, team := newPerson("banker"), newPerson("user"), newPerson("team")
	network := harness.Start(t, devnet.Options{EVM: []string{"quay"}, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("quay"):][:2]
		g.Chains[0].FeeRecipient, g.Chains[1].FeeRecipient = team.address, team.address
		g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 1000, 250, 120
		g.InitialBalance, g.Escrow = new(uint256.Int), new(uint256.Int)
		g.Alloc = map[common.Address]*uint256.Int{banker.address: genesis.Ether(10)}
	}})
	ctx, g := t.Context(), network.Config.Genesis
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	keelhaul := func(wantFailure string, args ...string) {
		t.Helper()
		output, err := exec.CommandContext(ctx, harness.Binary, append(args, "--dir", network.Dir)...).CombinedOutput()
		if (err != nil) != (wantFailure != "") || !strings.Contains(string(output), wantFailure) {
			t.Fatalf("keelhaul %v: %v\n%s", args, err, output)
		}
	}
	restart := func(do, target string) {
		_, undo, err := network.Inject(ctx, devnet.Fault{Do: do, Target: target})
		must(t, err)
		must(t, undo(ctx))
	}

	keelhaul("has 0 ether on tallis", "collateral", "deposit", "1", "--from", "tallis")
	keelhaul("", "collateral", "deposit", "2", "--key", banker.hex, "--from", "quay")
	keelhaul("", "collateral", "deposit", "2", "--nonce", "0", "--any-tag")
	keelhaul("", "collateral", "deposit", "3", "--key", banker.hex, "--surety", "quay")

	hidden := promise.Promise{Sequence: 1e9, Beneficiary: user.address, Penalty: *genesis.Ether(1), Deadline: 1e6}
	hidden.Legs = []promise.Leg{{ChainID: g.Chains[0].ChainID}}
	receipt := &promise.Receipt{Promise: hidden, Batch: promise.Batch{FirstSequence: hidden.Sequence, Count: 1, Root: hidden.Hash()}}
	signer, err := network.Config.SigningKey("sequencer-1")
	must(t, err)
	receipt.Signature, err = g.Domain().Sign(receipt.Batch, signer)
	must(t, errors.Join(err, c.Claim(ctx, receipt)))

	keelhaul("whole number of gwei", "payout", "--key", user.hex, "--chain", "quay", "--amount", "0.0000000001")
	keelhaul("insufficient_funds", "payout", "--key", user.hex, "--chain", "quay", "--amount", "1.1")
	keelhaul("", "payout", "--key", user.hex, "--chain", "quay", "--amount", "0.25")
	keelhaul("", "payout", "--key", user.hex, "--chain", "tallis")
	restart("kill", "leader")
	restart("wipe", "tallis")
	keelhaul("", "payout", "--key", user.hex, "--chain", "quay", "--amount", "0.25", "--nonce", "0", "--wait")
	keelhaul("", "payout", "--key", user.hex, "--chain", "tallis", "--nonce", "1", "--wait")
	keelhaul("nothing to pay out", "payout", "--key", user.hex, "--chain", "tallis")
	restart("wipe", devnet.EngineName("quay"))
	harness.Eventually(t, "the user spends on both chains", func() (err error) {
		receipt, err = c.Pipeline(ctx, user.key).Send(client.Options{},
			client.Call{Chain: "quay", To: banker.address, Value: big.NewInt(0.24e18)},
			client.Call{Chain: "tallis", To: banker.address, Value: big.NewInt(0.74e18)}).Wait()
		if errors.Is(err, client.ErrInsufficientFunds) {
			t.Fatal(err)
		}
		return err
	})
	verdict, err := c.WaitVerdict(ctx, receipt)
	if must(t, err); verdict.Status != client.Honored {
		t.Fatalf("the promise is %s", verdict.Status)
	}

	// The operator has hidden the promise, so the escrow has paid its penalty, and not the surety.
	collateral, err := c.Collateral(ctx)
	if must(t, err); genesis.Ether(1).CmpBig(collateral.Escrow) != 0 {
		t.Errorf("the escrow is %v", collateral.Escrow)
	}
	for name, supply := range map[string]uint64{"quay": 10e18 - 2e18 + 0.25e18, "tallis": 10e18 - 3e18 + 0.75e18} {
		harness.Eventually(t, "the ether of "+name+" adds up", func() error {
			return checkSupply(t, network, name, supply, g.Operator, team.address, banker.address, user.address)
		})
	}
}

// checkSupply returns an error unless some addresses hold a chain's whole supply, and the first two have equal shares of the
// fees. An EVM chain has burned its base fees, and keeps less than 2 gwei in its vault.
func checkSupply(t *testing.T, network *harness.Network, name string, supply uint64, holders ...common.Address) (err error) {
	url, balances, slack := network.Gateway(0)+"/chain/"+name, make([]hexutil.Uint64, len(holders)), uint64(0)
	for i, address := range holders {
		err = errors.Join(err, jsonrpc.Call(t.Context(), url, &balances[i], "eth_getBalance", address, "latest"))
		supply -= uint64(balances[i])
	}
	if name == "quay" {
		slack = 2e9 - 1
		var block struct{ Number, GasUsed hexutil.Uint64 }
		for tag := any("latest"); err == nil && tag != hexutil.Uint64(0); tag = block.Number - 1 {
			err = jsonrpc.Call(t.Context(), url, &block, "eth_getHeaderByNumber", tag)
			supply -= uint64(block.GasUsed) * genesis.EVMBaseFee
		}
	}
	if err == nil && (supply > slack || balances[0] == 0 || balances[0] != balances[1]) {
		err = fmt.Errorf("the balances are %d, and %d wei are missing", balances, int64(supply))
	}
	return err
}
