package rules_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAPrepaidAdvanceTakesNoPenaltyOfTheSuccessorsOwn(t *testing.T) {
	old := publicGame(t)
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 40))
	g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
	g.PayBob(rulestest.Quay, 30)
	wantBob(t, g, 30, transit.Credited)
	g.EndBlock(g.PayoutOf(1, ferrow, 30))
	wantBob(t, g, 0, transit.Credited, transit.Pending)
}

func TestALostWithdrawalLeavesTheEscrowOnce(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		old := publicGame(t)
		if isAnnounced {
			old.EndBlock(old.OperatorTxOf(record.Withdraw, 400, common.Address{}))
		}
		payout := old.PayoutOf(0, ferrow, 300)
		payout.Payout.Account = old.Config.Operator
		must(t, payout.Payout.Sign(old.Config.Domain(), rulestest.OperatorKey))
		old.SealPayouts(ferrow, 0, payout)
		g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
		if !isAnnounced {
			g.EndBlock(g.OperatorTxOf(record.Withdraw, 400, common.Address{}))
		}
		restart(t, g)
		if backing := g.Ledger.Backing(); backing.Uint64() != 600 {
			t.Errorf("%d wei back promises", &backing)
		}
		g.EndBlocksUntil(g.Ledger.Withdrawals[0].Due)
		wantBalances(g, balances{escrow: 600, bond: 2000})
	}
}

// removedFerrow returns the history of a chain that lost blocks have removed, with two owners.
func removedFerrow(g *rulestest.Game, ofBob, ofReporter uint64) rules.ChainRemains {
	history := survivorAt(0, g.Headers[ferrow])
	history.Survivor.WasRemoved = true
	history.Survivor.Balances = maps.All(map[common.Address]uint256.Int{rulestest.Bob: {ofBob}, rulestest.Reporter: {ofReporter}})
	return history
}

func TestAPrunedPayoutCostsARemovedChainsOwnersNothing(t *testing.T) {
	old := publicGame(t)
	old.SealPayouts(ferrow, 1)
	g := succeed(t, old, 0, removedFerrow(old, 7, 500))
	wantBob(t, g, 7)
	wantBalances(g, balances{escrow: 1000 - 7, bond: 2000, reporter: 500})
}

// Ferrow has a surety. Bob has paid a lost penalty of 100 wei out to it, and has spent 70.
func TestASettledAdvanceGoesToTheOwnersOfItsRemovedChain(t *testing.T) {
	old := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].FeeRecipient = rulestest.Bob })
	lost := old.Promise(100, 9, old.Leg(ferrow, 1, 0, 1))
	lost.Beneficiary = rulestest.Bob
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
	g := succeed(t, old, 1000, removedFerrow(old, 30, 570))
	restart(t, g)
	g.EndBlock(old.ClaimOf(lost))
	wantBob(t, g, 30, transit.Credited)
	wantBalances(g, balances{escrow: 900, bond: 2000, reporter: 570})
}

// Lost blocks have removed Quay, whose balances no disk has, and Bob has paid his out to Ferrow.
func TestLostBalancesPayForAnAdvanceForGood(t *testing.T) {
	old := publicGame(t)
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 500))
	remains := remainsOf(old, 0, survivorAt(0, old.Headers[ferrow]))
	remains.Chains[rulestest.Quay] = survivorAt(0, old.Headers[rulestest.Quay])
	remains.Chains[rulestest.Quay].Survivor.WasRemoved = true
	in, err := old.Bequeath(remains)
	must(t, err)
	in.Ledger.Restore(in.Accounts)
	in.Transit.Reconcile(&transit.Predecessor{
		Rules: old.Config, IsRelease4: true, Ledger: &in.Ledger, Survivors: []*transit.Survivor{remains.Chains[ferrow].Survivor, nil},
	})
	if supply := in.Transit.Supply(old.Config, ferrow); in.Ledger.Escrow.Uint64() != 1000 || supply.Uint64() != 1000 {
		t.Errorf("after two recoveries the escrow is %d, and Ferrow's supply %d", &in.Ledger.Escrow, &supply)
	}
}

