package sequencer

import "sync"

const (
	// maxQueuedReplies bounds the waiting replies of one gateway, which has at most some dozens of frames in flight.
	// Replies beyond the bound are dropped, and the gateway sends their requests again.
	maxQueuedReplies = 256
	// maxQueuedParts is the bound if the later parts of replies are counted too. When a slow chain catches up, it
	// releases a part of every frame of the last Tuning.LagLimit at once.
	maxQueuedParts = 8192
)

// replyQueues answers each gateway's replies in order, and those of different gateways concurrently. A gateway has a
// queue and a goroutine only while its replies are being answered, so a removed gateway leaves nothing behind.
type replyQueues struct {
	answer func(*Reply) // signs a reply and sends the answer

	mu sync.Mutex
	// waiting has a queue, which may be empty, for each gateway whose goroutine runs.
	waiting map[string][]*Reply
}

// add queues a reply, and starts the gateway's goroutine if none runs. add never waits for an answer.
func (q *replyQueues) add(reply *Reply) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, running := q.waiting[reply.Gateway]
	switch {
	case !running:
		if q.waiting == nil {
			q.waiting = map[string][]*Reply{}
		}
		q.waiting[reply.Gateway] = nil
		go q.run(reply)
	case hasRoom(waiting, reply):
		q.waiting[reply.Gateway] = append(waiting, reply)
	}
}

// isIdle reports whether none of a gateway's replies is waiting or being answered.
func (q *replyQueues) isIdle(gateway string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	_, running := q.waiting[gateway]
	return !running
}

// hasRoom reports whether a queue may take another reply.
func hasRoom(waiting []*Reply, reply *Reply) bool {
	if len(waiting) >= maxQueuedParts {
		return false
	}
	if reply.isFollowUp || len(waiting) < maxQueuedReplies {
		return true
	}
	frames := 0
	for _, earlier := range waiting {
		if !earlier.isFollowUp {
			frames++
		}
	}
	return frames < maxQueuedReplies
}

// run answers a reply, and then the gateway's other replies until the queue is empty.
func (q *replyQueues) run(reply *Reply) {
	for more := true; more; {
		q.answer(reply)
		reply, more = q.next(reply.Gateway)
	}
}

// next takes a gateway's oldest reply. If there is none, next forgets the gateway.
func (q *replyQueues) next(gateway string) (reply *Reply, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting := q.waiting[gateway]
	if len(waiting) == 0 {
		delete(q.waiting, gateway)
		return nil, false
	}
	reply = waiting[0]
	waiting[0] = nil
	q.waiting[gateway] = waiting[1:]
	return reply, true
}
