package settlement

import (
	"maps"
	"sync"
)

// maxEarlyBlocks covers the blocks that a power cut can take from every member's record. A record is synced at each of
// its checkpoints, and so lacks at most 30 blocks and the writer's queue.
const maxEarlyBlocks = 64

// earlyBlocks holds the newest blocks that the log has given before the record could take them. A peer nearly always
// supplies those. But after a power cut they may be only in the logs, which are replayed just once.
type earlyBlocks struct {
	mu       sync.Mutex
	byNumber map[uint64]*PendingBlock
}

// keep adds a block, and forgets those that are maxEarlyBlocks before it.
func (e *earlyBlocks) keep(block *PendingBlock) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byNumber == nil {
		e.byNumber = map[uint64]*PendingBlock{}
	}
	e.byNumber[block.Number] = block
	maps.DeleteFunc(e.byNumber, func(number uint64, _ *PendingBlock) bool { return number+maxEarlyBlocks <= block.Number })
}

// take returns the block with that number, or nil, and forgets all blocks up to it.
func (e *earlyBlocks) take(next uint64) *PendingBlock {
	e.mu.Lock()
	defer e.mu.Unlock()
	block := e.byNumber[next]
	maps.DeleteFunc(e.byNumber, func(number uint64, _ *PendingBlock) bool { return number <= next })
	return block
}
