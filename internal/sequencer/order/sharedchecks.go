package order

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/overdue"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// While the leader is behind, the followers take turns at checking an entry's senders (intake/check.go). A check
// depends only on the entry's bytes, and an index and a term name those bytes, so any sequencer's word is as good as
// the leader's own. A follower reports only that an entry has passed. In every other case the leader checks the entry
// itself, and so also learns which gateway has sent a false frame.

const (
	// checkerRest is for how long a follower whose check was overdue gets no other.
	checkerRest = 250 * time.Millisecond
	// maxWantedChecks bounds the checks that a follower has taken on. It covers all entries that can be in flight.
	maxWantedChecks = load.MaxWindowBytes / load.FullEntryBytes
)

// sharedChecks is a leader's side of that. It lasts for one term.
type sharedChecks struct {
	replica *raftlog.Replica
	sender  protocol.Sender

	term      uint64
	awaited   []sharedCheck
	slack     overdue.Slack
	restUntil map[string]time.Time // by follower
}

// A sharedCheck is an entry that a follower has been asked to check.
type sharedCheck struct {
	index    uint64
	follower string
	deferred []*intake.Check
	waited   time.Duration
}

// assign finds a replica for the deferred checks of an entry. A leader with only one follower takes every other turn.
func (c *sharedChecks) assign(now time.Time, index uint64, checks []*intake.Check, followers []string) {
	if !slices.ContainsFunc(checks, (*intake.Check).IsDeferred) {
		return
	}
	shared := sharedCheck{index: index}
	shared.deferred = slices.DeleteFunc(slices.Clone(checks), func(check *intake.Check) bool { return !check.IsDeferred() })
	followers = slices.DeleteFunc(slices.Clone(followers), func(follower string) bool { return c.isResting(now, follower) })
	turn := int(index % uint64(max(len(followers), 2)))
	if turn >= len(followers) {
		shared.runHere()
		return
	}
	shared.follower = followers[turn]
	c.awaited = append(c.awaited, shared)
	c.sender.Send(shared.follower, &protocol.WantCheck{Index: index, Term: c.term})
}

func (s *sharedCheck) runHere() {
	for _, check := range s.deferred {
		check.Start()
	}
}

func (c *sharedChecks) handleChecked(m *protocol.Checked) {
	i := slices.IndexFunc(c.awaited, func(shared sharedCheck) bool { return shared.index == m.Index })
	if i < 0 || m.Term != c.term {
		return
	}
	for _, check := range c.awaited[i].deferred {
		check.End(true)
	}
	c.awaited = slices.Delete(c.awaited, i, i+1)
}

// takeBackOverdue has the leader run the checks whose followers are late, or no longer fit for work.
func (c *sharedChecks) takeBackOverdue(now time.Time, followers []string, passed time.Duration) {
	c.slack.Fade(passed)
	patience := c.replica.Timing().Patience + c.slack.Duration
	c.awaited = slices.DeleteFunc(c.awaited, func(shared sharedCheck) bool {
		if shared.waited <= patience && slices.Contains(followers, shared.follower) && !c.isResting(now, shared.follower) {
			return false
		}
		if !c.isResting(now, shared.follower) {
			c.restUntil[shared.follower] = now.Add(checkerRest)
			c.slack.Grow(patience)
		}
		shared.runHere()
		return true
	})
	// The first tick may have come just after a check was asked for, so this one counts only from the next on.
	for i := range c.awaited {
		c.awaited[i].waited += passed
	}
}

func (c *sharedChecks) isResting(now time.Time, follower string) bool {
	return now.Before(c.restUntil[follower])
}

// A wantedCheck is an entry that a leader has asked this replica to check.
type wantedCheck struct {
	at      raftlog.EntryID
	leader  string
	askedAt time.Time
	check   *intake.Check // nil until the entry has come
}

// HandleWantCheck takes on the check of an entry, unless too many are under way.
func (a *Assistant) HandleWantCheck(now time.Time, leader string, m *protocol.WantCheck) {
	if len(a.checks) < maxWantedChecks {
		a.checks = append(a.checks, wantedCheck{at: raftlog.EntryID{Index: m.Index, Term: m.Term}, leader: leader, askedAt: now})
	}
}

// AdvanceChecks starts the checks whose entries have come, and reports those that have passed.
func (a *Assistant) AdvanceChecks(now time.Time) {
	for i := range a.checks {
		if wanted := &a.checks[i]; wanted.check == nil {
			wanted.check = a.startCheck(wanted.at)
		}
	}
	a.checks = slices.DeleteFunc(a.checks, func(wanted wantedCheck) bool {
		if wanted.check == nil {
			return now.Sub(wanted.askedAt) > timing.SlowHeartbeatInterval // The leader has stopped waiting.
		}
		state := wanted.check.Await()
		if state == intake.CheckPassed {
			a.sender.Send(wanted.leader, &protocol.Checked{Index: wanted.at.Index, Term: wanted.at.Term})
		}
		return state != intake.CheckAwaited
	})
}

// startCheck returns nil if the log lacks the entry.
func (a *Assistant) startCheck(at raftlog.EntryID) *intake.Check {
	data := a.keeper.replica.Proposal(at)
	if data == nil {
		return nil
	}
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		return nil
	}
	return a.keeper.check(entry.Frames)
}