func TestADepositLandsOnceThoughItsChainGetsASuretyInTheRecovery(t *testing.T) {
	old := publicGame(t)
	remains := remainsOf(old, 0, rules.ChainRemains{})
	surety := record.OperatorTx{Kind: record.DepositSurety, Chain: &record.ChainTerms{Name: old.Config.Chains[ferrow].Name}}
	for chain, purpose := range []transit.Purpose{transit.ForBond, surety.Purpose()} {
		remains.Chains[chain] = survivorAt(60, old.Headers[chain])
		d := transit.Deposit{From: rulestest.Bob, Amount: uint256.Int{30}}
		remains.Chains[chain].Survivor.Transfers = []transit.Transfer{{Deposit: d, Purpose: purpose}}
	}
	in, err := old.Bequeath(remains)
	must(t, err)
	if bond := in.Ledger.Bond.Uint64(); bond != 2030 {
		t.Errorf("the bond is %d", bond)
	}
}

// withoutQuaysOwners returns the inheritance after lost blocks have removed Quay, whose balances no disk has.
func withoutQuaysOwners(t *testing.T, old *rulestest.Game, ofFerrow rules.ChainRemains) *record.Inheritance {
	remains := remainsOf(old, 0, ofFerrow)
	remains.Chains[rulestest.Quay] = survivorAt(0, old.Headers[rulestest.Quay])
	remains.Chains[rulestest.Quay].Survivor.WasRemoved = true
	in, err := old.Bequeath(remains)
	must(t, err)
	in.Ledger.Restore(in.Accounts)
	return in
}

func TestAnAccountOwesNothingOfWhatLostBalancesHavePaid(t *testing.T) {
	old := publicGame(t)
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 500))
	in := withoutQuaysOwners(t, old, survivorAt(0, old.Headers[ferrow]))
	if a := in.Transit.Account(rulestest.Bob); !a.Advance.IsZero() || !a.Prepaid.IsZero() {
		t.Errorf("the advance is %d, and %d are prepaid", &a.Advance, &a.Prepaid)
	}
}

func TestLostBalancesPayForAnAdvanceOnARemovedChain(t *testing.T) {
	old := publicGame(t)
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 300))
	in := withoutQuaysOwners(t, old, removedFerrow(old, 400, 400))
	if balance := in.Ledger.Balance(rulestest.Bob); balance.Uint64() != 400 || in.Ledger.Escrow.Uint64() != 1000 {
		t.Errorf("Bob has %d, and the escrow is %d", &balance, &in.Ledger.Escrow)
	}
}

func TestAPrunedWithdrawalLeavesTheEscrowOnce(t *testing.T) {
	old := publicGame(t)
	old.EndBlock(old.OperatorTxOf(record.Withdraw, 600, common.Address{}))
	old.SealPayouts(ferrow, 1)
	g := succeed(t, old, 0, removedFerrow(old, 600, 500))
	if backing := g.Ledger.Backing(); backing.Uint64() != 400 {
		t.Errorf("%d wei back promises", &backing)
	}
}

func TestASecondRecoveryInheritsNoPrepaidAdvanceAfterItsWindow(t *testing.T) {
	old := publicGame(t)
	payout := old.PayoutOf(0, ferrow, 300)
	payout.Payout.Account = old.Config.Operator
	must(t, payout.Payout.Sign(old.Config.Domain(), rulestest.OperatorKey))
	old.SealPayouts(ferrow, 0, payout)
	g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
	g.EndBlocksUntil(max(g.Height, g.Config.Succession.ClaimsUntil) + 1)
	g.EndBlock(g.OperatorTxOf(record.Withdraw, 200, common.Address{}))
	in, err := g.Bequeath(remainsOf(g, 0, survivorAt(0, g.Headers[ferrow])))
	must(t, err)
	if in.Ledger.Announced.Uint64() != 200 {
		t.Errorf("%d wei are being withdrawn", &in.Ledger.Announced)
	}
}

