package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/promise"
)

// This file is the path of a request through a sequencer. Before it, Receive has put the frame into the queue.

// manyEntries is the number of entries, decided in one Flush, at or above which the leader sends extra Raft
// heartbeats.
const manyEntries = load.MinWindowEntries / 2

// Flush moves every request as far along its path as the request can go now. The package comment explains the steps.
// Proposing comes after the other steps, because a decided entry makes room in the log for the next one.
func (s *Sequencer) Flush(now time.Time) {
	s.now = now
	if s.eras.IsOverridden() {
		return
	}
	s.pause.Observe(now)
	decidedBefore := s.book.Decided().Index

	s.replicate()
	s.decide()
	s.deliver(decidedBefore)

	s.updateServing()
	s.propose()
	s.publisher.Flush(s.now, s.service != nil)
	if s.leadership != nil {
		s.announcer.AnnounceIfIdle()
	}
	s.keeper.ParseAhead()
	s.keeper.FinishEntry() // The book's cleanup comes last, because no request waits for it.
}

func (s *Sequencer) propose() {
	switch s.State() {
	case Serving:
		s.service.filler.Propose(s.now)
	case LeadingWithoutKey:
		s.proposeStatusWithoutKey()
	}
}

// replicate lets Raft write and send entries. Raft passes each newly committed entry to Apply, which holds the entry.
func (s *Sequencer) replicate() {
	s.updateLeadership() // Apply must know whether an entry is this leader's own.
	s.Replica.Flush(s.now)
	s.permitGiver.Observe(s.now)
	s.updateLeadership()
}

// Apply is part of raftlog.StateMachine. The entry is held until it may be decided.
func (s *Sequencer) Apply(at raftlog.EntryID, data []byte) {
	var proposed order.Proposal
	if leader := s.leadership; leader != nil && leader.term == at.Term {
		proposed = leader.proposer.TakeCommitted()
	}
	if s.awaits(at) {
		s.service.filler.NoteCommitted(s.now, at.Index)
	}
	if entry := s.keeper.Hold(at, data, proposed); entry.DropsFrames && s.awaits(at) {
		s.service.filler.DropFrames()
		s.heartbeats.sent++ // A gap in the heartbeats makes each gateway send its requests again at once.
		s.sendGatewayHeartbeats()
	}
}

// awaits reports whether this replica proposed an entry, and still has the frames that wait for it.
func (s *Sequencer) awaits(at raftlog.EntryID) bool {
	return s.service != nil && uint64(s.service.epoch) == at.Term
}

// decide gives the book the held entries that may be decided now.
func (s *Sequencer) decide() {
	s.keeper.FollowLeaderDecisions()
	if s.leadership != nil {
		s.leadership.decider.Decide(s.now)
	}
}

// frameDecided takes each batch from package order to its answer, as the book decides it.
func (s *Sequencer) frameDecided(at raftlog.EntryID, frame order.LoggedFrame, decisions *admission.Decisions) {
	if decisions.Waited != nil {
		for _, ended := range s.sessions.TakeWaits(decisions) {
			if s.awaits(at) {
				s.prepareAnswer(s.service.filler.BatchOf(s.now, ended.Frame, ended.Decisions))
			}
		}
	} else if s.awaits(at) {
		batch := s.service.filler.TakeBatch(s.now, frame, decisions)
		s.sessions.NoteWaiting(&batch.Frame, decisions.Waiting)
		s.prepareAnswer(batch)
	}
}

// prepareAnswer has a batch signed and answered.
func (s *Sequencer) prepareAnswer(batch order.Batch) {
	draft := &answer.Draft{Batch: batch}
	if slices.ContainsFunc(batch.Decisions.List, func(d admission.Decision) bool { return d.Batch == nil }) {
		draft.End = s.book.End()
	}
	s.host.Reply(draft)
	if awaited := batch.Submit.AwaitedChains; awaited != 0 {
		s.streams.Hurry(awaited)
		s.service.notifier.Await(s.now, batch.Gateway, awaited)
	}
}

// entryDecided is part of order.Listener.
func (s *Sequencer) entryDecided(at raftlog.EntryID, entry *admission.Entry) {
	if entry.Registry != nil {
		s.followBookChains()
	}
	s.load.NoteDecided(entry)
	s.counters.countLeaderChange(promise.Epoch(at.Term), !s.caughtUpAt.IsZero())
	if s.awaits(at) {
		s.service.filler.NoteDecided(entry)
	}
	s.host.Decided(at)
}

// deliver sends the new legs that somebody awaits, and tells the gateways of those that have arrived. decidedBefore is
// the index of the last entry that was decided before this Flush.
func (s *Sequencer) deliver(decidedBefore uint64) {
	s.streams.StreamUrgent(s.now, s.keeper.TakeChainsWithNewLegs(), s.publisher.AwaitsLegs())
	if s.service != nil {
		s.service.notifier.Flush(s.now)
	}
	if s.book.Decided().Index >= decidedBefore+manyEntries {
		// Answering so many requests takes about as long as deciding them, and could cost the leadership; see
		// order.Decider.Decide.
		s.Replica.SendHeartbeats()
	}
}
