package restart

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

const (
	maxVoters    = 5
	maxMachines  = maxVoters + 1
	maxEntries   = 6
	maxTerms     = 7
	maxWitnesses = 4
	// livesPerMachine bounds the processes of one machine. The spare's incarnations follow those of the first machine.
	livesPerMachine = 5
)

// An entry has its term in the high bits. The low bits tell apart two leaders of one term, and no replica can see them.
type entry uint8

const authorBits = 2

func (e entry) term() uint8 { return uint8(e >> authorBits) }

// A position is an entry as a replica sees it.
type position struct{ term, index uint8 }

func (p position) basis() protocol.Basis {
	return protocol.Basis{Term: uint64(p.term), Index: uint64(p.index)}
}

func (p position) isBefore(other position) bool { return p.basis().Before(other.basis()) }

type log struct {
	length  uint8
	entries [maxEntries + 1]entry // entries[0] is unused
}

func (l *log) at(index uint8) position { return position{l.entries[index].term(), index} }
func (l *log) end() position           { return l.at(l.length) }

func (l log) upTo(length uint8) log {
	clear(l.entries[length+1:])
	l.length = length
	return l
}

// shared returns how many entries two logs seem to share.
func (l *log) shared(other *log) (count uint8) {
	for count < min(l.length, other.length) && l.at(count+1) == other.at(count+1) {
		count++
	}
	return count
}

// holds reports whether the log truly begins with the first entries of another.
func (l *log) holds(other *log, length uint8) bool {
	return l.length >= length && slices.Equal(l.entries[:length+1], other.entries[:length+1])
}

// A memory is what Raft needs a replica to remember.
type memory struct {
	term     uint8
	hasVoted bool
	log
}

// takeLaterVote takes another copy's term and vote, if they are later.
func (m *memory) takeLaterVote(other *memory) {
	if other.term > m.term || (other.term == m.term && other.hasVoted) {
		m.term, m.hasVoted = other.term, other.hasVoted
	}
}

type anchor struct {
	exists bool
	// memory has the whole log for the checks. A replica sees only its end, and the entries after base.
	memory
	base uint8
	// isMarked, wasLost and owed are set at a start, and cleared once the replica is trusted.
	isMarked, wasLost bool
	owed              position
	// lives has, by incarnation, one more than the writes of each process that has run on the anchor.
	lives [2*livesPerMachine + 1]uint8
}

type role uint8

const (
	down role = iota
	follower
	candidate
	leader
)

// A process is all that a crash takes, except the views.
type process struct {
	memory
	incarnation uint8
	standing    voting.Standing
	// barriers has, by term, the index of this process's barrier. One before heldSince does not count.
	barriers  [maxTerms + 1]uint8
	heldSince position
	office
}

// An office is what a candidate or a leader knows, and forgets with its term.
type office struct {
	role role
	// answers has, by witness, how many committed entries it knew when it answered, or 0.
	answers        [maxWitnesses]uint8
	author, commit uint8
	// awaitsAll, unless it is 0, makes the first commit wait until every voter has that entry, and all barriers.
	awaitsAll uint8
}

// A fault is what has befallen a machine since it was last trusted.
type fault uint8

const (
	damaged fault = 1 << iota
	anchorLost
	anchorCut
	wentBack // The anchor is a copy, or has gone back.
	replaced // Another machine has taken the name.
)

// isBlank reports whether a machine may have forgotten a vote or an acknowledgement, and have no trace of that.
func (f fault) isBlank() bool {
	return f&(wentBack|replaced) != 0 || (f&damaged != 0 && f&(anchorLost|anchorCut) != 0)
}

// A ghost is what only the checks know of a machine.
type ghost struct {
	faults fault
	starts uint8
	// acknowledged counts the committed entries that were acknowledged under this machine's name.
	acknowledged uint8
	// vouched counts the entries that most witnesses knew when the machine went back.
	vouched uint8
	// isCopied says that the spare has this machine's name, and hasMovedOn that its anchor has since been written.
	isCopied, hasMovedOn bool
	// sawLater says that this machine has heard the copied process since it moved on, and sawLaterDurably that it has then
	// written its anchor.
	sawLater, sawLaterDurably bool
}

type machine struct {
	directory memory
	anchor    anchor
	process
	ghost
}

// An identity is what a replica knows of the processes under one name.
type identity struct {
	holder  uint8
	barrier position
	// heard and writes are the last that it has heard from a trusted process.
	heard, writes uint8
}

