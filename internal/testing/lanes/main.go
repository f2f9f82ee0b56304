// Command lanes ends `make test`. It prints the time of every test, the output of each lane that failed, all that was
// skipped, and the totals.
//
// Each argument is the path of a lane's files without their endings: .log has its output, .json has the events of its
// tests, if it runs any, and .ok exists if it passed.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const module = "github.com/keelhaul/keelhaul/"

func main() {
	passed, err := report(os.Stdout, os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	if !passed {
		os.Exit(1)
	}
}

// An event is a line of the output of go test -json.
type event struct {
	Action, Package, Test, Key, Value, Output string
	Elapsed                                   float64
}

// A test is a top-level test, with its subtests.
type test struct {
	lane, name string
	// outcome is pass, fail or skip. A test that never ended has failed.
	outcome string
	// took includes the wait for cores. Go leaves out the time of parallel subtests, so it is at least the longest of those.
	took time.Duration
	// waited is how long its networks waited for cores, which e2e/harness tells.
	waited time.Duration
	// skips names the test or its subtests that were skipped, each with its reason. lastWords has the last line that each logged.
	skips     []string
	lastWords map[string]string
}

func (t *test) ran() time.Duration { return max(0, t.took-t.waited) }

// report prints the results of the lanes, and returns whether all have passed.
func report(out io.Writer, lanes []string) (passed bool, err error) {
	var all []*test
	var failures, skips bytes.Buffer
	counts := map[string]int{}
	for _, lane := range lanes {
		tests, err := readTests(lane)
		if err != nil {
			return false, err
		}
		all = append(all, tests...)
		log, err := os.ReadFile(lane + ".log")
		if err != nil {
			return false, err
		}
		for line := range bytes.Lines(log) {
			if bytes.HasPrefix(line, []byte("SKIPPED: ")) { // A check that is no test says so itself.
				skips.Write(line)
			}
		}
		if _, err := os.Stat(lane + ".ok"); err == nil {
			continue
		}
		fmt.Fprintf(&failures, "\n=== The lane %s failed:\n%s\n", filepath.Base(lane), log)
		if !slices.ContainsFunc(tests, func(t *test) bool { return t.outcome == "fail" }) {
			counts["fail"]++ // A linter, a build or a package has failed, and no test.
			fmt.Fprintf(&failures, "FAILED: the lane %s\n", filepath.Base(lane))
		}
	}

	slices.SortStableFunc(all, func(a, b *test) int { return cmp.Compare(a.ran(), b.ran()) })
	fmt.Fprintf(out, "\n%7s %7s  %-4s  %-11s  %s\n", "ran, s", "waited", "", "lane", "test")
	for _, t := range all {
		fmt.Fprintf(out, "%7.1f %7.1f  %-4s  %-11s  %s\n", t.ran().Seconds(), t.waited.Seconds(), t.outcome, t.lane, t.name)
		counts[t.outcome]++
		if t.outcome == "fail" {
			fmt.Fprintf(&failures, "FAILED: %s, in the lane %s\n", t.name, t.lane)
		}
		for _, skip := range t.skips {
			fmt.Fprintf(&skips, "SKIPPED: %s\n", skip)
		}
	}
	fmt.Fprintf(out, "%s\n%s%d passed, %d failed, %d skipped\n", &failures, &skips, counts["pass"], counts["fail"], counts["skip"])
	return counts["fail"] == 0, nil
}

func readTests(lane string) (tests []*test, err error) {
	events, err := os.ReadFile(lane + ".json")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	byName := map[string]*test{}
	for line := range bytes.Lines(events) {
		var e event
		if json.Unmarshal(line, &e) != nil || e.Test == "" {
			continue
		}
		topLevel, _, isSubtest := strings.Cut(e.Test, "/")
		name := strings.TrimPrefix(e.Package, module) + " " + topLevel
		if byName[name] == nil {
			byName[name] = &test{lane: filepath.Base(lane), name: name, outcome: "fail", lastWords: map[string]string{}}
			tests = append(tests, byName[name])
		}
		byName[name].note(e, isSubtest)
	}
	return tests, nil
}

func (t *test) note(e event, isSubtest bool) {
	t.took = max(t.took, time.Duration(e.Elapsed*float64(time.Second)))
	if words := strings.TrimSpace(e.Output); words != "" && !strings.HasPrefix(words, "--- ") {
		t.lastWords[e.Test] = words
	}
	if e.Action == "skip" {
		t.skips = append(t.skips, fmt.Sprintf("%s %s: %s", strings.TrimPrefix(e.Package, module), e.Test, t.lastWords[e.Test]))
	}
	switch {
	case e.Action == "attr" && e.Key == "waited":
		waited, _ := time.ParseDuration(e.Value) // A wait that cannot be read counts as none.
		t.waited = max(t.waited, waited)         // Subtests wait side by side.
	case isSubtest:
	case e.Action == "pass" || e.Action == "fail" || e.Action == "skip":
		t.outcome = e.Action
	}
}
