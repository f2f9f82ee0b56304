package sim

import (
	"cmp"
	"errors"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// TestStalls plays the scenarios that RunStalls describes. It builds each world itself instead of calling RunStalls, so
// that it can count violations by scenario. The first command plays a range of seeds, and the second prints the log of
// one seed:
//
//	go test ./internal/testing/sim -run TestStalls -timeout 0 -v -first 0 -seeds 100000
//	go test ./internal/testing/sim -run TestStalls -v -first 42 -seeds 1
//
// Guarantees: G19, G22.
func TestStalls(t *testing.T) {
	count, totals := playSeeds(t, func(seed uint64, logOutput io.Writer) Result {
		w := newWorldOf(stallScenarios, seed, logOutput)
		result := w.play()
		for _, v := range result.Violations {
			result.Counts["violated in "+w.scenario.String()+": "+string(v.Rule)]++
		}
		return result
	})
	// A run of few seeds cannot be expected to reach every rare event.
	if count >= 200 {
		// Only one of these seeds in a hundred stops all sequencers just after a signature, so more try for that.
		eachSeed(*firstSeed, 200, func(seed uint64) Result {
			return newWorldOf([]scenario{allKilled, allPaused}, seed, nil).play()
		}, func(seed uint64, r Result) bool {
			report(t, seed, r)
			for _, what := range []string{"all are killed just after a signature", "all are paused just after a signature"} {
				totals[what] += r.Counts[what]
			}
			return true
		})
		checkStallCoverage(t, totals)
	}
}

// checkStallCoverage checks that each listed event happened in at least one seed, so that TestStalls cannot pass merely
// because its seeds missed the hard cases.
func checkStallCoverage(t *testing.T, totals map[string]int) {
	wanted := []string{
		"an entry in flight is stalled beyond the cut-off", "a stall lasts more than 10 s",
		"a second stall follows at once", "receipts resumed in time", "a disk is slow",
		"the leader is killed during a stall", "broken, and undelivered at a death",
		"broken and paid, with a receipt from before a death",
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
			t.Errorf("no seed reached %q", what)
		}
	}
}

// TestBurstsAloneBreakNoRule is the control for TestStalls. An interruption (see RunStalls) always happens during a
// burst, a short time in which the clients send many requests. Its scenario adds two rules: no promise may break
// (HarmlessStall), and receipts must resume within 1 s (Resumes). This test sends the bursts and leaves out the stalls,
// to show that the bursts do not violate those rules by themselves.
func TestBurstsAloneBreakNoRule(t *testing.T) {
	eachSeed(*firstSeed, cmp.Or(*seedCount, 10), func(seed uint64) Result {
		w := newWorldOf([]scenario{stalledDisks}, seed, nil)
		w.skipInterruptions = true
		return w.play()
	}, func(seed uint64, r Result) bool {
		report(t, seed, r)
		return true
	})
}

// slowChecks keeps entries permitted and undecided for a while, so that a successor often needs its leader's resignation.
func slowChecks(s *sequencerNode) { s.checkDelay = 15 }

// TestANewLeaderAfterSlowChecksBreaksNoRule is the control for plantSilentResignation.
//
// Guarantees: G19.
func TestANewLeaderAfterSlowChecksBreaksNoRule(t *testing.T) {
	eachSeed(*firstSeed, cmp.Or(*seedCount, 60), func(seed uint64) Result {
		w := newWorldOf([]scenario{stallAndNewLeader}, seed, nil)
		for _, s := range w.sequencers {
			slowChecks(s)
		}
		return w.play()
	}, func(seed uint64, r Result) bool {
		report(t, seed, r)
		return true
	})
}

// TestASeedOfStallsReplaysExactly plays each of six seeds twice, and requires equal results.
func TestASeedOfStallsReplaysExactly(t *testing.T) {
	eachSeed(0, 6, func(seed uint64) Result {
		first, second := RunStalls(seed, nil), RunStalls(seed, nil)
		if !reflect.DeepEqual(first, second) {
			t.Errorf("seed %d gave two results:\n%v\n%v", seed, first, second)
		}
		return first
	}, func(uint64, Result) bool { return true })
}

// TestASlowRecoveryFromAStallIsCaught shows that the judge checks the time until the next receipt, by keeping the disks
// slow after a stall.
func TestASlowRecoveryFromAStallIsCaught(t *testing.T) {
	w := newWorldOf([]scenario{stalledDisks}, 0, nil)
	for _, s := range w.sequencers {
		s.plantBug = func(r *replica) { r.host = slowAfterStallHost{r} }
	}
	violations := w.play().Violations
	if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == Resumes }) {
		t.Errorf("the violations are %v, without %q", violations, Resumes)
	}
}

// A slowAfterStallHost makes its disk's fsyncs slow for the rest of the run, once the disk is written to during a
// stall.
type slowAfterStallHost struct{ *replica }