// A peer is what a candidate or a leader knows of one name.
type peer struct {
	// machine is 1 if the first machine's present process is known, 2 for the spare's, and 0 for neither.
	machine uint8

	consents, owesMore, hasLostAnchor bool
	standing                          voting.Standing
	// isChosen says that this replica has voted for the name in its present term. Raft repeats such a vote.
	isChosen bool
	// isNewerThanAnswers says that a process has started under the name since a witness answered.
	isNewerThanAnswers bool
	// Only the checks see what the voter was like when it voted.
	hadForgotten, hadGoneBack, wasBlank, wasDamaged, wasKnownCopy bool
	vouched                                                       uint8

	isCleared     bool // isCleared lets a leader replicate to a process that is not trusted.
	awaitsBarrier bool // awaitsBarrier is set for a voter of a unanimous election, until it has one.
	match         uint8
}

// A view is what one machine has about one name.
type view struct {
	known, anchored identity
	peer
}

// shared is the part of a state that belongs to no machine.
type shared struct {
	crashes, damage, lostAnchors, cutAnchors, rollbacks uint8
	// committed is the longest log that any leader has committed, and committedIn the term in which it did.
	committed   log
	committedIn uint8
	leaders     [maxTerms + 1]uint8 // leaders counts those of each term.
	// highestTerm is the highest that was ever used, and lastEra what that was at the last start.
	highestTerm, lastEra uint8
	witnessed            [maxWitnesses]uint8 // witnessed has how many committed entries each witness knows.
	// isExcused is set once the state is outside the guarantee; see world.judgeVictory.
	isExcused bool
	violation Violation
}

type state struct {
	machines [maxMachines]machine
	views    [maxMachines][maxVoters]view
	shared
	spareName int // spareName is the name under which the spare runs, or -1.
}

func (m *Model) initial() (s state) {
	s.spareName = -1
	s.committed = log{length: 1, entries: [maxEntries + 1]entry{1: 1 << authorBits}}
	s.committedIn, s.leaders[1] = 1, 1
	first := memory{term: 1, hasVoted: true, log: s.committed}
	for witness := range m.Witnesses {
		s.witnessed[witness] = 1
	}
	for id := range m.Voters {
		mc := &s.machines[id]
		mc.directory, mc.anchor = first, anchor{exists: true, memory: first, base: 1}
		mc.process = process{memory: first, standing: voting.Trusted, office: office{role: follower}}
		mc.acknowledged = 1
		s.views[0][id].peer = peer{machine: 1, match: 1}
		if !m.hasRivals() {
			continue
		}
		mc.starts, mc.incarnation, mc.anchor.lives[1] = 1, 1, 1
		for other := range m.Voters {
			s.views[other][id].known.holder, s.views[other][id].anchored.holder = 1, 1
		}
	}
	s.machines[0].role, s.machines[0].commit = leader, 1
	return s
}

// A hasher gives most states that differ only in the replicas' names the same hash.
type hasher struct {
	*Model
	seed maphash.Seed
}

// hash renames the voters in an order that does not depend on their names. A tie only makes the search longer.
func (h hasher) hash(s *state) uint64 {
	var own, key [maxMachines]uint64
	var views [maxMachines][maxVoters]uint64
	for id := range h.machineCount() {
		own[id] = maphash.Comparable(h.seed, s.machines[id])
		key[id] += own[id]
		for name := range h.Voters {
			if v := &s.views[id][name]; *v != (view{}) {
				views[id][name] = maphash.Comparable(h.seed, *v)
				key[name] += mix(own[id], views[id][name])
			}
		}
	}
	order := [maxMachines]int{0, 1, 2, 3, 4, 5}
	slices.SortFunc(order[:h.Voters], func(a, b int) int { return cmp.Compare(key[a], key[b]) })
	sum := maphash.Comparable(h.seed, s.shared)
	for _, id := range order[:h.machineCount()] {
		sum = mix(sum, own[id])
		for _, name := range order[:h.Voters] {
			sum = mix(sum, views[id][name])
		}
	}
	return sum
}

// mix folds a hash into a running one. It is a bijection of each argument.
func mix(sum, next uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	sum = (sum ^ sum>>32) * golden
	return (sum^sum>>29)*golden + next
}

// nameOf returns the name under which a machine runs.
func (w *world) nameOf(id int) int {
	if id == w.Voters {
		return w.spareName
	}
	return id
}

// tagOf returns a machine's value for peer.machine.
func (w *world) tagOf(id int) uint8 { return uint8(1 + id/w.Voters) }

// viewOf returns what machine a has about the name of machine b.
func (w *world) viewOf(a, b int) *view { return &w.views[a][w.nameOf(b)] }
