package transit

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// Nothing tells a chain's own ether from what payouts have brought to it. So from release 7 on, an address of such a chain can
// redeem only what was paid out to that address, less what it has brought to the ledger since. That sum is worked out from the
// Book's lists, and so follows whatever a recovery undoes in them.
//
// Before that release an address could redeem another's payout. So the sums may then exceed the supply, and nothing tells whose is spent.
// They become *shares* in that supply, which is all that they can redeem together, so that no later payout pays for them.

// An Adjustment is a part of an address's redeemable sum that no other list shows.
type Adjustment struct {
	Address common.Address
	// Given is what the address took beyond its payouts under release 6. Taken is a refund, or withdrawals that the logs have dropped.
	Given, Taken uint256.Int
	// Shared has moved from its sum to its share, and Drawn has moved back.
	Shared, Drawn uint256.Int
}

// sums adds up the payouts, takings and adjustments of each address.
type sums map[common.Address]Adjustment

func (s sums) add(a Adjustment) {
	sum := s[a.Address]
	sum.Given.Add(&sum.Given, &a.Given)
	sum.Taken.Add(&sum.Taken, &a.Taken)
	sum.Shared.Add(&sum.Shared, &a.Shared)
	sum.Drawn.Add(&sum.Drawn, &a.Drawn)
	s[a.Address] = sum
}

// own returns an address's sum, without its share.
func (s sums) own(address common.Address) uint256.Int {
	sum := s[address]
	return excess(*sum.Given.Add(&sum.Given, &sum.Drawn), *sum.Taken.Add(&sum.Taken, &sum.Shared))
}

// lastingSums adds up the first items of Book.Log and Book.Adjustments, which only grow, so that no block or query reads them all.
type lastingSums struct {
	sums                 sums
	payouts, adjustments int
}

// visitUnsummed reports the payouts and adjustments that b.lasting lacks.
func (b *Book) visitUnsummed(visit func(Adjustment)) {
	for _, p := range b.Log[b.lasting.payouts:] {
		visit(Adjustment{Address: p.To, Given: p.Amount})
	}
	for _, a := range b.Adjustments[b.lasting.adjustments:] {
		visit(a)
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
func (c *Chain) visitTaken(visit func(Adjustment)) {
	for i := range c.Landed {
		visit(Adjustment{Address: c.Landed[i].From, Taken: c.Landed[i].Amount})
	}
	ws := &c.Book.Withdrawals
	for _, list := range [][]Withdrawal{ws.Logs[0], ws.Logs[1], ws.Waiting} {
		for i := range list {
			if !list[i].Credited.IsZero() {
				visit(Adjustment{Address: list[i].From, Taken: list[i].Credited})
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
	visit := func(a Adjustment) {
		if _, isWanted := found[a.Address]; isWanted {
			found.add(a)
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
	return c.rest(c.sumsOf([]common.Address{address}), address)
}

// rest returns what an address can still redeem. A nil sums sets no bound.
func (c *Chain) rest(s sums, address common.Address) uint256.Int {
	if s == nil {
		return ledger.MaxAmount
	}
	rest := s.own(address)
	return *rest.Add(&rest, new(least(excess(s[address].Shared, s[address].Drawn), c.Book.SharedSupply)))
}

// draw moves to an address's sum what that lacks of an amount, which must be within its rest.
func (c *Chain) draw(s sums, address common.Address, amount uint256.Int) {
	if a := (Adjustment{Address: address, Drawn: excess(amount, s.own(address))}); !a.Drawn.IsZero() {
		c.Book.SharedSupply.Sub(&c.Book.SharedSupply, &a.Drawn)
		c.Book.Adjustments = append(c.Book.Adjustments, a)
		s.add(a)
	}
}

// provide returns how much of an amount an address can redeem, and draws that. The caller must then list it as taken.
func (c *Chain) provide(address common.Address, amount uint256.Int) uint256.Int {
	if !c.RedeemsByAddress() {
		return amount
	}
	s := c.sumsOf([]common.Address{address})
	amount = least(amount, c.rest(s, address))
	c.draw(s, address, amount)
	return amount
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
		c.Book.RedeemsByAddress, c.Book.ForgivenUpTo = true, c.lastBlockTaken()
		var addresses []common.Address
		all := sums{}
		visit := func(a Adjustment) {
			if _, isListed := all[a.Address]; !isListed {
				addresses = append(addresses, a.Address)
			}
			all.add(a)
		}
		c.Book.visitUnsummed(visit)
		c.visitTaken(visit)
		var total uint256.Int
		for _, address := range addresses {
			total.Add(&total, new(all.own(address)))
		}
		supply := t.Unreturned(g, chain)
		isShort := total.Gt(&supply)
		if isShort {
			c.Book.SharedSupply = supply
		}
		for _, address := range addresses {
			a := Adjustment{Address: address, Given: excess(all[address].Taken, all[address].Given)}
			if isShort {
				a.Shared = all.own(address)
			}
			if a != (Adjustment{Address: address}) {
				c.Book.Adjustments = append(c.Book.Adjustments, a)
			}
		}
	}
}

// lastBlockTaken returns the last block with a deposit or withdrawal that has brought ether to the ledger.
func (c *Chain) lastBlockTaken() (last promise.BlockNumber) {
	for i := range c.Landed {
		last = max(last, c.Landed[i].Block)
	}
	ws := &c.Book.Withdrawals
	for _, w := range slices.Concat(ws.Logs[0], ws.Logs[1], ws.Waiting) {
		if !w.Credited.IsZero() {
			last = max(last, w.Block)
		}
	}
	return last
}

// revokeForgiveness takes back what was forgiven for the deposits and withdrawals that a recovery undoes. That ether returns to
// the supply of the shares, out of which it came.
func (c *Chain) revokeForgiveness(undone []Deposit, head promise.BlockNumber) {
	b, sumOf := c.Book, sums{}
	for _, d := range undone {
		if d.Block <= b.ForgivenUpTo {
			sumOf.add(Adjustment{Address: d.From, Taken: d.Amount})
		}
	}
	for i := range b.Adjustments { // At most one of an address has a Given.
		a := &b.Adjustments[i]
		revoked := least(a.Given, sumOf[a.Address].Taken)
		a.Given.Sub(&a.Given, &revoked)
		b.SharedSupply.Add(&b.SharedSupply, &revoked)
	}
	b.ForgivenUpTo, b.lasting = min(b.ForgivenUpTo, head), lastingSums{}
}

// keepTaken adds one adjustment for each address that a log, which is about to be dropped, has credited.
func (c *Chain) keepTaken(log []Withdrawal) {
	if !c.RedeemsByAddress() {
		return
	}
	dropped := sums{}
	for i := range log {
		dropped.add(Adjustment{Address: log[i].From, Taken: log[i].Credited})
	}
	for _, address := range sendersOf(log) {
		c.noteTaken(address, dropped[address].Taken)
		delete(dropped, address)
	}
}

func (c *Chain) noteTaken(address common.Address, amount uint256.Int) {
	if c.RedeemsByAddress() && !amount.IsZero() {
		c.Book.Adjustments = append(c.Book.Adjustments, Adjustment{Address: address, Taken: amount})
	}
}
