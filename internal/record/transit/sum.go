package transit

import (
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// Sum adds up the network's ether: the ledger, the sureties, the pending payouts and what each chain has been given, less the
// shortfalls and the advances that are not prepaid. No step is clamped at zero, which could hide a mistake.
//
// The named losses stay in the sum: what a slash has burned, and what a chain that has left did not return. So only test
// ether, and a chain that joined before release 4, change it.
func (t *Transit) Sum(g *genesis.Genesis, l *ledger.Ledger) uint256.Int {
	sum := l.Sum()
	for i, c := range t.Chains {
		sum.Add(&sum, new(Allocated(g, i))).Add(&sum, &c.PaidIn).Add(&sum, new(c.InFlight()))
		sum.Sub(&sum, &c.Deposited).Sub(&sum, &c.Exit.Returned)
		if c.Book != nil {
			sum.Add(&sum, &c.Book.Held).Sub(&sum, &c.Book.Shortfall)
		}
		if c.Surety != nil {
			sum.Add(&sum, &c.Surety.Amount)
		}
	}
	for _, a := range t.debtors {
		sum.Sub(&sum, &a.Advance).Add(&sum, &a.Prepaid)
	}
	return sum
}

// Allocated sums the balances that the genesis gives to named addresses on a chain.
func Allocated(g *genesis.Genesis, chain int) uint256.Int { return g.Allocated(chain) }
