package rules_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// paidOutGame is a joinedGame in which payouts have brought 60 wei to Alice on Ferrow, and 40 to Bob.
func paidOutGame(t *testing.T, release genesis.Release) *rulestest.Game {
	g := joinedGame(t, release).Game
	payOutTo(g, rulestest.Alice, 60)
	payOutTo(g, rulestest.Bob, 40)
	return g
}

// payOutTo has Bob get a penalty on Quay, and pay it out to an address on Ferrow.
func payOutTo(g *rulestest.Game, to common.Address, amount uint64) {
	g.Seal(rulestest.Quay)
	g.PayBob(rulestest.Quay, amount)
	payout := g.PayoutOf(g.Transit.Account(rulestest.Bob).Nonce, ferrow, amount)
	payout.Payout.To = to
	rulestest.Must(g.T, payout.Payout.Sign(g.Config.Domain(), rulestest.BobKey))
	g.EndBlock(payout)
	g.SealPayouts(ferrow, g.Transit.Chains[ferrow].Credited, payout)
	g.EndBlock()
}

// wantAvailable checks what Alice and Bob can withdraw, also after a restart and by the cashbook's pages.
func wantAvailable(t *testing.T, g *rulestest.Game, alice, bob uint64) {
	t.Helper()
	check := func(when string) {
		t.Helper()
		got := [2]uint256.Int{g.Transit.Withdrawable(g.Rules(), ferrow, rulestest.Alice), g.Transit.Withdrawable(g.Rules(), ferrow, rulestest.Bob)}
		if got != [2]uint256.Int{{alice}, {bob}} {
			t.Fatalf("%s, Alice and Bob can withdraw %v wei; want %d and %d", when, got, alice, bob)
		}
	}
	check("at once")
	running := g.State
	restart(t, g)
	check("after a restart")
	_, err := g.AdoptCashbook(g.Pages)
	rulestest.Must(t, err)
	check("by the pages")
	g.State = running
}

// Guarantees: G51.
func TestOwnEtherWithdrawsNothingThatWasPaidOutToAnother(t *testing.T) {
	g := paidOutGame(t, genesis.Release7)
	withdraw(g, withdrawalOf(g, ferrow, 0, 30), withdrawalOf(g, ferrow, 1, 70))
	wantWithdrawn(t, g, 40, 0, 60)
	wantAvailable(t, g, 60, 0)
	withdraw(g, withdrawalOf(g, ferrow, 2, 1))
	wantWithdrawn(t, g, 40, 0, 61)

	payOutTo(g, rulestest.Bob, 7)
	wantAvailable(t, g, 60, 7)
	withdraw(g, withdrawalOf(g, ferrow, 3, 5))
	wantWithdrawn(t, g, 45, 0, 61)
	wantAvailable(t, g, 60, 2)
}

// Guarantees: G51.
func TestAnAddressesOwnSumWaitsForTheCap(t *testing.T) {
	g := paidOutGame(t, genesis.Release7)
	g.EndBlock(allowance(t, g, "ferrow", 10))
	withdraw(g, withdrawalOf(g, ferrow, 0, 90))
	wantWithdrawn(t, g, 10, 80, 0)
	wantAvailable(t, g, 60, 0)
	g.EndBlock(allowance(t, g, "ferrow", 500))
	wantWithdrawn(t, g, 40, 0, 50)
}

// Guarantees: G51.
func TestADepositLeavesAWaitingWithdrawalItsPartOfTheSum(t *testing.T) {
	g := paidOutGame(t, genesis.Release7)
	g.EndBlock(allowance(t, g, "ferrow", 0))
	withdraw(g, withdrawalOf(g, ferrow, 0, 30))
	wantCheck(g, g.DepositOf(record.DepositEscrow, 11, g.TransferOf(ferrow, 1, 11), nil), false, refusal.Malformed)
	transfer := g.TransferOf(ferrow, 1, 10)
	g.EndBlock(g.DepositOf(record.DepositEscrow, 10, transfer, nil))
	g.SealTransfer(ferrow, transfer)
	g.EndBlock(allowance(t, g, "ferrow", 500))
	g.EndBlock()
	wantAvailable(t, g, 60, 0)
	if stray := g.Transit.Chains[ferrow].Stray; !stray.IsZero() {
		t.Errorf("%s wei are held", stray.Dec())
	}
}

// Guarantees: G51.
func TestDepositsAndRefundsUseUpAnAddressesSum(t *testing.T) {
	g := paidOutGame(t, genesis.Release7)
	wantCheck(g, g.DepositOf(record.DepositEscrow, 41, g.TransferOf(ferrow, 0, 41), nil), false, refusal.Malformed)
	transfer := g.TransferOf(ferrow, 1, 40)
	g.EndBlock(g.DepositOf(record.DepositEscrow, 40, transfer, nil))
	withdraw(g, withdrawalOf(g, ferrow, 0, 25))
	g.SealTransfer(ferrow, transfer)
	g.EndBlock()
	wantAvailable(t, g, 60, 0)

	payOutTo(g, rulestest.Bob, 10)
	g.Transit.Chains[ferrow].Stray = uint256.Int{14}
	refund := func(amount uint64) {
		tx := &record.OperatorTx{Kind: record.Refund, Nonce: g.Nonce(), Amount: uint256.Int{amount}, Signer: rulestest.Bob, Chain: &record.ChainTerms{Name: "ferrow"}}
		rulestest.Must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
		g.EndBlock(&record.Action{OperatorTx: tx})
	}
	refund(4)
	wantAvailable(t, g, 60, 6)
	refund(10) // The operator has given him 4 wei of Alice's, which his next payout does not owe.
	payOutTo(g, rulestest.Bob, 3)
	wantAvailable(t, g, 59, 3)
}

