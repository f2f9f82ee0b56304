package gateway

import "time"

// lightRequests is how many requests of one client may wait for recovery before its further ones count as heavy.
const lightRequests = 16

// lightLoad is how many units of one client may be unanswered, while the leader is behind, before its further requests
// count as heavy. A steady flood may never have many requests waiting for recovery.
const lightLoad = 128

// waitingLanes holds the requests that wait for recovery. Those of light clients leave first, so that the backlog of a
// flood's first second neither delays them nor makes them overdue. Each client's requests keep their order.
type waitingLanes struct {
	light, heavy []*pendingRequest
	// counts has an entry for each client that has requests waiting.
	counts map[any]laneCounts
	// holdsHeavy keeps the heavy lane's requests from leaving, unless they are overdue.
	holdsHeavy bool
}

// laneCounts counts one client's requests in each lane.
type laneCounts struct{ light, heavy int }

func (w *waitingLanes) length() int { return len(w.light) + len(w.heavy) }

// hasWork reports whether takeOverdue or takeNext would return a request.
func (w *waitingLanes) hasWork(now time.Time) bool {
	if len(w.light) > 0 {
		return true
	}
	return len(w.heavy) > 0 && (!w.holdsHeavy || w.heavy[0].isOverdue(now))
}

// add puts a request behind all others of its client.
func (w *waitingLanes) add(p *pendingRequest) {
	if w.counts == nil {
		w.counts = map[any]laneCounts{}
	}
	counts := w.counts[p.client]
	burdensLeader := w.holdsHeavy && p.clientLoad > lightLoad
	if counts.heavy == 0 && counts.light < lightRequests && !burdensLeader {
		counts.light++
		w.light = append(w.light, p)
	} else {
		counts.heavy++
		w.heavy = append(w.heavy, p)
	}
	w.counts[p.client] = counts
}

// takeOverdue removes the overdue requests at the front of each lane.
func (w *waitingLanes) takeOverdue(now time.Time) []*pendingRequest {
	countOverdue := func(lane []*pendingRequest) (count int) {
		for count < len(lane) && lane[count].isOverdue(now) {
			count++
		}
		return count
	}
	return w.remove(countOverdue(w.light), countOverdue(w.heavy))
}

// takeNext removes the next requests, up to that many. The Forwarder expires requests in the order in which it gets
// them. So a request that overtakes older ones takes over their time limits, or it would keep them from expiring.
func (w *waitingLanes) takeNext(most int) []*pendingRequest {
	light := min(len(w.light), most)
	for _, p := range w.light[:light] {
		if len(w.heavy) > 0 && w.heavy[0].arrived.Before(p.arrived) {
			p.arrived = w.heavy[0].arrived
		}
	}
	if w.holdsHeavy {
		return w.remove(light, 0)
	}
	return w.remove(light, min(len(w.heavy), most-light))
}

// remove removes that many requests from the front of each lane, and returns them with the light ones first.
func (w *waitingLanes) remove(light, heavy int) []*pendingRequest {
	removed := append(w.light[:light:light], w.heavy[:heavy]...)
	for i, p := range removed {
		counts := w.counts[p.client]
		if i < light {
			counts.light--
		} else {
			counts.heavy--
		}
		if counts == (laneCounts{}) {
			delete(w.counts, p.client)
		} else {
			w.counts[p.client] = counts
		}
	}
	w.light, w.heavy = withoutFirst(w.light, light), withoutFirst(w.heavy, heavy)
	return removed
}

// withoutFirst drops the first requests of a lane. An empty lane lets go of its array, and of the requests in it.
func withoutFirst(lane []*pendingRequest, count int) []*pendingRequest {
	if count == len(lane) {
		return nil
	}
	return lane[count:]
}
