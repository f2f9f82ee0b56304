package sequencer

import "sync"

// A gateway has at most some dozens of frames in flight. Replies beyond the bound are dropped, and asked for again.
const replyQueue = 256

// replyQueues answers each gateway's replies in order, and those of different gateways side by side. A gateway has a
// queue and a goroutine only while its replies are being answered, so one that has gone leaves nothing behind.
type replyQueues struct {
	answer func(decided)

	mu      sync.Mutex
	waiting map[string][]decided // has an entry, which may be empty, for each gateway whose goroutine runs
}

// add never waits for an answer.
func (q *replyQueues) add(reply decided) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, running := q.waiting[reply.Gateway]
	switch {
	case !running:
		if q.waiting == nil {
			q.waiting = map[string][]decided{}
		}
		q.waiting[reply.Gateway] = nil
		go q.run(reply)
	case len(waiting) < replyQueue:
		q.waiting[reply.Gateway] = append(waiting, reply)
	}
}

func (q *replyQueues) run(reply decided) {
	for more := true; more; reply, more = q.next(reply.Gateway) {
		q.answer(reply)
	}
}

// next takes a gateway's oldest reply. If there is none, it forgets the gateway.
func (q *replyQueues) next(gateway string) (reply decided, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting := q.waiting[gateway]
	if len(waiting) == 0 {
		delete(q.waiting, gateway)
		return decided{}, false
	}
	reply = waiting[0]
	waiting[0] = decided{}
	q.waiting[gateway] = waiting[1:]
	return reply, true
}
