package ethrpc

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// maxSending bounds the transactions of one chain that wait for an answer: over a second of the whole load.
const maxSending = 1 << 16

// A turn is one transaction's place among those of its sender. First requests go out at once and in order; any
// later request waits until the turns before have ended. A turn that needs none ends without waiting, so that a
// sender's new transactions are not held up by a stranger who resends its old ones.
type turn struct {
	before     *turn
	ended      chan struct{}
	askedAgain bool // this one did, or one that lay before it
}

// await waits for all turns before, and reports whether any asked again.
func (t *turn) await() bool {
	for t.before != nil {
		<-t.before.ended
		t.skip()
	}
	return t.askedAgain
}

// skip forgets the turn before, which has ended.
func (t *turn) skip() { t.before, t.askedAgain = t.before.before, t.askedAgain || t.before.askedAgain }

func (t *turn) over() bool {
	select {
	case <-t.ended:
		return true
	default:
		return false
	}
}

type turns struct {
	mu    sync.Mutex
	last  map[common.Address]*turn // that has not ended
	count int
}

// take returns a new turn, unless there are too many.
func (t *turns) take(sender common.Address) *turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count == maxSending {
		return nil
	}
	t.last[sender] = &turn{before: t.last[sender], ended: make(chan struct{})}
	t.count++
	return t.last[sender]
}

func (t *turns) end(sender common.Address, mine *turn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for mine.before != nil && mine.before.over() {
		mine.skip()
	}
	if t.last[sender] == mine {
		if t.last[sender] = mine.before; mine.before == nil {
			delete(t.last, sender)
		}
	}
	t.count--
	close(mine.ended)
}
