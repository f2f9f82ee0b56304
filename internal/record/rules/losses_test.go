package rules_test

import (
	"slices"
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAReturnedBalanceIsNotTakenForALostPenalty(t *testing.T) {
	for name, c := range map[string]struct{ lostPenalty, firstBlock uint64 }{
		"the return has survived":    {3, 2},
		"no promise has ever broken": {0, 5},
	} {
		g := publicGame(t)
		if c.lostPenalty > 0 {
			g.PayBob(ferrow, c.lostPenalty)
		}
		g.Transit.BeginExit(g.Config, rulestest.Quay)
		tx := &record.OperatorTx{
			Kind: record.ReturnBalances, Chain: &record.ChainTerms{Name: g.Config.Chains[rulestest.Quay].Name},
			Balances: string(evm.Credits{}.Append(rulestest.Bob, uint256.NewInt(500))),
		}
		must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
		g.Seal(ferrow, 1)
		g.EndBlock(&record.Action{OperatorTx: tx})
		g.EndBlocksUntil(30)
		wantBob(t, g, 500+c.lostPenalty)
		remains := g.Remains(0, rules.ChainRemains{})
		remains.First, remains.Intact = c.firstBlock, rules.NewState(g.Config)
		inheritance, err := g.Bequeath(remains)
		must(t, err)
		var unexplained uint64
		for _, a := range inheritance.Estates[0].Unexplained {
			unexplained += a.Balance.Uint64()
		}
		if unexplained != c.lostPenalty {
			t.Errorf("%s: %d wei count as lost penalties", name, unexplained)
		}
	}
}

func TestAnOldBundleThatIsUndoneOnOneChainKeepsItsOtherLeg(t *testing.T) {
	old := rulestest.SmallGame(t)
	p := old.AddStatement(old.Promise(1, 5, old.Leg(ferrow, 1, 0, 1), old.Leg(rulestest.Quay, 1, 0, 2)))
	old.EndBlock()
	old.Seal(ferrow, 1)
	old.Seal(rulestest.Quay, 2)
	old.EndBlocksUntil(50)
	g := old.Successor(t, 0, rules.ChainRemains{})
	g.EndBlock()
	g.WantVerdict(p, 1, 0b01)
}

// Lost blocks have paid Bob a penalty of 3 wei, and have given another account more for some other cause.
func TestOnlyWhatMustHaveBeenAPenaltyCountsAgainstClaims(t *testing.T) {
	for kind, want := range map[record.OperatorTxKind][]ledger.Account{
		record.ReturnBalances: nil,
		record.Withdraw:       {{Address: rulestest.Bob, Balance: uint256.Int{3}}},
	} {
		g := publicGame(t)
		g.PayBob(ferrow, 3)
		tx := &record.OperatorTx{Kind: kind, Amount: uint256.Int{500}}
		if kind == record.ReturnBalances {
			g.Transit.BeginExit(g.Config, rulestest.Quay)
			tx.Chain = &record.ChainTerms{Name: g.Config.Chains[rulestest.Quay].Name}
			tx.Balances = string(evm.Credits{}.Append(rulestest.Reporter, &tx.Amount))
		}
		must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
		g.Seal(ferrow, 1)
		g.EndBlock(&record.Action{OperatorTx: tx})
		g.EndBlocksUntil(100)
		remains := g.Remains(0, rules.ChainRemains{})
		remains.First, remains.Intact = g.OldestNeeded(), rules.NewState(g.Config)
		inheritance, err := g.Bequeath(remains)
		must(t, err)
		if got := inheritance.Estates[0].Unexplained; !slices.Equal(got, want) {
			t.Errorf("beside kind %d, these count as lost penalties: %v", kind, got)
		}
	}
}
