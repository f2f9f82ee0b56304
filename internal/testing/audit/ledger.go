package audit

import (
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// beneficiaryTotals holds an address's balance and the sum that verdicts awarded to it. The two must be equal only for
// the run's own accounts, because another account may have been paid before the run began.
type beneficiaryTotals struct {
	own              bool
	balance, awarded uint256.Int
}

// readBalances notes the balance that the history holds for each beneficiary.
func (a *auditor) readBalances(balances iter.Seq[*history.Balance]) {
	a.beneficiaries = map[common.Address]beneficiaryTotals{}
	for b := range balances {
		a.beneficiaries[b.Address] = beneficiaryTotals{balance: b.Paid}
	}
}

// noteOwnAccount records that address is one of the run's own accounts.
func (a *auditor) noteOwnAccount(address common.Address) {
	if o, ok := a.beneficiaries[address]; ok && !o.own {
		o.own = true
		a.beneficiaries[address] = o
	}
}

// notePayment adds a broken promise's payment to the total awarded to its beneficiary.
func (a *auditor) notePayment(broken *history.Broken) {
	o, ok := a.beneficiaries[broken.Beneficiary]
	if !ok {
		a.violate(Evidence, "the balance of %s, who was paid for promise %d, was not read",
			broken.Beneficiary, broken.Sequence)
		return
	}
	o.awarded.Add(&o.awarded, &broken.Paid)
	a.beneficiaries[broken.Beneficiary] = o
}

// checkLedger checks the beneficiaries' balances (G1), and that wei move only from the collateral to the beneficiaries
// whom verdicts name (G36). It assumes that nobody deposits or withdraws during a run.
func (a *auditor) checkLedger(samples iter.Seq[*history.Collateral]) {
	for _, address := range slices.SortedFunc(maps.Keys(a.beneficiaries), common.Address.Cmp) {
		o := a.beneficiaries[address]
		underpaid := o.balance.Lt(&o.awarded)
		ownBalanceDiffers := o.own && o.balance != o.awarded
		if underpaid || ownBalanceDiffers {
			a.violate(PaidInFull, "verdicts paid %s to %s, whose balance is %s",
				o.awarded.Dec(), address, o.balance.Dec())
		}
	}
	if a.SuppliesError != "" {
		a.violate(ChainsConserve, "the chains' accounts could not be added up: %s", a.SuppliesError)
	}
	for _, s := range a.Supplies {
		if !s.Gain.Eq(s.PaidIn) {
			a.violate(ChainsConserve, "the accounts of %s have gained %s wei, modulo 2^256, by payouts of %s",
				s.Node, s.Gain.Dec(), s.PaidIn.Dec())
		}
	}
	var first *uint256.Int
	for c := range samples {
		block := a.record.summary(c.Height)
		if block == nil {
			continue
		}
		units := new(uint256.Int).Add(&c.Escrow, &c.Bond)
		units.Add(units, &c.Burned).Add(units, &block.paid).Sub(units, &c.Debt)
		if first == nil {
			first = units
		}
		if !units.Eq(first) {
			a.violate(Conservation, "collateral and payments came to %s, and to %s after settlement block %d",
				first.Dec(), units.Dec(), c.Height)
		}
		if c.Reserved.Gt(&c.Escrow) {
			a.violate(Conservation, "%s is reserved of an escrow of %s after settlement block %d",
				c.Reserved.Dec(), c.Escrow.Dec(), c.Height)
		}
	}
	if first == nil {
		a.violate(Evidence, "the collateral was never read")
	}
}
