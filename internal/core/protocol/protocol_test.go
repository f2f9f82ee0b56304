package protocol

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
)

var record = flag.Bool("record", false, "add the new messages and fields to "+numbersFile)

const (
	// numbersFile has a line for each tag and field number that has ever been used: the numbers, the names and the type.
	numbersFile = "testdata/numbers.txt"
	// removedMark ends the line of a message or field that is no longer sent.
	removedMark = " removed"
)

// numbersOf returns the lines of numbersFile that describe these messages.
func numbersOf(routes []Route) (lines []string) {
	for _, route := range routes {
		message := reflect.TypeOf(route.Message)
		lines = append(lines, fmt.Sprintf("%d %s message", route.Tag, message.Name()))
		for _, f := range protobuf.Fields(message) {
			lines = append(lines, fmt.Sprintf("%d.%s %s.%s %s", route.Tag, f.Numbers, message.Name(), f.Name, f.Type))
		}
	}
	return lines
}

// compare returns the current lines whose numbers are new, and the changes that an earlier release could not follow.
func compare(recorded, current []string) (added, problems []string) {
	byNumbers := map[string]string{}
	for _, line := range recorded {
		byNumbers[strings.Fields(line)[0]] = line
		if !strings.HasSuffix(line, removedMark) && !slices.Contains(current, line) {
			problems = append(problems, fmt.Sprintf("%q is gone", line))
		}
	}
	for _, line := range current {
		if before, isUsed := byNumbers[strings.Fields(line)[0]]; !isUsed {
			added = append(added, line)
		} else if before != line {
			problems = append(problems, fmt.Sprintf("%q has the numbers of %q", line, before))
		}
	}
	return added, problems
}

func TestNoTagOrFieldNumberChanges(t *testing.T) {
	text, err := os.ReadFile(numbersFile)
	if err != nil {
		t.Fatal(err)
	}
	recorded := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	added, problems := compare(recorded, numbersOf(Routes))
	switch {
	case len(problems) > 0:
		t.Errorf("%s\nIf a name alone has changed, change it in %s too. If no release since OldestVersion needs a field, "+
			"end its line with %q. Otherwise keep it, and use a new number.", strings.Join(problems, "\n"), numbersFile, removedMark)
	case *record:
		if err := os.WriteFile(numbersFile, []byte(strings.Join(append(recorded, added...), "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	case len(added) > 0:
		t.Errorf("run go test ./internal/core/protocol -record, to reserve these numbers:\n%s", strings.Join(added, "\n"))
	}
}

func TestEveryIncompatibleChangeIsNoticed(t *testing.T) {
	recorded := []string{"1 M message", "1.1 M.A uint64", "1.2 M.B uint64", "1.3 M.C bool" + removedMark}
	for name, current := range map[string][]string{
		"another tag":      {"2 M message", "2.1 M.A uint64", "2.2 M.B uint64"},
		"swapped numbers":  {"1 M message", "1.2 M.A uint64", "1.1 M.B uint64"},
		"another type":     {"1 M message", "1.1 M.A uint32", "1.2 M.B uint64"},
		"a missing field":  {"1 M message", "1.1 M.A uint64"},
		"a removed number": {"1 M message", "1.1 M.A uint64", "1.2 M.B uint64", "1.3 M.C bool"},
	} {
		if _, problems := compare(recorded, current); len(problems) == 0 {
			t.Errorf("%s passes", name)
		}
	}
}
