package protocol

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// An Era is a range of the sequencers' Raft terms. Raft is safe only if no term is used twice, and sequencers whose
// disks have gone back cannot know which terms they have used. So settlement issues the eras, from a counter.
type Era uint64

// termsPerEra is decimal, so that a person can read the era off an epoch: 3000002 is the second term of era 3.
const termsPerEra = 1_000_000

// MaxEra is the last era whose terms a JavaScript number or a Prometheus gauge holds exactly.
const MaxEra Era = 1<<53/termsPerEra - 1

// EraOf returns the era that a term belongs to.
func EraOf(term uint64) Era { return Era(term / termsPerEra) }

// FirstTerm returns the term with which the era begins. Its first election is for the term after that.
func (e Era) FirstTerm() uint64 { return uint64(e) * termsPerEra }

// These limits tie the sequencers to the last settlement status that they have. An Override starts beyond them, so
// neither may ever be lowered while a log that was written under the higher one can still run.
const (
	// MaxUnrecorded is how far a promise's sequence number may lie beyond the record, or beyond the first number of its
	// log. It is 100 s of full load, and promising stops after 15 s if settlement takes no statements.
	MaxUnrecorded = 1 << 22
	// MaxCutoff bounds the whole time from a block's cut-off to its seal, whatever the tuning is.
	MaxCutoff = 4*time.Second - time.Millisecond
)

// LastOpenable returns the last block at which a chain's block window can begin, until a block after final is known to
// be final. A chain is open only within half the grace period of the seal of its first block that is not final, and
// only if its first open block is then at most MaxCutoff away.
func LastOpenable(g *genesis.Genesis, chain int, final promise.BlockNumber) promise.BlockNumber {
	lastOpenMs := g.SealMs(chain, final+1) + int64(g.GraceBlocks)*g.SettlementBlockMs/2
	return g.BlockAt(chain, lastOpenMs+MaxCutoff.Milliseconds()) + 1
}

// Eras is what settlement's log holds for the sequencers, whose own disks may go back. The order of its fields, and of
// those of its parts, is a disk format.
type Eras struct {
	Last Era `pb:"1"` // the last era that was issued
	// Ticket is the EraRequest.Ticket for which Last was issued, or 0 if it was issued for an override.
	Ticket   uint64   `pb:"2"`
	Override Override `pb:"3"` // the last one; its Era is 0 if there has been none
	Held     Held     `pb:"4"`
}

// Merge returns the latest of what two copies of settlement's state hold.
func (e Eras) Merge(other Eras) Eras {
	if other.Last > e.Last {
		e.Last, e.Ticket = other.Last, other.Ticket
	}
	if other.Override.Era > e.Override.Era {
		e.Override = other.Override
	}
	if e.Held.Basis.Before(other.Held.Basis) {
		e.Held = other.Held
	}
	return e
}

// An Override ends the sequencers' log, and starts an empty one beyond all that the old one can have promised.
type Override struct {
	Era          Era                   `pb:"1"` // the era in which the new log begins, and by which it is named
	NextSequence promise.Sequence      `pb:"2"`
	Closed       []promise.BlockNumber `pb:"3"` // by chain, the last block that may hold a leg of an earlier log
	// Founders are the incarnations of the sequencers that ran when the override was ordered. They cannot have
	// forgotten anything of the new log, so they are trusted from its start.
	Founders []uint64 `pb:"4"`
	// Voters are the sequencers with which the new log begins. If there are none, they are those of the first log.
	Voters []string `pb:"35" rlp:"optional"`
}

// Held describes the decisions that no statement shows: pauses, and refusals that an older log would not repeat.
type Held struct {
	Basis  Basis    `pb:"1"` // the last entry that has such a decision
	Paused []uint64 `pb:"2"` // the IDs of the chains that are paused after that entry
}

// An EraRequest asks settlement to change its Eras. Repeating a request changes nothing more. The order of the fields
// is a disk format.
type EraRequest struct {
	// Reached is the era of the sender's term. Whatever settlement issues lies beyond it.
	Reached Era `pb:"1"`
	// Ticket, unless it is 0, asks for an era for an election among restarted replicas. It stands for their incarnations.
	Ticket   uint64         `pb:"2"`
	Held     Held           `pb:"3"` // replaces an earlier one
	Override *OverrideOrder `rlp:"nil" pb:"4"`
}

// An OverrideOrder is the operator's decision to give up the log that began in the era Replaces.
type OverrideOrder struct {
	Replaces Era      `pb:"1"`
	Founders []uint64 `pb:"2"`
	Voters   []string `pb:"35" rlp:"optional"`
	// Signature is the operator's. Settlement's leader checks it from genesis.Release5 on, and does not store it.
	Signature []byte `pb:"191" rlp:"-"`
}
