package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A leader that does everything itself sends each transaction to every follower and to its chain. That is quickest, until
// its link fills. So under heavy load (load.go) it shares its work with the followers:
//
//   - They relay the entries to each other, so the leader sends one copy (package raftlog).
//   - They deliver the legs, and the chains acknowledge those to the leader (deliverers.go).
//   - Under still heavier load they check the senders (sharedchecks.go).
//
// The leader alone says who does what, watches the results, and gives work that is overdue to another replica. Nothing
// that makes a promise safe is shared: the leader still counts the fsyncs, decides, awaits the chains and signs.

// A workSharer is a leader's side of that. It lasts for one term.
type workSharer struct {
	*environment
	load *loadMeter

	followers  []string // those that are fit for work, in the order in which they get the entries
	deliverers deliverers
	checks     sharedChecks
}

// tick gives out the work anew. passed is the time that the replica has run since the last call.
func (w *workSharer) tick(passed time.Duration) {
	w.followers = w.Replica.PromptFollowers()
	w.deliverers.update(w.followers, passed)
	w.checks.takeBackOverdue(w.followers, passed)
}

// prepareEntry is called just before an entry is proposed, with the checks of its frames.
func (w *workSharer) prepareEntry(index uint64, checks []*Check) {
	if w.load.level > sharesNothing {
		w.host.SendHints(w.followers)
	}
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

// shareWork runs in each tick. A replica of release 2 could take no share.
func (s *Sequencer) shareWork() {
	passed := s.load.tick(s.keeper.book.Rules >= admission.Rules8)
	s.Replica.SetRelaying(s.load.level > sharesNothing)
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
		s.streams.handleDeliveries(from, m)
	case *protocol.WantCheck:
		s.assistant.handleWantCheck(from, m)
	}
}
