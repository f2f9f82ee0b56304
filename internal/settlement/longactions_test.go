package settlement

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/record"
)

func TestOnlyAFewLongActionsAreQueuedAndShortOnesPassThem(t *testing.T) {
	var q actionQueue
	long := make([]byte, record.MaxSplitBytes)
	for i := range uint64(100) {
		q.add(i/2, long)
	}
	q.add(0, []byte{1})
	if q.length != maxLongActions+1 || len(q.lines) != maxLongActions {
		t.Errorf("%d actions of %d clients are queued", q.length, len(q.lines))
	}
}
