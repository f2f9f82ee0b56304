package evm

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// paidOutToAJoinedChain starts a network whose chain skerry has brought a million ether of rich, and has credited 2 ether to banker.
func paidOutToAJoinedChain(t *testing.T, banker, rich person) *tally {
	harness.LinkGeth(t, harness.Binary)
	dump, root := dumpOfStockGeth(t, types.GenesisAlloc{rich.address: {Balance: genesis.Ether(1e6).ToBig()}})
	n := &tally{t: t, Network: harness.Start(t, devnet.Options{Gateways: 1, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("tallis"):][:1]
		g.SlotMs, g.SettlementBlockMs, g.GraceBlocks = 1000, 250, 120
		g.Testing = false
		g.InitialBalance, g.Alloc = new(uint256.Int), map[common.Address]*uint256.Int{banker.address: genesis.Ether(10)}
	}})}
	n.keelhaul("", "admin", "add-chain", "skerry", "--chain-id", "7007", "--evm", "--import", dump, "--state-root", root.Hex())
	n.keelhaul("", "collateral", "deposit", "3", "--key", banker.hex, "--from", "tallis", "--surety", "skerry")
	n.keelhaul("", "withdraw", "2", "--chain", "tallis", "--key", banker.hex, "--wait")
	n.keelhaul("", "payout", "--chain", "skerry", "--key", banker.hex, "--wait")
	return n
}

// Guarantees: G51.
func TestAWithdrawalThatIsNotFinalCountsAgainstTheNextWithdrawalOrDeposit(t *testing.T) {
	t.Parallel()
	rich := newPerson("user")
	n := paidOutToAJoinedChain(t, rich, rich)
	withdraw := func(ether string) []string {
		return []string{"withdraw", ether, "--chain", "skerry", "--key", rich.hex}
	}
	n.keelhaul("", withdraw("1.25")...)
	n.keelhaul("can withdraw only 750000000000000000 wei", withdraw("1.25")...)
	n.keelhaul("", withdraw("0.5")...)
	deposit := []string{"collateral", "deposit", "--bond", "--from", "skerry", "--key", rich.hex}
	n.keelhaul("can deposit only 250000000000000000 wei", append(deposit, "0.5")...)
	n.keelhaul("", append(deposit, "0.25")...)
}

// Guarantees: G51.
func TestAJoinedChainsAccountCannotWithdrawAnothersPayout(t *testing.T) {
	t.Parallel()
	banker, rich := newPerson("banker"), newPerson("user")
	n := paidOutToAJoinedChain(t, banker, rich)
	n.keelhaul("can withdraw only 0 wei", "withdraw", "2", "--chain", "skerry", "--key", rich.hex)
	c, err := client.Dial(t.Context(), n.Gateway(0))
	must(t, err)
	plain := client.Call{Chain: "skerry", To: promise.DepositVault, Value: big.NewInt(2e18), Data: []byte(promise.WithdrawalData), Gas: 30_000}
	harness.Eventually(t, "a plain withdrawal gets a promise", func() error {
		_, err := c.Pipeline(t.Context(), rich.key).Send(client.Options{}, plain).Wait()
		return err
	})
	harness.Eventually(t, "it is held", func() error {
		got, err := c.Withdrawals(t.Context(), "skerry", rich.address)
		if err == nil && (len(got.Withdrawals) == 0 || got.Withdrawals[0].Status != client.WithdrawalHeld || got.Withdrawals[0].Credited.Sign() > 0) {
			err = fmt.Errorf("the withdrawals are %+v", got.Withdrawals)
		}
		return err
	})
	refund := []string{"collateral", "refund", "0.5", "--from", "skerry", "--to", rich.address.Hex()}
	n.keelhaul("--from-others-payouts", refund...)
	n.keelhaul("", "withdraw", "1.5", "--chain", "skerry", "--key", banker.hex, "--wait")
	n.keelhaul("", append(refund, "--from-others-payouts")...)
	for address, wei := range map[common.Address]int64{banker.address: 15e17, rich.address: 5e17} {
		harness.Eventually(t, "the ledger has the ether", func() error {
			balance, err := c.Balance(t.Context(), address)
			if err == nil && balance.Cmp(big.NewInt(wei)) != 0 {
				err = fmt.Errorf("%s has %s wei", address, balance)
			}
			return err
		})
	}
}
