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
// The Ping after each message shows whether it has arrived. See journal/the-leaders-link.md.

const (
	// courierPause is for how long a courier gets no legs for a node, after the node has lacked some that it had.
	courierPause = 500 * time.Millisecond
	// hurryLasts is for how long the leader sends a chain's legs itself, after a client has awaited one.
	hurryLasts = time.Second
	// maxErrands bounds the messages that wait for a courier's book. It is two rounds for as many nodes as a network can have.
	maxErrands = 1024
)

// A route says which way a leader's legs take to one node.
type route struct {
	courier     string               // "" while the leader sends the legs itself
	directUntil time.Time            // no courier is chosen before then
	pausedUntil map[string]time.Time // by courier
}

// patience returns how long a node may owe a Pong before the leader sends the legs itself. The node has then been silent for
// a heartbeat interval more, and the leader's legs and the Pong still come before the chain counts as unhealthy (G14).
func (ls *Streams) patience(n *nodeStream) time.Duration {
	return min(ls.tuning.SilenceLimit, ls.tuning.LagLimit)/2 - n.node.LeastRoundTrip()
}

// chooseCourier returns the follower that should forward a node's next legs, or "". The chains are spread over the followers.
func (ls *Streams) chooseCourier(now time.Time, chain int, n *nodeStream) string {
	if !ls.leading || n.stream.behind || now.Before(n.directUntil) || ls.book.Genesis().Chains[chain].IsEVM() {
		return ""
	}
	if max(n.node.LastRoundTrip(), n.node.Unanswered(now)) >= ls.patience(n) {
		return ""
	}
	couriers := slices.DeleteFunc(n.node.Couriers(now, ls.tuning.SilenceLimit), func(name string) bool {
		return now.Before(n.pausedUntil[name])
	})
	if len(couriers) == 0 {
		return ""
	}
	return couriers[chain%len(couriers)]
}

// reroute makes a node's legs go through a courier, or directly if that is "". The legs on the old way may be lost or be
// overtaken, so the new way starts with all that the node has not confirmed.
func (n *nodeStream) reroute(courier string) {
	if courier == n.courier {
		return
	}
	n.courier = courier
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

// pauseCourier keeps the node's present courier, if it has one, from being chosen for a while.
func (ls *Streams) pauseCourier(now time.Time, n *nodeStream) {
	if n.courier == "" {
		return
	}
	if n.pausedUntil == nil {
		n.pausedUntil = map[string]time.Time{}
	}
	n.pausedUntil[n.courier] = now.Add(courierPause)
	ls.takenBack++
}

// TakeBackOverdue sends the legs that couriers have not brought in time. Call it in each tick.
func (ls *Streams) TakeBackOverdue(now time.Time) {
	for chain, n := range ls.nodes {
		if n.courier != "" && n.node.Unanswered(now) >= ls.patience(n) {
			ls.pauseCourier(now, n)
			ls.sendDirectly(chain, n)
		}
	}
}

// HandleDisconnect sends the legs that a follower may have died with.
func (ls *Streams) HandleDisconnect(now time.Time, peer string) {
	for chain, n := range ls.nodes {
		if n.courier == peer {
			ls.pauseCourier(now, n)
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
		}
		return true
	})
}
