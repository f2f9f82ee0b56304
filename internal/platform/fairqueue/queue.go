package fairqueue

import (
	"container/heap"
	"container/list"
	"context"
	"sync"
	"time"
)

// A Flow identifies the client and connection that some work is for. A Queue divides its time equally among clients,
// and each client's time equally among its connections. So a client that opens more connections only divides its own
// share.
type Flow struct {
	// Client identifies an IP address, an API key or a node.
	Client     uint64
	Connection uint64
}

// idleGroups is how many children a group may remember, in addition to twice the number of its active children.
const idleGroups = 16

// A Queue is a semaphore that hands out its permits by start-time fair queuing: the next permit goes to the flow that
// has held permits for the least time. A flow that asks for little therefore goes before all flows that ask for much.
type Queue struct {
	mu sync.Mutex
	// free counts the permits that nobody holds.
	free int
	root group
	// reservedUntil is the time until which no permit goes to a slow client. See Permit.markSlow.
	reservedUntil time.Time
}

// A group is a node in the tree of flows: a connection, a client with all its connections, or the root with all
// clients.
type group struct {
	parent   *group
	children map[uint64]*group

	// used is the time for which the group has held permits. It is raised to the parent's clock when the group begins
	// to wait, so an idle group cannot save up credit.
	used time.Duration
	// clock is the virtual time: what each child would have used by now, if the active children had shared equally.
	clock time.Duration
	// slowUntil is the time until which a client counts as slow.
	slowUntil time.Time

	waiting int // the group's calls that wait for a permit
	holding int // the group's calls that hold a permit
	// activeChildren counts the children that have a waiting or a holding call.
	activeChildren int
	// waitingChildren holds the children that have waiting calls.
	waitingChildren waitingHeap
	// index is the group's position in its parent's waitingChildren.
	index int
	// waiters holds the waiting calls in order of arrival: a chan struct{} for each in a Queue, and a Job in a Line. Only
	// a connection has waiters.
	waiters list.List
	// waitingCost is the cost of the group's jobs in a Line.
	waitingCost time.Duration
}

// A Permit is one unit of a Queue's capacity, which a flow has held since the given time.
type Permit struct {
	queue *Queue
	group *group
	since time.Time
}

// NewQueue returns a queue with that many permits.
func NewQueue(permits int) *Queue { return &Queue{free: permits} }

// Do runs work with a permit, unless ctx ends first. If ctx carries a task, the permit is charged to the task's flow,
// and the task gives up its turn while it waits.
func (q *Queue) Do(ctx context.Context, work func() error) error {
	permit, err := q.Take(ctx)
	if err != nil {
		return err
	}
	defer permit.Release()
	return work()
}

// Take is Do for work that may outlast its caller, which must have the permit released.
func (q *Queue) Take(ctx context.Context) (permit *Permit, err error) {
	Wait(ctx, func() { permit, err = q.join(FlowOf(ctx)).await(ctx) })
	return permit, err
}

// DoInTime is Do for work that must end by the deadline of ctx, and is costly to abandon. It gives up waiting once only a
// third of the time is left. Otherwise a long queue would start all its work just too late, and never finish any.
func (q *Queue) DoInTime(ctx context.Context, work func() error) error {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		waiting, cancel := context.WithDeadline(ctx, deadline.Add(-time.Until(deadline)/3))
		defer cancel()
		ctx = waiting
	}
	return q.Do(ctx, work)
}

// DoFor is Do for a caller that has no task, and names its flow.
func (q *Queue) DoFor(ctx context.Context, flow Flow, work func()) error {
	permit, err := q.join(flow).await(ctx)
	if err == nil {
		defer permit.Release()
		work()
	}
	return err
}

// A waiter is one call's place in a Queue.
type waiter struct {
	queue *Queue
	// leaf is the group of the call's connection.
	leaf *group
	// element is the call's entry in leaf.waiters.
	element *list.Element
	// granted is closed when the call gets a permit.
	granted chan struct{}
}

// join adds a call to the queue without blocking. The caller must then call await.
func (q *Queue) join(flow Flow) waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := waiter{queue: q, leaf: q.root.leaf(flow), granted: make(chan struct{})}
	w.element = w.leaf.waiters.PushBack(w.granted)
	w.leaf.addCalls(1, 0)
	q.grant()
	return w
}

