package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// A leader that does everything itself sends each transaction to every follower and to its chain. That is quickest, until
// its links fill. So under heavy load (load.go) others take a share, which adds two hops to a receipt:
//
//   - The gateways send the followers copies of their frames, which the leader's appends then omit (package
//     framecopies). They also build the Merkle trees of their answers (protocol.TreeBuilder).
//   - The followers deliver the legs (deliverers.go).
//   - They also check the senders, while the leader is short of cores for that (sharedchecks.go).
//
// The leader says which follower does what, watches the results, and gives work that is overdue to another replica. It
// still counts the fsyncs of whole entries, decides, awaits the chains and signs.

// A workSharer gives a leader's work to its followers. It lasts for one term.
type workSharer struct {
	*environment
	load *loadMeter

	followers  []string // those that may be given work
	deliverers deliverers
	checks     sharedChecks
}

// tick gives out the work anew. passed is the time that the replica has run since the last call.
func (w *workSharer) tick(passed time.Duration) {
	if w.followers = nil; w.load.level >= sharesWork {
		w.followers = w.Replica.Contact().Prompt
	}
	w.deliverers.update(w.followers, w.load.level, passed)
	w.checks.takeBackOverdue(w.followers, passed)
}

// assignChecks is called just before an entry is proposed, with the checks of its frames.
func (w *workSharer) assignChecks(index uint64, checks []*Check) {
	w.checks.assign(index, checks, w.followers)
}

// confirm lets the followers decide the log up to an entry while this leader does. The leader's book must decide it
// within the same call of Flush, or a chain could tell of a promise that the book does not know.
func (w *workSharer) confirm(at raftlog.EntryID) {
	for _, follower := range w.followers {
		w.host.Send(follower, &protocol.Confirmed{Index: at.Index, Term: at.Term})
	}
}

// maxConfirmed bounds the confirmations that a follower keeps for entries that it has yet to get.
const maxConfirmed = 256

// An assistant is a follower's side of the shared work.
type assistant struct {
	*environment
	keeper *bookkeeper

	// confirmed holds the entries that the leader has confirmed and the book has not decided, oldest first. The newest
	// would not do: it may always be one that is still on its way.
	confirmed []raftlog.EntryID
	checks    []wantedCheck
}

func (a *assistant) handleConfirmed(m *protocol.Confirmed) {
	kept := a.confirmed[max(0, len(a.confirmed)+1-maxConfirmed):]
	a.confirmed = append(kept, raftlog.EntryID{Index: m.Index, Term: m.Term})
}

// learnCommits tells Raft of the newest confirmed entry that the log has.
func (a *assistant) learnCommits() {
	for _, at := range slices.Backward(a.confirmed) {
		if a.Replica.LearnCommit(at) {
			return
		}
	}
}

// decideConfirmed gives the book the confirmed entries that are held.
func (a *assistant) decideConfirmed() {
	a.confirmed = slices.DeleteFunc(a.confirmed, func(at raftlog.EntryID) bool {
		a.keeper.decideIfHeld(at)
		return at.Index <= a.keeper.decided.Index
	})
}

// shareWork runs in each tick.
func (s *Sequencer) shareWork() {
	var roundTrip time.Duration
	if s.leadership != nil {
		roundTrip = s.Replica.Timing().RoundTrip
	}
	s.load.watchLinks(roundTrip)
	passed := s.load.tick()
	s.streams.endStaleDuties()
	if s.leadership != nil {
		s.leadership.sharer.tick(passed)
	}
}

// receiveSharedWork handles a message of protocol's sharing.go.
func (s *Sequencer) receiveSharedWork(from string, message any) {
	if m, isResult := message.(*protocol.Checked); isResult && s.leadership != nil {
		s.leadership.sharer.checks.handleChecked(m)
	}
	if from != s.Replica.Leader() {
		return
	}
	switch m := message.(type) {
	case *protocol.Confirmed:
		s.assistant.handleConfirmed(m)
	case *protocol.Deliveries:
		s.load.follow(sharingLevel(m.Level))
		s.streams.handleDeliveries(from, m)
	case *protocol.WantCheck:
		s.assistant.handleWantCheck(from, m)
	}
}
