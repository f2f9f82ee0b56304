package refusal

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the generated lists of reasons")

const generatedNote = "// Code generated from internal/core/refusal/table.go. DO NOT EDIT.\n\n"

// generatedLists has, for each file, a pattern that matches its generated part, and how to write that part.
var generatedLists = []struct {
	path, pattern         string
	head, separator, tail string
	row                   func(Reason) string
}{
	{
		path: "client/reasons.go", pattern: `(?s)^.*`, tail: ")\n",
		head: generatedNote + "package client\n\n// These are the reasons for which a node refuses a call.\nconst (\n",
		row: func(r Reason) string {
			return fmt.Sprintf("%s\t%s Reason = %q\n", comment("\t", r), goName(r), r.String())
		},
	},
	{
		path: "sdk/src/reasons.ts", pattern: `(?s)^.*`,
		head: generatedNote + "/** The reasons for which a node refuses a call. */\nexport type NodeReason =\n",
		row:  func(r Reason) string { return fmt.Sprintf("%s  | '%s'\n", comment("  ", r), r.String()) },
	},
	{
		path: "internal/gateway/openrpc.json", pattern: `(?s)\n    "errors": \{\n.*?\n    \}`,
		head: "\n    \"errors\": {\n", separator: ",\n", tail: "\n    }",
		row: func(r Reason) string {
			return fmt.Sprintf("      %q: {\n        \"code\": %d,\n        \"message\": %q,\n"+
				"        \"data\": {\"reason\": %[1]q}\n      }", r.String(), r.Code(), r.Error())
		},
	},
	{
		path: "docs/api.md", pattern: "\\| code \\| `data.reason`.*\n(\\|.*\n)*",
		head: "| code | `data.reason` | meaning |\n| --- | --- | --- |\n",
		row: func(r Reason) string {
			return fmt.Sprintf("| %d | `%s` | %s |\n", r.Code(), r.String(), reasons[r].meaning)
		},
	},
}

func goName(r Reason) string {
	name := "Err"
	for word := range strings.SplitSeq(r.String(), "_") {
		name += strings.ToUpper(word[:1]) + word[1:]
	}
	return name
}

// comment returns a reason's meaning as comment lines, without Markdown.
func comment(indent string, r Reason) (lines string) {
	text := regexp.MustCompile("\\]\\(.*?\\)|[[`*]").ReplaceAllString(reasons[r].meaning, "")
	for _, line := range regexp.MustCompile(`.{1,112}( |$)`).FindAllString(text, -1) {
		lines += indent + "// " + strings.TrimSpace(line) + "\n"
	}
	return lines
}

func TestTheGeneratedListsAreCurrent(t *testing.T) {
	var all []Reason
	for r := None + 1; r < Count; r++ {
		if row := reasons[r]; row.name == "" || row.kind == 0 || row.advice == "" || row.meaning == "" {
			t.Fatalf("reason %d has no whole row in table.go", uint8(r))
		}
		all = append(all, r)
	}
	slices.SortStableFunc(all, func(a, b Reason) int { return cmp.Compare(a.Kind(), b.Kind()) })
	for _, list := range generatedLists {
		path := filepath.Join("../../..", list.path)
		text, err := os.ReadFile(path)
		span := regexp.MustCompile(list.pattern).FindIndex(text)
		if err != nil || span == nil {
			t.Fatalf("%s has no list of reasons: %v", list.path, err)
		}
		var rows []string
		for _, r := range all {
			rows = append(rows, list.row(r))
		}
		want := list.head + strings.Join(rows, list.separator) + list.tail
		if string(text[span[0]:span[1]]) == want {
			continue
		}
		if !*rewrite {
			t.Errorf("the reasons in %s are out of date; run go generate ./internal/core/refusal", list.path)
		} else if err := os.WriteFile(path, slices.Concat(text[:span[0]], []byte(want), text[span[1]:]), 0o644); err != nil {
			t.Error(err)
		}
	}
}
