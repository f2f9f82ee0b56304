package docs

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	rewrite = flag.Bool("rewrite", false, "write the index of bugs from their files")

	bugTitle = regexp.MustCompile(`^# (\d+)\. (.*)`)
	bugState = regexp.MustCompile(`(?m)^- \*\*State:\*\* (fixed|limit|partly fixed|open)$`)

	expectedFailure = regexp.MustCompile(`(?:knownbug\.Expect|knownBug)\([\w.]+, (\d+),`)
)

// beyondTests says, for each open bug that no test shows, why none does.
var beyondTests = map[string]string{
	"1524": "it is a time that grows over days",
	"1530": "no way to cause it is known",
	"33":   "no way to cause it is known",
	"1603": "it is a weakness of a schedule that make test does not play",
	"1606": "it is a weakness of a test",
	"1942": "its seeds replay only at their commits, and no script for them is known",
	"47":   "it is a list of runs that were not made",
	"48":   "it is a latency, which depends on the machine",
}

// A bug is what a file of journal/bugs says of itself.
type bug struct{ file, number, title, state string }

func (b bug) isOpen() bool { return b.state == "open" || b.state == "partly fixed" }

func bugs(t *testing.T) (all []bug) {
	paths, err := filepath.Glob(filepath.Join(root, "journal/bugs/[0-9]*.md"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no bugs: %v", err)
	}
	for _, path := range paths {
		text := read(t, path)
		title, states := bugTitle.FindStringSubmatch(text), submatches(bugState, text)
		if title == nil || len(states) != 1 {
			t.Fatalf("%s must give its number, a title and one state", path)
		}
		all = append(all, bug{filepath.Base(path), title[1], title[2], states[0]})
	}
	return all
}

func TestTheIndexOfBugsIsCurrent(t *testing.T) {
	all, counts := bugs(t), map[string]int{}
	var rows strings.Builder
	for _, b := range all {
		counts[b.state]++
		fmt.Fprintf(&rows, "| %s | [%s](%s) | %s |\n", b.number, b.title, b.file, b.state)
	}
	path := filepath.Join(root, "journal/bugs/README.md")
	opening, _, _ := strings.Cut(read(t, path), "\nOf ")
	want := fmt.Sprintf("%s\nOf %d bugs, %d are fixed, %d are limits, %d are partly fixed and %d are open.\n\n"+
		"| number | bug | state |\n| --- | --- | --- |\n%s",
		opening, len(all), counts["fixed"], counts["limit"], counts["partly fixed"], counts["open"], &rows)
	if *rewrite {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if read(t, path) != want {
		t.Error("the index is out of date; run go test ./docs -rewrite")
	}
}

// knownIssues returns that section of the README.
func knownIssues(t *testing.T) string {
	_, section, found := strings.Cut(read(t, filepath.Join(root, "README.md")), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	return section
}

func TestEveryOpenBugIsOnceAmongTheKnownIssues(t *testing.T) {
	page := knownIssues(t)
	for _, b := range bugs(t) {
		want := 0
		if b.state != "fixed" {
			want = 1
		}
		if links := strings.Count(page, "/"+b.file); links != want {
			t.Errorf("%s has the state %s, and the README links to it %d times", b.file, b.state, links)
		}
	}
}

func TestEveryOpenBugHasATestThatIsExpectedToFail(t *testing.T) {
	expected := inTestFiles(t, expectedFailure)
	for _, b := range bugs(t) {
		if !b.isOpen() || slices.Contains(expected, b.number) {
			continue
		}
		if reason, isExcused := beyondTests[b.number]; isExcused {
			t.Logf("no test shows %s: %s", b.file, reason)
		} else {
			t.Errorf("%s has the state %s, and no test names it in knownbug.Expect", b.file, b.state)
		}
	}
}

func TestEveryExpectedFailureHasTheFileOfAnUnfixedBug(t *testing.T) {
	all := bugs(t)
	for _, number := range inTestFiles(t, expectedFailure) {
		if !slices.ContainsFunc(all, func(b bug) bool { return b.number == number && b.state != "fixed" }) {
			t.Errorf("a test expects bug %s, which is fixed or has no file", number)
		}
	}
}

func TestEveryKnownIssueHasAFile(t *testing.T) {
	issues, _, _ := strings.Cut(knownIssues(t), "\n### Not tested")
	for _, entry := range strings.Split(issues, "\n- ")[1:] {
		if !strings.Contains(entry, "](journal/bugs/") {
			t.Errorf("this known issue links to no file in journal/bugs: %s", entry)
		}
	}
}