// await returns the permit once it is granted, or an error if ctx ends first.
func (w waiter) await(ctx context.Context) (*Permit, error) {
	select {
	case <-w.granted:
	case <-ctx.Done():
		if w.withdraw() {
			return nil, ctx.Err()
		}
	}
	return &Permit{queue: w.queue, group: w.leaf, since: time.Now()}, nil
}

// withdraw takes the waiter out of the queue. It reports false if the waiter has been granted a permit meanwhile.
func (w waiter) withdraw() bool {
	w.queue.mu.Lock()
	defer w.queue.mu.Unlock()
	select {
	case <-w.granted:
		return false
	default:
	}
	w.leaf.waiters.Remove(w.element)
	w.leaf.addCalls(-1, 0)
	w.queue.grant()
	return true
}

// grant hands free permits to the waiters that are next. The caller holds q.mu.
func (q *Queue) grant() {
	for q.free > 0 && len(q.root.waitingChildren) > 0 {
		now := time.Now()
		if now.Before(q.reservedUntil) && now.Before(q.root.waitingChildren[0].slowUntil) {
			return
		}
		next := q.root.nextLeaf()
		q.free--
		next.addCalls(-1, 1)
		close(next.waiters.Remove(next.waiters.Front()).(chan struct{}))
	}
}

// markSlow marks the permit's client as slow, and withholds all permits from slow clients for a moment. A call takes
// several turns, and is in no queue between them. Without the reservation, the call would wait for a slow turn before
// each of its own.
func (p *Permit) markSlow() {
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

// Release gives the permit back.
func (p *Permit) Release() { p.releaseAfter(time.Since(p.since)) }

// releaseAfter gives the permit back, and charges its flow for that much time.
func (p *Permit) releaseAfter(cost time.Duration) {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	p.group.charge(cost)
	p.group.addCalls(0, -1)
	q.free++
	q.grant()
}

func (g *group) active() bool { return g.waiting+g.holding > 0 }

// leaf returns the group of a flow's connection. g is the root.
func (g *group) leaf(flow Flow) *group { return g.child(flow.Client).child(flow.Connection) }

// nextLeaf returns the connection whose turn it is. It descends from g, always to the waiting child that has used the
// least time.
func (g *group) nextLeaf() *group {
	for len(g.waitingChildren) > 0 {
		g.clock = max(g.clock, g.waitingChildren[0].used)
		g = g.waitingChildren[0]
	}
	return g
}

// charge adds to the time that an active group and its ancestors have used.
func (g *group) charge(cost time.Duration) {
	for ; g.parent != nil; g = g.parent {
		g.used += cost
		g.parent.clock += cost / time.Duration(g.parent.activeChildren)
		if g.waiting > 0 {
			heap.Fix(&g.parent.waitingChildren, g.index)
		}
	}
}

// child returns the child with the given key, and creates it if need be. Idle children are kept for a while, so that a
// flow's used time is remembered between two of its calls.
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

// addCalls adds to the numbers of waiting and holding calls, in g and its ancestors below the root. It keeps each
// parent's activeChildren and waitingChildren up to date.
func (g *group) addCalls(waiting, holding int) {
	for ; g.parent != nil; g = g.parent {
		parent := g.parent
		wasWaiting := g.waiting > 0
		if g.active() {
			parent.activeChildren--
		}
		g.waiting += waiting
		g.holding += holding
		if g.active() {
			parent.activeChildren++
		}
		isWaiting := g.waiting > 0
		switch {
		case isWaiting && !wasWaiting:
			g.used = max(g.used, parent.clock)
			heap.Push(&parent.waitingChildren, g)
		case wasWaiting && !isWaiting:
			heap.Remove(&parent.waitingChildren, g.index)
		}
	}
}

// A waitingHeap is a heap of groups, with the group that has used the least time first.
type waitingHeap []*group

func (b waitingHeap) Len() int           { return len(b) }
func (b waitingHeap) Less(i, j int) bool { return b[i].used < b[j].used }

func (b waitingHeap) Swap(i, j int) {
	b[i], b[j] = b[j], b[i]
	b[i].index, b[j].index = i, j
}

func (b *waitingHeap) Push(item any) {
	g := item.(*group)
	g.index = len(*b)
	*b = append(*b, g)
}

func (b *waitingHeap) Pop() any {
	last := len(*b) - 1
	g := (*b)[last]
	(*b)[last] = nil
	*b = (*b)[:last]
	return g
}
