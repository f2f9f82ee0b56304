package admission

import (
	"errors"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G54.
func TestAScanReadsEachStoredRunOnce(t *testing.T) {
	// Each batch has two promises. Two runs hold those from 1 to 200, memory those up to 204, and 205 is yet to come.
	var a Archive
	records := [][]byte{{batchesRecord}, {batchesRecord}}
	for first := promise.Sequence(1); first < 205; first += 2 {
		batch := &Batch{First: first, starts: make([]uint32, 2), statements: []byte{byte(first)}}
		if first < 201 {
			records[first/100] = appendBatch(records[first/100], batch)
		}
		if first > 196 {
			a.recent = append(a.recent, batch)
		}
	}
	reads := 0
	a.stored = []storedRun{{record: 0, next: 101}, {record: 1, next: 201}}
	a.read = func(number uint64, _ []byte) ([]byte, error) {
		reads++
		return records[number], nil
	}
	for _, c := range []struct {
		from, end, first, next promise.Sequence
		reads                  int
		err                    error
	}{{1, 205, 1, 205, 2, nil}, {4, 50, 3, 51, 1, nil}, {100, 102, 99, 103, 2, nil}, {202, 300, 201, 205, 0, ErrForgotten}, {0, 9, 0, 0, 1, ErrForgotten}} {
		reads = 0
		got := c.first
		err := a.Scan(c.from, func(first, next promise.Sequence, statements []byte) bool {
			if first != got || !slices.Equal(statements, []byte{byte(first)}) {
				t.Errorf("in place of batch %d comes batch %d, with %v", got, first, statements)
			}
			got = next
			return next < c.end
		})
		if got != c.next || reads != c.reads || !errors.Is(err, c.err) {
			t.Errorf("the scan %+v ends at %d, after %d reads, with %v", c, got, reads, err)
		}
	}
}
