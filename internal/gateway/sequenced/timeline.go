package sequenced

import (
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// A timeline has a mark for each markInterval in which a leader was heard, and so covers at least two minutes.
const markInterval, maxMarks = 250 * time.Millisecond, 512

// A timeline remembers how far the promises had come, for a subscription that was slow to arrive.
type timeline struct {
	mu    sync.Mutex
	marks []mark
}

type mark struct {
	at   time.Time
	next promise.Sequence
}

// NoteNext takes the next sequence number from a leader's heartbeat.
func (t *timeline) NoteNext(now time.Time, next promise.Sequence) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := len(t.marks); next > 0 && (n == 0 || now.Sub(t.marks[n-1].at) >= markInterval) {
		t.marks = append(t.marks[max(0, n+1-maxMarks):], mark{now, next})
	}
}

// positionAt returns a position from which a stream has every request of the last ageMs.
func (t *timeline) positionAt(now time.Time, ageMs uint64) (promise.Sequence, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range slices.Backward(t.marks) {
		if uint64(max(0, now.Sub(m.at).Milliseconds())) >= ageMs {
			return m.next, nil
		}
	}
	return 0, refusal.Pruned.Saying("this gateway does not know how far the promises had come then; give from instead")
}
