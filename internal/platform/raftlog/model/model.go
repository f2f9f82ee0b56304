// Package model checks raftlog's protocol by visiting every state of a small model of it: elections, replication,
// recovery barriers, restarts on intact, old and empty disks, and changes of the list of voters.
//
// The model has no messages in flight. An exchange between two replicas is one step, which may happen at any time or
// never, and what it leaves behind goes stale: a vote or an acknowledgement counts until its holder notices that its
// giver has restarted. There are no timers, pre-votes or checkpoints, and every replica that neither votes nor has been
// removed is a learner. A removed replica keeps running.
//
// Disks may lose anything, as long as one voter keeps all that is committed. Then no two committed entries may differ,
// no replica may acknowledge another entry than its leader's, and no leader of a later term may lack a committed one.
//
//	go test ./internal/platform/raftlog/model -v -deep -timeout 0
package model

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/model/explore"
)

const (
	maxReplicas = 5
	maxEntries  = 6
)

// A set is a set of replicas, with one bit for each.
type set uint8

func only(id int) set                   { return 1 << id }
func (s set) has(id int) bool           { return s&only(id) != 0 }
func (s set) size() int                 { return bits.OnesCount8(uint8(s)) }
func (s set) isMajorityOf(all set) bool { return 2*(s&all).size() > all.size() }

// A Flaw takes one safeguard out of the protocol, to show that the search would find it missing.
type Flaw int

const (
	None Flaw = iota
	// ResetWithoutPlaceholder makes a leader drop a restarted follower from its voters for a moment.
	ResetWithoutPlaceholder
	// IgnoresLaterList lets a unanimous election pass a replica that votes by a better log's list.
	IgnoresLaterList
	// IgnoresLearnersTerms lets a unanimous election use a term that a learner has reached.
	IgnoresLearnersTerms
	// ChangesBeforeOwnCommit lets a leader change the list before it has committed an entry of its term.
	ChangesBeforeOwnCommit
	// TrustsAtOnce makes no replica suspect.
	TrustsAtOnce
)

// A Model bounds the states to visit. At first, replica 0 leads in term 1, and all have its first entry.
type Model struct {
	// Replicas counts the Founders and the learners.
	Replicas, Founders int
	// Terms is the highest term, and Entries the longest log. Restarts and Changes are counted over all replicas.
	Terms, Entries, Restarts, Changes uint8
	Flaw                              Flaw
	// HasAnchors makes a replica that restarts on its own disk voting.Intact. Package restart shows how it can tell.
	HasAnchors bool
}

type entry struct {
	term uint8
	// author tells apart the entries of two leaders that have used one term. The protocol cannot see it.
	author uint8
	// barrierFor holds the replicas for whose present incarnations this is a barrier.
	barrierFor set
	// voters and removed are the list as of this entry.
	voters, removed set
}

func (e entry) isSame(other entry) bool { return e.term == other.term && e.author == other.author }

type log struct {
	length  uint8
	entries [maxEntries + 1]entry // entries[0] has only the founders
}

func (l *log) last() entry { return l.entries[l.length] }

func (l *log) truncate(length uint8) {
	clear(l.entries[length+1:])
	l.length = length
}

func (l *log) isBetterThan(other *log) bool {
	return l.last().term > other.last().term || (l.last().term == other.last().term && l.length > other.length)
}

// holds reports whether the log begins with the first entries of another.
func (l *log) holds(other *log, length uint8) bool {
	return l.length >= length && slices.EqualFunc(l.entries[:length+1], other.entries[:length+1], entry.isSame)
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type replica struct {
	log
	term      uint8
	hasVoted  bool
	isSuspect bool
	isIntact  bool // isIntact is set only with isSuspect.
	office
}

// An office is what a candidate or a leader knows, and forgets with its term.
type office struct {
	role role
	// restarted holds the replicas whose restart has not been noticed.
	restarted set
	// consents holds the voters that have granted their votes, and the others that have been heard and do not object.
	// trustedVotes holds those of them that were trusted, and intactVotes those that were intact.
	consents, trustedVotes, intactVotes set

	author uint8
	// cleared holds the suspect replicas to which a leader may replicate.
	cleared set
	commit  uint8
	match   [maxReplicas]uint8
}

// reach makes the replica a follower in a later term.
func (r *replica) reach(term uint8) {
	if term > r.term {
		r.term, r.hasVoted, r.office = term, false, office{}
	}
}

type state struct {
	replicas          [maxReplicas]replica
	restarts, changes uint8
	// committed is the longest log that any leader has committed, and committedIn the term in which it did.
	committed   log
	committedIn uint8
	violation   violation
}

type violation uint8

const (
	_ violation = iota
	commitsDiffer
	logsDiffer
	leaderLacksEntry
)

func (v violation) String() string {
	return [...]string{
		commitsDiffer:    "two different entries are committed at one index",
		logsDiffer:       "a follower acknowledges another entry than its leader's",
		leaderLacksEntry: "a new leader lacks a committed entry",
	}[v]
}

func (m *Model) initial() (s state) {
	founders := only(m.Founders) - 1
	s.committed = log{length: 1, entries: [maxEntries + 1]entry{{voters: founders}, {term: 1, voters: founders}}}
	s.committedIn = 1
	for id := range m.Replicas {
		s.replicas[id] = replica{log: s.committed, term: 1, hasVoted: true}
		s.replicas[0].match[id] = 1
	}
	s.replicas[0].role, s.replicas[0].commit = leader, 1
	return s
}

// Check visits every state of the model, and returns how many there are. If one of them breaks a promise, the error has a
// shortest way to it. States are told apart by a hash of 64 bits.
func (m *Model) Check() (states int, err error) {
	seed := maphash.MakeSeed()
	graph := explore.Model[state]{
		Initial: m.initial(), Steps: m.steps(),
		Hash: func(s *state) uint64 { return maphash.Comparable(seed, *s) },
		Check: func(s *state) error {
			if s.violation != 0 {
				return errors.New(s.violation.String())
			}
			return nil
		},
	}
	return graph.Search()
}

// steps returns every step that may be possible in some state. A step is one thing that replica a does, alone or with
// replica b, or with the number n.
func (m *Model) steps() (all []explore.Step[state]) {
	add := func(name string, do func(s *state, a, b int, n uint8) bool, a, b int, n uint8) {
		all = append(all, explore.Step[state]{
			Name: fmt.Sprintf("%s(%d, %d, %d)", name, a, b, n),
			Do:   func(s *state, _ *explore.Choices) bool { return do(s, a, b, n) },
		})
	}
	for a := range m.Replicas {
		add("campaign", m.campaign, a, a, 0)
		add("propose", m.propose, a, a, 0)
		add("restart", m.restart, a, a, 0)
		for n := range m.Entries + 1 {
			add("restartOnOldDisk", m.restartOnOldDisk, a, a, n)
		}
		for b := range m.Replicas {
			if b == a {
				continue
			}
			add("notice", m.notice, a, b, 0)
			add("ask", m.ask, a, b, 0)
			add("change", m.change, a, b, 0)
			for n := range m.Entries {
				add("replicate", m.replicate, a, b, n+1)
			}
		}
	}
	return all
}
