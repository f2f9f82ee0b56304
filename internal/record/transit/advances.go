package transit

import (
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// An advance is the part of a payout for which only lost settlement blocks had provided the balance.

// A Share is the part of an account's advance that one chain has credited.
type Share struct {
	Chain  uint64
	Amount uint256.Int
}

// recoup takes an account's advance out of its balance, as far as that goes. The ledger has then paid for that ether, so it
// becomes a part of its chain's supply, or goes back to the escrow that has prepaid it.
func (t *Transit) recoup(l *ledger.Ledger, a *Account) {
	taken := l.Debit(ledger.Recouped, a.Address, a.Advance)
	a.Advance.Sub(&a.Advance, &taken)
	for i := range a.AdvancedOn {
		share, c := &a.AdvancedOn[i], t.Chains[a.AdvancedOn[i].Chain]
		part := least(taken, share.Amount)
		taken, share.Amount, c.Advanced = excess(taken, part), excess(share.Amount, part), excess(c.Advanced, part)
	}
	repaid := least(taken, a.Prepaid)
	a.Prepaid.Sub(&a.Prepaid, &repaid)
	l.DepositEscrow(repaid)
	if a.Advance.IsZero() {
		a.AdvancedOn = nil
	}
}

// isTrusted reports whether the chain is the operator's own, so that its disk proves its advances.
func (r *reconciler) isTrusted() bool { return r.IsRelease4 && r.Surety == nil }

// settleAdvances takes the advances out of their accounts' balances, as the successor's first block would.
func (r *reconciler) settleAdvances() {
	if r.IsRelease4 {
		for _, a := range r.transit.debtors {
			r.transit.recoup(r.Ledger, a)
		}
	}
}

// held returns the chain's unreturned supply, with its advances.
func (r *reconciler) held() uint256.Int {
	advanced := r.Advanced
	r.Advanced.Clear()
	defer func() { r.Advanced = advanced }()
	return r.transit.Unreturned(r.Rules, r.index)
}

// mayLeave returns how much ether the ledger may still get from the chain.
func (r *reconciler) mayLeave() uint256.Int {
	if r.isTrusted() {
		return r.held()
	}
	return r.transit.Unreturned(r.Rules, r.index)
}

// prepayAdvances takes from the escrow what no balance will settle, so that the ether exists once. Only its own disk vouches
// for a chain's payouts. So a chain with a surety, whose disk others write, gets nothing this way.
func (t *Transit) prepayAdvances(l *ledger.Ledger) {
	for _, a := range t.debtors {
		for i := range a.AdvancedOn {
			share, c := &a.AdvancedOn[i], t.Chains[a.AdvancedOn[i].Chain]
			if c.Surety != nil {
				continue
			}
			uncovered := excess(excess(a.Advance, a.Prepaid), l.Balance(a.Address))
			part := l.TakeEscrow(least(uncovered, share.Amount))
			share.Amount, c.Advanced = excess(share.Amount, part), excess(c.Advanced, part)
			a.Prepaid.Add(&a.Prepaid, &part)
		}
	}
}
