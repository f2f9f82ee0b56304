// Package ledger keeps the operator's collateral and what has been paid out of it. It is pure arithmetic: the package
// rules decides who is owed a penalty, and the ledger decides where the money comes from. "Step N" means that step of
// "The rules" in internal/record/README.md. All amounts are in wei.
//
// Invariants:
//   - Escrow + Bond + Burned + all balances changes only by what comes from a chain or goes to one.
//   - Reserved ≤ Escrow, and only a promise's own verdict touches its reserve.
//   - While there is a debt the bond is empty, so a slash never takes what a beneficiary is owed.
//
// Callers keep every amount within MaxAmount, so no sum of fewer than 2^128 amounts overflows.
package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// MaxAmount is 2^128 - 1 wei, far more than any escrow.
var MaxAmount = uint256.Int{1<<64 - 1, 1<<64 - 1}

// rewardDivisor sets the reporter's reward, a twentieth of a slash (step 5). The rest is burned, so an operator who
// reports itself still loses nineteen twentieths.
const rewardDivisor = 20

// Totals are the ledger's sums. The digest of step 7 covers them, in this order.
type Totals struct {
	Escrow, Bond, Burned uint256.Int
	Reserved             uint256.Int // the part of Escrow that backs open promises
	Unbacked             uint256.Int // the penalties of open promises that have no reserve
	Debt                 uint256.Int // the sum of the unpaid penalties
	Announced            uint256.Int // withdrawals that are still part of Escrow
}

// A Debt is the unpaid part of one promise's penalty.
type Debt struct {
	Promise     common.Hash
	Beneficiary common.Address
	Amount      uint256.Int
}

// A Withdrawal is an announced withdrawal. Its amount stays in the escrow, and can pay penalties, until block Due.
type Withdrawal struct {
	Due    uint64
	Amount uint256.Int
}

// A Cause says why an amount moved.
type Cause uint8

// The numbers of the causes are part of the digest (step 7).
const (
	Penalty       Cause = iota // a payment to a beneficiary at a verdict
	Repayment                  // a payment of a debt, out of a deposit or the free escrow
	Reward                     // the reporter's part of a slash
	Burn                       // the rest of a slash
	EscrowDeposit              // a whole deposit to the escrow, before its repayments
	BondDeposit                // a whole deposit to the bond, before its repayments
	Withdrawn                  // a payment to the operator out of the escrow
	PaidOut                    // a payout, which leaves a balance
	Returned                   // what comes back to a balance from a chain that has closed
	Recouped                   // what leaves a balance for a payout that a predecessor made
)

// An Entry is one movement of money. Account is zero unless a balance has changed.
type Entry struct {
	Cause   Cause
	Account common.Address
	Amount  uint256.Int
}

// A Ledger holds the collateral, the debts and the balances. It is not safe for concurrent use. Its fields are exported
// only for reading and for checkpoints.
type Ledger struct {
	Totals
	Debts       []Debt       // oldest first
	Withdrawals []Withdrawal // oldest first

	balances balances
	entries  []Entry
}

// New returns the ledger of a genesis.
func New(escrow, bond uint256.Int) *Ledger {
	return &Ledger{Totals: Totals{Escrow: escrow, Bond: bond}}
}

// Balance returns what has been paid to an account.
func (l *Ledger) Balance(account common.Address) uint256.Int { return l.balances.get(account) }

// Sum returns the sum of the first invariant.
func (l *Ledger) Sum() (sum uint256.Int) {
	sum.Add(&l.Escrow, &l.Bond).Add(&sum, &l.Burned)
	add(&sum, l.balances.sum())
	return sum
}

// Owed returns what is still unpaid of a promise's penalty.
func (l *Ledger) Owed(promise common.Hash) uint256.Int {
	if i := slices.IndexFunc(l.Debts, func(d Debt) bool { return d.Promise == promise }); i >= 0 {
		return l.Debts[i].Amount
	}
	return uint256.Int{}
}

// Backing returns the escrow that may back promises, reserved or not: the escrow less debts and announced withdrawals.
func (l *Ledger) Backing() uint256.Int { return minus(l.Escrow, l.Debt, l.Announced) }

// TakeEntries returns the movements since the last call, in order. It is called at the end of each block.
func (l *Ledger) TakeEntries() []Entry {
	l.balances.mergeIfDue()
	entries := l.entries
	l.entries = nil
	return entries
}

// Open accounts for a promise that awaits its verdict. If reserve is set and enough escrow is free, the penalty is
// reserved, which Open reports.
func (l *Ledger) Open(penalty uint256.Int, reserve bool) (reserved bool) {
	free := minus(l.Escrow, l.Reserved)
	reserved = reserve && !free.Lt(&penalty)
	add(l.totalFor(reserved), penalty)
	return reserved
}

// Close undoes Open.
func (l *Ledger) Close(penalty uint256.Int, reserved bool) { take(l.totalFor(reserved), penalty) }

// totalFor returns the total in which the penalty of an open promise counts.
func (l *Ledger) totalFor(reserved bool) *uint256.Int {
	if reserved {
		return &l.Reserved
	}
	return &l.Unbacked
}

