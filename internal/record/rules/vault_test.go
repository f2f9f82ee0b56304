package rules_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

func TestOnlyAnEVMChainThatJoinsUnderRelease6GuardsItsVault(t *testing.T) {
	for _, release := range []genesis.Release{genesis.Release5, genesis.Release6} {
		for _, engine := range []genesis.Engine{genesis.Simulated, genesis.EVM} {
			g := publicGame(t, func(g *genesis.Genesis) { g.Release, g.SlotMs = release, 1000 })
			terms := &record.ChainTerms{Name: "skerry", ChainID: 77, GasLimit: 5e7, BaseFee: 1e9, SlotMs: 1000, Engine: engine}
			wantCheck(g, g.ChainTxOf(record.AddChain, terms), false, nil)
			g.EndBlock(g.ChainTxOf(record.AddChain, terms))
			restart(t, g)
			if got := g.Rules().Chains[g.Rules().ChainByName("skerry")].GuardsVault; got != (release == genesis.Release6 && engine == genesis.EVM) {
				t.Errorf("under release %d, a chain with the engine %q guards its vault: %t", release, engine, got)
			}
		}
	}
}

// A transfer that ran out of gas would leave its ether with the payer, and still count as a deposit.
func TestADepositHasTheGasForTheVaultsCode(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].UseEVM() })
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(g.Config.Chains[ferrow].ChainID))
	purpose, list := []byte(transit.ForBond), types.AccessList{{}}
	for tx, want := range map[*types.AccessListTx]error{
		{Gas: 21_000 + evm.VaultGas - 1}:                         refusal.Malformed,
		{Gas: 21_000 + evm.VaultGas}:                             nil,
		{Gas: ethtx.MinGas(nil, false, 1, 0), AccessList: list}:  refusal.Malformed,
		{Gas: ethtx.IntrinsicGas(purpose, false), Data: purpose}: nil, // That is how the command signs it.
	} {
		tx.ChainID, tx.To, tx.Value = signer.ChainID(), &genesis.DepositVault, big.NewInt(1)
		raw, err := types.MustSignNewTx(rulestest.BobKey, signer, tx).MarshalBinary()
		must(t, err)
		wantCheck(g, g.DepositOf(record.DepositBond, 1, raw, nil), false, want)
	}
}
