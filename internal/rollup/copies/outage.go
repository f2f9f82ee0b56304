package copies

import (
	"context"
	"sync"
	"time"
)

// outageSilence is the time of three questions to settlement. A node that asks none for so long has been cut off.
const outageSilence = 300 * time.Millisecond

// An outageWatch ends a feed that stays silent when its node is heard again after an outage. TCP doubles its wait after
// each lost packet, so the old connection would be silent for up to as long again, and no block would become final. A
// timeout cannot do this job, because it would also cut off a chain that is only busy. A sudden rise in latency looks
// like an outage, and may be too much for a handshake. So the feed ends only once another connection has been made.
type outageWatch struct {
	mu      sync.Mutex
	node    string    // the feeder
	replace func()    // ends the feed if its node can be dialled
	heardAt time.Time // when the feeder last sent a message, or an item of the feed; zero before the first item
}

// watch returns the context for a new feed from a node.
func (w *outageWatch) watch(ctx context.Context, node string, canDial func(context.Context) bool) (context.Context, context.CancelFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.node, w.heardAt = node, time.Time{}
	ctx, endFeed := context.WithCancel(ctx)
	w.replace = func() {
		if canDial(ctx) {
			endFeed()
		}
	}
	return ctx, endFeed
}

// noteItem notes that the feed has brought something.
func (w *outageWatch) noteItem(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heardAt = now
}

// noteMessage notes that a message has come from one of the chain's nodes.
func (w *outageWatch) noteMessage(now time.Time, node string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if node != w.node || w.heardAt.IsZero() {
		return
	}
	if now.Sub(w.heardAt) > outageSilence {
		go w.replace()
	}
	w.heardAt = now
}
