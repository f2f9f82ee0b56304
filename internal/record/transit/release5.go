package transit

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// This file is frozen. It has the rules for what a recovery by release 5, or an earlier one, has left in a successor: advances,
// and balances that a removed chain still owes. A recovery now passes those on, and never adds to them.
//
// An advance is the part of a payout for which only lost settlement blocks had provided the balance.

// A Share is the part of an account's advance that one chain has credited.
type Share struct {
	Chain  uint64
	Amount uint256.Int
}

// Unfunded returns the part of the advance that nobody has paid for yet.
func (a *Account) Unfunded() uint256.Int { return excess(a.Advance, a.Prepaid) }

// AdvancedUntilMs returns, for each account with a prepaid advance, a time by which the chains had credited that. It leaves
// out an account that no longer keeps the payout.
func (t *Transit) AdvancedUntilMs() map[common.Address]uint64 {
	untilMs := map[common.Address]uint64{}
	for _, a := range t.Accounts {
		for _, p := range a.Recent {
			if p.TagLost && !a.Prepaid.IsZero() {
				untilMs[a.Address] = max(untilMs[a.Address], p.TimeMs+1000) // A header's time is in whole seconds.
			}
		}
	}
	return untilMs
}

// Debtors returns the addresses that have an advance.
func (t *Transit) Debtors() (addresses []common.Address) {
	for _, a := range t.debtors {
		addresses = append(addresses, a.Address)
	}
	return addresses
}

// spendable returns how much of its balance the account can pay out.
func (a *Account) spendable(l *ledger.Ledger) uint256.Int {
	return excess(l.Balance(a.Address), a.Unfunded())
}

// fund makes up to an amount of a share a part of its chain's supply, and returns how much.
func (t *Transit) fund(share *Share, amount uint256.Int) uint256.Int {
	c, part := t.Chains[share.Chain], least(amount, share.Amount)
	share.Amount, c.Advanced = excess(share.Amount, part), excess(c.Advanced, part)
	return part
}

// settle lowers the advance by an amount.
func (a *Account) settle(amount uint256.Int) {
	if a.Advance.Sub(&a.Advance, &amount).IsZero() {
		a.AdvancedOn = nil
	}
}

// recoup takes the unfunded part of an account's advance out of its balance, as far as that goes.
func (t *Transit) recoup(l *ledger.Ledger, a *Account) {
	taken := l.Debit(ledger.Recouped, a.Address, a.Unfunded())
	rest := taken
	for i := range a.AdvancedOn {
		rest = excess(rest, t.fund(&a.AdvancedOn[i], rest))
	}
	a.settle(taken)
}

// Repay takes a penalty that may repeat one of a lost block. As far as it was prepaid, its debt is cancelled, and then
// what was paid goes back to the escrow.
func (t *Transit) Repay(l *ledger.Ledger, promiseHash common.Hash, address common.Address, paid uint256.Int) {
	if a := t.accounts[address]; a != nil && !a.Prepaid.IsZero() {
		a.settlePrepaid(l.CancelDebt(promiseHash, a.Prepaid))
		a.repay(l, paid)
	}
}

// repay returns a payment to the escrow, as far as the account's advance was prepaid.
func (a *Account) repay(l *ledger.Ledger, paid uint256.Int) {
	taken := l.Debit(ledger.Recouped, a.Address, least(least(paid, a.Prepaid), a.spendable(l)))
	a.settlePrepaid(taken)
	l.DepositEscrow(taken)
}

// CancelPrepaidWithdrawals counts what the operator has got from the escrow already towards its announced withdrawals.
func (t *Transit) CancelPrepaidWithdrawals(l *ledger.Ledger, operator common.Address) {
	if a := t.accounts[operator]; a != nil && !a.Prepaid.IsZero() {
		a.settlePrepaid(l.CancelWithdrawals(a.Prepaid))
	}
}

// WriteOffPrepaid ends every prepaid advance. The operator bears them.
func (t *Transit) WriteOffPrepaid() {
	for _, a := range t.Accounts {
		a.settlePrepaid(a.Prepaid)
	}
}

// PayAdvances has the free escrow pay the advances, which would take their accounts' next payments. It has kept the ether of each
// honest one. A chain with a surety may have forged its own, so those get no more in all than that surety.
func (t *Transit) PayAdvances(l *ledger.Ledger) {
	for _, a := range t.debtors {
		var paid uint256.Int
		for i := range a.AdvancedOn {
			share := &a.AdvancedOn[i]
			c, due := t.Chains[share.Chain], least(share.Amount, excess(a.Unfunded(), paid))
			if c.Surety != nil {
				due = least(due, excess(c.Surety.Amount, c.Borne))
			}
			part := t.fund(share, l.TakeFreeEscrow(due))
			c.Borne.Add(&c.Borne, &part)
			paid.Add(&paid, &part)
		}
		a.settle(paid)
	}
}

func (a *Account) settlePrepaid(amount uint256.Int) {
	a.Prepaid.Sub(&a.Prepaid, &amount)
	a.settle(amount)
}

// payOwners returns as much of each chain's Owed as its supply has. That repeats what lost blocks have returned.
func (t *Transit) payOwners(g *genesis.Genesis, l *ledger.Ledger) {
	for i, c := range t.Chains {
		if len(c.Owed) > 0 {
			for _, returned := range c.shareOut(l, t.Unreturned(g, i)) {
				t.Account(returned.Address).repay(l, returned.Balance)
			}
		}
	}
}

func (c *Chain) sumOwed() (sum uint256.Int) {
	for i := range c.Owed {
		sum.Add(&sum, &c.Owed[i].Balance)
	}
	return sum
}

// shareOut returns up to an amount of Owed, in proportion, and lists the shares. What one is rounded down by goes to the
// later ones.
func (c *Chain) shareOut(l *ledger.Ledger, amount uint256.Int) (shares []ledger.Account) {
	if amount.IsZero() {
		return nil
	}
	sum := c.sumOwed()
	amount = least(amount, sum)
	var rest []ledger.Account
	for _, a := range c.Owed {
		var part uint256.Int
		part.MulDivOverflow(&a.Balance, &amount, &sum)
		l.Return(a.Address, part)
		c.Exit.Returned.Add(&c.Exit.Returned, &part)
		shares = append(shares, ledger.Account{Address: a.Address, Balance: part})
		amount, sum = excess(amount, part), excess(sum, a.Balance)
		if a.Balance = excess(a.Balance, part); !a.Balance.IsZero() {
			rest = append(rest, a)
		}
	}
	c.Owed = rest
	return shares
}

// ListAsLanded adds the unannounced deposits that an earlier recovery has counted, and has not listed.
func (t *Transit) ListAsLanded(inherited []Unannounced) {
	for _, u := range inherited {
		if c := t.Chains[u.Chain]; !u.IsUnannounced() {
			c.Landed = append(c.Landed, u.unannounced())
		}
	}
}
