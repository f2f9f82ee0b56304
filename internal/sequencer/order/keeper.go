package order

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
)

// A Keeper owns the book. It holds each committed entry until it is told to decide the entry: by a later entry, by
// the leader's announcement, or by this replica's decider. The comment at the top of decide.go explains why.
type Keeper struct {
	// Stopwatch is given to each book that is restored. It is nil except on a real node.
	Stopwatch admission.Stopwatch

	genesis  *genesis.Genesis
	check    func(frames [][]byte) *intake.Check
	listener Listener
	replica  *raftlog.Replica // nil until Attach, and so is book
	book     *book.View

	state        book.State
	parsing      parseQueue
	held         []*heldEntry    // the entries that are committed and not yet decided, in log order
	checkpointed raftlog.EntryID // the last entry in the newest checkpoint

	leaderDecided protocol.Decided // the newest that the leader has sent
	// toCompare is the lowest of those that the book has yet to reach, or nil. A book that lags never reaches the newest.
	toCompare *protocol.Decided
}

// NewKeeper returns a keeper with an empty book. check starts to check the senders in frames from the log.
func NewKeeper(g *genesis.Genesis, check func(frames [][]byte) *intake.Check, listener Listener) *Keeper {
	return &Keeper{genesis: g, check: check, listener: listener, state: book.State{Book: admission.New(g)}}
}

// Attach gives the keeper its log, which began in that era, and returns the view of the book. Only Restore may come
// earlier, because a replica restores its state machine while it opens.
func (k *Keeper) Attach(replica *raftlog.Replica, era protocol.Era) *book.View {
	k.replica, k.book = replica, k.state.View(replica, era)
	return k.book
}

// Book returns the book itself, for simulations and tests. The sequencer's parts get the view.
func (k *Keeper) Book() *admission.Book { return k.state.Book }

// A Listener is told what the book decides.
type Listener struct {
	// FrameDecided is also called, with no frame, for the requests whose waits an entry has ended.
	FrameDecided func(at raftlog.EntryID, frame LoggedFrame, decisions *admission.Decisions)
	// EntryDecided is called after FrameDecided has been for each of the entry's frames.
	EntryDecided func(at raftlog.EntryID, entry *admission.Entry)
}

// A heldEntry is an entry that is committed and not yet decided.
type heldEntry struct {
	at raftlog.EntryID
	*admission.Entry
	// windowSource is the entry whose block windows count: this entry, or the last entry that placed it anew.
	windowSource *heldEntry
	// proposal is zero unless this replica proposed the entry, in the term that the replica now leads.
	proposal Proposal
	// checks are those of the entry's frames. Only a leader has them.
	checks []*intake.Check
}

// Hold holds and returns a committed entry, and decides the earlier entries that the new entry declares to be decided.
func (k *Keeper) Hold(at raftlog.EntryID, data []byte, proposed Proposal) *admission.Entry {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		panic(err) // No later entry may be applied, let alone signed.
	}
	if entry.PlacesAnew && entry.Decided < k.state.Decided.Index {
		k.diverge(errors.New("this disk holds promises that the other sequencers gave up; keep a copy, empty the data directory and start again"))
	}
	if k.state.HasDiverged {
		return entry
	}
	entry.Parsing = k.parsing.take(at)
	k.ParseAhead() // A replica that catches up gets many committed entries in one Flush.
	k.decideThrough(entry.Decided)
	held := &heldEntry{at: at, Entry: entry, proposal: proposed, checks: proposed.checks}
	held.windowSource = held
	k.setHeld(append(k.held, held))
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

func (k *Keeper) setHeld(held []*heldEntry) { k.held, k.state.Held = held, len(held) }

// HoldsAccounts reports whether a held entry imports a chain's accounts.
func (k *Keeper) HoldsAccounts() bool {
	return slices.ContainsFunc(k.held, func(held *heldEntry) bool { return held.AccountsChunk != nil })
}

// ParseAhead begins to parse the entries that the log has gained.
func (k *Keeper) ParseAhead() { k.parsing.start(k.replica, k.state.Book) }

// TakeChainsWithNewLegs returns the chains that have got legs since the last call.
func (k *Keeper) TakeChainsWithNewLegs() admission.ChainSet {
	return k.state.Book.TakeChainsWithNewLegs()
}

// FinishEntry does the cleanup that the last decided entry has left.
func (k *Keeper) FinishEntry() { k.state.Book.FinishEntry() }

// FollowLeaderDecisions decides up to the entry that the newest protocol.Decided names.
func (k *Keeper) FollowLeaderDecisions() {
	k.decideIfHeld(raftlog.EntryID{Index: k.leaderDecided.Index, Term: k.leaderDecided.Term})
}

// decideIfHeld decides up to an entry that the leader has decided, if that very entry is held.
func (k *Keeper) decideIfHeld(last raftlog.EntryID) {
	if len(k.held) == 0 || last.Index < k.held[0].at.Index {
		return
	}
	if slices.ContainsFunc(k.held, func(held *heldEntry) bool { return held.at == last }) {
		k.decideThrough(last.Index)
	}
}

// decideThrough gives the book the held entries up to an index.
func (k *Keeper) decideThrough(index uint64) {
	for len(k.held) > 0 && k.held[0].at.Index <= index {
		held := k.held[0]
		k.held[0] = nil
		k.setHeld(k.held[1:])
		k.decideEntry(held)
	}
}

