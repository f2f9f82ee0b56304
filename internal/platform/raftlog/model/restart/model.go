// Package restart checks the restart of an intact majority, by visiting every state of a small model of it. It runs the
// rules of package voting, with each Design of the anchor. journal/intact-majority.md has the results.
//
// As in package model, an exchange between two replicas is one step, and what it leaves behind goes stale. Here each
// replica also has a data directory and an anchor, and its power may be cut between any two of their writes. A leader's
// entries may leave before its own disk has them. The list of voters never changes; package model checks that.
//
// In every state, the search also cuts the power of all machines and starts each majority alone, with one witness silent
// and with one lying. A majority whose disks have had no fault must elect a leader and commit.
//
//	go test ./internal/platform/raftlog/model/restart -v -deep -timeout 0
package restart

import (
	"fmt"
	"hash/maphash"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/model/explore"
)

// A Design says what an anchor holds, and when it is written. In each, the anchor is lowered before a truncation.
type Design int

const (
	// Carried writes the anchor beside the log, with the entries of that write. A response waits for both.
	Carried Design = iota
	// Serial writes the anchor after the log, with only the log's end.
	Serial
	// Mixed lets each write be Carried or Serial.
	Mixed
	// Tail keeps the hard state and the newest entries in the anchor. A response waits only for that, and the directory
	// follows at leisure.
	Tail
	// Behind writes the anchor beside the log, with the end that the log had before that write.
	Behind
	// Ahead writes the anchor beside the log, with the end that the log will have.
	Ahead
)

func (d Design) String() string {
	return [...]string{"Carried", "Serial", "Mixed", "Tail", "Behind", "Ahead"}[d]
}

// A Spare says what may be done, once, with a second machine or disk.
type Spare int

const (
	NoSpare Spare = iota
	// Backup copies a data directory, which may later be put back.
	Backup
	// Move starts a second machine under a name, with no anchor, and with an empty or a copied directory. The first machine
	// may go on, and may restart.
	Move
	// Clone copies a directory with its anchor, and later starts a second machine on both. If the first machine takes no
	// further step, it has in effect gone back.
	Clone
)

// A Model bounds the states to visit. At first, replica 0 leads in term 1, and all have its first entry.
type Model struct {
	Design Design
	Voters int
	// Terms is the highest term, and Entries the longest log. The trial restart in each state may go beyond both.
	Terms, Entries uint8
	// Crashes counts the crashes and power cuts of all machines. Each of the following faults comes with one.
	Crashes uint8
	// Damage counts the directories that are old, empty or cut.
	Damage uint8
	// LostAnchors counts the anchors that are deleted or unreadable.
	LostAnchors uint8
	// CutAnchors counts the anchors that lose their last write of entries or of a vote, which then looks like a torn one.
	CutAnchors uint8
	// Rollbacks counts the machines whose directory and anchor go back together, to the beginning.
	Rollbacks uint8
	Spare     Spare
	// Witnesses counts the chains.
	Witnesses int
	// HasEras makes each election by replicas that are not trusted take a term that was never used, as the sequencers do.
	HasEras bool
	// AsksEarly lets a candidate ask for votes before its own is durable, as Raft does. The others can then elect a replica
	// whose disk has nothing of the term.
	AsksEarly bool

	Flaw Flaw
	// Seeks makes the search pass over all violations but one, to show the worst that a flaw leads to.
	Seeks Violation
}

// A Flaw takes one rule out of the design, to show that the search would find it missing.
type Flaw int

const (
	None Flaw = iota
	// IgnoresAnchorsEnd takes a replica for intact although its log does not reach its anchor.
	IgnoresAnchorsEnd
	// TrustsLostAnchor takes a replica without an anchor for intact.
	TrustsLostAnchor
	// LeavesNoMark lets a suspect replica be intact at its next start.
	LeavesNoMark
	// AnchorsNoVote takes the term and the vote only from the directory.
	AnchorsNoVote
	// NeverLowers truncates the log before the anchor knows.
	NeverLowers
	// CutsLogToAnchor drops the entries that a start finds beyond the anchor.
	CutsLogToAnchor
	// AnchorsBeforeRedo lets a start write its anchor before the redone entries are durable.
	AnchorsBeforeRedo
	// ReplicatesToSuspects lets the winner of an intact majority count every voter without a barrier.
	ReplicatesToSuspects
	// IgnoresOwed lets a unanimous election pass the anchors of suspect voters.
	IgnoresOwed
	// LostAnchorOwesNothing takes a lost anchor for one that the best log reaches.
	LostAnchorOwesNothing
	// AnchorsNoHolders makes a restart forget who holds the names.
	AnchorsNoHolders
	// DisownsWithoutMark keeps only in memory that a machine has been replaced.
	DisownsWithoutMark
	// DisownedAnchorCounts takes the anchor of a replaced machine for all that its name has acknowledged.
	DisownedAnchorCounts
	// KeepsOneLife makes an anchor forget its earlier processes.
	KeepsOneLife
	// KeepsEveryLife makes an anchor keep those processes even once its replica is trusted.
	KeepsEveryLife
	// UnanimousCommitsEarly lets a mere majority make the first commit after a unanimous election.
	UnanimousCommitsEarly
	// UnanimousSkipsBarriers lets that commit come before the barriers of all voters.
	UnanimousSkipsBarriers
	// AnchorsNoWrites makes a restart forget how many writes each peer has made.
	AnchorsNoWrites
	// NeedsNoVoices lets an intact majority go on without hearing a witness.
	NeedsNoVoices
	// IgnoresObjections lets the agreeing witnesses outvote one that knows better.
	IgnoresObjections
	// KeepsOldAnswers counts an answer from before a voter's start.
	KeepsOldAnswers
	// AwaitsEveryWitness is today's rule for witnesses.
	AwaitsEveryWitness
	// BelievesChains lets a chain object without a proof.
	BelievesChains
	// TakesNoEra lets two histories use one term.
	TakesNoEra
	// IntactRepeatsTerm lets an intact candidate have a vote again that it got before its start.
	IntactRepeatsTerm

	flawCount
)

