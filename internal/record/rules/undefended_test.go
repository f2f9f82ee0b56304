package rules_test

import (
	"errors"
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// These tests play attacks that docs/security.md lists as not defended.

func TestARetiredKeyTakesNoCollateral(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlock(g.OperatorTxOf(record.RetireSigner, 0, rulestest.AddressOf(rulestest.SignerKey)))
	knownbug.Expect(t, 1521, func() error {
		if g.EndBlock(g.ClaimOf(g.Promise(100, 2, g.Leg(ferrow, 1, 0, 1)))); !g.Paid.IsZero() {
			return errors.New("a receipt that was signed after the retirement is paid")
		}
		return nil
	})
}

func TestTheOperatorCannotStateALeavingChainsEtherAsItsOwn(t *testing.T) {
	g := publicGame(t)
	g.Transit.BeginExit(g.Config, ferrow, g.Release())
	knownbug.Expect(t, 1553, func() error {
		if g.Transit.CheckReturn(g.Config, ferrow, evm.Credits{}.Append(g.Config.Operator, uint256.NewInt(500))) == nil {
			return errors.New("the operator can take Bob's 500 wei")
		}
		return nil
	})
}

func TestAnEVMBlockWithoutTransactionsCreditsNobody(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].UseEVM() })
	sealCredit(g, rulestest.Bob, 1e18)
	knownbug.Expect(t, 1563, func() error {
		if creditsForBook(g, ferrow, rulestest.Bob) > 0 {
			return errors.New("the sequencers are told of a false credit")
		}
		return nil
	})
}
