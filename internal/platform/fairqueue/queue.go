package fairqueue

import (
	"container/heap"
	"container/list"
	"context"
	"sync"
	"time"
)

// A Flow says whom some work is for. A Queue divides its time equally among clients, and each client's time equally
// among its connections. So a client that opens more connections only divides its own share.
type Flow struct {
	Client     uint64 // an address, an API key or a node
	Connection uint64
}

// idleGroups is how many groups a parent remembers beyond twice those that are active.
const idleGroups = 16

// A Queue is a semaphore that hands out its permits by start-time fair queuing: the next goes to the flow that has
// held permits for the least time. A flow that asks for little therefore goes before all that ask for much.
type Queue struct {
	mu   sync.Mutex
	free int
	root group
	// Until reservedUntil, no permit goes to a slow client. See Permit.reserve.
	reservedUntil time.Time
}

// A group is a connection, a client with all its connections, or the root with all clients.
type group struct {
	parent   *group
	children map[uint64]*group

	// used is the time for which the group has held permits. It is never less than the parent's clock when the
	// group begins to wait, so nobody can save up.
	used time.Duration
	// clock is the time that each child would have had by now, if the active ones had shared equally.
	clock time.Duration
	// slowUntil is the time until which a client counts as slow.
	slowUntil time.Time

	waiting, holding int       // how many of its calls wait for a permit, and how many hold one
	activeChildren   int       // the children with either kind of call
	backlog          backlog   // the children with waiting calls
	index            int       // its place in the parent's backlog
	waiters          list.List // of chan struct{}, in order of arrival; only a connection has any
}

// A Permit is a place among those that a Queue lets in at once.
type Permit struct {
	queue *Queue
	group *group
	since time.Time
}

// NewQueue returns a queue with that many permits.
func NewQueue(permits int) *Queue { return &Queue{free: permits} }

// Do runs work with a permit, unless ctx ends first. The task of ctx, if there is one, names the flow, and has no
// turn while it waits.
func (q *Queue) Do(ctx context.Context, work func() error) error {
	var permit *Permit
	var err error
	Wait(ctx, func() { permit, err = q.join(flowOf(ctx)).await(ctx) })
	if err != nil {
		return err
	}
	defer permit.release()
	return work()
}

// A ticket is a place in a Queue.
type ticket struct {
	queue   *Queue
	leaf    *group
	waiter  *list.Element
	granted chan struct{}
}

func (q *Queue) join(flow Flow) ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := ticket{queue: q, leaf: q.root.child(flow.Client).child(flow.Connection), granted: make(chan struct{})}
	t.waiter = t.leaf.waiters.PushBack(t.granted)
	t.leaf.count(1, 0)
	q.grant()
	return t
}

func (t ticket) await(ctx context.Context) (*Permit, error) {
	select {
	case <-t.granted:
	case <-ctx.Done():
		if t.withdraw() {
			return nil, ctx.Err()
		}
	}
	return &Permit{queue: t.queue, group: t.leaf, since: time.Now()}, nil
}

// withdraw takes the ticket out of the queue, and reports false if it has been granted a permit meanwhile.
func (t ticket) withdraw() bool {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	select {
	case <-t.granted:
		return false
	default:
	}
	t.leaf.waiters.Remove(t.waiter)
	t.leaf.count(-1, 0)
	t.queue.grant()
	return true
}

// grant hands free permits to the waiters that are next. It needs mu.
func (q *Queue) grant() {
	for q.free > 0 && len(q.root.backlog) > 0 {
		now := time.Now()
		if now.Before(q.reservedUntil) && now.Before(q.root.backlog[0].slowUntil) {
			return
		}
		next := &q.root
		for len(next.backlog) > 0 {
			next.clock = max(next.clock, next.backlog[0].used)
			next = next.backlog[0]
		}
		q.free--
		next.count(-1, 1)
		close(next.waiters.Remove(next.waiters.Front()).(chan struct{}))
	}
}

// reserve marks the permit's client as slow, and keeps all permits from slow clients for a moment. A call takes
// several turns, and is in no queue between them. Without this, it would wait for a slow turn before each.
func (p *Permit) reserve() {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	p.group.parent.slowUntil = now.Add(slowFor)
	q.reservedUntil = now.Add(reservation)
	time.AfterFunc(reservation, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.grant()
	})
}

func (p *Permit) release() { p.releaseAfter(time.Since(p.since)) }

// releaseAfter gives the permit back, and charges its flow for that much time.
func (p *Permit) releaseAfter(cost time.Duration) {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for g := p.group; g.parent != nil; g = g.parent {
		g.used += cost
		g.parent.clock += cost / time.Duration(g.parent.activeChildren)
		if g.waiting > 0 {
			heap.Fix(&g.parent.backlog, g.index)
		}
	}
	p.group.count(0, -1)
	q.free++
	q.grant()
}

func (g *group) active() bool { return g.waiting+g.holding > 0 }

// child finds or makes a child. Idle children are kept for a while, so that a flow's debt outlasts the gap between
// two of its calls.
func (g *group) child(key uint64) *group {
	if known := g.children[key]; known != nil {
		return known
	}
	if g.children == nil || len(g.children) >= 2*g.activeChildren+idleGroups {
		kept := map[uint64]*group{}
		for key, child := range g.children {
			if child.active() {
				kept[key] = child
			}
		}
		g.children = kept
	}
	g.children[key] = &group{parent: g}
	return g.children[key]
}

// count changes the numbers of waiting and holding calls, in g and in the groups above it.
func (g *group) count(waiting, holding int) {
	for ; g.parent != nil; g = g.parent {
		parent, wasWaiting := g.parent, g.waiting > 0
		if g.active() {
			parent.activeChildren--
		}
		g.waiting += waiting
		g.holding += holding
		if g.active() {
			parent.activeChildren++
		}
		switch isWaiting := g.waiting > 0; {
		case isWaiting && !wasWaiting:
			g.used = max(g.used, parent.clock)
			heap.Push(&parent.backlog, g)
		case wasWaiting && !isWaiting:
			heap.Remove(&parent.backlog, g.index)
		}
	}
}

// A backlog is a heap of groups, with the one that has used the least time first.
type backlog []*group

func (b backlog) Len() int           { return len(b) }
func (b backlog) Less(i, j int) bool { return b[i].used < b[j].used }

func (b backlog) Swap(i, j int) {
	b[i], b[j] = b[j], b[i]
	b[i].index, b[j].index = i, j
}

func (b *backlog) Push(item any) {
	g := item.(*group)
	g.index = len(*b)
	*b = append(*b, g)
}

func (b *backlog) Pop() any {
	last := len(*b) - 1
	g := (*b)[last]
	(*b)[last] = nil
	*b = (*b)[:last]
	return g
}
