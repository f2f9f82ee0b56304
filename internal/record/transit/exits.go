package transit

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// The record does not hold a chain's accounts, so the operator states them when the chain closes. The chain leaves only
// after the last of them. Until then its blocks are copied and backed up as ever, so no failure meanwhile loses a balance.

// An Exit says how far a closed chain's balances have moved to the ledger. They move in the order of their addresses, so
// none moves twice.
type Exit struct {
	Stage ExitStage
	// Last is the highest address whose balance has moved, and Returned the sum of all that have.
	Last     common.Address
	Returned uint256.Int
}

// An ExitStage is a step of an Exit.
type ExitStage uint8

// An Exit passes these in order.
const (
	Trading   ExitStage = iota // the chain is open, or has promises without a verdict
	Returning                  // it only waits for its balances to move
	Emptied                    // the operator has stated the last one
)

func (s ExitStage) String() string { return [...]string{"trading", "returning", "emptied"}[s] }

// Unreturned returns how much of a chain's supply has not moved to the ledger.
func (t *Transit) Unreturned(g *genesis.Genesis, chain int) uint256.Int {
	return excess(t.Supply(g, chain), t.Chains[chain].Exit.Returned)
}

// BeginExit notes that a closed chain has no promise left, and reports whether it may leave.
func (t *Transit) BeginExit(g *genesis.Genesis, chain int, release genesis.Release) (mayLeave bool) {
	c := t.Chains[chain]
	exit, awaitsPayouts := &c.Exit, release >= genesis.Release7 && len(c.queue) > 0 // Before that, those went back to their payers.
	if exit.Stage == Trading && new(t.Supply(g, chain)).IsZero() && !awaitsPayouts {
		exit.Stage = Emptied
	}
	exit.Stage = max(exit.Stage, Returning)
	return exit.Stage == Emptied
}

// CheckReturn returns an error unless these are balances that can move next. An empty list ends the exit.
func (t *Transit) CheckReturn(g *genesis.Genesis, chain int, balances evm.Credits) error {
	c, name := t.Chains[chain], g.Chains[chain].Name
	switch {
	case c.Exit.Stage != Returning || g.Chains[chain].HasLeft():
		return fmt.Errorf("the balances of %s move only after it has closed and its promises are judged, and only once", name)
	case len(c.queue) > 0 && len(balances) > 0:
		return fmt.Errorf("%s has yet to credit %d payouts", name, len(c.queue))
	}
	last, left := c.Exit.Last, t.Unreturned(g, chain)
	var read evm.Credits
	for address, amount := range balances.All {
		if address.Cmp(last) <= 0 || payments.IsReserved(address) {
			return fmt.Errorf("the balance of %s is out of order, has moved already, or is nobody's", address)
		}
		if amount.Gt(&left) {
			return fmt.Errorf("the balances exceed the ether that %s was given", name)
		}
		last, left, read = address, excess(left, amount), read.Append(address, &amount)
	}
	if len(read) != len(balances) {
		return errors.New("the list of balances is malformed")
	}
	return nil
}

// Return takes checked balances from the chain. From release 6 on they are staged, so that a removal is one step.
func (c *Chain) Return(l *ledger.Ledger, balances evm.Credits) {
	for address, amount := range balances.All {
		if c.Book != nil {
			c.Book.stage(address, amount)
		} else {
			l.Return(address, amount)
		}
		c.Exit.Returned.Add(&c.Exit.Returned, &amount)
		c.Exit.Last = address
	}
	if len(balances) == 0 {
		c.Exit.Stage = Emptied
	}
}

// Due returns those of a chain's balances that have yet to move, in order, and their sum.
func (e *Exit) Due(all iter.Seq2[common.Address, uint256.Int]) (due []ledger.Account, sum uint256.Int) {
	for address, balance := range all {
		if address.Cmp(e.Last) > 0 && !payments.IsReserved(address) && !balance.IsZero() {
			due = append(due, ledger.Account{Address: address, Balance: balance})
			sum.Add(&sum, &balance)
		}
	}
	slices.SortFunc(due, func(a, b ledger.Account) int { return a.Address.Cmp(b.Address) })
	return due, sum
}
