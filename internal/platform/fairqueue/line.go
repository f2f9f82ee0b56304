package fairqueue

import (
	"slices"
	"time"
)

// A Job is something that waits in a Line.
type Job interface {
	// Cost returns what serving the job is charged to its flow. It is positive, and must not change while the job waits.
	Cost() time.Duration
}

// A Line holds jobs whose cost is known in advance, and gives them out in the order in which a Queue would give them
// permits. The jobs of one flow keep their order. The zero value is an empty Line. It is not safe for concurrent use.
type Line[J Job] struct {
	root   group
	length int
}

// Len returns how many jobs wait.
func (l *Line[J]) Len() int { return l.length }

// Push adds a job behind the others of its flow.
func (l *Line[J]) Push(flow Flow, job J) {
	leaf := l.root.leaf(flow)
	leaf.waiters.PushBack(job)
	leaf.addCalls(1, 0)
	leaf.addWaitingCost(job.Cost())
	l.length++
}

// Pop removes the next job, and charges its flow for it. The Line must not be empty.
func (l *Line[J]) Pop() J { return l.serve(l.root.nextLeaf()) }

// First returns the first job of a flow, if it has one.
func (l *Line[J]) First(flow Flow) (job J, waits bool) {
	if !l.Has(flow) {
		return job, false
	}
	return l.root.leaf(flow).waiters.Front().Value.(J), true
}

// PopFlow is Pop for a flow whose turn it need not be. A job of the flow must wait.
func (l *Line[J]) PopFlow(flow Flow) J { return l.serve(l.root.leaf(flow)) }

func (l *Line[J]) serve(leaf *group) J {
	leaf.charge(leaf.waiters.Front().Value.(J).Cost())
	return l.removeFirst(leaf)
}

// DropWhile removes jobs from the front of every flow for as long as they match, and charges nobody for them.
func (l *Line[J]) DropWhile(matches func(J) bool) (dropped []J) {
	for _, client := range slices.Clone(l.root.waitingChildren) {
		for _, leaf := range slices.Clone(client.waitingChildren) {
			for leaf.waiting > 0 && matches(leaf.waiters.Front().Value.(J)) {
				dropped = append(dropped, l.removeFirst(leaf))
			}
		}
	}
	return dropped
}

func (l *Line[J]) removeFirst(leaf *group) J {
	job := leaf.waiters.Remove(leaf.waiters.Front()).(J)
	leaf.addCalls(-1, 0)
	leaf.addWaitingCost(-job.Cost())
	l.length--
	return job
}

// Has reports whether a job of the flow waits.
func (l *Line[J]) Has(flow Flow) bool { return l.waitingCostOf(flow) > 0 }

// HasClient reports whether a job of any of a client's flows waits.
func (l *Line[J]) HasClient(client uint64) bool {
	return l.root.children[client] != nil && l.root.children[client].waiting > 0
}

// ExceedsShare reports whether a flow has used up its share, if the given fraction of all that waits were divided equally
// among the waiting clients, and each client's part among its waiting connections. That must hold for its client, and
// with a further job of that cost, for its connection.
func (l *Line[J]) ExceedsShare(fraction float64, flow Flow, cost time.Duration) bool {
	if !l.HasClient(flow.Client) {
		return false
	}
	client := l.root.children[flow.Client]
	share := time.Duration(fraction*float64(l.root.waitingCost)) / time.Duration(len(l.root.waitingChildren))
	return client.waitingCost >= share && l.waitingCostOf(flow)+cost > share/time.Duration(len(client.waitingChildren))
}

func (l *Line[J]) waitingCostOf(flow Flow) time.Duration {
	if client := l.root.children[flow.Client]; client != nil && client.children[flow.Connection] != nil {
		return client.children[flow.Connection].waitingCost
	}
	return 0
}

func (g *group) addWaitingCost(cost time.Duration) {
	for ; g != nil; g = g.parent {
		g.waitingCost += cost
	}
}
