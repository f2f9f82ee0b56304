// Package ledger keeps the operator's collateral and what has been paid out of it. It is pure arithmetic: the
// oracle decides who is owed, and the ledger decides from where.
//
// Invariants:
//   - Escrow + Bond + Burned + all balances changes only by deposits and withdrawals.
//   - Reserved ≤ Escrow, and nothing but its own verdict touches a promise's reserve.
//   - While there is a debt the bond is empty, so a slash never takes what a victim is owed.
//
// Callers keep every amount within MaxAmount, so no sum of fewer than 2^128 of them overflows.
package ledger

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// MaxAmount is 2^128 - 1 wei, far more than any escrow.
var MaxAmount = uint256.Int{1<<64 - 1, 1<<64 - 1}

// reporterShare is one over the part of a slash that goes to the reporter. The rest is burned, so an operator who
// reports itself still loses nineteen twentieths.
const reporterShare = 20

// Totals are the ledger's sums.
type Totals struct {
	Escrow, Bond, Burned uint256.Int
	Reserved             uint256.Int // the part of Escrow that backs open promises
	Unbacked             uint256.Int // the penalties of open promises that have no reserve
	Debt                 uint256.Int
	Announced            uint256.Int // withdrawals that are still part of Escrow
}

// A Debt is the unpaid part of one promise's penalty.
type Debt struct {
	Promise     common.Hash
	Beneficiary common.Address
	Amount      uint256.Int
}

// A Withdrawal stays liable until settlement block Due.
type Withdrawal struct {
	Due    uint64
	Amount uint256.Int
}

// A Cause says why units moved.
type Cause uint8

// The causes. Their numbers are part of the oracle's digest.
const (
	Penalty Cause = iota
	Repayment
	Reward
	Burn
	EscrowDeposit
	BondDeposit
	Withdrawn
)

// An Entry is one movement of units. Account is zero unless a balance was credited.
type Entry struct {
	Cause   Cause
	Account common.Address
	Amount  uint256.Int
}

// A Ledger is not safe for concurrent use. Its exported fields are for reading and for checkpoints.
type Ledger struct {
	Totals
	Debts       []Debt       // oldest first
	Withdrawals []Withdrawal // oldest first

	balances map[common.Address]uint256.Int
	entries  []Entry
}

// New returns the ledger of a genesis.
func New(escrow, bond uint256.Int) *Ledger {
	return &Ledger{Totals: Totals{Escrow: escrow, Bond: bond}, balances: map[common.Address]uint256.Int{}}
}

// Balance returns what has been paid to an account.
func (l *Ledger) Balance(account common.Address) uint256.Int { return l.balances[account] }

// Owed returns what is still unpaid of a promise's penalty.
func (l *Ledger) Owed(promise common.Hash) uint256.Int {
	if i := slices.IndexFunc(l.Debts, func(d Debt) bool { return d.Promise == promise }); i >= 0 {
		return l.Debts[i].Amount
	}
	return uint256.Int{}
}

// Backing returns the escrow that may back promises, reserved or not.
func (l *Ledger) Backing() uint256.Int { return less(l.Escrow, l.Debt, l.Announced) }

// TakeEntries returns the movements since the last call, in order.
func (l *Ledger) TakeEntries() []Entry {
	entries := l.entries
	l.entries = nil
	return entries
}

// Open accounts for a promise that awaits its verdict. If reserve is set and enough escrow is free, the penalty is
// reserved, which Open reports.
func (l *Ledger) Open(penalty uint256.Int, reserve bool) (reserved bool) {
	free := less(l.Escrow, l.Reserved)
	reserved = reserve && !free.Lt(&penalty)
	add(l.liability(reserved), penalty)
	return reserved
}

// Close undoes Open.
func (l *Ledger) Close(penalty uint256.Int, reserved bool) { take(l.liability(reserved), penalty) }

func (l *Ledger) liability(reserved bool) *uint256.Int {
	if reserved {
		return &l.Reserved
	}
	return &l.Unbacked
}

// Pay pays a promise that was just closed: from unreserved escrow, which includes its own reserve if it had one,
// and then from the bond. It returns what was paid. The rest becomes a debt.
func (l *Ledger) Pay(promise common.Hash, beneficiary common.Address, penalty uint256.Int) uint256.Int {
	paid := take(&l.Escrow, least(penalty, less(l.Escrow, l.Reserved)))
	add(&paid, take(&l.Bond, less(penalty, paid)))
	l.credit(Penalty, beneficiary, paid)
	if short := less(penalty, paid); !short.IsZero() {
		l.Debts = append(l.Debts, Debt{promise, beneficiary, short})
		add(&l.Debt, short)
	}
	return paid
}

