package admission

import (
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/payments"
)

// isWithdrawal reports whether a transaction takes ether from a chain to the ledger. The record pays only for those that have
// a promise, so the book's check of the sender's balance also guards the chain's supply.
func (b *Book) isWithdrawal(c *chain, tx *ethtx.Tx) bool {
	return b.Rules >= Rules11 && tx.ChainID == c.ChainID && payments.IsWithdrawal(c.Chain, tx)
}

// exceedsWithdrawals reports whether leg i is a withdrawal, and its planned block has no room for all of the request's.
func (b *Book) exceedsWithdrawals(txs []ethtx.Tx, i int) bool {
	planned := &b.plan.legs[i]
	c := b.chains[planned.chain]
	if !b.isWithdrawal(c, &txs[i]) {
		return false
	}
	count := uint32(0)
	if block := c.block(planned.block); block != nil {
		count = block.Withdrawals
	}
	for j := range txs {
		if b.isWithdrawal(c, &txs[j]) {
			count++
		}
	}
	return count > payments.MaxWithdrawals
}
