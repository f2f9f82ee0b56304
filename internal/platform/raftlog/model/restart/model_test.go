package restart

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var deep = flag.Bool("deep", false, "check larger models too, which takes an hour of one core and several GiB")

// with returns a model in which a flaw leads to a violation.
func (m Model) with(flaw Flaw, seeks Violation) Model {
	m.Flaw, m.Seeks = flaw, seeks
	return m
}

func (m Model) of(design Design) Model {
	m.Design = design
	return m
}

// name leaves out what is zero.
func (m Model) name() string {
	isZero := func(field string) bool { return strings.HasSuffix(field, ":0") || strings.HasSuffix(field, ":false") }
	described, _, _ := strings.Cut(fmt.Sprintf("%+v", m)[1:], " Seeks:")
	return strings.Join(slices.DeleteFunc(strings.Fields(described), isZero), ",")
}

var (
	damage      = Model{Voters: 3, Terms: 1, Entries: 3, Crashes: 2, Damage: 2}
	allFaults   = Model{Voters: 3, Terms: 1, Entries: 2, Crashes: 3, Damage: 3, LostAnchors: 3, CutAnchors: 1}
	votes       = Model{Voters: 3, Terms: 2, Entries: 2, Crashes: 2, Damage: 1, LostAnchors: 1}
	earlyVotes  = Model{Voters: 3, Terms: 2, Entries: 2, Crashes: 1, Damage: 1, AsksEarly: true}
	truncation  = Model{Voters: 3, Terms: 2, Entries: 3, Crashes: 1, Damage: 1}
	backup      = Model{Voters: 3, Terms: 2, Entries: 2, Crashes: 1, Damage: 1, Spare: Backup}
	five        = Model{Voters: 5, Terms: 1, Entries: 2, Crashes: 3, Damage: 3}
	move        = Model{Voters: 3, Terms: 1, Entries: 4, Spare: Move}
	moveVotes   = Model{Voters: 3, Terms: 2, Entries: 2, Spare: Move}
	moveDamage  = Model{Voters: 3, Terms: 1, Entries: 3, Crashes: 1, Damage: 1, Spare: Move}
	clone       = Model{Voters: 3, Terms: 1, Entries: 3, Spare: Clone}
	members     = Model{Voters: 3, Terms: 2, Entries: 2, Crashes: 1, Rollbacks: 1, Witnesses: 2}
	sequencers  = Model{Voters: 3, Terms: 2, Entries: 2, Crashes: 1, Rollbacks: 1, Witnesses: 2, HasEras: true}
	allGoBack   = Model{Voters: 3, Terms: 1, Entries: 2, Crashes: 3, Rollbacks: 3, Witnesses: 4, HasEras: true}
	lateBarrier = Model{Voters: 3, Terms: 2, Entries: 2, Crashes: 1, Damage: 1, Spare: Move}
	lateVotes   = Model{Voters: 3, Terms: 3, Entries: 2, Crashes: 2, Damage: 1, LostAnchors: 1, Witnesses: 2}
)

// flawed has, for each rule, a model that fails without it. Two of them are too large for each run.
var flawed = []Model{
	damage.with(IgnoresAnchorsEnd, SignedTwice),
	allFaults.with(TrustsLostAnchor, SignedTwice),
	damage.with(LeavesNoMark, SignedTwice),
	votes.with(AnchorsNoVote, TwoLeaders),
	truncation.with(NeverLowers, StaysDown),
	allFaults.with(CutsLogToAnchor, SignedTwice),
	damage.with(AnchorsBeforeRedo, StaysDown),
	lateVotes.with(ReplicatesToSuspects, LostCommit),
	damage.with(IgnoresOwed, SignedTwice),
	allFaults.with(LostAnchorOwesNothing, SignedTwice),
	move.with(AnchorsNoHolders, SignedTwice),
	move.with(DisownsWithoutMark, SignedTwice),
	moveDamage.with(DisownedAnchorCounts, SignedTwice),
	move.with(KeepsOneLife, StaysDown),
	clone.with(KeepsEveryLife, StaysDown),
	moveVotes.with(UnanimousCommitsEarly, SignedTwice),
	lateBarrier.with(UnanimousSkipsBarriers, CountedTooEarly),
	clone.with(AnchorsNoWrites, OverruledVoter),
	members.with(NeedsNoVoices, OverruledWitness),
	allGoBack.with(IgnoresObjections, OverruledWitness),
	members.with(KeepsOldAnswers, OverruledWitness),
	members.with(AwaitsEveryWitness, StaysDown),
	members.with(BelievesChains, StaysDown),
	sequencers.with(TakesNoEra, MisjudgedFork),
	earlyVotes.with(IntactRepeatsTerm, TwoLeaders),
}