// Pay pays the penalty of a promise that was just closed (step 4). It takes from the free escrow, which now includes
// the promise's own reserve, and then from the bond. It returns what was paid. The rest becomes a debt.
func (l *Ledger) Pay(promise common.Hash, beneficiary common.Address, penalty uint256.Int) uint256.Int {
	paid := take(&l.Escrow, minOf(penalty, minus(l.Escrow, l.Reserved)))
	add(&paid, take(&l.Bond, minus(penalty, paid)))
	l.credit(Penalty, beneficiary, paid)
	if unpaid := minus(penalty, paid); !unpaid.IsZero() {
		l.Debts = append(l.Debts, Debt{promise, beneficiary, unpaid})
		add(&l.Debt, unpaid)
	}
	return paid
}

// Slash takes up to amount from the bond, rewards the reporter out of it, and burns the rest (step 5).
func (l *Ledger) Slash(amount uint256.Int, reporter common.Address) {
	slashed := take(&l.Bond, amount)
	var reward uint256.Int
	reward.Div(&slashed, uint256.NewInt(rewardDivisor))
	take(&slashed, reward)
	l.credit(Reward, reporter, reward)
	add(&l.Burned, slashed)
	l.addEntry(Burn, common.Address{}, slashed)
}

// DepositEscrow pays debts, oldest first, and adds the rest to the escrow.
func (l *Ledger) DepositEscrow(amount uint256.Int) { l.deposit(EscrowDeposit, &l.Escrow, amount) }

// DepositBond pays debts, oldest first, and adds the rest to the bond.
func (l *Ledger) DepositBond(amount uint256.Int) { l.deposit(BondDeposit, &l.Bond, amount) }

func (l *Ledger) deposit(cause Cause, into *uint256.Int, amount uint256.Int) {
	l.addEntry(cause, common.Address{}, amount)
	add(into, l.repay(amount))
}

// RepayDebts pays debts out of the free escrow, oldest first (step 4).
func (l *Ledger) RepayDebts() {
	free := take(&l.Escrow, minus(l.Escrow, l.Reserved))
	add(&l.Escrow, l.repay(free))
}

// repay pays debts out of an amount, oldest first, and returns the rest.
func (l *Ledger) repay(amount uint256.Int) uint256.Int {
	for len(l.Debts) > 0 && !amount.IsZero() {
		debt := &l.Debts[0]
		repaid := take(&amount, debt.Amount)
		take(&debt.Amount, repaid)
		take(&l.Debt, repaid)
		l.credit(Repayment, debt.Beneficiary, repaid)
		if debt.Amount.IsZero() {
			l.Debts = l.Debts[1:]
		}
	}
	return amount
}

// Announce starts a withdrawal from the escrow. The caller announces withdrawals in the order of their due blocks.
func (l *Ledger) Announce(amount uint256.Int, due uint64) {
	l.Withdrawals = append(l.Withdrawals, Withdrawal{due, amount})
	add(&l.Announced, amount)
}

// Withdraw is step 6. It pays out the withdrawals that are due at a block, as far as no open promise or debt needs the
// escrow. The remainder waits, except for the part that exceeds the escrow, which is cancelled. The
// amounts go to the balance of recipient, unless that is nil.
func (l *Ledger) Withdraw(block uint64, recipient *common.Address) {
	for len(l.Withdrawals) > 0 && l.Withdrawals[0].Due <= block {
		w := &l.Withdrawals[0]
		out := take(&l.Escrow, minOf(w.Amount, minus(l.Escrow, l.Reserved, l.Unbacked, l.Debt)))
		if recipient != nil {
			l.credit(Withdrawn, *recipient, out)
		} else {
			l.addEntry(Withdrawn, common.Address{}, out)
		}
		waiting := minOf(minus(w.Amount, out), l.Escrow)
		take(&l.Announced, minus(w.Amount, waiting))
		w.Amount = waiting
		if !waiting.IsZero() {
			return
		}
		l.Withdrawals = l.Withdrawals[1:]
	}
}

// credit adds amount to an account's balance, and records the movement.
func (l *Ledger) credit(cause Cause, account common.Address, amount uint256.Int) {
	if amount.IsZero() {
		return
	}
	balance := l.balances.get(account)
	add(&balance, amount)
	l.balances.set(account, balance)
	l.addEntry(cause, account, amount)
}

// addEntry records a movement for the digest, unless its amount is zero.
func (l *Ledger) addEntry(cause Cause, account common.Address, amount uint256.Int) {
	if !amount.IsZero() {
		l.entries = append(l.entries, Entry{cause, account, amount})
	}
}

func add(to *uint256.Int, amount uint256.Int) { to.Add(to, &amount) }

// take subtracts amount from *from, or all of *from if that is less, and returns what it subtracted.
func take(from *uint256.Int, amount uint256.Int) uint256.Int {
	amount = minOf(amount, *from)
	from.Sub(from, &amount)
	return amount
}

// minus returns n less the amounts, or zero if they exceed n.
func minus(n uint256.Int, amounts ...uint256.Int) uint256.Int {
	for _, amount := range amounts {
		take(&n, amount)
	}
	return n
}

func minOf(a, b uint256.Int) uint256.Int {
	if a.Lt(&b) {
		return a
	}
	return b
}