// decideEntry gives the book one entry.
func (k *Keeper) decideEntry(held *heldEntry) {
	held.Windows = held.windowSource.Windows
	held.Stale = held.windowSource.Stale
	held.Restarting = held.windowSource.Restarting
	held.TimeMs, held.ClockLeads = held.windowSource.TimeMs, held.windowSource.ClockLeads
	k.state.Decided = held.at
	k.state.IsPartlyDecided = held.windowSource != held
	mayRefuseLogged := held.DecidesRequests() && (held.windowSource != held || held.at.Term > k.state.RefusalBasis.Term)
	if mayRefuseLogged || len(held.Pauses) > 0 {
		k.state.RefusalBasis = protocol.Basis(held.windowSource.at)
	}

	frame := 0
	firstSequence := k.state.Book.NextSequence
	k.state.Book.Decide(held.at, held.Entry, func(decisions *admission.Decisions) {
		if decisions.Waited != nil && slices.ContainsFunc(decisions.List, isRefusal) {
			k.state.RefusalBasis = protocol.Basis(held.windowSource.at)
		}
		if decisions.Waited != nil {
			k.listener.FrameDecided(held.at, LoggedFrame{}, decisions)
			return
		}
		logged := LoggedFrame{entry: held.at.Index, frame: frame, bytes: len(held.Frames[frame])}
		k.listener.FrameDecided(held.at, logged, decisions)
		frame++
	})
	if k.state.Book.NextSequence > firstSequence {
		k.state.Basis = protocol.Basis(held.windowSource.at)
	}
	k.compareWithLeader()
	k.listener.EntryDecided(held.at, held.Entry)
}

func isRefusal(d admission.Decision) bool { return d.Refusal != refusal.None }

// HandleDecided keeps the leader's announcement of how far it has decided.
func (k *Keeper) HandleDecided(m *protocol.Decided) {
	k.leaderDecided = *m
	// Raft may tell of the commit only with its next heartbeat, and the leader may die before that, with the legs unsent.
	k.replica.LearnCommit(raftlog.EntryID{Index: m.Index, Term: m.Term})
	if k.toCompare == nil || m.Index < k.toCompare.Index {
		k.toCompare = m
	}
	k.compareWithLeader()
}

// HandleReleased takes a release of the leader as an announcement, if it has news.
func (k *Keeper) HandleReleased(m *protocol.Released) {
	if m.Through.Index > k.leaderDecided.Index {
		k.HandleDecided(&m.Through)
	}
}

// compareWithLeader stops the replica if its book differs from the leader's at the same entry. Terms are never used
// twice, so that takes a fault in the book, or a disk whose terms are from before settlement issued the eras.
func (k *Keeper) compareWithLeader() {
	own, leaders := k.book.DecidedMessage(), k.toCompare
	if leaders == nil || own.Index < leaders.Index {
		return
	}
	k.toCompare = nil
	if own.Differs(*leaders) {
		k.diverge(errors.New("this disk and the leader's hold two different histories; keep a copy of each, and see docs/recovery.md"))
	}
}

// diverge stops the replica, because its book is of another history than the leader's.
func (k *Keeper) diverge(reason error) {
	k.state.HasDiverged = true
	k.replica.Abort(reason)
}

// Checkpoint saves the book if it has changed. A checkpoint leaves out the held entries, which a restart finds in the
// log. Entries that were placed anew together are never split, because Apply has moved their ElapsedMs to the first.
func (k *Keeper) Checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	if k.state.Decided == k.checkpointed || k.state.IsPartlyDecided || k.state.HasDiverged {
		return k.checkpointed, nil
	}
	k.checkpointed = k.state.Decided
	return k.state.Decided, k.state.Book.Checkpoint()
}

// Restore reads a book from a checkpoint, and install puts that book in use.
func (k *Keeper) Restore(in *checkpoint.Reader) (install func(), err error) {
	// The book refers to transactions inside log entries, and must read each entry as the entry was proposed.
	proposals := *in
	proposals.Entry = func(index uint64) ([]byte, error) {
		stored, err := in.Entry(index)
		if err != nil {
			return nil, err
		}
		return storage.ProposalOf(stored), nil
	}
	book, err := admission.Restore(k.genesis, &proposals)
	return func() {
		k.state.Book, book.Stopwatch = book, k.Stopwatch
		k.setHeld(nil)
		k.state.IsPartlyDecided = false
		k.state.Decided = in.At
		k.state.Basis = protocol.Basis(in.At)
		k.checkpointed = in.At
	}, err
}

// findFalseEntry returns the first held entry up to last that has a false frame, or 0 if there is none. isKnown is false
// while a check that could change the answer is running.
func (k *Keeper) findFalseEntry(last uint64) (index uint64, isKnown bool) {
	for _, held := range k.held {
		if held.at.Index > last {
			break
		}
		for _, check := range held.checks {
			switch check.Await() {
			case intake.CheckAwaited:
				return 0, false
			case intake.CheckFailed:
				return held.at.Index, true
			}
		}
	}
	return 0, true
}

// holdsFalseFrame reports whether a frame of a held entry has failed its check.
func (k *Keeper) holdsFalseFrame() bool {
	return slices.ContainsFunc(k.held, func(held *heldEntry) bool { return intake.AnyHasFailed(held.checks) })
}

// holdsRequests reports whether a held entry has requests to decide.
func (k *Keeper) holdsRequests() bool {
	return slices.ContainsFunc(k.held, func(held *heldEntry) bool { return held.DecidesRequests() })
}

// checkHeld starts a check of each held entry, for a leader that has inherited them.
func (k *Keeper) checkHeld() {
	for _, held := range k.held {
		if len(held.Frames) > 0 {
			held.checks = []*intake.Check{k.check(held.Frames)}
		}
	}
}

// holdsInherited reports whether the next entry to decide has the block windows of an earlier term.
func (k *Keeper) holdsInherited() bool {
	return len(k.held) > 0 && k.held[0].windowSource.at.Term < k.replica.Term()
}
