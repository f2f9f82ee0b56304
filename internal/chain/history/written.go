package history

import (
	"maps"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// writtenLegs remembers how many legs were written to each block that is not final. Damage can take such a block from
// the block store without a trace, and a repair brings it back only once it is final. Any goroutine may use it.
type writtenLegs struct {
	mu     sync.Mutex
	counts map[promise.BlockNumber]promise.Position
}

// Note notes where the legs of some blocks now end.
func (w *writtenLegs) Note(ends ...protocol.Cursor) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.counts == nil {
		w.counts = map[promise.BlockNumber]promise.Position{}
	}
	for _, end := range ends {
		w.counts[end.Block] = end.Next
	}
}

// forgetThrough forgets the blocks up to last, and returns the counts of the others.
func (w *writtenLegs) forgetThrough(last promise.BlockNumber) map[promise.BlockNumber]promise.Position {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.counts, func(number promise.BlockNumber, _ promise.Position) bool { return number <= last })
	return maps.Clone(w.counts)
}
