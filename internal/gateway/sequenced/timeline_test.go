package sequenced

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/promise"
)

func TestAPositionInThePastIsNeverTooLate(t *testing.T) {
	var line timeline
	now := time.Now()
	line.NoteNext(now.Add(-9*time.Second), 5)
	line.NoteNext(now.Add(-3*time.Second), 1000)
	line.NoteNext(now, 1007)
	for ageMs, want := range map[uint64]promise.Sequence{0: 1007, 1: 1000, 3000: 1000, 3001: 5, 9001: 0} {
		if got, err := line.positionAt(now, ageMs); got != want || (err == nil) != (want > 0) {
			t.Errorf("%d ms ago gives %d, %v", ageMs, got, err)
		}
	}
}
