package protocol

import (
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/promise"
)

// DuePayments tell a chain what its blocks must pay. The times, in Unix milliseconds, name the first seal that pays. They
// lie a little ahead when they are announced, so that both nodes of a chain have heard by then, and seal the same block.
type DuePayments struct {
	// SinceMs is when blocks begin to have payments.
	SinceMs uint64 `pb:"1"`
	// Credited counts the payouts in the chain's final blocks, and Payouts has the next ones.
	Credited uint64      `pb:"2"`
	Payouts  []DuePayout `pb:"3"`
}

// A DuePayout is a payout that the ledger has debited.
type DuePayout struct {
	Payout promise.Payout `pb:"1"`
	DueMs  uint64         `pb:"2"`
}

// Credits returns what the block's payments add to the chain's accounts.
func (h *Header) Credits(g *genesis.Genesis) evm.Credits {
	return payments.Decode(h.Payments).Credits(h.FeeRecipient, g.Operator)
}
