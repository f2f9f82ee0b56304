package e2e

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// TestAChainShowsItsBlocksAndCountsItsAccounts includes one bundle in a chain. An unchanged Ethereum client can then
// read every block (G43), and the chain's metrics count the new addresses, which cost memory (G42).
func TestAChainShowsItsBlocksAndCountsItsAccounts(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{})
	g := connect(t, network.Gateway(0))
	includeFullBundle(t, g, quay)

	t.Run("ethclient reads every block, empty or not", func(t *testing.T) {
		client, err := ethclient.Dial(g.chainURL(quay))
		check(t, err)
		defer client.Close()
		latest, err := client.BlockNumber(t.Context())
		check(t, err)
		transactions := 0
		for number := range latest + 1 {
			block, err := client.BlockByNumber(t.Context(), new(big.Int).SetUint64(number))
			check(t, err)
			transactions += len(block.Transactions())
		}
		equal(t, "the number of transactions", transactions, promise.MaxLegs)
	})

	t.Run("each new sender and recipient is a row", func(t *testing.T) {
		rows := func(chain string) float64 {
			return metricValue(t, network.Config.Locate(chain).URL(), "keelhaul_chain_accounts")
		}
		const forFees = 2 // the fee vault and the operator
		equal(t, "Quay's rows", rows("quay"), 1+promise.MaxLegs+forFees)
		equal(t, "Ferrow's rows", rows("ferrow"), 0)
	})
}
