package voting

import "github.com/keelhaul/keelhaul/internal/core/protocol"

// This file has the rules by which a replica comes to be Intact. Package model/restart checks them, and
// journal/intact-majority.md has the design.

// An Anchor is what a replica's anchor says of its log at a start. The anchor lies outside the data directory, and is never
// restored. It is written after each write of the log, or beside it if it carries that write's entries. No vote or
// acknowledgement leaves before both are durable.
type Anchor struct {
	// IsLost says that the anchor is missing, unreadable, or that of another log.
	IsLost bool
	// IsMarked says that an earlier process was Suspect, and did not live to be Trusted.
	IsMarked bool
	// End is the last entry that the replica may have acknowledged.
	End protocol.Basis
}

// Redoes reports whether a start must first copy the entries that the anchor carries into the log, as after a power cut in
// mid-write. holdsBase says that the log has the entry before them. A log that is further on is left alone, since the
// anchor may have lost its last write.
func (a Anchor) Redoes(logEnd protocol.Basis, holdsBase bool) bool {
	return !a.IsLost && holdsBase && logEnd.Before(a.End)
}

// Standing returns the standing of a replica that starts, given its log's end after any redoing. The replica takes the
// later of the terms and votes in its anchor and its directory. If it is Suspect, it marks its anchor before it speaks.
func (a Anchor) Standing(logEnd protocol.Basis) Standing {
	if a.IsLost || a.IsMarked || logEnd.Before(a.End) {
		return Suspect
	}
	return Intact
}

// A Life is one process that has run on an anchor.
type Life struct {
	Incarnation uint64 `pb:"1"`
	// Writes counts the process's writes of the anchor that were durable.
	Writes uint64 `pb:"2"`
}

// Disowns reports whether a peer's memory shows that an anchor is not the newest under its name. That is so on the machine
// which a moved node has left, and in a copy. The process must then mark its anchor as lost before it speaks again.
//
// lives are the processes of the anchor, from the last that was Trusted to the present one.
// holder is the incarnation that holds the name, or 0. heard is the
// last that the peer has heard of a trusted process with that name.
func Disowns(lives []Life, holder uint64, heard Life) bool {
	holdsName := holder == 0
	for _, life := range lives {
		if life.Incarnation == heard.Incarnation && life.Writes < heard.Writes {
			return true
		}
		holdsName = holdsName || life.Incarnation == holder
	}
	return !holdsName
}

// Contradicts reports whether an entry that some node knows to be committed is of another history than a replica's. The
// replica has committed its log up to commit, and termAt gives the terms of those entries. Two histories must never use one
// term, which the sequencers' eras see to.
func Contradicts(known, commit protocol.Basis, termAt func(index uint64) uint64) bool {
	if known.Index <= commit.Index {
		return termAt(known.Index) != known.Term
	}
	return known.Term < commit.Term // Terms never fall along a log.
}
