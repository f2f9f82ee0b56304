package sequencer

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A bookkeeper owns the book. It holds each committed entry until it is told to decide the entry: by a later entry, by
// the leader's announcement, or by this replica's decider. The comment at the top of decide.go explains why.
type bookkeeper struct {
	*environment
	listener decisionListener

	book         *admission.Book
	parsing      parseQueue
	held         []*heldEntry    // the entries that are committed and not yet decided, in log order
	decided      raftlog.EntryID // the last entry that the book has decided
	checkpointed raftlog.EntryID // the last entry in the newest checkpoint
	// partlyDecided is set while the book has decided only some of the entries that were placed anew together.
	partlyDecided bool
	// basis is the entry whose block windows the book's last promise got, or else that of the restored checkpoint.
	basis protocol.Basis
	// refusalBasis is the last entry that placed decided requests anew, had the first requests of its term, refused a
	// request that had waited, or paused or resumed a chain. A log that ends before it might promise requests that were
	// refused, or undo the operator's order.
	refusalBasis protocol.Basis

	// diverged is set once the book differs from the leader's. It is then neither saved nor streamed, and the node stops.
	diverged      bool
	leaderDecided protocol.Decided // the newest that the leader has sent
	// toCompare is the lowest of those that the book has yet to reach, or nil. A book that lags never reaches the newest.
	toCompare *protocol.Decided
}

// A decisionListener is told what the book decides.
type decisionListener interface {
	// frameDecided is also called, with no frame, for the requests whose waits an entry has ended.
	frameDecided(at raftlog.EntryID, frame loggedFrame, decisions *admission.Decisions)
	// entryDecided is called after frameDecided has been for each of the entry's frames.
	entryDecided(at raftlog.EntryID, entry *admission.Entry)
}

// A heldEntry is an entry that is committed and not yet decided.
type heldEntry struct {
	at raftlog.EntryID
	*admission.Entry
	// windowSource is the entry whose block windows count: this entry, or the last entry that placed it anew.
	windowSource *heldEntry
	// proposal is zero unless this replica proposed the entry, in the term that the replica now leads.
	proposal proposal
	// checks are those of the entry's frames. Only a leader has them.
	checks []*Check
}

// hold holds and returns a committed entry, and decides the earlier entries that the new entry declares to be decided.
func (k *bookkeeper) hold(at raftlog.EntryID, data []byte, proposed proposal) *admission.Entry {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		panic(err) // No later entry may be applied, let alone signed.
	}
	if entry.PlacesAnew && entry.Decided < k.decided.Index {
		k.diverge(errors.New("this disk holds promises that the other sequencers gave up; keep a copy, empty the data directory and start again"))
	}
	if k.hasDiverged() {
		return entry
	}
	entry.Parsing = k.parsing.take(at)
	k.parsing.start(k.Replica, k.book) // A replica that catches up gets many committed entries in one Flush.
	k.decideThrough(entry.Decided)
	held := &heldEntry{at: at, Entry: entry, proposal: proposed, checks: proposed.checks}
	held.windowSource = held
	k.held = append(k.held, held)
	if !entry.PlacesAnew {
		return entry
	}
	for i, late := range k.held {
		late.windowSource = held
		if entry.DropsFrames {
			late.Frames, late.checks = nil, nil
		}
		if i > 0 {
			// The book stamps each promise with Book.ClockMs, and answers repeats for a fixed time from that stamp. If
			// the stall advanced that clock after the stamp, the stall would use up some of that time before the
			// promise was even signed. So the ElapsedMs of all held entries move to the first, which is decided first.
			k.held[0].ElapsedMs += late.ElapsedMs
			late.ElapsedMs = 0
		}
	}
	return entry
}

// followLeaderDecisions decides up to the entry that the newest protocol.Decided names.
func (k *bookkeeper) followLeaderDecisions() {
	k.decideIfHeld(raftlog.EntryID{Index: k.leaderDecided.Index, Term: k.leaderDecided.Term})
}

// decideIfHeld decides up to an entry that the leader has decided, if that very entry is held.
func (k *bookkeeper) decideIfHeld(last raftlog.EntryID) {
	if len(k.held) == 0 || last.Index < k.held[0].at.Index {
		return
	}
	if slices.ContainsFunc(k.held, func(held *heldEntry) bool { return held.at == last }) {
		k.decideThrough(last.Index)
	}
}

// decideThrough gives the book the held entries up to an index.
func (k *bookkeeper) decideThrough(index uint64) {
	for len(k.held) > 0 && k.held[0].at.Index <= index {
		held := k.held[0]
		k.held[0] = nil
		k.held = k.held[1:]
		k.decideEntry(held)
	}
}

