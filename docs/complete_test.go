package docs

import (
	"encoding/json"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var citedPage = regexp.MustCompile(`\bdocs/[a-z-]+\.md(?:#[a-z0-9-]+)?`)

func TestEveryPageThatTheCodeCitesExists(t *testing.T) {
	for _, path := range filesEndingIn(t, ".go", ".ts", ".sol", ".yml", ".html", "Makefile") {
		for _, cited := range citedPage.FindAllString(read(t, path), -1) {
			file, anchor, hasAnchor := strings.Cut(cited, "#")
			page := filepath.Join(root, file)
			if !exists(page) || hasAnchor && !slices.Contains(anchors(t, page), anchor) {
				t.Errorf("%s cites %s, which does not exist", path, cited)
			}
		}
	}
}

func TestTheAPIsPageNamesEveryMethod(t *testing.T) {
	var openRPC struct{ Methods []struct{ Name string } }
	err := json.Unmarshal([]byte(read(t, filepath.Join(root, "internal/gateway/openrpc.json"))), &openRPC)
	if err != nil || len(openRPC.Methods) == 0 {
		t.Fatalf("found no methods: %v", err)
	}
	page := read(t, "api.md")
	for _, method := range openRPC.Methods {
		if !strings.Contains(page, "`"+method.Name+"`") {
			t.Errorf("api.md does not name %s", method.Name)
		}
	}
}
