package recovery

import (
	"strings"
	"testing"
)

func TestASuccessorsPlanNamesTheVerdictsThatItLeavesBehind(t *testing.T) {
	for last, says := range map[uint64]string{10: "or verdict will be lost", height: "the verdicts before settlement block 6"} {
		w := newWorld(t, members...)
		w.putFerrow(int(last))
		w.putRecord(last, members...)
		w.putAnchorsAt(last, members...)
		if text := w.plan(Choices{Successor: true}).String(); !strings.Contains(text, says) {
			t.Errorf("want %q in:\n%s", says, text)
		}
	}
}
