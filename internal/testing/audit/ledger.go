package audit

import (
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// ownership compares an address's balance with its verdicts. Only for the run's own accounts must they be equal:
// others may have been paid before it began.
type ownership struct {
	own              bool
	balance, awarded uint256.Int
}

func (a *auditor) readBalances(balances iter.Seq[*history.Balance]) {
	a.owners = map[common.Address]ownership{}
	for b := range balances {
		a.owners[b.Address] = ownership{balance: b.Paid}
	}
}

func (a *auditor) noteOwner(address common.Address) {
	if o, ok := a.owners[address]; ok && !o.own {
		o.own = true
		a.owners[address] = o
	}
}

func (a *auditor) notePayment(broken *history.Broken) {
	o, ok := a.owners[broken.Beneficiary]
	if !ok {
		a.violate(Evidence, "the balance of %s, who was paid for promise %d, was not read", broken.Beneficiary, broken.Sequence)
		return
	}
	o.awarded.Add(&o.awarded, &broken.Paid)
	a.owners[broken.Beneficiary] = o
}

// checkLedger checks balances, and that units only move from the collateral to those whom verdicts name.
// Nobody deposits or withdraws during a run.
func (a *auditor) checkLedger(samples iter.Seq[*history.Collateral]) {
	for _, address := range slices.SortedFunc(maps.Keys(a.owners), common.Address.Cmp) {
		if o := a.owners[address]; o.balance.Lt(&o.awarded) || o.own && o.balance != o.awarded {
			a.violate(PaidInFull, "verdicts paid %s to %s, whose balance is %s", o.awarded.Dec(), address, o.balance.Dec())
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
			a.violate(Conservation, "collateral and payments came to %s, and to %s after settlement block %d", first.Dec(), units.Dec(), c.Height)
		}
		if c.Reserved.Gt(&c.Escrow) {
			a.violate(Conservation, "%s is reserved of an escrow of %s after settlement block %d", c.Reserved.Dec(), c.Escrow.Dec(), c.Height)
		}
	}
	if first == nil {
		a.violate(Evidence, "the collateral was never read")
	}
}
