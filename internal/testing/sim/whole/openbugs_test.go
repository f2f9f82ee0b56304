package whole

import "strings"

// An openBug is a file in journal/bugs. A seed whose first violation shows it is counted, and does not fail.
type openBug struct {
	name    string
	rule    rule
	symptom string
}

var openBugs = []openBug{}

// openBugOf returns the name of the open bug that a violation shows, or "".
func openBugOf(v violation) string {
	for _, bug := range openBugs {
		if v.Rule == bug.rule && strings.Contains(v.Text, bug.symptom) {
			return bug.name
		}
	}
	return ""
}
