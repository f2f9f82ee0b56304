package protocol

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/promise"
)

// witnessesRoutes lists the messages that tell the sequencers whether their log lacks promises, and what lost
// promises have done to the accounts.
var witnessesRoutes = []Route{
	{21, WantHighestSequence{}, sequencer, slices.Concat(chain, sequencer)},
	{22, HighestSequence{}, slices.Concat(chain, sequencer), sequencer},
	{23, Testimony{}, sequencer, sequencer},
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

// WantHighestSequence asks a chain or a sequencer for a HighestSequence. Sequencers that may all have lost promises send
// it before they elect a leader. Unlike a Ping, it is answered at once, even by a chain that is not ready.
type WantHighestSequence struct{}

// HighestSequence says how far the promises go that a witness has received.
type HighestSequence struct {
	Sequence promise.Sequence `pb:"1"` // as in Pong
	Basis    Basis            `pb:"2"` // the latest that came with a promise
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
}
