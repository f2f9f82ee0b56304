package transit

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/payments"
)

// This file is the part of Reconcile that makes the deposits agree with what each chain's vault holds.

// A Transfer is a payment to the deposit vault that a surviving block holds.
type Transfer struct {
	Deposit
	Purpose Purpose
}

// An Unannounced deposit has taken effect in a successor, although its operator transaction is lost.
type Unannounced struct {
	Transfer
	Chain uint64 // an index into the registry
}

// undoDeposits returns the landed deposits that the surviving chain has not paid. Those that it still can pay are awaited
// again.
func (r *reconciler) undoDeposits() (undone []Deposit) {
	r.Landed = slices.DeleteFunc(r.Landed, func(d Deposit) bool {
		nonce, _ := r.survivor.Account(d.From)
		replaces := func(other Transfer) bool {
			return other.From == d.From && other.Nonce == d.Nonce && other.TxHash != d.TxHash
		}
		if nonce <= d.Nonce {
			r.Awaited = append(r.Awaited, d)
		} else if !slices.ContainsFunc(r.survivor.Transfers, replaces) {
			return false
		}
		r.Deposited.Sub(&r.Deposited, &d.Amount)
		undone = append(undone, d)
		return true
	})
	return undone
}

// inVault returns what the chain's vault has been paid.
func (r *reconciler) inVault() uint256.Int {
	_, balance := r.survivor.Account(payments.DepositVault)
	return excess(balance, *new(r.Rules.FundingOf(r.index)).Of(&payments.DepositVault))
}

// draw counts up to an amount as deposited, as far as the vault and the chain's supply have it, and returns that.
func (r *reconciler) draw(amount uint256.Int) uint256.Int {
	amount = least(least(amount, excess(r.inVault(), r.Deposited)), r.mayLeave())
	r.Deposited.Add(&r.Deposited, &amount)
	return amount
}

// landTransfers completes the deposits that the surviving blocks hold, and that the record lacks.
func (r *reconciler) landTransfers() {
	for _, transfer := range r.survivor.Transfers {
		isThisOne := func(d Deposit) bool { return d.TxHash == transfer.TxHash }
		if i := slices.IndexFunc(r.Awaited, isThisOne); i >= 0 {
			r.land(r.Awaited[i])
		} else if !slices.ContainsFunc(r.Landed, isThisOne) {
			r.landUnannounced(transfer)
		}
	}
}

func (r *reconciler) land(d Deposit) {
	d.Amount = r.draw(d.Amount)
	r.transit.Complete(r.Rules, r.Ledger, r.PurposeOf(&d), &d)
	r.endAwaitedUpTo(&d)
	r.Landed = append(r.Landed, d)
}

func (r *reconciler) landUnannounced(t Transfer) {
	if t.Amount = r.draw(t.Amount); t.Amount.IsZero() {
		return
	}
	r.Unannounced = append(r.Unannounced, Unannounced{t, uint64(r.index)})
	if !r.IsRelease4 && r.transit.guaranteed(r.Rules, t.Purpose) != nil {
		t.Purpose = "" // Anyone may have sent it, and a surety of 1 wei would close a chain.
	}
	if !r.transit.Complete(r.Rules, r.Ledger, t.Purpose, &t.Deposit) {
		r.mismatch.Refunded = append(r.mismatch.Refunded, t.Deposit)
	}
}

// landByNonces ends the awaited deposits whose nonces are used, although no surviving block holds them. They have landed
// if they add up to what the vault has left.
func (r *reconciler) landByNonces() {
	var ended []Deposit
	var sum uint256.Int
	r.Awaited = slices.DeleteFunc(r.Awaited, func(d Deposit) bool {
		nonce, _ := r.survivor.Account(d.From)
		if d.Nonce < nonce {
			ended = append(ended, d)
			sum.Add(&sum, &d.Amount)
		}
		return d.Nonce < nonce
	})
	if sum == excess(excess(r.inVault(), r.Deposited), r.Stray) {
		for _, d := range ended {
			r.land(d)
		}
	}
}

// settleVault takes back the undone deposits. The collateral makes up for whatever still differs from the vault.
func (r *reconciler) settleVault() {
	m := &r.mismatch
	m.Surplus, m.Deficit = excess(r.inVault(), r.Deposited), excess(r.Deposited, r.inVault())
	r.Stray, m.Surplus = least(r.Stray, m.Surplus), excess(m.Surplus, r.Stray)
	r.Deposited.Sub(&r.Deposited, &m.Deficit)
	r.Ledger.DepositEscrow(r.draw(m.Surplus))
	for _, d := range r.undone {
		m.Deficit.Add(&m.Deficit, new(r.transit.takeBack(r.Rules, r.Ledger, r.PurposeOf(&d), &d)))
	}
	r.Ledger.TakeBond(excess(m.Deficit, r.Ledger.TakeEscrow(m.Deficit)))
}
