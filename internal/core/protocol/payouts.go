package protocol

import (
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/promise"
)

// DuePayments tell a chain what its blocks must pay. The times, in Unix milliseconds, name the first seal that pays. They
// lie NoticeMs ahead when they are announced. So a status decides the payments of all seals up to its AnnouncedMs, and
// both nodes of a chain seal the same blocks if they go no further.
type DuePayments struct {
	// SinceMs is when blocks begin to have payments.
	SinceMs uint64 `pb:"1"`
	// Credited counts the payouts in the chain's final blocks, and Payouts has the next ones.
	Credited uint64      `pb:"2"`
	Payouts  []DuePayout `pb:"3"`
}

// MaxDuePayouts is the most payouts that DuePayments list.
const MaxDuePayouts = 4 * payments.MaxPayouts

// NoticeMs returns how long after its settlement block a payout is due. It outlasts the next settlement block by a
// second or more, so that no seal has to wait for that.
func NoticeMs(g *genesis.Genesis) uint64 { return uint64(max(g.SettlementBlockMs, 1000) + 1000) }

// A DuePayout is a payout that the ledger has debited.
type DuePayout struct {
	Payout promise.Payout `pb:"1"`
	// DueMs becomes 0 after a grace period, in case settlement's clock was far ahead. FormerDueMs then has what it was.
	DueMs       uint64 `pb:"2"`
	FormerDueMs uint64 `pb:"245"`
}

// Credits returns what the block's payments add to the chain's accounts.
func (h *Header) Credits(g *genesis.Genesis) evm.Credits {
	rules := new(genesis.Chain)
	if chain := g.ChainByID(h.ChainID); chain >= 0 {
		rules = &g.Chains[chain]
	}
	return payments.Decode(h.Payments).Credits(rules, h.FeeRecipient, g.Operator)
}
