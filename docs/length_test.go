package docs

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestTheManualStaysShort(t *testing.T) {
	const readmeLimit, manualLimit = 120, 3000
	pages, err := filepath.Glob("*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("found no pages: %v", err)
	}
	readme := strings.Count(read(t, filepath.Join(root, "README.md")), "\n")
	if readme > readmeLimit {
		t.Errorf("the README has %d lines, and may have %d; move details to a page in docs", readme, readmeLimit)
	}
	manual := readme
	for _, page := range pages {
		manual += strings.Count(read(t, page), "\n")
	}
	if manual > manualLimit {
		t.Errorf("the manual has %d lines, and may have %d; move what only a developer needs beside its code", manual, manualLimit)
	}
}
