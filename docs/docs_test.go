// Package docs holds no code. Its tests check that the documents refer only to things that exist.
package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// root is the repository's root, seen from this package.
const root = ".."

var (
	fencedCode   = regexp.MustCompile("(?ms)^```.*?^```")
	linkTarget   = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
	citedTest    = regexp.MustCompile(`\b(?:Test|Fuzz)[A-Z]\w*`)
	declaredTest = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	citedPath    = regexp.MustCompile("(?:`|\\./)((?:internal|cmd|e2e|workloads|contracts|promise)/[\\w./-]*\\w)")
)

func TestEveryLinkResolves(t *testing.T) {
	for _, document := range documents(t) {
		for _, target := range submatches(linkTarget, prose(t, document)) {
			if strings.Contains(target, "://") {
				continue
			}
			file, anchor, hasAnchor := strings.Cut(target, "#")
			path := document
			if file != "" {
				path = filepath.Join(filepath.Dir(document), file)
			}
			if !exists(path) {
				t.Errorf("%s links to %s, which does not exist", document, target)
				continue
			}
			if hasAnchor && !slices.Contains(anchors(t, path), anchor) {
				t.Errorf("%s links to %s, but that file has no such heading", document, target)
			}
		}
	}
}

func TestEveryCitedTestExists(t *testing.T) {
	declared := inTestFiles(t, declaredTest)
	for _, document := range documents(t) {
		for _, name := range citedTest.FindAllString(read(t, document), -1) {
			if !slices.Contains(declared, name) {
				t.Errorf("%s cites %s, which no test file declares", document, name)
			}
		}
	}
}

func TestEveryCitedPathExists(t *testing.T) {
	for _, document := range documents(t) {
		for _, path := range submatches(citedPath, read(t, document)) {
			if !exists(filepath.Join(root, path)) {
				t.Errorf("%s cites %s, which does not exist", document, path)
			}
		}
	}
}

// documents returns the paths of all Markdown files but the journal's, which speak of the past.
func documents(t *testing.T) []string {
	t.Helper()
	return slices.DeleteFunc(filesEndingIn(t, ".md"), func(path string) bool {
		return strings.HasPrefix(path, filepath.Join(root, "journal"))
	})
}

// filesEndingIn returns the paths of the repository's files whose names have one of these ends.
func filesEndingIn(t *testing.T, ends ...string) []string {
	t.Helper()
	var paths []string
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "node_modules", "run", "bin"}, entry.Name()) {
			return filepath.SkipDir
		}
		if slices.ContainsFunc(ends, func(end string) bool { return strings.HasSuffix(path, end) }) {
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no files that end in %v: %v", ends, err)
	}
	return paths
}

// anchors returns the anchors that GitHub gives to the headings of a Markdown file.
func anchors(t *testing.T, path string) []string {
	t.Helper()
	var all []string
	for _, title := range submatches(heading, prose(t, path)) {
		words := notInAnchors.ReplaceAllString(strings.ToLower(title), "")
		all = append(all, strings.ReplaceAll(words, " ", "-"))
	}
	return all
}

// inTestFiles returns the first group of each match of pattern in the repository's tests.
func inTestFiles(t *testing.T, pattern *regexp.Regexp) []string {
	t.Helper()
	var groups []string
	for _, path := range filesEndingIn(t, "_test.go", ".test.ts") {
		groups = append(groups, submatches(pattern, read(t, path))...)
	}
	return groups
}

// submatches returns the first group of each match of pattern in text.
func submatches(pattern *regexp.Regexp, text string) []string {
	var groups []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

// prose returns a Markdown file without its fenced code, which can look like links and headings.
func prose(t *testing.T, path string) string {
	t.Helper()
	return fencedCode.ReplaceAllString(read(t, path), "")
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
