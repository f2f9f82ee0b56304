package transit

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/promise"
)

// A Surety is what those who run a chain's nodes have pledged. They can make their chain miss any leg, and no rule can tell
// their addresses from a user's. So the surety repays each penalty that their chain causes, and the book sells no more
// penalties there than it covers. journal/money.md has the alternatives.
type Surety struct {
	// Guarantor has paid the surety, and gets back what is left once the chain has gone. It is zero while a surety that
	// the chain needs is still unpaid.
	Guarantor common.Address
	Amount    uint256.Int
	// Owed is what splits have cost beyond Amount, from release 5 on. The next deposits repay it first.
	Owed uint256.Int `rlp:"optional"`
	// After is the last block that was final while the chain had no surety, and needed none. It is 0 if that ended before release 7.
	After promise.BlockNumber `rlp:"optional"`
}

// IsPledged reports whether a surety, which may be nil, has a guarantor.
func (s *Surety) IsPledged() bool { return s != nil && s.Guarantor != common.Address{} }

// Concerns reports whether a surety, which may be nil, may have been there before a block was final.
func (s *Surety) Concerns(block promise.BlockNumber) bool { return s != nil && block > s.After }

// NeedsSurety reports whether a chain with that fee recipient sells no penalty until it has a surety. That holds for each
// chain whose fees show that it is not the operator's own, or that has brought its own ether, unless the ether is only for testing.
func NeedsSurety(g *genesis.Genesis, c *genesis.Chain, feeRecipient common.Address) bool {
	return !g.Testing && (c.HasBroughtState() || feeRecipient != common.Address{} && !g.EverOperated(feeRecipient))
}

// Join extends t to the chains of g. Each new one that has joined the network starts with the surety that it needs.
func (t *Transit) Join(g *genesis.Genesis) {
	known := len(t.Chains)
	t.Extend(len(g.Chains))
	t.RequireSureties(g, max(known, len(g.Founding().Chains)))
}

// RequireSureties gives an empty surety to each chain from first on that needs one, and has none.
func (t *Transit) RequireSureties(g *genesis.Genesis, first int) {
	for chain := first; chain < len(g.Chains); chain++ {
		if t.CheckRecipient(g, chain, g.Chains[chain].FeeRecipient) != nil {
			t.Chains[chain].Surety = new(Surety)
		}
	}
}

// CheckRecipient returns an error if a chain with that fee recipient would sell penalties that no surety limits.
func (t *Transit) CheckRecipient(g *genesis.Genesis, chain int, feeRecipient common.Address) error {
	if NeedsSurety(g, &g.Chains[chain], feeRecipient) && t.Chains[chain].Surety == nil {
		return fmt.Errorf("with the fee recipient %s, %s needs a surety; first run keelhaul collateral deposit ETHER "+
			"--surety %[2]s --from CHAIN --key KEY", feeRecipient, g.Chains[chain].Name)
	}
	return nil
}

// pledge adds a deposit to a chain's surety. If another guarantor has come first, the deposit goes to its payer's balance.
func (c *Chain) pledge(l *ledger.Ledger, d *Deposit) {
	if !c.Surety.IsPledged() {
		c.Surety = &Surety{Guarantor: d.From}
	}
	if c.Surety.Guarantor == d.From {
		c.Surety.Amount.Add(&c.Surety.Amount, &d.Amount)
		c.Surety.Owed = c.Cover(l, c.Surety.Owed)
	} else {
		l.Return(d.From, d.Amount)
	}
}

// Cover moves as much of a penalty as the chain's surety has to the escrow, and returns the rest.
func (c *Chain) Cover(l *ledger.Ledger, penalty uint256.Int) (rest uint256.Int) {
	if c.Surety == nil {
		return penalty
	}
	l.DepositEscrow(least(penalty, c.Surety.Amount))
	rest, c.Surety.Amount = excess(penalty, c.Surety.Amount), excess(c.Surety.Amount, penalty)
	return rest
}

// Owe has a pledged surety owe what it could not cover.
func (c *Chain) Owe(rest uint256.Int) {
	if c.Surety.IsPledged() {
		c.Surety.Owed.Add(&c.Surety.Owed, &rest)
	}
}

// release ends the deposits and the surety of a chain that has left.
func (c *Chain) release(l *ledger.Ledger) {
	c.Awaited = nil
	if c.Surety != nil {
		l.Return(c.Surety.Guarantor, c.Surety.Amount)
		c.Surety.Amount.Clear()
	}
}
