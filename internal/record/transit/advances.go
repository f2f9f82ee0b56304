package transit

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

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

func (a *Account) settlePrepaid(amount uint256.Int) {
	a.Prepaid.Sub(&a.Prepaid, &amount)
	a.settle(amount)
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

// setOffAdvances settles each advance on a removed chain out of what its account had there.
func (r *reconciler) setOffAdvances() {
	for i := range r.Owed {
		owed, a := &r.Owed[i].Balance, r.transit.Account(r.Owed[i].Address)
		var sum uint256.Int
		for k := range a.AdvancedOn {
			if share := &a.AdvancedOn[k]; share.Chain == uint64(r.index) {
				sum.Add(&sum, new(r.transit.fund(share, excess(*owed, sum))))
			}
		}
		if !sum.IsZero() && (r.isTrusted() || a.Address == r.Rules.Operator) {
			r.setOffs = append(r.setOffs, setOff{a.Address, sum, *owed, a.lastSurvivedOn(r.index)})
		}
		a.settle(sum)
		owed.Sub(owed, &sum)
		r.Exit.Returned.Add(&r.Exit.Returned, &sum)
	}
}

// A setOff is an advance that was taken out of its account's balance on the removed chain that had credited it.
type setOff struct {
	account         common.Address
	amount, balance uint256.Int
	lastNonce       uint64 // of the account's last payout to that chain
}

// lastSurvivedOn returns the highest nonce among the payouts that only a certain chain remembers.
func (a *Account) lastSurvivedOn(chain int) (last uint64) {
	for nonce, p := range a.survived {
		if p.Chain == uint64(chain) {
			last = max(last, nonce)
		}
	}
	return last
}

// keptSince returns what a set-off's account should have in the ledger: the balances that came back after its last payout to
// that chain. Its later payouts may have come from those, so only the rest is proven.
func (t *Transit) keptSince(p *Predecessor, s *setOff, onlyProven bool) uint256.Int {
	a := t.Account(s.account)
	kept := a.Unfunded()
	for _, other := range p.setOffs {
		if other.account == s.account && other.lastNonce >= s.lastNonce {
			kept.Add(&kept, &other.balance)
		}
	}
	for nonce, payout := range a.survived {
		if onlyProven && nonce > s.lastNonce {
			kept = excess(kept, payout.Order.Amount)
		}
	}
	return kept
}

// refundSetOffs lets lost balances pay for the set-offs whose source the ledger has not got back from another chain.
// The proven refunds come first, so the doubtful ones take only what would go to nobody.
func (t *Transit) refundSetOffs(p *Predecessor) {
	for _, onlyProven := range []bool{true, false} {
		for i := range p.setOffs {
			s := &p.setOffs[i]
			missing := least(s.amount, excess(t.keptSince(p, s, onlyProven), p.Ledger.Balance(s.account)))
			s.amount = excess(s.amount, t.refundOwnerless(p, s.account, missing))
		}
	}
}

// refundOwnerless gives an account up to an amount of the lost balances, and returns how much.
func (t *Transit) refundOwnerless(p *Predecessor, account common.Address, amount uint256.Int) uint256.Int {
	refund := t.takeOwnerless(p, amount)
	if !refund.IsZero() {
		p.Ledger.Return(account, refund)
	}
	return refund
}

// provenShares returns the shares of this recovery's advance that others may pay for. Only its own disk vouches for a
// chain's payouts. So on a chain with a surety, whose disk others write, only the operator's count.
func (t *Transit) provenShares(p *Predecessor, a *Account) (shares []*Share, sum uint256.Int) {
	for i := a.recordedShares; i < len(a.AdvancedOn); i++ {
		if share := &a.AdvancedOn[i]; t.Chains[share.Chain].Surety == nil || a.Address == p.Rules.Operator {
			shares = append(shares, share)
			sum.Add(&sum, &share.Amount)
		}
	}
	return shares, sum
}

// prepayAdvances pays for this recovery's advances that no balance has settled, so that their ether exists once.
func (t *Transit) prepayAdvances(p *Predecessor) {
	for _, a := range t.debtors {
		t.recoup(p.Ledger, a)
		isOperator := a.Address == p.Rules.Operator
		shares, _ := t.provenShares(p, a)
		for _, share := range shares {
			prepay := func(amount uint256.Int) { a.Prepaid.Add(&a.Prepaid, new(t.fund(share, amount))) }
			if isOperator {
				prepay(p.Ledger.TakeEscrow(least(share.Amount, excess(p.Ledger.Announced, a.Prepaid))))
			}
			a.settle(t.fund(share, t.takeOwnerless(p, share.Amount)))
			prepay(p.Ledger.TakeEscrow(share.Amount))
		}
	}
	t.CancelPrepaidWithdrawals(p.Ledger, p.Rules.Operator)
}

// takeOwnerless takes up to an amount of the lost balances, from which an advance may have come, and returns what it took.
func (t *Transit) takeOwnerless(p *Predecessor, amount uint256.Int) (taken uint256.Int) {
	for _, chain := range p.Ownerless {
		part, exit := least(excess(amount, taken), t.Unreturned(p.Rules, chain)), &t.Chains[chain].Exit
		exit.Returned.Add(&exit.Returned, &part)
		taken.Add(&taken, &part)
	}
	return taken
}
