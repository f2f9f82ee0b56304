package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Debit takes an amount from an account's balance, or the whole balance if that is less, and returns what it took.
func (l *Ledger) Debit(cause Cause, account common.Address, amount uint256.Int) uint256.Int {
	balance := l.balances.get(account)
	taken := take(&balance, amount)
	if !taken.IsZero() {
		l.balances.set(account, balance)
	}
	l.addEntry(cause, account, taken)
	return taken
}

// Return gives an account back what it has sent towards a chain.
func (l *Ledger) Return(account common.Address, amount uint256.Int) {
	l.credit(Returned, account, amount)
}

// TakeEscrow takes up to an amount from the escrow, and returns what it took. The ledger must have no reserves.
func (l *Ledger) TakeEscrow(amount uint256.Int) uint256.Int { return take(&l.Escrow, amount) }

// TakeFreeEscrow is TakeEscrow for the part that no promise, debt or withdrawal needs.
func (l *Ledger) TakeFreeEscrow(amount uint256.Int) uint256.Int {
	return take(&l.Escrow, minOf(amount, minus(l.Backing(), l.Reserved, l.Unbacked)))
}

// TakeBond is TakeEscrow for the bond.
func (l *Ledger) TakeBond(amount uint256.Int) uint256.Int { return take(&l.Bond, amount) }

// ChargeOperator takes an amount from the escrow, and then from the bond. The rest, which it returns, becomes a debt to a creditor.
// The ledger must have no reserves.
func (l *Ledger) ChargeOperator(creditor common.Address, amount uint256.Int) (rest uint256.Int) {
	take(&amount, l.TakeEscrow(amount))
	if take(&amount, l.TakeBond(amount)); !amount.IsZero() {
		l.Debts = append(l.Debts, Debt{Beneficiary: creditor, Amount: amount})
		add(&l.Debt, amount)
	}
	return amount
}

// CancelWithdrawals cancels up to an amount of the announced withdrawals, oldest first, and returns how much.
func (l *Ledger) CancelWithdrawals(amount uint256.Int) uint256.Int {
	cancelled := take(&l.Announced, amount)
	for len(l.Withdrawals) > 0 && !amount.IsZero() {
		w := &l.Withdrawals[0]
		if take(&amount, take(&w.Amount, amount)); w.Amount.IsZero() {
			l.Withdrawals = l.Withdrawals[1:]
		}
	}
	return cancelled
}

// CancelDebt cancels up to an amount of what is unpaid of a promise's penalty, and returns how much.
func (l *Ledger) CancelDebt(promise common.Hash, amount uint256.Int) (cancelled uint256.Int) {
	if i := slices.IndexFunc(l.Debts, func(d Debt) bool { return d.Promise == promise }); i >= 0 {
		if cancelled = take(&l.Debt, take(&l.Debts[i].Amount, amount)); l.Debts[i].Amount.IsZero() {
			l.Debts = slices.Delete(l.Debts, i, i+1)
		}
	}
	return cancelled
}
