package wallet

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// maxSending bounds the transactions of one chain that wait for an answer: over a second of the whole load.
const maxSending = 1 << 16

// A turn is one transaction's place among those of its sender. First requests go out at once and in order; any
// later request waits until the turn before has ended.
type turn struct {
	ended      chan struct{}
	askedAgain bool
}

type turns struct {
	mu    sync.Mutex
	last  map[common.Address]*turn
	count int
}

// take returns the sender's last turn, if it has not ended, and a new one, unless there are too many.
func (t *turns) take(sender common.Address) (before, mine *turn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.count == maxSending {
		return nil, nil
	}
	before, mine = t.last[sender], &turn{ended: make(chan struct{})}
	t.last[sender] = mine
	t.count++
	return before, mine
}

func (t *turns) end(sender common.Address, mine *turn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last[sender] == mine {
		delete(t.last, sender)
	}
	t.count--
	close(mine.ended)
}
