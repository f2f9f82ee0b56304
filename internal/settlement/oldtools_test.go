package settlement

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAMemberTurnsAwayTheOrdersOfOlderTools(t *testing.T) {
	g := rulestest.SmallGenesis()
	g.Testing, g.InitialBalance = false, new(uint256.Int)
	g.Chains[0].UseEVM()
	order := [65]byte{64: 27}
	removal := func(chain int, bound uint64, signature [65]byte) record.OperatorTx {
		terms := &record.ChainTerms{Name: g.Chains[chain].Name}
		return record.OperatorTx{Kind: record.RemoveChain, Chain: terms, Amount: *uint256.NewInt(bound), Signature: signature}
	}
	pledge := func(release genesis.Release) record.OperatorTx {
		tx := record.OperatorTx{Kind: record.DepositSurety, Chain: &record.ChainTerms{Name: "quay"}}
		tx.Signature = rulestest.SignOrder(g.Domain(), tx.OrderUnder(g.Domain(), release), rulestest.OperatorKey)
		return tx
	}
	for name, c := range map[string]struct {
		tx          record.OperatorTx
		refusedFrom genesis.Release
	}{
		"release 5 adds a signer":           {record.OperatorTx{Kind: record.AddSigner}, genesis.Release6},
		"release 5 removes a chain":         {removal(1, 0, [65]byte{}), genesis.Release6},
		"release 6 adds a signer":           {record.OperatorTx{Kind: record.AddSigner, Signature: order}, 0},
		"release 6 removes a plain chain":   {removal(1, 0, order), 0},
		"release 6 removes an EVM chain":    {removal(0, 0, order), genesis.Release7},
		"this release removes an EVM chain": {removal(0, 1, order), 0},
		"release 6 pledges a surety":        {pledge(genesis.Release6), genesis.Release7},
		"this release pledges a surety":     {pledge(genesis.Release7), 0},
	} {
		for release := genesis.Release5; release <= genesis.LatestRelease; release++ {
			if err := checkTool(g, release, &c.tx); (err != nil) != (c.refusedFrom != 0 && release >= c.refusedFrom) {
				t.Errorf("%s, under release %d: %v", name, release, err)
			}
		}
	}
}
