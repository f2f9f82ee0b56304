package admission

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/promise"
)

// The book has promised every credit itself, so it can tell funds that are not final yet from funds that are missing.
// Few requests need to know, so the decisions leave the sums by recipient to each entry's cleanup. Left until a request
// asked, those of a busy chain would hold up every replica for tens of milliseconds.

// openCredits returns the sum of the values that the open legs pay to an address.
func (c *chain) openCredits(address *common.Address) uint256.Int {
	for run := range c.takeUnsummed {
		run.addCredits()
	}
	sum, _ := c.credits.Get(address)
	return sum
}

// takeUnsummed returns the runs that the caller must pass to addCredits, for all chains that have got legs.
func (b *Book) takeUnsummed() []legRun {
	clear(b.unsummedRuns)
	b.unsummedRuns = b.unsummedRuns[:0]
	for index := range b.unsummed.All {
		b.unsummedRuns = slices.AppendSeq(b.unsummedRuns, b.chains[index].takeUnsummed)
	}
	b.unsummed = ChainSet{}
	return b.unsummedRuns
}

// takeUnsummed yields the open legs that credits lacks. The caller must pass them all to addCredits.
func (c *chain) takeUnsummed(yield func(legRun) bool) {
	for _, b := range c.blocks {
		for b.summed = max(b.summed, b.Closed); b.summed < b.legs.count; {
			run := legRun{c, b, b.summed, b.legs.run(b.summed, prefetchGroup)}
			if b.summed += promise.Position(len(run.legs)); !yield(run) {
				return
			}
		}
	}
}

func (r *legRun) addCredits() {
	r.chain.prefetchCredits(r.legs)
	for i := range r.legs {
		if l := &r.legs[i]; l.value != (amount{}) {
			sum := r.chain.credits.Open(&l.to)
			sum.Add(sum, l.value.wide())
		}
	}
}

// closeCredit takes the value of a leg that openCredits has counted out of its recipient's sum.
func (c *chain) closeCredit(to *common.Address, value *uint256.Int) {
	if value.IsZero() {
		return
	}
	if sum := c.credits.Open(to); sum.Sub(sum, value).IsZero() {
		c.credits.Delete(to)
	}
}

// awaitsCredits reports whether the open legs pay an address at least an amount.
func (c *chain) awaitsCredits(address *common.Address, amount *uint256.Int) bool {
	sum := c.openCredits(address)
	return !sum.Lt(amount)
}

// pendingBalance returns the balance that an address will have if every open leg is included.
func (c *chain) pendingBalance(address common.Address) *uint256.Int {
	account, credits := c.accounts.Get(address), c.openCredits(&address)
	s, _ := c.senders.Get(&address)
	return new(minus(*credits.Add(&credits, &account.Balance), s.debit.wide()))
}

// hasDoubtfulCredit reports whether an open leg of a recovering sender pays an address.
func (c *chain) hasDoubtfulCredit(address common.Address) bool {
	if c.doubtfulCredits == nil && len(c.recovering) > 0 {
		c.doubtfulCredits = map[common.Address]int{}
		for _, b := range c.blocks {
			for position := b.Closed; position < b.legs.count; position++ {
				if l := b.legs.at(position); l.value != (amount{}) && c.isRecovering(l.from) {
					c.doubtfulCredits[l.to]++
				}
			}
		}
	}
	return c.doubtfulCredits[address] > 0
}
