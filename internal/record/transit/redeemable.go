package transit

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// Nothing tells a chain's own ether from what payouts have brought to it. So from release 7 on, an address of such a chain can
// redeem only what was paid out to that address, less what it has brought to the ledger since. That sum is worked out from the
// Book's lists, and so follows whatever a recovery undoes in them.

// An Adjustment is a part of an address's redeemable sum that no other list shows.
type Adjustment struct {
	Address common.Address
	// Forgiven is what the address took beyond its payouts under release 6. Taken is a refund, or withdrawals that the logs have dropped.
	Forgiven, Taken uint256.Int
}

// sums has what addresses have been given and have taken. Forgiven amounts count as given.
type sums map[common.Address]struct{ given, taken uint256.Int }

func (s sums) add(address common.Address, given, taken uint256.Int) {
	sum := s[address]
	sum.given.Add(&sum.given, &given)
	sum.taken.Add(&sum.taken, &taken)
	s[address] = sum
}

// lastingSums adds up the first items of Book.Log and Book.Adjustments, which only grow, so that no block or query reads them all.
type lastingSums struct {
	sums                 sums
	payouts, adjustments int
}

// visitUnsummed reports the payouts and adjustments that b.lasting lacks.
func (b *Book) visitUnsummed(visit func(address common.Address, given, taken uint256.Int)) {
	for _, p := range b.Log[b.lasting.payouts:] {
		visit(p.To, p.Amount, uint256.Int{})
	}
	for _, a := range b.Adjustments[b.lasting.adjustments:] {
		visit(a.Address, a.Forgiven, a.Taken)
	}
}

func (b *Book) updateLastingSums() {
	if b.lasting.sums == nil {
		b.lasting.sums = sums{}
	}
	b.visitUnsummed(b.lasting.sums.add)
	b.lasting.payouts, b.lasting.adjustments = len(b.Log), len(b.Adjustments)
}

// visitTaken reports the landed deposits and the listed withdrawals.
func (c *Chain) visitTaken(visit func(address common.Address, given, taken uint256.Int)) {
	for i := range c.Landed {
		visit(c.Landed[i].From, uint256.Int{}, c.Landed[i].Amount)
	}
	ws := &c.Book.Withdrawals
	for _, list := range [][]Withdrawal{ws.Logs[0], ws.Logs[1], ws.Waiting} {
		for i := range list {
			if !list[i].Credited.IsZero() {
				visit(list[i].From, uint256.Int{}, list[i].Credited)
			}
		}
	}
}

// sumsOf returns the sums of some addresses. It changes nothing, so that queries can call it.
func (c *Chain) sumsOf(addresses []common.Address) sums {
	found := sums{}
	for _, address := range addresses {
		found[address] = c.Book.lasting.sums[address]
	}
	visit := func(address common.Address, given, taken uint256.Int) {
		if _, isWanted := found[address]; isWanted {
			found.add(address, given, taken)
		}
	}
	c.Book.visitUnsummed(visit)
	c.visitTaken(visit)
	return found
}

// RedeemsByAddress reports whether each address of the chain has a redeemable sum of its own.
func (c *Chain) RedeemsByAddress() bool { return c.Book != nil && c.Book.RedeemsByAddress }

// Redeemable returns how much more an address can bring to the ledger, if the chain's supply and cap allow it.
func (c *Chain) Redeemable(address common.Address) uint256.Int {
	if !c.RedeemsByAddress() {
		return ledger.MaxAmount
	}
	return c.sumsOf([]common.Address{address}).rest(address)
}

// rest returns what an address can still redeem. A nil sums sets no bound.
func (s sums) rest(address common.Address) uint256.Int {
	if s == nil {
		return ledger.MaxAmount
	}
	return excess(s[address].given, s[address].taken)
}

// sumsOfWaiting returns the sums of the senders of the waiting withdrawals, or nil if those are not bounded.
func (c *Chain) sumsOfWaiting() sums {
	if !c.RedeemsByAddress() || len(c.Book.Withdrawals.Waiting) == 0 {
		return nil
	}
	return c.sumsOf(sendersOf(c.Book.Withdrawals.Waiting))
}

func sendersOf(withdrawals []Withdrawal) (senders []common.Address) {
	for i := range withdrawals {
		senders = append(senders, withdrawals[i].From)
	}
	return senders
}

// RedeemByAddress starts the bound on each chain that has brought its own ether. What an address has taken too much so far is
// forgiven, so that it can redeem its later payouts.
func (t *Transit) RedeemByAddress(g *genesis.Genesis) {
	for chain, c := range t.Chains {
		if !g.Chains[chain].HasBroughtState() || c.Book.RedeemsByAddress {
			continue
		}
		c.Book.RedeemsByAddress = true
		var takers []common.Address
		c.visitTaken(func(address common.Address, _, _ uint256.Int) { takers = append(takers, address) })
		found := c.sumsOf(takers)
		for _, address := range takers {
			if over := excess(found[address].taken, found[address].given); !over.IsZero() {
				c.Book.Adjustments = append(c.Book.Adjustments, Adjustment{Address: address, Forgiven: over})
			}
			delete(found, address)
		}
	}
}

// keepTaken adds one adjustment for each address that a log, which is about to be dropped, has credited.
func (c *Chain) keepTaken(log []Withdrawal) {
	if !c.RedeemsByAddress() {
		return
	}
	dropped := sums{}
	for i := range log {
		dropped.add(log[i].From, uint256.Int{}, log[i].Credited)
	}
	for _, address := range sendersOf(log) {
		c.noteTaken(address, dropped[address].taken)
		delete(dropped, address)
	}
}

func (c *Chain) noteTaken(address common.Address, amount uint256.Int) {
	if c.RedeemsByAddress() && !amount.IsZero() {
		c.Book.Adjustments = append(c.Book.Adjustments, Adjustment{Address: address, Taken: amount})
	}
}