func (s slowAfterStallHost) Write(w storage.Write) {
	if s.stalls > 0 {
		s.diskLatency = 2000
	}
	s.replica.Write(w)
}

// TestPlantedBugsOfLateEntriesAreCaught plants each bug in every sequencer. The bug must violate its rule in some seed
// of its scenario.
func TestPlantedBugsOfLateEntriesAreCaught(t *testing.T) {
	// The search ends as soon as the bug is found.
	const seeds = 1000
	for _, bug := range []struct {
		name     string
		scenario scenario
		plant    func(*sequencerNode)
		rule     Rule
	}{
		{"a late entry keeps its blocks", stalledDisks, plantEntryEdit(keepOldWindows), HarmlessStall},
		{"a follower decides by itself", stalledDisks, plantEntryEdit(followerDecidesAlone), SameBook},
		{"legs leave after their receipts", allKilled, plantLateLegs, ReceiptsSurvive},
		{"a resignation leaves out what was decided", stallAndNewLeader, plantIncompleteResignation, SameBook},
		{"a replica forgets its permits", allKilled, plantLowPermits, SameBook},
		{"a deposed leader does not resign", stallAndNewLeader, plantSilentResignation, HarmlessStall},
	} {
		t.Run(bug.name, func(t *testing.T) {
			found := false
			eachSeed(0, seeds, func(seed uint64) Result {
				w := newWorldOf([]scenario{bug.scenario}, seed, nil)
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

// plantEntryEdit returns a function that plants an entryEditor in a sequencer. newEdit makes the edit for the
// sequencer's replica.
func plantEntryEdit(newEdit func(*replica) func(raftlog.EntryID, *admission.Entry)) func(*sequencerNode) {
	return func(s *sequencerNode) {
		s.plantBug = func(r *replica) { r.machine = entryEditor{r.machine, newEdit(r)} }
	}
}

// keepOldWindows returns an edit that plants a bug: late entries keep their old block windows. An entry with PlacesAnew
// gives its own block windows to the entries between the index Decided and itself. The edit raises Decided to the
// preceding index, which leaves no entry to be placed anew.
func keepOldWindows(*replica) func(raftlog.EntryID, *admission.Entry) {
	return func(at raftlog.EntryID, entry *admission.Entry) {
		if entry.PlacesAnew {
			entry.Decided = at.Index - 1
		}
	}
}

// followerDecidesAlone returns an edit that applies keepOldWindows only while the replica is a follower. The leader
// then places late entries anew and the followers do not, so their books diverge.
func followerDecidesAlone(r *replica) func(raftlog.EntryID, *admission.Entry) {
	return func(at raftlog.EntryID, entry *admission.Entry) {
		if !r.log.Leading() {
			keepOldWindows(r)(at, entry)
		}
	}
}

// plantIncompleteResignation makes a resignation leave out what the leader decided. It also drops the leader's Decided
// messages, so that the successor has only the false resignation.
func plantIncompleteResignation(s *sequencerNode) {
	s.filterMessage = func(message any) any {
		switch m := message.(type) {
		case *protocol.Resigned:
			return &protocol.Resigned{Term: m.Term}
		case *protocol.Decided:
			return nil
		}
		return message
	}
}

// plantLateLegs makes a leader assume that the chains have its legs, and send them one tick later.
func plantLateLegs(s *sequencerNode) {
	s.legsDelay = tickEvery
	s.plantBug = func(*replica) {
		for _, c := range s.chains {
			everything := &protocol.LegsAck{Cursor: protocol.Cursor{Block: math.MaxInt32}}
			s.after(1, func() { s.core.Receive(s.clock(), c.Name, everything) })
		}
	}
}

// plantLowPermits makes every replica tell a new leader that it has given no permit.
func plantLowPermits(s *sequencerNode) {
	s.filterMessage = func(message any) any {
		if m, permits := message.(*protocol.Permit); permits {
			return &protocol.Permit{Term: m.Term, Index: m.Index, Incarnation: m.Incarnation, Clock: m.Clock}
		}
		return message
	}
}

// plantSilentResignation drops the resignation of a deposed leader.
func plantSilentResignation(s *sequencerNode) {
	slowChecks(s)
	s.filterMessage = func(message any) any {
		if _, resigns := message.(*protocol.Resigned); resigns {
			return nil
		}
		return message
	}
}

// The chains' blocks have waited for the log, and a chain that is so far from final gets no promises.
func TestAStallOfOverHalfTheGracePeriodRefusesNoRequest(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.do("stall-disks")
	s.runFor(3500)
	s.do("heal")
	knownbug.Expect(t, 1740, func() error {
		if answer := s.do("request alice chains=(ferrow)"); !strings.HasPrefix(answer, "promise") {
			return errors.New("just after the stall, a request is " + answer)
		}
		return nil
	})
}