// decideEntry gives the book one entry.
func (k *bookkeeper) decideEntry(held *heldEntry) {
	held.Windows = held.windowSource.Windows
	held.Stale = held.windowSource.Stale
	held.Restarting = held.windowSource.Restarting
	held.TimeMs = held.windowSource.TimeMs
	k.decided = held.at
	k.partlyDecided = held.windowSource != held
	mayRefuseLogged := held.DecidesRequests() && (held.windowSource != held || held.at.Term > k.refusalBasis.Term)
	if mayRefuseLogged || len(held.Pauses) > 0 {
		k.refusalBasis = protocol.Basis(held.windowSource.at)
	}

	frame := 0
	firstSequence := k.book.NextSequence
	k.book.Decide(held.at, held.Entry, func(decisions *admission.Decisions) {
		if decisions.Waited != nil && slices.ContainsFunc(decisions.List, isRefusal) {
			k.refusalBasis = protocol.Basis(held.windowSource.at)
		}
		if decisions.Waited != nil {
			k.listener.frameDecided(held.at, loggedFrame{}, decisions)
			return
		}
		logged := loggedFrame{entry: held.at.Index, frame: frame, bytes: len(held.Frames[frame])}
		k.listener.frameDecided(held.at, logged, decisions)
		frame++
	})
	if k.book.NextSequence > firstSequence {
		k.basis = protocol.Basis(held.windowSource.at)
	}
	k.compareWithLeader()
	k.listener.entryDecided(held.at, held.Entry)
}

func isRefusal(d admission.Decision) bool { return d.Refusal != refusal.None }

// undecided returns how many entries of the log the book has not decided.
func (k *bookkeeper) undecided() int { return k.Replica.Position().Pending + len(k.held) }

// mayLackSignedLegs reports whether the book may lack legs whose receipts have been signed. Besides a replica that is
// not current, that holds for one with inherited entries, which an earlier leader may have decided.
func (k *bookkeeper) mayLackSignedLegs() bool {
	hasInherited := k.decided.Term < k.Replica.Term() && k.undecided() > 0
	return hasInherited || !k.Replica.Current()
}

// decidedMessage describes the book as of the last decided entry.
func (k *bookkeeper) decidedMessage() protocol.Decided {
	at := k.decided
	return protocol.Decided{Index: at.Index, Term: at.Term, Next: k.book.NextSequence, ClockMs: k.book.ClockMs}
}

// handleDecided keeps the leader's announcement of how far it has decided.
func (k *bookkeeper) handleDecided(m *protocol.Decided) {
	k.leaderDecided = *m
	if k.toCompare == nil || m.Index < k.toCompare.Index {
		k.toCompare = m
	}
	k.compareWithLeader()
}

// compareWithLeader stops the replica if its book differs from the leader's at the same entry. Terms are never used
// twice, so that takes a fault in the book, or a disk whose terms are from before settlement issued the eras.
func (k *bookkeeper) compareWithLeader() {
	own, leaders := k.decidedMessage(), k.toCompare
	if leaders == nil || own.Index < leaders.Index {
		return
	}
	k.toCompare = nil
	if own.Differs(*leaders) {
		k.diverge(errors.New("this disk and the leader's hold two different histories; keep a copy of each, and see docs/recovery.md"))
	}
}

// diverge stops the replica, because its book is of another history than the leader's.
func (k *bookkeeper) diverge(reason error) {
	k.diverged = true
	k.Replica.Abort(reason)
}

func (k *bookkeeper) hasDiverged() bool { return k.diverged }

// checkpoint saves the book if it has changed. A checkpoint leaves out the held entries, which a restart finds in the
// log. Entries that were placed anew together are never split, because Apply has moved their ElapsedMs to the first.
func (k *bookkeeper) checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	if k.decided == k.checkpointed || k.partlyDecided || k.hasDiverged() {
		return k.checkpointed, nil
	}
	k.checkpointed = k.decided
	return k.decided, k.book.Checkpoint()
}

// restore reads a book from a checkpoint, and install puts that book in use.
func (k *bookkeeper) restore(in *checkpoint.Reader) (install func(), err error) {
	// The book refers to transactions inside log entries, and must read each entry as the entry was proposed.
	proposals := *in
	proposals.Entry = func(index uint64) ([]byte, error) {
		stored, err := in.Entry(index)
		if err != nil {
			return nil, err
		}
		return storage.ProposalOf(stored), nil
	}
	book, err := admission.Restore(k.network.Genesis, &proposals)
	return func() {
		k.book, book.Stopwatch = book, k.stopwatch
		k.held = nil
		k.partlyDecided = false
		k.decided = in.At
		k.basis = protocol.Basis(in.At)
		k.checkpointed = in.At
	}, err
}