// Guarantees: G51.
func TestAForgottenWithdrawalStillCountsAgainstItsAddress(t *testing.T) {
	g := paidOutGame(t, genesis.Release7)
	withdraw(g, withdrawalOf(g, ferrow, 0, 10), withdrawalOf(g, ferrow, 1, 20))
	for ws := &g.Transit.Chains[ferrow].Book.Withdrawals; ws.ForgottenUpTo == 0; g.EndBlock() {
		for range 5000 {
			ws.Add(transit.Withdrawal{Block: 1, Amount: uint256.Int{1}})
		}
	}
	wantAvailable(t, g, 60, 10)
}

// Guarantees: G34, G51.
func TestUnderRelease6AnyAccountWithdrawsAndIsThenForgiven(t *testing.T) {
	g := paidOutGame(t, genesis.Release6)
	withdraw(g, withdrawalOf(g, ferrow, 0, 50))
	wantWithdrawn(t, g, 50, 0, 0)
	g.Body.MayStart = genesis.Release7
	g.EndBlock(g.OperatorTxOf(record.StartRelease, 7, common.Address{}))
	wantAvailable(t, g, 50, 0)
	payOutTo(g, rulestest.Bob, 7)
	wantAvailable(t, g, 50, 7)
}

// Guarantees: G51.
func TestPayoutsFromBeforeRelease7ShareOnlyTheSupplyOfThatTime(t *testing.T) {
	g := joinedGame(t, genesis.Release6).Game
	payOutTo(g, rulestest.Alice, 60)
	// Alice has passed 50 wei on.
	g.Transit.Chains[ferrow].Book.Withdrawals.Add(transit.Withdrawal{Block: 1, From: common.Address{0xd}, Amount: uint256.Int{50}})
	payOutTo(g, rulestest.Bob, 80)
	payOutTo(g, common.Address{0xc}, 1)
	g.Body.MayStart = genesis.Release7
	g.EndBlock(g.OperatorTxOf(record.StartRelease, 7, common.Address{}))
	wantAvailable(t, g, 60, 80)

	payOutTo(g, rulestest.Alice, 9)
	payOutTo(g, rulestest.Bob, 5)
	wantAvailable(t, g, 69, 85)
	withdraw(g, withdrawalOf(g, ferrow, 1, 25), withdrawalOf(g, ferrow, 2, 30))
	wantAvailable(t, g, 9+41, 30)
	transfer := g.TransferOf(ferrow, 3, 10)
	g.EndBlock(g.DepositOf(record.DepositEscrow, 10, transfer, nil))
	g.SealTransfer(ferrow, transfer)
	g.EndBlock()
	wantAvailable(t, g, 9+31, 20)
	withdraw(g, withdrawalOf(g, ferrow, 4, 21))
	payOutTo(g, rulestest.Bob, 3)
	wantAvailable(t, g, 9+11, 3)
}

// Guarantees: G51.
func TestASuccessorRevokesTheForgivenessOfWhatItUndoes(t *testing.T) {
	takings := map[string]func(*rulestest.Game){
		"withdrawal": func(g *rulestest.Game) { withdraw(g, withdrawalOf(g, ferrow, 0, 70)) },
		"deposit": func(g *rulestest.Game) {
			transfer := g.TransferOf(ferrow, 0, 70)
			g.EndBlock(g.DepositOf(record.DepositEscrow, 70, transfer, nil))
			g.SealTransfer(ferrow, transfer)
			g.EndBlock()
		},
	}
	for name, take := range takings {
		t.Run(name, func(t *testing.T) {
			old := paidOutGame(t, genesis.Release6)
			head := old.Headers[ferrow]
			take(old)
			old.Body.MayStart = genesis.Release7
			old.EndBlock(old.OperatorTxOf(record.StartRelease, 7, common.Address{}))
			wantAvailable(t, old, 30, 0)
			g := succeed(t, old, 1000, survivorAt(0, head))
			g.EndBlock()
			wantAvailable(t, g, 60, 40)
		})
	}
}

// Guarantees: G51.
func TestASuccessorKeepsTheForgivenessOfWhatSurvives(t *testing.T) {
	old := paidOutGame(t, genesis.Release6)
	withdraw(old, withdrawalOf(old, ferrow, 0, 70))
	old.Body.MayStart = genesis.Release7
	old.EndBlock(old.OperatorTxOf(record.StartRelease, 7, common.Address{}))
	payOutTo(old, rulestest.Bob, 7)
	head := old.Headers[ferrow]
	withdraw(old, withdrawalOf(old, ferrow, 1, 7))
	wantAvailable(t, old, 30, 0)
	remains := survivorAt(70, head)
	remains.Survivor.Proven = head.Number
	remains.Survivor.Account = func(common.Address) (uint64, uint256.Int) { return 1, uint256.Int{70} }
	g := succeed(t, old, 1000, remains)
	g.EndBlock()
	wantAvailable(t, g, 30, 7)
}

// Guarantees: G51.
func TestInASuccessorAnAddressesSumFollowsTheSurvivingBlocks(t *testing.T) {
	old := paidOutGame(t, genesis.Release7)
	head := old.Headers[ferrow]
	withdraw(old, withdrawalOf(old, ferrow, 0, 30))
	payOutTo(old, rulestest.Bob, 7)
	wantAvailable(t, old, 60, 17)
	g := succeed(t, old, 1000, survivorAt(0, head))
	g.EndBlock()
	wantAvailable(t, g, 60, 40)
	withdraw(g, withdrawalOf(g, ferrow, 0, 90))
	wantWithdrawn(t, g, 40, 0, 50)
}