func TestAPrepaidAdvanceTakesNoPenaltyFromAfterItsPayout(t *testing.T) {
	for block, want := range map[promise.BlockNumber]uint64{1: 0, 50: 100} {
		old := publicGame(t)
		lost := old.Promise(100, 9, old.Leg(rulestest.Quay, block, 0, 1))
		lost.Beneficiary = rulestest.Bob
		old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
		g := succeed(t, old, 1000, survivorAt(0, old.Headers[ferrow]))
		g.EndBlock(old.ClaimOf(lost))
		wantBob(t, g, want, transit.Credited)
	}
}

// Bob has paid out the lost penalty of a promise that he does not claim again.
func TestAPrepaidAdvanceTakesOnlyItsOwnPenalty(t *testing.T) {
	old := publicGame(t)
	unpaid := old.Promise(30, 9, old.Leg(rulestest.Quay, 1, 0, 1))
	unpaid.Beneficiary = rulestest.Bob
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
	g := succeed(t, old, 1000, survivorAt(0, old.Headers[ferrow]))
	g.EndBlock(old.ClaimOf(unpaid))
	knownbug.Expect(t, 2085, func() error {
		if left := g.Ledger.Balance(rulestest.Bob); left.Uint64() != 30 {
			return fmt.Errorf("the advance has left %d wei of another penalty", &left)
		}
		return nil
	})
}

func TestARepeatedPenaltyBecomesNoDebt(t *testing.T) {
	old := publicGame(t, func(g *genesis.Genesis) { g.Escrow, g.Bond = uint256.NewInt(100), uint256.NewInt(10) })
	lost := old.Promise(130, 9, old.Leg(rulestest.Quay, 1, 0, 1))
	lost.Beneficiary = rulestest.Bob
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
	g := succeed(t, old, 1000, survivorAt(0, old.Headers[ferrow]))
	g.EndBlock(old.ClaimOf(lost))
	wantBob(t, g, 10, transit.Credited)
	wantBalances(g, balances{debt: 20})
}

func TestLaterPayoutsDoNotHideTheTimeOfAnAdvance(t *testing.T) {
	old := publicGame(t)
	later := old.Promise(100, 9, old.Leg(rulestest.Quay, 1, 0, 1), old.Leg(rulestest.Quay, 50, 0, 1))
	later.Beneficiary = rulestest.Bob
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
	for _, payouts := range []uint64{0, 17} {
		g := succeed(t, old, 1000, survivorAt(0, old.Headers[ferrow]))
		g.PayBob(rulestest.Quay, payouts)
		for i := range payouts {
			payout := g.PayoutOf(1+i, ferrow, 1)
			g.EndBlock(payout)
			g.SealPayouts(ferrow, 1+i, payout)
		}
		restart(t, g)
		g.EndBlock(old.ClaimOf(later))
		if got := g.Ledger.Balance(rulestest.Bob); got.Uint64() != 100 {
			t.Errorf("after %d payouts, Bob gets %d wei", payouts, &got)
		}
	}
}

func TestAPrunedPayoutOfAFinishedWithdrawalLeavesTheEscrowAlone(t *testing.T) {
	old := publicGame(t)
	old.EndBlock(old.OperatorTxOf(record.Withdraw, 600, common.Address{}))
	old.EndBlocksUntil(old.Ledger.Withdrawals[0].Due)
	old.SealPayouts(ferrow, 1)
	g := succeed(t, old, 0, removedFerrow(old, 600, 500))
	wantBob(t, g, 600)
	wantBalances(g, balances{escrow: 400, bond: 2000, reporter: 500})
}
