package protocol

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// witnessesRoutes lists the messages that tell restarted replicas whether their log lacks something, and what lost
// promises have done to the accounts.
var witnessesRoutes = []Route{
	{21, WantHighestSequence{}, sequencer, slices.Concat(chain, sequencer)},
	{22, HighestSequence{}, slices.Concat(chain, sequencer), sequencer},
	{23, Testimony{}, sequencer, sequencer},
	{460, WantSeen{}, settlement, slices.Concat(chain, sequencer)},
	{461, Seen{}, slices.Concat(chain, sequencer), settlement},
	{50, WantAccounts{}, sequencer, chain},
	{51, Accounts{}, chain, sequencer},
}

// A Basis names a committed entry of the sequencers' log, and comes with promises that no later entry has changed. A
// log that ends before it may reach the same sequence numbers, but with other promises: it may hold their requests, and
// lack the entry that placed those anew.
type Basis struct {
	Index uint64 `pb:"1"`
	Term  uint64 `pb:"2"`
}

// Before reports whether b is the earlier of two entries.
func (b Basis) Before(other Basis) bool {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.Index, other.Index)) < 0
}

// Max returns the later of two entries.
func (b Basis) Max(other Basis) Basis {
	if b.Before(other) {
		return other
	}
	return b
}

// Testimony passes on what a chain has just reported, so that a sequencer need not reach every chain itself.
type Testimony struct {
	Chain           uint8 `pb:"1"`
	HighestSequence `pb:"2"`
	OfStandby       bool `pb:"40"`
}

// WantHighestSequence asks a chain or a sequencer for a HighestSequence. Restarted sequencers send it before they elect a
// leader, and to each node that they have yet to check. Unlike a Ping, it is answered at once, even by a chain that is not ready.
type WantHighestSequence struct {
	Ticket uint64 `pb:"460"` // as in EraRequest, or 0 outside an election
	// VoucherKey is the asker's. Only a sequencer gets it.
	VoucherKey common.Hash `pb:"461"`
}

// HighestSequence says how far the promises go that a witness has received.
type HighestSequence struct {
	Sequence promise.Sequence `pb:"1"` // as in Pong
	Basis    Basis            `pb:"2"` // the latest that came with a promise
	// Voucher is the latest that a chain has. VoucherKey is the key of a sequencer's vouchers, which no chain may learn.
	Voucher    *Voucher    `pb:"65"`
	VoucherKey common.Hash `pb:"66"`
	Ticket     uint64      `pb:"460"` // that of the question
}

// WantSeen asks a chain or a sequencer for a Seen. Restarted members send it before they elect a leader.
type WantSeen struct {
	Ticket uint64 `pb:"1"` // stands for the incarnations of the voters
}

// Seen says how far a witness has seen the record.
type Seen struct {
	Ticket uint64 `pb:"1"` // that of the question, or 0
	Height uint64 `pb:"2"`
	// Hash is that of the block, if the witness is an oracle and knows it.
	Hash common.Hash `pb:"3"`
	// Attestation is the newest that a chain has.
	Attestation *Attestation `pb:"4"`
}

// A Voucher proves that a sequencer has sent a chain legs with that Sequence and Basis. Only sequencers can make or
// check its Tag.
type Voucher struct {
	Sequence promise.Sequence `pb:"1"`
	Basis    Basis            `pb:"2"`
	Tag      []byte           `pb:"3"`
}

// VoucherTagBytes is the size of a Voucher's Tag.
const VoucherTagBytes = 16

// IsAfter reports whether v proves more than another voucher, which may be nil.
func (v *Voucher) IsAfter(other *Voucher) bool {
	return other == nil || v.Sequence > other.Sequence || (v.Sequence == other.Sequence && other.Basis.Before(v.Basis))
}

// WantAccounts asks a chain for the rows of its accounts from Row on, after an override. Block must be final, and
// nothing may have been promised after it. The leader asks again until it has the answer.
type WantAccounts struct {
	Block promise.BlockNumber `pb:"1"`
	Row   uint32              `pb:"2"`
}

// AccountsRows is the number of rows in one Accounts message, which takes a sequencer about a millisecond.
// MaxAccountsBytes bounds their size: each has an address, and three varints.
const (
	AccountsRows     = 4096
	MaxAccountsBytes = AccountsRows * 51
)

// Accounts answers WantAccounts.
type Accounts struct {
	Wanted  WantAccounts `pb:"1"`
	Chunk   []byte       `pb:"2"` // from accounts.Table.Chunk
	NextRow uint32       `pb:"3"` // the row to ask for next, or 0 after the last
	Total   uint64       `pb:"4"` // how many accounts all chunks have together
	// AsOf is a final block, whose credits Chunk includes. It includes none of a later block.
	AsOf promise.BlockNumber `pb:"105"`
}
