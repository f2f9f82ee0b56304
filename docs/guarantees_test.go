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

const guaranteesPage = "docs/guarantees.md"

var (
	// guarantee matches a guarantee's number and its text.
	guarantee = regexp.MustCompile(`(?m)^- \*\*G(\d+)\.(.*\n(?:  .*\n)*)`)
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
	checkGenerated(t, guaranteesPage, "\n"+list.String()+"\n")
}

func TestEveryGuaranteeIsCheckedAndEveryMarkHasAGuarantee(t *testing.T) {
	tests := testsByGuarantee(t)
	for _, match := range guarantee.FindAllStringSubmatch(read(t, filepath.Join(root, guaranteesPage)), -1) {
		g, _ := strconv.Atoi(match[1]) // They are digits.
		if len(tests[g]) == 0 && !strings.Contains(match[2], "- Checked by: ") {
			t.Errorf("no test is marked with G%d, and it names nothing else that checks it", g)
		}
		delete(tests, g)
	}
	for g, names := range tests {
		t.Errorf("%v are marked with G%d, which does not exist", names, g)
	}
}
