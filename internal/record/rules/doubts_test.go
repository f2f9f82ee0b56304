package rules_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// Lost blocks have removed Quay, which held 500 wei, and whose surety of 300 is Bob's.
func TestASuretyPaysOnlyWhatLostBalancesCannot(t *testing.T) {
	for paid, left := range map[uint64]uint64{300: 300, 500: 300, 600: 200, 800: 0} {
		old := publicGame(t)
		old.Transit.Chains[rulestest.Quay].Surety = &transit.Surety{Guarantor: rulestest.Bob, Amount: uint256.Int{300}}
		old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, paid))
		in := withoutQuaysOwners(t, old, survivorAt(0, old.Headers[ferrow]))
		got, surety := in.Ledger.Balance(rulestest.Bob), in.Transit.Chains[rulestest.Quay].Surety.Amount
		if got.Uint64() != left || !surety.IsZero() || in.Ledger.Escrow.Uint64() != 1000 {
			t.Errorf("after a payout of %d wei, Bob has %d, the surety %d and the escrow %d", paid, &got, &surety, &in.Ledger.Escrow)
		}
	}
}

func TestAPayoutBeforeARemovalDoesNotCutTheRefundOfASetOff(t *testing.T) {
	e := newEconomy(t, 1)
	backup := e.backUp()
	e.remove(rulestest.Quay, false)
	e.payOut(e.bob(), guaranteed, 300)
	e.payOut(e.bob(), ferrow, 200)
	e.chains[guaranteed].add(rulestest.Bob, -500)
	e.chains[guaranteed].add(e.holders[2].address, 500)
	e.remove(guaranteed, true)
	e.lose(backup)
	if left := weiOf(e.Ledger.Balance(rulestest.Bob)); left != 300 {
		t.Errorf("Bob has %d of his 300 wei", left)
	}
}

// Two users move 250 wei each through both removed chains, and one of them pays them on.
func TestAProvenRefundGoesBeforeADoubtfulOne(t *testing.T) {
	for _, order := range [][2]int{{2, 3}, {3, 2}} {
		e := newEconomy(t, 1)
		backup, keeper, payer := e.backUp(), e.holders[order[0]], e.holders[order[1]]
		e.chains[rulestest.Quay].balances = map[common.Address]uint256.Int{keeper.address: {250}, payer.address: {250}}
		e.remove(rulestest.Quay, false)
		e.payOut(keeper, guaranteed, 250)
		e.payOut(payer, guaranteed, 250)
		e.remove(guaranteed, true)
		e.payOut(payer, ferrow, 250)
		e.lose(backup)
		if left := weiOf(e.Ledger.Balance(keeper.address)); left != 250 {
			t.Errorf("the other has %d of its 250 wei", left)
		}
	}
}

func TestALateBalanceRepaysAPayoutThatLostBalancesHaveSettled(t *testing.T) {
	e := newEconomy(t, 2)
	backup, other := e.backUp(), e.holders[2]
	e.chains[rulestest.Quay].balances = map[common.Address]uint256.Int{other.address: {500}}
	e.remove(rulestest.Quay, false)
	e.payOut(other, guaranteed, 100)
	e.chains[guaranteed].add(other.address, -100)
	e.chains[guaranteed].add(rulestest.Bob, 100)
	e.remove(guaranteed, true)
	e.payOut(e.bob(), ferrow, 600)
	had := e.has(e.bob())
	e.lose(backup)
	holds := func() error {
		if has := e.has(e.bob()); has != had {
			return fmt.Errorf("%d wei have become %d", had, has)
		}
		return nil
	}
	knownbug.Expect(t, 2147, holds)
	knownbug.Expect(t, 2154, holds)
}

func TestAWithdrawalThatWasPaidOnLeavesTheEscrowAlone(t *testing.T) {
	e := newEconomy(t, 1)
	e.EndBlock(e.OperatorTxOf(record.Withdraw, 50, common.Address{}))
	e.EndBlocksUntil(e.Ledger.Withdrawals[0].Due)
	backup, had := e.backUp(), weiOf(e.Ledger.Escrow)
	e.payOut(e.operator(), rulestest.Quay, 50)
	e.SealPayouts(rulestest.Quay, 1)
	e.chains[rulestest.Quay].headers = nil // The payout's block is pruned.
	e.remove(rulestest.Quay, true)
	e.payOut(e.operator(), ferrow, 50)
	e.lose(backup)
	holds := func() error {
		if has := weiOf(e.Ledger.Escrow); has != had {
			return fmt.Errorf("the escrow has %d of %d wei", has, had)
		}
		return nil
	}
	knownbug.Expect(t, 2145, holds)
	knownbug.Expect(t, 2153, holds)
}

// wantNothing returns an error if Bob, who has paid everything out, has a balance.
func wantNothing(balance uint256.Int) error {
	if !balance.IsZero() {
		return fmt.Errorf("%d wei have come back twice", &balance)
	}
	return nil
}

func TestASuretyThatWasPaidOutComesBackOnce(t *testing.T) {
	old := publicGame(t)
	old.Transit.Chains[rulestest.Quay].Surety = &transit.Surety{Guarantor: rulestest.Bob, Amount: uint256.Int{300}}
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 300))
	in := withoutQuaysOwners(t, old, survivorAt(0, old.Headers[ferrow]))
	knownbug.Expect(t, 2142, func() error { return wantNothing(in.Ledger.Balance(rulestest.Bob)) })
}

func TestASetOffThatWasPaidOnComesBackOnce(t *testing.T) {
	e := newEconomy(t, 1)
	backup := e.backUp()
	e.chains[rulestest.Quay].balances = map[common.Address]uint256.Int{rulestest.Bob: {300}, e.holders[2].address: {200}}
	e.remove(rulestest.Quay, false)
	e.payOut(e.bob(), guaranteed, 300)
	e.remove(guaranteed, true)
	e.payOut(e.bob(), ferrow, 800)
	e.lose(backup)
	knownbug.Expect(t, 2143, func() error { return wantNothing(e.Ledger.Balance(rulestest.Bob)) })
}
