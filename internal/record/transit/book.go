package transit

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// longLog is the number of a chain's payouts from which on a part of a balance must be at least smallestPart. Payouts are
	// free, and each takes about 55 bytes for good. From there on, a megabyte takes 18 ether out of the ledger.
	longLog      = 1 << 20
	smallestPart = params.Ether / 1000
	// balancesPerBlock is how many balances of a chain that has left are credited in one settlement block.
	balancesPerBlock = 1 << 14
)

// A Book is what release 6 keeps of a chain, so that a recovery never has to guess.
type Book struct {
	// Log has the chain's last credited payouts, in order. It leaves out only some from before release 6.
	Log []LoggedPayout
	// Staged has the balances that the operator has stated for a leaving chain. None reaches the ledger before the last is
	// stated. Next is the first that has yet to, and Held sums those from there on.
	Staged []ledger.Account
	Next   uint64
	Held   uint256.Int
	// LastUnstaged is Exit.Last without Staged.
	LastUnstaged common.Address
	// Shortfall sums the undone deposits from this chain that were spent, and that not even the collateral could make up for.
	// Each is a debt to the deposit vault, whose balance in the ledger nobody can spend.
	Shortfall uint256.Int
	// Withdrawals are those of the chain's users.
	Withdrawals Withdrawals
	// RedeemsByAddress is set from release 7 on, if the chain has brought its own ether. Only then has it Adjustments.
	RedeemsByAddress bool         `rlp:"optional"`
	Adjustments      []Adjustment `rlp:"optional"`
	// SharedSupply is what the shares of its addresses can still redeem together.
	SharedSupply uint256.Int `rlp:"optional"`
	// ForgivenUpTo is the chain's last block with a withdrawal or deposit that had no such bound.
	ForgivenUpTo promise.BlockNumber `rlp:"optional"`

	lasting lastingSums
}

// A LoggedPayout is all that it takes to credit a payout again, if its block is undone.
type LoggedPayout struct {
	Account, To        common.Address
	Nonce, Tag, TimeMs uint64
	Amount             uint256.Int
}

func logEntryOf(p *Payout) LoggedPayout {
	return LoggedPayout{p.Order.Account, p.Order.To, p.Order.Nonce, p.Tag, p.TimeMs, p.Order.Amount}
}

// OpenBooks gives each chain a Book that has none. Its log begins with the last payouts that are still kept.
func (t *Transit) OpenBooks() {
	for chain, c := range t.Chains {
		if c.Book != nil {
			continue
		}
		c.Book = &Book{LastUnstaged: c.Exit.Last}
		credited := map[uint64]*Payout{}
		note := func(payouts []*Payout) {
			for _, p := range payouts {
				if p.Chain == uint64(chain) && p.Stage == Credited {
					credited[p.Index] = p
				}
			}
		}
		note(t.Earlier)
		for _, a := range t.Accounts {
			note(a.Recent)
		}
		for index := c.Credited; index > 0 && credited[index-1] != nil; index-- {
			c.Book.Log = append(c.Book.Log, logEntryOf(credited[index-1]))
		}
		slices.Reverse(c.Book.Log)
	}
}

// Ordered counts the payouts to the chain that have left the ledger, be they credited or pending.
func (c *Chain) Ordered() uint64 { return c.Credited + uint64(len(c.queue)) }

// stage holds a leaving chain's balance back until the operator has stated the last one.
func (b *Book) stage(address common.Address, amount uint256.Int) {
	b.Staged = append(b.Staged, ledger.Account{Address: address, Balance: amount})
	b.Held.Add(&b.Held, &amount)
}

// Uncredited returns how many staged balances have yet to reach the ledger.
func (c *Chain) Uncredited() int {
	if c.Book == nil {
		return 0
	}
	return len(c.Book.Staged) - int(c.Book.Next)
}

// creditStaged moves the next staged balances of an emptied chain to the ledger.
func (c *Chain) creditStaged(l *ledger.Ledger) {
	if c.Exit.Stage != Emptied || c.Uncredited() == 0 {
		return
	}
	b := c.Book
	for _, a := range b.Staged[b.Next:][:min(c.Uncredited(), balancesPerBlock)] {
		l.Return(a.Address, a.Balance)
		b.Held.Sub(&b.Held, &a.Balance)
		b.Next++
	}
	if c.Uncredited() == 0 {
		b.Staged, b.Next = nil, 0
	}
}

// unstage gives the staged balances back to a chain that was not emptied.
func (c *Chain) unstage() {
	c.Exit.Returned.Sub(&c.Exit.Returned, &c.Book.Held)
	c.Exit.Last = c.Book.LastUnstaged
	c.Book.Staged, c.Book.Held = nil, uint256.Int{}
}
