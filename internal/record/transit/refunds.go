package transit

import (
	"maps"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
)

// A contract can pay the deposit vault by SELFDESTRUCT, or by any call unless the chain has GuardsVault. The record counts that
// ether, and the operator says whose it is.
// The chain must not say so itself, or whoever runs its nodes could move all its ether to their own balance.

// NoteStray counts what a final block's execution has paid the deposit vault beyond the deposits that have landed in it.
func (c *Chain) NoteStray(executed evm.Credits, landed []Deposit) {
	for address, gain := range executed.All {
		if address != payments.DepositVault {
			continue
		}
		for _, d := range landed {
			gain = excess(gain, d.Amount)
		}
		c.Stray = least(*gain.Add(&gain, &c.Stray), ledger.MaxAmount)
	}
}

// Refundable returns how much of a chain's stray ether can move to the ledger.
func (t *Transit) Refundable(g *genesis.Genesis, chain int) (amount uint256.Int) {
	if g.Chains[chain].HasLeft() {
		return amount
	}
	return least(t.Chains[chain].Stray, t.Unreturned(g, chain))
}

// Refund moves a refundable amount to its owner's balance.
func (c *Chain) Refund(l *ledger.Ledger, owner common.Address, amount uint256.Int) {
	c.noteTaken(owner, c.provide(owner, amount))
	c.Stray.Sub(&c.Stray, &amount)
	c.Deposited.Add(&c.Deposited, &amount)
	l.Return(owner, amount)
}

// awaitingRefund returns the part of Stray that the logged withdrawals have left, and that their senders have not had back.
func (c *Chain) awaitingRefund(refunded map[common.Address]uint256.Int) (sum uint256.Int) {
	left := maps.Clone(refunded)
	for w := range c.Book.Withdrawals.Logged() {
		sum.Add(&sum, new(excess(w.Rest(), left[w.From])))
		if _, hasRefund := left[w.From]; hasRefund {
			left[w.From] = excess(left[w.From], w.Rest())
		}
	}
	return least(sum, c.Stray)
}
