package transit

import (
	"strings"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// A Purpose says what a deposit is for. A deposit's transfer has it as its data, so that the chain's disk still tells it
// if the announcement is lost.
type Purpose string

// These are the purposes beside those of ForSurety.
const (
	ForEscrow Purpose = "escrow"
	ForBond   Purpose = "bond"
)

const suretyPrefix = "surety "

// ForSurety returns the purpose of a deposit to a chain's surety.
func ForSurety(chain string) Purpose { return Purpose(suretyPrefix + chain) }

// Guarantees returns the index of the chain whose surety p names, or -1.
func (p Purpose) Guarantees(g *genesis.Genesis) int {
	if name, isSurety := strings.CutPrefix(string(p), suretyPrefix); isSurety {
		return g.ChainByName(name)
	}
	return -1
}

// guaranteed returns that chain, or nil.
func (t *Transit) guaranteed(g *genesis.Genesis, p Purpose) *Chain {
	if chain := p.Guarantees(g); chain >= 0 {
		return t.Chains[chain]
	}
	return nil
}

// Complete puts a deposit where its purpose says. With a purpose that means nothing, it goes to its payer's balance.
func (t *Transit) Complete(g *genesis.Genesis, l *ledger.Ledger, p Purpose, d *Deposit) {
	switch c := t.guaranteed(g, p); {
	case c != nil:
		c.pledge(l, d)
	case p == ForBond:
		l.DepositBond(d.Amount)
	case p == ForEscrow:
		l.DepositEscrow(d.Amount)
	default:
		l.Return(d.From, d.Amount)
	}
}

// takeBack reverses Complete in a ledger without reserves, and returns how much of the deposit was spent already. What its
// purpose lacks comes out of its payer's balance, where a surety goes when its chain leaves.
func (t *Transit) takeBack(g *genesis.Genesis, l *ledger.Ledger, p Purpose, d *Deposit) (spent uint256.Int) {
	switch c := t.guaranteed(g, p); {
	case p == ForBond:
		spent = excess(d.Amount, l.TakeBond(d.Amount))
	case p == ForEscrow:
		spent = excess(d.Amount, l.TakeEscrow(d.Amount))
	case c != nil && c.Surety.IsPledged() && c.Surety.Guarantor == d.From:
		spent, c.Surety.Amount = excess(d.Amount, c.Surety.Amount), excess(c.Surety.Amount, d.Amount)
	default:
		spent = d.Amount
	}
	return excess(spent, l.Debit(ledger.Recouped, d.From, spent))
}
