package answer

import (
	"sync"
	"time"
)

// maxQueuedReplies bounds the waiting replies of one gateway, which has at most some dozens of frames in flight.
// Replies beyond the bound are dropped, and the gateway sends their requests again.
const maxQueuedReplies = 256

// A queuedReply is a reply, and when it was queued.
type queuedReply struct {
	*Draft
	releasedAt time.Time
}

// replyQueues answers each gateway's replies in order, and those of different gateways concurrently. A gateway has a
// queue and a goroutine only while its replies are being answered, so a removed gateway leaves nothing behind.
type replyQueues struct {
	answer func(queuedReply) // signs a reply and sends the answer

	mu sync.Mutex
	// waiting has a queue, which may be empty, for each gateway whose goroutine runs.
	waiting map[string][]queuedReply
}

// add queues a reply, and starts the gateway's goroutine if none runs. add never waits for an answer.
func (q *replyQueues) add(reply queuedReply) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, running := q.waiting[reply.Draft.Gateway]
	switch {
	case !running:
		if q.waiting == nil {
			q.waiting = map[string][]queuedReply{}
		}
		q.waiting[reply.Draft.Gateway] = nil
		go q.run(reply)
	case len(waiting) < maxQueuedReplies:
		q.waiting[reply.Draft.Gateway] = append(waiting, reply)
	}
}

// isIdle reports whether none of a gateway's replies is waiting or being answered.
func (q *replyQueues) isIdle(gateway string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	_, running := q.waiting[gateway]
	return !running
}

// run answers a reply, and then the gateway's other replies until the queue is empty.
func (q *replyQueues) run(reply queuedReply) {
	for more := true; more; {
		q.answer(reply)
		reply, more = q.next(reply.Draft.Gateway)
	}
}

// next takes a gateway's oldest reply. If there is none, next forgets the gateway.
func (q *replyQueues) next(gateway string) (reply queuedReply, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting := q.waiting[gateway]
	if len(waiting) == 0 {
		delete(q.waiting, gateway)
		return queuedReply{}, false
	}
	reply = waiting[0]
	waiting[0] = queuedReply{}
	q.waiting[gateway] = waiting[1:]
	return reply, true
}
