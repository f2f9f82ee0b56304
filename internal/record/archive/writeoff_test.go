package archive

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// Each recorded successor is upgraded in its first block, and then gets the claims of its recorded blocks.
func TestAPrepaidAdvanceTakesNoPenaltyUnderRelease6(t *testing.T) {
	penalties := 0
	for _, s := range readSuccessors(t) {
		g := rulestest.NewGame(t, s.Genesis, t.TempDir())
		if a := g.Transit.Account(rulestest.Bob); a.Prepaid.IsZero() || a.Prepaid != a.Advance {
			continue
		}
		g.Body = record.Body{First: s.Genesis.Succession.FirstSequence, MayStart: genesis.Release6}
		g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(genesis.Release6), common.Address{}))
		for _, encoded := range s.Blocks {
			b, err := record.Decode(encoded)
			must(t, err)
			g.Body.Actions = b.Actions
			for _, m := range g.EndBlock().Movements {
				switch {
				case m.Account != rulestest.Bob: // Another's advance may not be prepaid.
				case m.Cause == ledger.Recouped:
					t.Errorf("%s: %d wei are taken from Bob", s.Name, &m.Amount)
				case m.Cause == ledger.Penalty:
					penalties++
				}
			}
		}
	}
	if penalties == 0 {
		t.Error("no account with a prepaid advance has got a penalty")
	}
}

// Each recorded successor starts release 7 at once. Its chains get sureties first, if the test names one.
func TestTheOperatorPaysAnAdvanceUpToItsChainsSurety(t *testing.T) {
	advances := 0
	for _, s := range readSuccessors(t) {
		for _, surety := range []uint64{1 << 40, 2} {
			g := rulestest.NewGame(t, s.Genesis, t.TempDir())
			g.Body = record.Body{First: s.Genesis.Succession.FirstSequence, MayStart: genesis.Release7}
			for g.Release() < genesis.Release6 {
				g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(g.Release()+1), common.Address{}))
			}
			g.Ledger.DepositEscrow(uint256.Int{1 << 30})
			var due, advanced uint64
			for _, c := range g.Transit.Chains {
				c.Surety = &transit.Surety{Guarantor: rulestest.Alice, Amount: uint256.Int{surety}}
				due, advanced = due+min(c.Advanced.Uint64(), surety), advanced+c.Advanced.Uint64()
			}
			var err error
			g.State, err = rules.Restore(s.Genesis, g.Checkpoint()) // It counts the ether anew.
			must(t, err)
			sum, escrow := g.Transit.Sum(g.Rules(), g.Ledger), g.Ledger.Escrow.Uint64()
			g.Body.MayStart = genesis.Release7
			g.EndBlock(g.OperatorTxOf(record.StartRelease, uint64(genesis.Release7), common.Address{}))
			g.EndBlock()
			var left uint64
			for _, address := range g.Transit.Debtors() {
				left += g.Transit.Account(address).Advance.Uint64()
			}
			if paid := escrow - g.Ledger.Escrow.Uint64(); paid != due || left != advanced-due || g.Transit.Sum(g.Rules(), g.Ledger) != sum {
				t.Errorf("%s: with sureties of %d wei, the escrow has paid %d of %d, and %d are left", s.Name, surety, paid, advanced, left)
			}
			escrow = g.Ledger.Escrow.Uint64()
			if g.Transit.Clone().PayAdvances(g.Ledger); g.Ledger.Escrow.Uint64() != escrow {
				t.Errorf("%s: with sureties of %d wei, a successor pays %d more", s.Name, surety, escrow-g.Ledger.Escrow.Uint64())
			}
			if advanced > 2 {
				advances++
			}
		}
	}
	if advances == 0 {
		t.Error("no successor has an advance")
	}
}
