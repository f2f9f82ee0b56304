package order

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// A follower gives an early permit (permits.go) only for an entry that its leader can be about to decide:
//
//   - The leader has lately kept the round open. The follower goes by the echo of its own clock, because the leader's
//     messages may have waited through a pause, or in the network.
//   - The follower's disk has taken the entry quickly. A permit also covers the entries before it, so after a slow write
//     the follower gives none until the leader has asked for that entry, or decided it.
//
// These times only choose whether a permit is early. It binds like any other, until its leader gives it back.

const (
	// timelyWrite is the longest time from an entry's arrival to its acknowledgement that allows an early permit.
	timelyWrite = 10 * time.Millisecond
	// roundLife is for how long an echo keeps a round open, beyond two round trips.
	roundLife = 10 * timing.HeartbeatInterval
)

// A PermitGiver gives this replica's permits to leaders.
type PermitGiver struct {
	replica *raftlog.Replica
	book    *book.View

	permitted uint64 // the highest index that this replica has permitted for good since its start

	term, round uint64    // of the newest question
	early       uint64    // the highest early permit of that round
	openSince   time.Time // a time after which the leader had the round open, or zero if it is closed

	began     time.Time // when the replica was first asked; protocol.Permit.Clock counts from here
	seen      uint64    // the end of the log at the last call of Observe
	unwritten []arrival // the entries that can still be acknowledged in time, oldest first
	slowUpTo  uint64    // the last entry that was not
}

// An arrival says when the log came to end at an index.
type arrival struct {
	index uint64
	at    time.Time
}

// NewPermitGiver returns the giver of a replica that has just started.
func NewPermitGiver(replica *raftlog.Replica, book *book.View) *PermitGiver {
	return &PermitGiver{replica: replica, book: book}
}

// Give returns this replica's answer to a leader, or nil if the replica may give none. A suspect replica may have
// forgotten that it left the leader's term.
func (g *PermitGiver) Give(now time.Time, m *protocol.WantPermit) *protocol.Permit {
	trust := g.replica.Trust()
	if !trust.IsTrusted || m.Term != g.replica.Term() {
		return nil
	}
	if g.began.IsZero() {
		g.began = now
	}
	if m.Term != g.term { // The last leader may have used all its early permits.
		*g = PermitGiver{replica: g.replica, book: g.book, permitted: max(g.permitted, g.early), term: m.Term, began: g.began}
		g.seen = g.replica.Position().Last.Index
		g.slowUpTo = g.seen
	}
	if m.Round > g.round { // The leader has used no early permit beyond m.Index.
		g.round, g.early, g.openSince = m.Round, 0, time.Time{}
	}
	clock := uint64(now.Sub(g.began)) + 1
	if echoesThisProcess := m.Echo != 0 && m.Echo <= clock; echoesThisProcess && m.IsOpen && m.Round == g.round {
		g.openSince = g.began.Add(time.Duration(m.Echo - 1))
	}
	permit := &protocol.Permit{
		Term: m.Term, Index: m.Index, Earlier: max(g.permitted, trust.Barrier), Incarnation: trust.Incarnation,
		Clock: clock,
	}
	g.permitted = max(g.permitted, m.Index)
	return permit
}

// Observe notes when entries arrive. It must follow each Flush of the replica.
func (g *PermitGiver) Observe(now time.Time) {
	g.forgetSlow(now)
	position := g.replica.Position()
	if g.seen != position.Last.Index {
		g.seen = position.Last.Index
		g.unwritten = append(g.unwritten, arrival{g.seen, now})
	}
	g.takeWritten(position.Durable.Index)
}

func (g *PermitGiver) forgetSlow(now time.Time) {
	for len(g.unwritten) > 0 && timing.Elapsed(g.unwritten[0].at, now) > timelyWrite {
		g.slowUpTo, g.unwritten = g.unwritten[0].index, g.unwritten[1:]
	}
}

// takeWritten forgets the arrivals up to durable, and returns the last of them, or 0.
func (g *PermitGiver) takeWritten(durable uint64) (last uint64) {
	for len(g.unwritten) > 0 && g.unwritten[0].index <= durable {
		last, g.unwritten = g.unwritten[0].index, g.unwritten[1:]
	}
	return last
}

// Stamp adds this replica's early permit to an envelope that is about to leave.
func (g *PermitGiver) Stamp(now time.Time, envelope *protocol.Raft) {
	if envelope.Term != g.term || g.openSince.IsZero() {
		return
	}
	g.forgetSlow(now)
	isOpen := timing.Elapsed(g.openSince, now) < roundLife+2*g.replica.Timing().RoundTrip
	leaderIsPastSlow := max(g.permitted, g.book.Decided().Index) >= g.slowUpTo
	if written := g.takeWritten(envelope.DurableIndex); isOpen && leaderIsPastSlow {
		g.early = max(g.early, written)
	}
	envelope.PermitRound, envelope.PermitIndex = g.round, g.early
}
