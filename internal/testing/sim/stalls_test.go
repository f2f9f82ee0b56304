package sim

import (
	"cmp"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// To play a range:   go test ./internal/testing/sim -run TestStalls -timeout 0 -v -first 0 -seeds 100000
// To follow one:     go test ./internal/testing/sim -run TestStalls -v -first 42 -seeds 1
func TestStalls(t *testing.T) {
	count, totals := playSeeds(t, func(seed uint64, story io.Writer) Result {
		w := newWorldOf(stallScripts, seed, story)
		result := w.play()
		for _, v := range result.Violations {
			result.Counts["violated in "+w.script.String()+": "+string(v.Rule)]++
		}
		return result
	})
	if count >= 200 {
		checkStallsReach(t, totals)
	}
}

// checkStallsReach is checkReach for the scripts of RunStalls.
func checkStallsReach(t *testing.T, totals map[string]int) {
	wanted := []string{
		"an entry in flight is stalled beyond the cut-off", "a stall lasts more than 10 s", "a second stall follows at once",
		"receipts resumed in time", "a disk is slow", "the leader is killed during a stall", "broken, in flight and unsigned at a death",
		"the leader hands over after a stall", "the leader retires after a stall",
	}
	for _, how := range []string{"hands over", "retires", "is paused", "is cut off"} {
		wanted = append(wanted, "the leader "+how+" before a stall", "the leader "+how+" during a stall")
		wanted = append(wanted, "a successor leads after a stall in which the leader "+how)
	}
	for _, what := range []string{"all are killed", "all are paused"} {
		wanted = append(wanted, what+" between a decision and its signature", what+" just after a signature")
	}
	for _, f := range stallFaults {
		wanted = append(wanted, "fault: "+f.name)
	}
	for _, what := range wanted {
		if totals[what] == 0 {
			t.Errorf("no seed came to %q", what)
		}
	}
}

// The rules of the standstills are strict, so they must hold at least when nothing stands still.
func TestRushesAloneBreakNoRule(t *testing.T) {
	eachSeed(*firstSeed, cmp.Or(*seedCount, 10), func(seed uint64) Result {
		w := newWorldOf([]script{stalledDisks}, seed, nil)
		w.faultless = true
		return w.play()
	}, func(seed uint64, r Result) bool {
		report(t, seed, r)
		return true
	})
}

func TestASeedOfStallsReplaysExactly(t *testing.T) {
	eachSeed(0, 6, func(seed uint64) Result {
		first, second := RunStalls(seed, nil), RunStalls(seed, nil)
		if !reflect.DeepEqual(first, second) {
			t.Errorf("seed %d went two ways:\n%v\n%v", seed, first, second)
		}
		return first
	}, func(uint64, Result) bool { return true })
}

// Disks that stay slow after a stall show that the judge watches the time until the next receipt.
func TestASlowRecoveryFromAStallIsCaught(t *testing.T) {
	w := newWorldOf([]script{stalledDisks}, 0, nil)
	for _, s := range w.sequencers {
		s.tamper = func(r *replica) { r.host = sluggish{r} }
	}
	violations := w.play().Violations
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == Resumes }) {
		t.Errorf("the violations are %v, without %q", violations, Resumes)
	}
}

// sluggish makes a disk's fsyncs slow for good, once it has been written to during a stall.
type sluggish struct{ *replica }

func (s sluggish) Write(w raftlog.Write) {
	if s.stalls > 0 {
		s.slowness = 2000
	}
	s.replica.Write(w)
}

// Each bug is planted in the wiring of every sequencer, and must violate its rule in some seed of its script.
func TestPlantedBugsOfLateEntriesAreCaught(t *testing.T) {
	const seeds = 1000 // the search ends as soon as the bug is found
	for _, bug := range []struct {
		name   string
		script script
		plant  func(*sequencerNode)
		rule   Rule
	}{
		{"a late entry keeps its blocks", stalledDisks, plantOnMachine(keepsBlocks), OnlyTime},
		{"a follower decides without the leader's word", stalledDisks, plantOnMachine(followerDecidesAlone), SameBook},
		{"legs leave after their receipts", allKilled, func(s *sequencerNode) { s.legsDelay = tickEvery }, Binding},
		{"a resignation leaves out what was decided", stallAndNewLeader, plantLyingResignation, SameBook},
		{"a deposed leader does not resign", stallAndNewLeader, plantSilentResignation, OnlyTime},
	} {
		t.Run(bug.name, func(t *testing.T) {
			found := false
			eachSeed(0, seeds, func(seed uint64) Result {
				w := newWorldOf([]script{bug.script}, seed, nil)
				for _, s := range w.sequencers {
					bug.plant(s)
				}
				return w.play()
			}, func(seed uint64, r Result) bool {
				if !found && slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Rule == bug.rule }) {
					t.Logf("seed %d violates %q", seed, bug.rule)
					found = true
				}
				return !found
			})
			if !found {
				t.Errorf("none of %d seeds violated %q", seeds, bug.rule)
			}
		})
	}
}

// An entryEditor changes each entry before a sequencer sees it.
type entryEditor struct {
	raftlog.StateMachine
	edit func(raftlog.EntryID, *admission.Entry)
}

func (e entryEditor) Apply(at raftlog.EntryID, data []byte) {
	entry := must(admission.DecodeEntry(data))
	e.edit(at, entry)
	e.StateMachine.Apply(at, entry.Encode())
}

func plantOnMachine(newEdit func(*replica) func(raftlog.EntryID, *admission.Entry)) func(*sequencerNode) {
	return func(s *sequencerNode) {
		s.tamper = func(r *replica) { r.machine = entryEditor{r.machine, newEdit(r)} }
	}
}

// keepsBlocks makes an entry that should place the held ones anew have them decided as they stand.
func keepsBlocks(*replica) func(raftlog.EntryID, *admission.Entry) {
	return func(at raftlog.EntryID, entry *admission.Entry) {
		if entry.PlacesAnew {
			entry.Decided = at.Index - 1
		}
	}
}

// followerDecidesAlone is keepsBlocks on the followers only.
func followerDecidesAlone(r *replica) func(raftlog.EntryID, *admission.Entry) {
	return func(at raftlog.EntryID, entry *admission.Entry) {
		if !r.log.Leading() {
			keepsBlocks(r)(at, entry)
		}
	}
}

// plantLyingResignation also loses what the leader says of its decisions, so that its successor has only the lie.
func plantLyingResignation(s *sequencerNode) {
	s.censor = func(message any) any {
		switch m := message.(type) {
		case *protocol.Resigned:
			return &protocol.Resigned{Term: m.Term}
		case *protocol.Decided:
			return nil
		}
		return message
	}
}

func plantSilentResignation(s *sequencerNode) {
	s.censor = func(message any) any {
		if _, resigns := message.(*protocol.Resigned); resigns {
			return nil
		}
		return message
	}
}
