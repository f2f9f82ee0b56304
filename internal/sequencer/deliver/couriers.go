package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Legs are a third of what a leader would send, and every follower has them. So the leader gives a follower, the stream's
// courier, each message without its transactions, and the courier adds those and forwards it. The stream stays the leader's:
// the chain answers the leader, and a courier remembers nothing.
//
// The leader sends the legs itself for an EVM chain, while a client awaits their delivery, and when no courier is quick enough.
// See journal/the-leaders-link.md.

const (
	// courierPause is for how long a courier gets no legs for a node, after it has failed to bring some.
	courierPause = 100 * time.Millisecond
	// courierMemory is for how long the other couriers are then preferred to it.
	courierMemory = 2 * time.Second
	// hurryLasts is for how long the leader sends a chain's legs itself, after a client has awaited one.
	hurryLasts = time.Second
	// promptFor is for how long a node must have answered promptly, before a late Pong is blamed on its courier.
	promptFor = time.Second
	// lateTick is the time between two ticks that shows that the leader was held up, so that answers may wait unread.
	lateTick = 15 * time.Millisecond
	// maxErrands bounds the messages that wait for a courier's book. It is two rounds for as many nodes as a network can have.
	maxErrands = 1024
)

// couriers is the state of Streams that concerns all couriers.
type couriers struct {
	routedAt  time.Time // when chooseRoute last ran, which it does before each errand
	tickedAt  time.Time // when TakeBackOverdue last ran
	wasHeldUp bool      // that call did nothing, since it came late
	takenBack uint64

	errands []errand // those that this replica has got as a courier, oldest first
}

// A route says which way a leader's legs take to one node.
type route struct {
	courier     string               // "" while the leader sends the legs itself
	unforwarded []sentErrand         // those that the courier has yet to answer, oldest first
	directUntil time.Time            // no courier is chosen before then
	slowAt      time.Time            // when the node was last seen to answer slowly
	failedAt    map[string]time.Time // by courier
}

// A sentErrand says when a courier was given the legs up to a cursor.
type sentErrand struct {
	end protocol.Cursor
	at  time.Time
}

// patience returns how long the leader waits for an answer before it sends the legs itself. The node has then been silent for a
// heartbeat interval more, and the leader's legs and the Pong still come before the chain counts as unhealthy (G14). But
// while the leader's own messages queue, its legs would be no quicker, and would lengthen the queue.
func (ls *Streams) patience(n *nodeStream) time.Duration {
	return min(ls.tuning.SilenceLimit/2+2*ls.replica.Timing().Queueing, ls.tuning.LagLimit/2) - n.node.LeastRoundTrip()
}

// chooseRoute chooses the way of a node's next legs. It keeps the present one while any are unconfirmed, since those would have
// to be sent again. Only a leader whose own queue delays them does not wait for that, which it could do for ever.
func (ls *Streams) chooseRoute(now time.Time, chain int, n *nodeStream) {
	ls.routedAt = now
	unanswered := n.node.Unanswered(now)
	isQueued := n.courier == "" && unanswered < min(2*ls.replica.Timing().Queueing, ls.patience(n)*3/4)
	if ls.leading && (unanswered == 0 || isQueued) {
		n.reroute(ls.chooseCourier(now, chain, n))
	}
}

// chooseCourier returns the follower that should forward a node's legs, or "". The chains are spread over the followers.
func (ls *Streams) chooseCourier(now time.Time, chain int, n *nodeStream) string {
	links := ls.replica.Timing()
	isFar := 2*(links.RoundTrip-links.Queueing) >= ls.patience(n)
	if isFar || now.Before(n.directUntil) || ls.book.Genesis().Chains[chain].IsEVM() {
		return ""
	}
	candidates := n.node.Couriers(now, n.node.LastRoundTrip()+ls.tuning.SilenceLimit)
	best, bestRest := "", courierPause
	for turn := range candidates {
		name := candidates[(chain+turn)%len(candidates)]
		if rest := min(now.Sub(n.failedAt[name]), courierMemory); rest > bestRest {
			best, bestRest = name, rest
		}
	}
	return best
}

// reroute makes a node's legs go through a courier, or directly if that is "". The legs on the old way may be lost or be
// overtaken, so the new way starts with all that the node has not confirmed.
func (n *nodeStream) reroute(courier string) {
	if courier == n.courier {
		return
	}
	n.courier, n.unforwarded = courier, nil
	if confirmed := n.node.Confirmed(); confirmed.Compare(n.stream.streamed) < 0 {
		n.stream.streamed = confirmed
	}
}

