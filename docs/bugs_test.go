package docs

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var bugState = regexp.MustCompile(`(?m)^- \*\*State:\*\* (fixed|partly fixed|open)$`)

func TestEveryBugIsInTheIndexAndEveryOpenOneInTheReadme(t *testing.T) {
	index := read(t, filepath.Join(root, "journal/bugs/README.md"))
	readme := read(t, filepath.Join(root, "README.md"))
	paths, err := filepath.Glob(filepath.Join(root, "journal/bugs/[0-9]*.md"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no bugs: %v", err)
	}
	for _, path := range paths {
		name, states := filepath.Base(path), submatches(bugState, read(t, path))
		if len(states) != 1 {
			t.Errorf("%s must give one state", name)
			continue
		}
		if !strings.Contains(index, "("+name+") | "+states[0]+" |") {
			t.Errorf("the index does not list %s as %s", name, states[0])
		}
		if isListed := strings.Contains(readme, "/"+name); isListed == (states[0] == "fixed") {
			t.Errorf("%s is %s, and is among the README's known issues: %t", name, states[0], isListed)
		}
	}
}
