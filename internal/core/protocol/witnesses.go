package protocol

import (
	"cmp"

	"github.com/keelhaul/keelhaul/promise"
)

// witnessesRoutes lists the messages that tell the sequencers whether their log lacks promises.
var witnessesRoutes = []Route{
	{21, WantHighestSequence{}, sequencer, chain},
	{22, HighestSequence{}, chain, sequencer},
	{23, Testimony{}, sequencer, sequencer},
	{31, WantBookTime{}, sequencer, sequencer},
	{32, BookTime{}, sequencer, sequencer},
}

// A Basis names a committed entry of the sequencers' log, and comes with promises that no later entry has changed. A
// log that ends before it may reach the same sequence numbers, but with other promises: it may hold their requests, and
// lack the entry that placed those anew.
type Basis struct{ Index, Term uint64 }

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

// Testimony passes on what a witness has just reported, so that a sequencer need not reach every witness itself. A
// witness is a chain's index, or the number of chains for settlement.
type Testimony struct {
	Witness uint8
	HighestSequence
}

// WantBookTime asks another sequencer for its BookTime, before a unanimous election.
type WantBookTime struct{}

// BookTime says how recent a book is. OpenBlocks is the sum of the chains' first open blocks, or of the last that
// an import skips. It follows the chains' clocks, and never goes back along a log.
type BookTime struct{ OpenBlocks uint64 }

// WantHighestSequence asks a chain for a HighestSequence. Sequencers that may all have lost promises send it before
// they elect a leader. Unlike a Ping, it is answered at once, even by a chain that is not ready.
type WantHighestSequence struct{}

// HighestSequence says how far the promises go that a witness has received.
type HighestSequence struct {
	Sequence promise.Sequence // as in Pong
	Basis    Basis            // the latest that came with a promise or a Ping
}

// ChainAccounts names the transfer in which a chain gives a sequencer its accounts, after an operator's override.
// The argument is the RLP of a block that must be final, and after which nothing has been promised. The reply is the
// RLP of accounts.Snapshot.Chunks.
const ChainAccounts = "chain-accounts"
