package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed that TestSeeds and TestStalls play")
	seedCount = flag.Uint64("seeds", 0, "how many seeds TestSeeds and TestStalls play; with 1, they print the log")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // A seed keeps a few megabytes, and makes much garbage.
	os.Exit(m.Run())
}

// eachSeed plays seeds on all cores, and passes the results to take, one at a time, while it returns true.
func eachSeed(first, count uint64, play func(seed uint64) Result, take func(seed uint64, r Result) bool) {
	var taken atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				result := play(first + n - 1)
				mu.Lock()
				if !take(first+n-1, result) {
					taken.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

// report fails the test for each rule that a seed violated.
func report(t *testing.T, seed uint64, r Result) {
	t.Helper()
	for _, v := range r.Violations {
		t.Errorf("seed %d violates %q: %s", seed, v.Rule, v.Detail)
	}
}

// TestSeeds plays seeds of Run. These commands play a range of seeds, and print the log of one seed:
//
//	go test ./internal/testing/sim -run Seeds -timeout 0 -v -first 0 -seeds 100000
//	go test ./internal/testing/sim -run Seeds -v -first 42 -seeds 1
//
// Guarantees: G53, G54.
func TestSeeds(t *testing.T) {
	count, totals := playSeeds(t, Run)
	if count >= 200 {
		checkCoverage(t, totals)
	}
}

// TestDiskFaults plays storms in which the logs' disks also fail an fsync, fill up or tear a page.
func TestDiskFaults(t *testing.T) {
	count, totals := playSeeds(t, func(seed uint64, logOutput io.Writer) Result {
		return newWorldOf([]scenario{stormWithDiskFaults}, seed, logOutput).play()
	})
	for _, what := range []string{"fault: fail an fsync", "fault: fill a disk", "a write fails", "a page is torn"} {
		if count >= 20 && totals[what] == 0 {
			t.Errorf("no seed reached %q", what)
		}
	}
}

// TestStormsWithVoidPositions loses all but the first legs of some blocks, so that their senders' next legs are void.
// Other faults do that only in about one storm in a hundred.
func TestStormsWithVoidPositions(t *testing.T) {
	void := 0
	eachSeed(0, 30, func(seed uint64) Result {
		w := newWorldOf([]scenario{storm}, seed, nil)
		for _, s := range w.sequencers {
			s.filterMessage = func(message any) any {
				legs, areLegs := message.(*protocol.Legs)
				if areLegs && legs.Block%2 == 0 && legs.Block < 10 && legs.First > 0 {
					return nil
				}
				return message
			}
		}
		return w.play()
	}, func(seed uint64, r Result) bool {
		report(t, seed, r)
		void += r.Counts["void"]
		return true
	})
	if t.Logf("%d positions were void", void); void == 0 {
		t.Error("no position was void")
	}
}

// playSeeds plays the seeds that the flags ask for, reports their violations, and sums up their counts.
func playSeeds(t *testing.T, run func(seed uint64, logOutput io.Writer) Result) (count uint64, totals map[string]int) {
	count = *seedCount
	var logOutput io.Writer
	switch {
	case count == 1:
		logOutput = t.Output()
	case count == 0 && testing.Short():
		count = 20
	case count == 0:
		count = 400
	}
	totals = map[string]int{}
	failed := 0
	play := func(seed uint64) Result { return run(seed, logOutput) }
	eachSeed(*firstSeed, count, play, func(seed uint64, r Result) bool {
		report(t, seed, r)
		failed += min(1, len(r.Violations))
		for what, n := range r.Counts {
			totals[what] += n
		}
		return true
	})
	var table strings.Builder
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(&table, "\n%12d  %s", totals[what], what)
	}
	t.Logf("%d seeds from %d, of which %d failed:%s", count, *firstSeed, failed, &table)
	return count, totals
}

// checkCoverage checks that the seeds still bring the system into each situation that the simulation is meant to test.
func checkCoverage(t *testing.T, totals map[string]int) {
	wanted := []string{
		"honored", "broken", "claim", "checkpoint fetched", "chain rebuilt", "accounts imported",
		"lost legs imported", "disaster: witnessed", "disaster: abrupt",
		"refused: block_full", "refused: account_busy", "refused: insufficient_funds",
		"refused: chain_lagging", "refused: exposure_limit", "refused: collateral_exhausted", "refused: nonce_too_high",
		"refused: unavailable", "refused: underpriced", "late answer",
		"checkpoint installed", "fetched checkpoint discarded", "power cut during a checkpoint",
		"entries read for a follower",
	}
	for _, f := range allFaults {
		wanted = append(wanted, "fault: "+f.name)
	}
	for _, what := range wanted {
		if totals[what] == 0 {
			t.Errorf("no seed reached %q", what)
		}
	}
}

// TestSlowReplays applies only one entry in each millisecond. The replay after a restart then lasts long enough for
// faults and checkpoint transfers to interrupt it.
func TestSlowReplays(t *testing.T) {
	count := cmp.Or(*seedCount, 150)
	installed := 0
	eachSeed(*firstSeed, count, runSlowly, func(seed uint64, r Result) bool {
		report(t, seed, r)
		installed += r.Counts["checkpoint installed"]
		return true
	})
	t.Logf("%d seeds installed %d checkpoints", count, installed)
	if installed < 6 {
		t.Error("too few replays were cut short")
	}
}

// runSlowly plays a seed with applyBytes set to 1 in every sequencer and settlement member, so that they apply
// committed entries in the smallest possible steps.
func runSlowly(seed uint64) Result {
	w := newWorld(seed, nil)
	for _, r := range slices.Concat(w.replicas(config.Sequencer), w.replicas(config.Settlement)) {
		r.applyBytes = 1
	}
	return w.play()
}

// TestRegressions plays the seeds that found the bugs of journal/simulation.md and journal/state-by-lifetime.md.
func TestRegressions(t *testing.T) {
	seeds := []uint64{
		39, 1340, 1141, 3080, 3221, 6577, 6505, 12405, 5109, 14340,
		247632, 1220989, 2021427, 2034782, 2036211, 2044348,
		41029135, 41045474, 41052176, 41057468, 41084793, 41096981, // bug 453
	}
	for _, seed := range seeds {
		report(t, seed, Run(seed, nil))
	}
	report(t, 1760673, runSlowly(1760673))
	report(t, 20187, newWorldOf([]scenario{stormWithDiskFaults}, 20187, nil).play()) // a rebuild to the genesis
}

func TestASeedReplaysExactly(t *testing.T) {
	traces := map[uint64]bool{}
	eachSeed(0, 10, func(seed uint64) Result {
		var once, again strings.Builder
		first, second := Run(seed, &once), Run(seed, &again)
		if !reflect.DeepEqual(first, second) || once.String() != again.String() {
			t.Errorf("seed %d gave two results:\n%v\n%v", seed, first, second)
		}
		return first
	}, func(_ uint64, r Result) bool {
		traces[r.Trace] = true
		return true
	})
	if len(traces) != 10 {
		t.Errorf("10 seeds left %d different traces", len(traces))
	}
}
