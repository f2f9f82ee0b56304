package docs

import (
	"cmp"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const bugsDir = "journal/bugs"

var (
	bugTitle = regexp.MustCompile(`^# (\d+)\. (.*)`)
	bugState = regexp.MustCompile(`(?m)^- \*\*State:\*\* (fixed|limit|partly fixed|open)$`)
	// openBugField matches the name and the text of each field that only an open bug has.
	openBugField = regexp.MustCompile(`(?m)^- \*\*(Kind|Known issue|In short|No test):\*\* (.*\n(?:  .*\n)*)`)

	expectedFailure = regexp.MustCompile(`(?:knownbug\.Expect|knownBug)\([\w.]+, (\d+),`)
)

// A bugKind is a section of the known issues.
type bugKind struct {
	name, heading string
	// isInREADME says that the README describes these bugs. It only names the others, which docs/known-issues.md describes.
	isInREADME bool
}

var bugKinds = []bugKind{
	{"loss", "Lost money or data", true},
	{"wrong answer", "Wrong answers", true},
	{"broken promise", "Promises that break, and are paid", false},
	{"slow or stopped", "Service that stops or is slow", false},
	{"missed answer", "Answers that clients miss", false},
	{"attack", "Attacks", false},
	{"weak test", "Weak tests", false},
}

// A bug is what a file of journal/bugs says of itself. The README there describes the fields.
type bug struct {
	number                               int
	file, title, state                   string
	kind, knownIssue, inShort, whyNoTest string
}

func (b bug) isOpen() bool { return b.state == "open" || b.state == "partly fixed" }

// bugs returns all bugs in the order of their numbers.
func bugs(t *testing.T) (all []bug) {
	paths, err := filepath.Glob(filepath.Join(root, bugsDir, "[0-9]*.md"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no bugs: %v", err)
	}
	for _, path := range paths {
		all = append(all, readBug(t, path))
	}
	slices.SortFunc(all, func(a, b bug) int { return cmp.Compare(a.number, b.number) })
	return all
}

func readBug(t *testing.T, path string) bug {
	text := read(t, path)
	title, states := bugTitle.FindStringSubmatch(text), submatches(bugState, text)
	if title == nil || len(states) != 1 {
		t.Fatalf("%s must give its number, a title and one state", path)
	}
	number, err := strconv.Atoi(title[1])
	if err != nil {
		t.Fatal(err)
	}
	fields := map[string]string{}
	for _, match := range openBugField.FindAllStringSubmatch(text, -1) {
		fields[match[1]] = strings.Join(strings.Fields(match[2]), " ")
	}
	inShort := cmp.Or(fields["In short"], title[2]+".")
	return bug{number, filepath.Base(path), title[2], states[0], fields["Kind"], fields["Known issue"], inShort, fields["No test"]}
}

func TestGeneratedIndexOfBugsIsCurrent(t *testing.T) {
	var table strings.Builder
	table.WriteString("\n| number | bug | state |\n| --- | --- | --- |\n")
	for _, b := range bugs(t) {
		fmt.Fprintf(&table, "| %d | [%s](%s) | %s |\n", b.number, b.title, b.file, b.state)
	}
	checkGenerated(t, bugsDir+"/README.md", table.String()+"\n")
}

func TestGeneratedKnownIssuesAreCurrent(t *testing.T) {
	all := bugs(t)
	var page, readme strings.Builder
	for _, kind := range bugKinds {
		if kind.isInREADME {
			list := cmp.Or(listIssues(t, all, kind, ".", described), "  - None is known.\n")
			fmt.Fprintf(&readme, "- **%s**\n%s", kind.heading, list)
		} else if list := listIssues(t, all, kind, ".", named); list != "" {
			fmt.Fprintf(&readme, "- **%s**\n%s", kind.heading, list)
			fmt.Fprintf(&page, "- **%s**\n%s", kind.heading, listIssues(t, all, kind, "docs", described))
		}
	}
	checkGenerated(t, "docs/known-issues.md", "\n"+page.String()+"\n")
	checkGenerated(t, "README.md", "\n"+readme.String()+"\n")
}

func described(b bug) string { return b.knownIssue }
func named(b bug) string     { return b.inShort }

// listIssues lists the open bugs of one kind with their texts, for a document in dir.
func listIssues(t *testing.T, all []bug, kind bugKind, dir string, text func(bug) string) string {
	var list strings.Builder
	for _, b := range all {
		if b.isOpen() && b.kind == kind.name {
			fmt.Fprintf(&list, "  - [%d](%s): %s\n", b.number, b.file, text(b))
		}
	}
	return linkTarget.ReplaceAllStringFunc(list.String(), func(link string) string {
		if strings.Contains(link, "://") {
			return link
		}
		target, err := filepath.Rel(dir, path.Join(bugsDir, linkTarget.FindStringSubmatch(link)[1]))
		if err != nil {
			t.Fatal(err)
		}
		return "](" + target + ")"
	})
}

func TestGeneratedListsHaveEveryOpenBugAndNoOther(t *testing.T) {
	for _, b := range bugs(t) {
		if !b.isOpen() {
			path := filepath.Join(root, bugsDir, b.file)
			checkFile(t, path, openBugField.ReplaceAllString(read(t, path), ""))
			continue
		}
		hasKind := slices.ContainsFunc(bugKinds, func(kind bugKind) bool { return kind.name == b.kind })
		if !hasKind || b.knownIssue == "" {
			t.Errorf("%s is %s, so it needs a Kind and a Known issue; see %s/README.md", b.file, b.state, bugsDir)
		}
	}
}

func TestEveryOpenBugHasATestThatIsExpectedToFail(t *testing.T) {
	expected := inTestFiles(t, expectedFailure)
	for _, b := range bugs(t) {
		if b.isOpen() && b.whyNoTest == "" && !slices.Contains(expected, strconv.Itoa(b.number)) {
			t.Errorf("%s has the state %s, and no test names it in knownbug.Expect", b.file, b.state)
		}
	}
}

func TestEveryExpectedFailureHasTheFileOfAnUnfixedBug(t *testing.T) {
	all := bugs(t)
	for _, number := range inTestFiles(t, expectedFailure) {
		if !slices.ContainsFunc(all, func(b bug) bool { return strconv.Itoa(b.number) == number && b.state != "fixed" }) {
			t.Errorf("a test expects bug %s, which is fixed or has no file", number)
		}
	}
}
