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
	q.add(q.lines[0].client, []byte{1}) // A lot has decided which clients are queued.
	if q.length != maxLongActions+1 || len(q.lines) != maxLongActions {
		t.Errorf("%d actions of %d clients are queued", q.length, len(q.lines))
	}
}

// The flood comes before each copy of the report, and goes on after it. A report's window allows for 150 copies.
func TestAFewAddressesCannotKeepALongReportOut(t *testing.T) {
	var q actionQueue
	long, report := make([]byte, record.MaxActionBytes+1), make([]byte, record.MaxSplitBytes)
	flood := func() {
		for i := range uint64(10 * maxLongActions) {
			q.add(1+i%maxLongActions, long)
		}
	}
	for range 30 {
		flood()
		q.add(0, report)
		flood()
		taken := q.take(record.MaxActions)
		if len(taken) != maxLongActions {
			t.Fatalf("%d actions were queued", len(taken))
		}
		for _, action := range taken {
			if len(action) == len(report) {
				return
			}
		}
	}
	t.Error("each copy of the report is dropped")
}