// A Violation is a broken promise.
type Violation uint8

const (
	_ Violation = iota
	SignedTwice
	LostCommit
	TwoLeaders
	LogsDiffer
	CountedTooEarly
	StaysDown
	OverruledWitness
	OverruledVoter
	MisjudgedFork
)

func (v Violation) Error() string {
	return [...]string{
		SignedTwice:      "two different entries are committed at one index, so a number is signed twice",
		LostCommit:       "a new leader lacks a committed entry",
		TwoLeaders:       "a term has two leaders",
		LogsDiffer:       "a follower acknowledges another entry than its leader's",
		CountedTooEarly:  "a replica counts although it lacks a committed entry that it has acknowledged",
		StaysDown:        "after a power cut, replicas with sound disks elect no leader",
		OverruledWitness: "a leader lacks an entry that an answering witness knew, or most witnesses",
		OverruledVoter:   "a copied anchor counts beside a voter that has heard of later writes",
		MisjudgedFork:    "a witness that returns does not stop another history, or stops its own",
	}[v]
}

// Check visits every state of the model, and returns how many there are. States that differ only in the replicas' names
// are mostly visited once. If one breaks a promise, the error wraps a Violation, and has a shortest way to it.
func (m *Model) Check() (states int, err error) {
	h := hasher{m, maphash.MakeSeed()}
	trials := trials{hasher: h, passed: map[uint64]struct{}{}}
	graph := explore.Model[state]{Initial: m.initial(), Steps: m.steps(), Hash: h.hash, Check: func(s *state) error {
		if s.violation != 0 {
			return s.violation
		}
		return trials.check(s)
	}}
	return graph.Search()
}

// A world is a state in the middle of a step.
type world struct {
	*Model
	*state
	*explore.Choices
	// isTrial lifts the bounds on terms and entries, and allows no fault.
	isTrial bool
	// lastWitnessLies makes the last witness claim a later entry, without a proof.
	lastWitnessLies bool
}

func (w *world) violate(v Violation) {
	if w.Seeks == 0 || w.Seeks == v {
		w.violation = v
	}
}

// require is for the promises that hold only until a machine that has gone back unnoticed helps to elect a leader.
func (w *world) require(holds bool, v Violation) {
	if !holds && !w.isExcused {
		w.violate(v)
	}
}

// machineCount counts the voters' first machines, and the spare.
func (m *Model) machineCount() int {
	if m.Spare == NoSpare {
		return m.Voters
	}
	return m.Voters + 1
}

// hasRivals reports whether two processes may run under one name. Only then are the holders worth their states.
func (m *Model) hasRivals() bool { return m.Spare == Move || m.Spare == Clone }

// steps returns every step that may be possible in some state. The spare machine has the highest number.
func (m *Model) steps() (all []explore.Step[state]) {
	w := &world{Model: m}
	add := func(name string, do func() bool) {
		all = append(all, explore.Step[state]{Name: name, Do: func(s *state, c *explore.Choices) bool {
			w.state, w.Choices = s, c
			return do()
		}})
	}
	for a := range m.machineCount() {
		for _, step := range []struct {
			name string
			do   func(int) bool
		}{
			{"campaigns", w.campaign}, {"writes its own vote", w.voteForSelf},
			{"proposes", w.propose}, {"writes its own entries", w.flush},
			{"moves its tail to the directory", w.spill}, {"stops", w.stop}, {"is copied", w.copyToSpare}, {"boots", w.boot},
		} {
			add(fmt.Sprint(a, " ", step.name), func() bool { return step.do(a) })
		}
		for b := range m.machineCount() {
			add(fmt.Sprint(a, " asks ", b), func() bool { return w.ask(a, b) })
			add(fmt.Sprint(a, " meets ", b), func() bool { return w.meet(a, b) })
			add(fmt.Sprint(a, " replicates to ", b), func() bool { return w.replicate(a, b) })
		}
		for witness := range m.Witnesses {
			add(fmt.Sprint(a, " hears witness ", witness), func() bool { return w.consult(a, witness) })
		}
	}
	for witness := range m.Witnesses {
		add(fmt.Sprint("witness ", witness, " learns what is committed"), func() bool { return w.learn(witness) })
	}
	return all
}
