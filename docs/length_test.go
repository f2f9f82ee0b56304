package docs

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestTheManualStaysShort(t *testing.T) {
	// The README's limit is for the text around its list of open bugs, which has a line for each. The manual's includes that list.
	const readmeLimit, manualLimit = 100, 3000
	pages, err := filepath.Glob("*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("found no pages: %v", err)
	}
	readme := read(t, filepath.Join(root, "README.md"))
	before, rest, _ := strings.Cut(readme, generatedStart)
	_, after, _ := strings.Cut(rest, generatedEnd)
	if lines := strings.Count(before+after, "\n"); lines > readmeLimit {
		t.Errorf("the README has %d lines besides its list, and may have %d; move details to a page in docs", lines, readmeLimit)
	}
	manual := strings.Count(readme, "\n")
	for _, page := range pages {
		manual += strings.Count(read(t, page), "\n")
	}
	if manual > manualLimit {
		t.Errorf("the manual has %d lines, and may have %d; move what only a developer needs beside its code", manual, manualLimit)
	}
}
