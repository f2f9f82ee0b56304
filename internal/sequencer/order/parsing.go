package order

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

const (
	// leastBytesToParseAhead is the size of an entry from which parsing it takes longer than waking a thread.
	leastBytesToParseAhead = 16 << 10
	// leastBytesForAFollower replaces that on a follower, for whose book no receipt waits. It saves the wake-up until its
	// event loop needs the help.
	leastBytesForAFollower = 128 << 10
	// maxParsedAhead bounds the entries that are parsed ahead and not yet committed.
	maxParsedAhead = 64
)

// A parseQueue has the entries of the log parsed while they are replicated, on the leader and on the followers.
type parseQueue struct {
	entries []parsingEntry  // in log order
	last    raftlog.EntryID // the last entry that start has considered
}

type parsingEntry struct {
	at      raftlog.EntryID
	parsing *admission.Parsing
}

// start begins to parse the entries that the log has gained.
func (q *parseQueue) start(log *raftlog.Replica, book *admission.Book) {
	if q.last == log.Position().Last {
		return
	}
	leastBytes := leastBytesForAFollower
	if log.Leading() {
		leastBytes = leastBytesToParseAhead
	}
	for at, data := range log.Unapplied() {
		if at.Term < q.last.Term || at.Term == q.last.Term && at.Index <= q.last.Index {
			continue
		}
		if len(q.entries) == maxParsedAhead {
			return
		}
		if q.last = at; len(data) >= leastBytes || admission.IsAlwaysShared(at.Index) {
			q.entries = append(q.entries, parsingEntry{at, book.ParseAhead(data)})
		}
	}
	q.last = log.Position().Last
}

// take returns the parsing of a committed entry, or nil. It forgets the entries that another leader's have replaced.
func (q *parseQueue) take(at raftlog.EntryID) (parsing *admission.Parsing) {
	q.entries = slices.DeleteFunc(q.entries, func(e parsingEntry) bool {
		if e.at == at {
			parsing = e.parsing
		}
		return e.at.Index <= at.Index || e.at.Term < at.Term
	})
	return parsing
}