// sendDirectly sends a node all that its courier may have failed to bring.
func (ls *Streams) sendDirectly(chain int, n *nodeStream) {
	if n.courier != "" {
		n.reroute("")
		ls.streamLegs(chain, n, maxNewLegMessages)
	}
}

// blameCourier keeps the node's present courier, if it has one, from being chosen for a while.
func (ls *Streams) blameCourier(now time.Time, n *nodeStream) {
	if n.courier == "" {
		return
	}
	if n.failedAt == nil {
		n.failedAt = map[string]time.Time{}
	}
	n.failedAt[n.courier] = now
	ls.takenBack++
}

// TakeBackOverdue sends the legs that couriers have not brought in time. Call it in each tick.
func (ls *Streams) TakeBackOverdue(now time.Time) {
	ls.wasHeldUp = now.Sub(ls.tickedAt) > lateTick && !ls.wasHeldUp
	ls.tickedAt = now
	for chain, n := range ls.nodes {
		if n.node.LastRoundTrip() >= ls.patience(n)/2 {
			n.slowAt = now
		}
		if n.courier != "" && !ls.wasHeldUp && ls.isOverdue(now, n) {
			ls.blameCourier(now, n)
			ls.sendDirectly(chain, n)
		}
	}
}

// isOverdue reports whether a node's courier has not sent legs in time, or they do not seem to arrive. A node that is slow by
// itself is given longer, since the same legs again would only add to its work.
func (ls *Streams) isOverdue(now time.Time, n *nodeStream) bool {
	patience := ls.patience(n)
	if len(n.unforwarded) > 0 && now.Sub(n.unforwarded[0].at) >= patience {
		return true
	}
	if now.Sub(n.slowAt) < promptFor {
		patience = ls.tuning.LagLimit / 2
	}
	return n.node.Unanswered(now) >= patience
}

// HandleForwarded takes a courier's answer.
func (ls *Streams) HandleForwarded(courier string, m *protocol.ForwardedLegs) {
	if n := ls.byName[m.Node]; n != nil && n.courier == courier {
		n.unforwarded = slices.DeleteFunc(n.unforwarded, func(e sentErrand) bool { return e.end.Compare(m.End) <= 0 })
	}
}

// HandleDisconnect sends the legs that a follower may have died with.
func (ls *Streams) HandleDisconnect(now time.Time, peer string) {
	for chain, n := range ls.nodes {
		if n.courier == peer {
			ls.blameCourier(now, n)
			ls.sendDirectly(chain, n)
		}
	}
}

// TakenBack returns how often this replica has had to take a stream back from a courier.
func (ls *Streams) TakenBack() uint64 { return ls.takenBack }

// send sends a node legs, by the way that has been chosen.
func (ls *Streams) send(n *nodeStream, legs *protocol.Legs) {
	if n.courier == "" {
		ls.host.SendLegs(n.node.Name(), legs)
		return
	}
	errand := &protocol.ForwardLegs{Node: n.node.Name(), Legs: *legs, Count: uint32(len(legs.Txs))}
	errand.Legs.Txs = nil
	if !ls.book.IsPartlyDecided() {
		errand.Decided = ls.book.DecidedMessage()
	}
	n.unforwarded = append(n.unforwarded, sentErrand{legs.End(), ls.routedAt})
	ls.host.SendErrand(n.courier, errand, legs.Txs)
}

// An errand is a message of legs that waits for this courier's book.
type errand struct {
	*protocol.ForwardLegs
	leader string
}

// HandleErrand keeps the leader's message for RunErrands.
func (ls *Streams) HandleErrand(leader string, m *protocol.ForwardLegs) {
	if len(ls.errands) < maxErrands {
		ls.errands = append(ls.errands, errand{m, leader})
	}
}

// RunErrands forwards the legs that the book has by now. It drops those of any but the present leader, who sends them again.
func (ls *Streams) RunErrands(leader string) {
	ls.errands = slices.DeleteFunc(ls.errands, func(e errand) (isDone bool) {
		n := ls.byName[e.Node]
		if e.leader != leader || n == nil || !ls.mayStream() {
			return true
		}
		if ls.book.NextSequence() <= e.Legs.Sequence {
			return false
		}
		own := ls.book.Legs(n.node.Chain(), protocol.Cursor{Block: e.Legs.Block, Next: e.Legs.First}, LegsMessageBytes)
		if own != nil && own.Block == e.Legs.Block && len(own.Txs) >= int(e.Count) {
			legs := e.Legs
			legs.Txs, legs.Leader = own.Txs[:e.Count], leader
			ls.host.SendLegs(e.Node, &legs)
			ls.host.Send(leader, &protocol.ForwardedLegs{Node: e.Node, End: legs.End()})
		}
		return true
	})
}
