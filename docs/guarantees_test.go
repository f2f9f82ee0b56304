package docs

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	guaranteesPage = "docs/guarantees.md"
	checksPage     = "e2e/README.md"
)

var (
	guarantee = regexp.MustCompile(`(?m)^- \*\*G(\d+)\.`)
	// judgedRow matches the first cell of a row in the table of judges.
	judgedRow = regexp.MustCompile(`(?m)^\| (G\d[^|]*)\|`)
	// markedTest matches a mark such as "// Guarantees: G1, G4.", and the line after it.
	markedTest = regexp.MustCompile(`(?m)^(// Guarantees(?: under load)?:.*\n.*)`)
	number     = regexp.MustCompile(`G(\d+)`)
)

// testsByGuarantee returns the marked tests of each guarantee, as the page cites them.
func testsByGuarantee(t *testing.T) map[int][]string {
	tests := map[int][]string{}
	for _, text := range inTestFiles(t, markedTest) {
		mark, next, _ := strings.Cut(text, "\n")
		names := submatches(declaredTest, next)
		if len(names) == 0 {
			t.Errorf("the mark %q must stand right above a test, and not above %q", mark, next)
			continue
		}
		cited := "`" + names[0] + "`"
		if strings.Contains(mark, "under load") {
			cited += "†"
		}
		for _, digits := range submatches(number, mark) {
			g, _ := strconv.Atoi(digits) // They are digits.
			tests[g] = append(tests[g], cited)
		}
	}
	return tests
}

func TestGeneratedTestsOfTheGuaranteesAreCurrent(t *testing.T) {
	tests := testsByGuarantee(t)
	var list strings.Builder
	for _, g := range slices.Sorted(maps.Keys(tests)) {
		slices.Sort(tests[g])
		fmt.Fprintf(&list, "- G%d: %s.\n", g, strings.Join(slices.Compact(tests[g]), ", "))
	}
	checkGenerated(t, checksPage, "\n"+list.String()+"\n")
}

func TestEveryGuaranteeIsCheckedAndEveryMarkHasAGuarantee(t *testing.T) {
	tests := testsByGuarantee(t)
	for _, cell := range submatches(judgedRow, read(t, filepath.Join(root, checksPage))) {
		for _, digits := range submatches(number, cell) {
			g, _ := strconv.Atoi(digits) // They are digits.
			tests[g] = append(tests[g], "a row of "+checksPage)
		}
	}
	for _, digits := range submatches(guarantee, read(t, filepath.Join(root, guaranteesPage))) {
		g, _ := strconv.Atoi(digits) // They are digits.
		if len(tests[g]) == 0 {
			t.Errorf("no test is marked with G%d, and %s names no judge of it", g, checksPage)
		}
		delete(tests, g)
	}
	for g, names := range tests {
		t.Errorf("%v are marked with G%d, which does not exist", names, g)
	}
}
