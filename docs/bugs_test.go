package docs

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	rewrite = flag.Bool("rewrite", false, "write the index of bugs from their files")

	bugTitle = regexp.MustCompile(`^# (\d+)\. (.*)`)
	bugState = regexp.MustCompile(`(?m)^- \*\*State:\*\* (fixed|limit|partly fixed|open)$`)
)

// A bug is what a file of journal/bugs says of itself.
type bug struct{ file, number, title, state string }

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

func TestEveryOpenBugIsOnceAmongTheKnownIssues(t *testing.T) {
	page := read(t, "known-issues.md")
	for _, b := range bugs(t) {
		want := 0
		if b.state == "open" || b.state == "partly fixed" {
			want = 1
		}
		if links := strings.Count(page, "/"+b.file); links != want {
			t.Errorf("%s has the state %s, and known-issues.md links to it %d times", b.file, b.state, links)
		}
	}
}
