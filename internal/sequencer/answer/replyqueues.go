package answer

import (
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/cores"
)

// maxQueuedReplies bounds the unsent replies of one gateway, which has at most some dozens of frames in flight.
// Replies beyond the bound are dropped, and the gateway sends their requests again.
const maxQueuedReplies = 256

// replyQueues lets all replies be prepared at once, and sends each gateway's in order. A gateway has a queue only while it
// has unsent replies, so a removed gateway leaves nothing behind.
type replyQueues struct {
	mu     sync.Mutex
	queues map[string]replyQueue
}

type replyQueue struct {
	length   int
	lastSent chan struct{} // is closed once the last reply has been sent
}

// add runs prepare on a goroutine of its own. That goroutine then calls the result, once the gateway's earlier replies
// have been sent. So it usually takes a reply from the event loop to the socket with no other hand-over. add never waits.
func (q *replyQueues) add(gateway string, prepare func() (send func())) {
	q.mu.Lock()
	defer q.mu.Unlock()
	ahead, sent := q.queues[gateway], make(chan struct{})
	if ahead.length >= maxQueuedReplies {
		return
	}
	if q.queues == nil {
		q.queues = map[string]replyQueue{}
	}
	q.queues[gateway] = replyQueue{ahead.length + 1, sent}
	go func() {
		send := prepare()
		if ahead.length > 0 {
			<-ahead.lastSent
		}
		send()
		close(sent)
		q.remove(gateway)
	}()
	cores.ShareWoken() // The event loop has more to do on this thread.
}

func (q *replyQueues) remove(gateway string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if queue := q.queues[gateway]; queue.length > 1 {
		q.queues[gateway] = replyQueue{queue.length - 1, queue.lastSent}
	} else {
		delete(q.queues, gateway)
	}
}
