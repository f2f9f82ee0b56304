package order

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
)

// A leader that does everything itself sends each transaction to every follower and to its chain. That is quickest, until
// its links fill. So under heavy load (package load) others take a share, which adds two hops to a receipt:
//
//   - The gateways send the followers copies of their frames, which the leader's appends then omit (package
//     framecopies). They also build the Merkle trees of their answers (protocol.TreeBuilder).
//   - The followers deliver the legs (deliver/deliverers.go).
//   - They also check the senders, while the leader is short of cores for that (sharedchecks.go).
//
// The leader says which follower does what, watches the results, and gives work that is overdue to another replica. It
// still counts the fsyncs of whole entries, decides, awaits the chains and signs.

// A Sharer gives a leader's work to its followers. It lasts for one term.
type Sharer struct {
	replica *raftlog.Replica
	load    *load.Meter
	sender  protocol.Sender

	followers []string // those that may be given work
	checks    sharedChecks
}

// NewSharer returns the sharer of the present term.
func NewSharer(replica *raftlog.Replica, load *load.Meter, sender protocol.Sender) *Sharer {
	checks := sharedChecks{replica: replica, sender: sender, term: replica.Term(), restUntil: map[string]time.Time{}}
	return &Sharer{replica: replica, load: load, sender: sender, checks: checks}
}

// Followers returns those that may be given work, as of the last Tick.
func (w *Sharer) Followers() []string { return w.followers }

// HandleChecked takes a follower's word that an entry has passed its check.
func (w *Sharer) HandleChecked(m *protocol.Checked) { w.checks.handleChecked(m) }

// Tick chooses the followers anew, and takes overdue checks back. passed is the time that the replica has run since the
// last call.
func (w *Sharer) Tick(now time.Time, passed time.Duration) {
	if w.followers = nil; w.load.Level() >= load.SharesWork {
		w.followers = w.replica.Contact().Prompt
	}
	w.checks.takeBackOverdue(now, w.followers, passed)
}

// assignChecks is called just before an entry is proposed, with the checks of its frames.
func (w *Sharer) assignChecks(now time.Time, index uint64, checks []*intake.Check) {
	w.checks.assign(now, index, checks, w.followers)
}

// confirm lets the followers decide the log up to an entry while this leader does. The leader's book must decide it
// within the same call of Flush, or a chain could tell of a promise that the book does not know.
func (w *Sharer) confirm(at raftlog.EntryID) {
	for _, follower := range w.followers {
		w.sender.Send(follower, &protocol.Confirmed{Index: at.Index, Term: at.Term})
	}
}

// maxConfirmed bounds the confirmations that a follower keeps for entries that it has yet to get.
const maxConfirmed = 256

// An Assistant is a follower's side of the shared work.
type Assistant struct {
	keeper *Keeper
	sender protocol.Sender

	// confirmed holds the entries that the leader has confirmed and the book has not decided, oldest first. The newest
	// would not do: it may always be one that is still on its way.
	confirmed []raftlog.EntryID
	checks    []wantedCheck
}

// NewAssistant returns an assistant that has no work yet.
func NewAssistant(keeper *Keeper, sender protocol.Sender) *Assistant {
	return &Assistant{keeper: keeper, sender: sender}
}

// HandleConfirmed keeps the leader's word that an entry may be decided.
func (a *Assistant) HandleConfirmed(m *protocol.Confirmed) {
	kept := a.confirmed[max(0, len(a.confirmed)+1-maxConfirmed):]
	a.confirmed = append(kept, raftlog.EntryID{Index: m.Index, Term: m.Term})
}

// LearnCommits tells Raft of the newest confirmed entry that the log has.
func (a *Assistant) LearnCommits() {
	for _, at := range slices.Backward(a.confirmed) {
		if a.keeper.replica.LearnCommit(at) {
			return
		}
	}
}

// DecideConfirmed gives the book the confirmed entries that are held.
func (a *Assistant) DecideConfirmed() {
	a.confirmed = slices.DeleteFunc(a.confirmed, func(at raftlog.EntryID) bool {
		a.keeper.decideIfHeld(at)
		return at.Index <= a.keeper.book.Decided().Index
	})
}
