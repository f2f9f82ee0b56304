package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/sim/overlay"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to play, instead of a number that suits the machine")
	step      = flag.Uint64("step", 1, "the distance between seeds; the number of scripts plays only one script")
	fresh     = flag.Bool("fresh", false, "start at a random seed")
	keepDir   = flag.String("keep", "", "a directory for the stories of the seeds that fail, as expected or not")
	coverDir  = flag.String("coverdir", "", "a directory for the nodes' coverage, to be read with go tool covdata")
)

const module = "github.com/keelhaul/keelhaul/"

// program is the simulation, as TestMain has built it.
var program string

func TestMain(m *testing.M) {
	flag.Parse()
	dir := must(os.MkdirTemp("", "keelhaul-simulation-"))
	defer os.RemoveAll(dir)
	var flags []string
	if *coverDir != "" {
		flags = []string{"-cover", "-coverpkg", module + "internal/...," + module + "cmd/..."}
	}
	program = must(overlay.Build(dir, module+"cmd/keelhaul", nil, flags...))
	m.Run()
}

// dependOnSources looks at the nodes' sources, so that go test does not reuse a result after they have changed.
func dependOnSources() {
	for _, root := range []string{"cmd", "internal", "promise"} {
		check(filepath.WalkDir("../../../../"+root, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
}

// spinLimit ends a seed in which some goroutine never waits. A seed takes a few seconds.
const spinLimit = 5 * time.Minute

// cores has an element for each seed that is being played, by whichever test.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// playSeed returns a seed's story and its result. A panic, in a node or anywhere else, counts as a violation.
func playSeed(program string, seed uint64, pinnedBug ...string) (story []byte, r result) {
	cores <- struct{}{}
	defer func() { <-cores }()
	ctx, cancel := context.WithTimeout(context.Background(), spinLimit)
	defer cancel()
	command := exec.CommandContext(ctx, program, append([]string{fmt.Sprint(seed)}, pinnedBug...)...)
	command.Env = []string{"GOMAXPROCS=1", "GOGC=off", "TZ=UTC", "GOCOVERDIR=" + *coverDir}
	story, err := command.CombinedOutput()
	story = bytes.TrimSpace(story)
	lastLine := bytes.LastIndexByte(story, '\n') + 1
	if err != nil || json.Unmarshal(story[lastLine:], &r) != nil {
		crash := story[max(0, bytes.Index(story, []byte("panic: ")), bytes.Index(story, []byte("fatal error: "))):]
		r.Violations = []violation{{staysUp, fmt.Sprintf("%v: %.2000s", err, crash)}}
	}
	return story, r
}

// playSeeds plays seeds on all cores, and reports them one at a time until report returns false.
func playSeeds(program string, first, step, count uint64, report func(seed uint64, story []byte, r result) bool, pinnedBug ...string) {
	var players sync.WaitGroup
	var mu sync.Mutex
	var taken atomic.Uint64
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for i := taken.Add(1) - 1; i < count; i = taken.Add(1) - 1 {
				seed := first + i*step
				story, r := playSeed(program, seed, pinnedBug...)
				mu.Lock()
				if !report(seed, story, r) {
					taken.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	players.Wait()
}

// Guarantees: G53, G54.
func TestSeeds(t *testing.T) {
	t.Parallel()
	dependOnSources()
	first, count := *firstSeed, *seedCount
	if *fresh {
		first = rand.Uint64N(1 << 48)
	}
	if cores := uint64(runtime.GOMAXPROCS(0)); count == 0 && testing.Short() {
		count = min(8*cores, 256)
	} else if count == 0 {
		count = min(40*cores, 400)
	}
	t.Logf("playing %d seeds from %d on", count, first)
	totals := map[string]int{}
	playSeeds(program, first, *step, count, func(seed uint64, story []byte, r result) bool {
		if count == 1 {
			fmt.Printf("%s\n", story)
		}
		if *keepDir != "" && len(r.Violations)+len(r.Expected) > 0 {
			check(os.WriteFile(filepath.Join(*keepDir, fmt.Sprint(seed, ".txt")), story, 0o644))
		}
		for _, bug := range slices.Sorted(maps.Keys(r.Expected)) {
			t.Logf("expected failure, bug %d, in seed %d: %s", bug, seed, r.Expected[bug].Text)
			totals[fmt.Sprint("seeds that show bug ", bug)]++
		}
		if len(r.Violations) > 0 {
			t.Errorf("seed %d breaks %q: %s", seed, r.Violations[0].Rule, r.Violations[0].Text)
		}
		for name, n := range r.Counts {
			totals[name] += n
		}
		return true
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%8d %s", totals[name], name)
	}
	for bug, c := range ceilings {
		// A step chooses among the scripts, and may take all the seeds that show a bug.
		if shown, most := totals[fmt.Sprint("seeds that show bug ", bug)], c.mostSeeds(count*min(*step, uint64(len(scripts)))); shown > most {
			t.Errorf("%d seeds show bug %d, and at most %d may", shown, bug, most)
		}
	}
	if trusted, most := totals[trustedOneMember], 1+int(count/400); trusted > most {
		t.Errorf("there were %d %s, and at most %d may be", trusted, trustedOneMember, most)
	}
	if t.Failed() {
		t.Log("for a seed's story: go test ./internal/testing/sim/whole -run Seeds -v -seeds 1 -first SEED")
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	dependOnSources()
	for seed, script := range scripts {
		t.Run(script.name, func(t *testing.T) {
			t.Parallel()
			story, first := playSeed(program, uint64(seed))
			renamed := filepath.Join(t.TempDir(), "a-long-name-that-moves-the-heap")
			check(os.Symlink(program, renamed))
			again, second := playSeed(renamed, uint64(seed))
			if first.Trace == 0 || first.Trace != second.Trace || !bytes.Equal(story, again) {
				t.Errorf("seed %d had the traces %x and %x, or two stories", seed, first.Trace, second.Trace)
			}
		})
	}
}

// A program that names its clone tells other stories in another.
func TestTheSimulationIsTheSameProgramInEveryClone(t *testing.T) {
	built := must(os.ReadFile(program))
	for _, dir := range []string{must(os.Getwd()), filepath.Dir(program)} {
		if bytes.Contains(built, []byte("\x00"+dir)) {
			t.Errorf("the program contains the path %s", dir)
		}
	}
}

// Chains wait for the log, so this bug breaks a promise only if the log is lost. Without the bug, that story passes.
func TestAReceiptThatDoesNotWaitForItsChainsIsCaught(t *testing.T) {
	t.Parallel()
	dependOnSources()
	tracker := must(filepath.Abs("../../../sequencer/deliver/tracker.go"))
	bug := overlay.Edit{File: tracker, Old: "Delivered(now time.Time, chain int) protocol.Cursor {", New: "$0\nif true { return protocol.Cursor{Block: 1 << 40} }"}
	planted := must(overlay.Build(t.TempDir(), module+"cmd/keelhaul", []overlay.Edit{bug}))
	const enoughSeeds = 20
	isCaught := false
	playSeeds(planted, 0, 1, enoughSeeds, func(seed uint64, _ []byte, r result) bool {
		if slices.ContainsFunc(r.Violations, func(v violation) bool { return v.Rule == noNeedlessLoss }) {
			t.Logf("seed %d catches it", seed)
			isCaught = true
		}
		return !isCaught
	}, fmt.Sprint(legsAreDropped))
	if !isCaught {
		t.Errorf("none of %d seeds notices", enoughSeeds)
	}
}