func wantViolation(t *testing.T, m Model) {
	t.Run(m.name(), func(t *testing.T) {
		t.Parallel()
		states, err := m.Check()
		if t.Log(states, "states:", err); !errors.Is(err, m.Seeks) {
			t.Errorf("the search has not found that %v", m.Seeks)
		}
	})
}

func TestTheSearchFindsEachMissingRule(t *testing.T) {
	if len(flawed) != int(flawCount)-1 {
		t.Error("a flaw has no model")
	}
	for _, m := range flawed {
		if (m.Flaw != ReplicatesToSuspects && m.Flaw != UnanimousSkipsBarriers) || *deep {
			wantViolation(t, m)
		}
	}
}

func TestTheSearchFindsWhatEachRejectedDesignLacks(t *testing.T) {
	wantViolation(t, damage.of(Behind).with(None, SignedTwice))
	wantViolation(t, damage.of(Ahead).with(None, StaysDown))
	wantViolation(t, Model{Design: Tail, Voters: 3, Terms: 1, Entries: 2, Crashes: 1, CutAnchors: 1, Seeks: SignedTwice})
	wantViolation(t, Model{Design: Tail, Voters: 3, Terms: 1, Entries: 2, Crashes: 2, LostAnchors: 2, Seeks: SignedTwice})
}

func TestAnIntactMajorityIsSafeAndRestartsFromEveryState(t *testing.T) {
	models := []Model{
		damage, allFaults, votes, earlyVotes, truncation, backup, five, move, moveVotes, clone, members, sequencers, allGoBack,
		allFaults.of(Serial), allFaults.of(Mixed), damage.of(Tail),
	}
	if *deep {
		models = append(models, deepModels()...)
	}
	for _, m := range models {
		t.Run(m.name(), func(t *testing.T) {
			t.Parallel()
			states, err := m.Check()
			if t.Log(states, "states"); err != nil {
				t.Error(err)
			}
		})
	}
}

// deepModels returns the larger models of journal/intact-majority.md.
func deepModels() []Model {
	models := []Model{
		{Voters: 3, Terms: 2, Entries: 3, Crashes: 2, Damage: 2, LostAnchors: 2, CutAnchors: 1},
		{Voters: 3, Terms: 3, Entries: 2, Crashes: 2, Damage: 1, LostAnchors: 1},
		{Voters: 5, Terms: 1, Entries: 3, Crashes: 3, Damage: 3},
		{Voters: 3, Terms: 2, Entries: 3, Crashes: 1, Damage: 1, Spare: Backup},
		{Voters: 3, Terms: 2, Entries: 3, Crashes: 2, Damage: 1, AsksEarly: true},
		{Voters: 3, Terms: 3, Entries: 2, Crashes: 2, AsksEarly: true},
		lateBarrier,
		moveDamage,
		{Voters: 3, Terms: 1, Entries: 2, Crashes: 2, Damage: 2, LostAnchors: 2, Spare: Move},
		{Voters: 3, Terms: 2, Entries: 3, Spare: Move},
		{Voters: 3, Terms: 3, Entries: 2, Spare: Move},
		{Voters: 5, Terms: 1, Entries: 3, Spare: Move},
		{Voters: 3, Terms: 2, Entries: 2, Spare: Clone},
		{Voters: 5, Terms: 1, Entries: 3, Spare: Clone},
		{Voters: 3, Terms: 1, Entries: 4, Crashes: 1, Damage: 1, Spare: Clone},
		{Voters: 3, Terms: 1, Entries: 3, Crashes: 1, Damage: 1, LostAnchors: 1, Spare: Clone},
		{Voters: 3, Terms: 2, Entries: 2, Crashes: 2, Rollbacks: 2, Witnesses: 2, HasEras: true},
		{Voters: 5, Terms: 2, Entries: 2, Crashes: 1, Rollbacks: 1, Witnesses: 1, HasEras: true},
		{Voters: 3, Terms: 1, Entries: 2, Crashes: 3, Damage: 2, LostAnchors: 2, Rollbacks: 2, Witnesses: 2},
	}
	for _, design := range []Design{Serial, Carried, Mixed, Tail} {
		models = append(models,
			Model{Design: design, Voters: 3, Terms: 2, Entries: 3, Crashes: 2, Damage: 1},
			Model{Design: design, Voters: 3, Terms: 2, Entries: 2, Crashes: 3, Damage: 3},
			Model{Design: design, Voters: 5, Terms: 1, Entries: 2, Crashes: 4, Damage: 4},
			Model{Design: design, Voters: 5, Terms: 2, Entries: 2, Crashes: 1, Damage: 1},
		)
	}
	return models
}