// Slash takes up to amount from the bond.
func (l *Ledger) Slash(amount uint256.Int, reporter common.Address) {
	slashed := take(&l.Bond, amount)
	var reward uint256.Int
	l.credit(Reward, reporter, take(&slashed, *reward.Div(&slashed, uint256.NewInt(reporterShare))))
	add(&l.Burned, slashed)
	l.note(Burn, common.Address{}, slashed)
}

// DepositEscrow pays debts, oldest first, and adds the rest to the escrow.
func (l *Ledger) DepositEscrow(amount uint256.Int) { l.deposit(EscrowDeposit, &l.Escrow, amount) }

// DepositBond pays debts, oldest first, and adds the rest to the bond.
func (l *Ledger) DepositBond(amount uint256.Int) { l.deposit(BondDeposit, &l.Bond, amount) }

func (l *Ledger) deposit(cause Cause, into *uint256.Int, amount uint256.Int) {
	l.note(cause, common.Address{}, amount)
	for len(l.Debts) > 0 && !amount.IsZero() {
		debt := &l.Debts[0]
		repaid := take(&debt.Amount, take(&amount, debt.Amount))
		l.credit(Repayment, debt.Beneficiary, take(&l.Debt, repaid))
		if debt.Amount.IsZero() {
			l.Debts = l.Debts[1:]
		}
	}
	add(into, amount)
}

// Announce starts a withdrawal from the escrow. Announcements come in the order of their due blocks.
func (l *Ledger) Announce(amount uint256.Int, due uint64) {
	l.Withdrawals = append(l.Withdrawals, Withdrawal{due, amount})
	add(&l.Announced, amount)
}

// Withdraw pays out the withdrawals that are due at a block, as far as no open promise or debt needs the escrow.
// The rest waits, except what penalties have already eaten, which lapses.
func (l *Ledger) Withdraw(block uint64) {
	for len(l.Withdrawals) > 0 && l.Withdrawals[0].Due <= block {
		w := &l.Withdrawals[0]
		out := take(&l.Escrow, least(w.Amount, less(l.Escrow, l.Reserved, l.Unbacked, l.Debt)))
		l.note(Withdrawn, common.Address{}, out)
		waiting := least(less(w.Amount, out), l.Escrow)
		take(&l.Announced, less(w.Amount, waiting))
		if w.Amount = waiting; !waiting.IsZero() {
			return
		}
		l.Withdrawals = l.Withdrawals[1:]
	}
}

func (l *Ledger) credit(cause Cause, account common.Address, amount uint256.Int) {
	if amount.IsZero() {
		return
	}
	balance := l.balances[account]
	add(&balance, amount)
	l.balances[account] = balance
	l.note(cause, account, amount)
}

func (l *Ledger) note(cause Cause, account common.Address, amount uint256.Int) {
	if !amount.IsZero() {
		l.entries = append(l.entries, Entry{cause, account, amount})
	}
}

// An Account is an address with its balance.
type Account struct {
	Address common.Address
	Balance uint256.Int
}

// Accounts returns every balance above zero, by address.
func (l *Ledger) Accounts() []Account {
	accounts := make([]Account, 0, len(l.balances))
	for _, address := range slices.SortedFunc(maps.Keys(l.balances), common.Address.Cmp) {
		accounts = append(accounts, Account{address, l.balances[address]})
	}
	return accounts
}

// Restore gives a ledger that was decoded from a checkpoint the balances that Accounts returned.
func (l *Ledger) Restore(accounts []Account) {
	l.balances = make(map[common.Address]uint256.Int, len(accounts))
	for _, a := range accounts {
		l.balances[a.Address] = a.Balance
	}
}

func add(to *uint256.Int, amount uint256.Int) { to.Add(to, &amount) }

// take removes amount from a pot, or all of it if there is less, and returns what it removed.
func take(from *uint256.Int, amount uint256.Int) uint256.Int {
	amount = least(amount, *from)
	from.Sub(from, &amount)
	return amount
}

// less returns what is left of n, down to zero.
func less(n uint256.Int, amounts ...uint256.Int) uint256.Int {
	for _, amount := range amounts {
		take(&n, amount)
	}
	return n
}

func least(a, b uint256.Int) uint256.Int {
	if a.Lt(&b) {
		return a
	}
	return b
}
