package sequencer

import "github.com/keelhaul/keelhaul/internal/core/protocol"

const (
	// legsMessageBytes is the approximate limit on one message of legs. A chain that is behind gets one message in each
	// call of Tick, so this size also sets the rate at which the chain catches up.
	legsMessageBytes = 512 << 10
	// smallBacklogBytes is the largest backlog of unsent legs that is sent without waiting for a tick, so that the legs
	// leave before the receipts.
	smallBacklogBytes = 256 << 10
	// maxNewLegMessages bounds what one Flush sends a chain. The bound covers all that the log can have had in flight.
	maxNewLegMessages = 2 * maxWindowBytes / legsMessageBytes
)

// A legStream is the state of one replica's stream of legs to one node of a chain. The leader streams unless it has
// left that to a follower (deliverers.go). Any other follower streams only while the node pulls from it.
type legStream struct {
	streaming bool
	streamed  protocol.Cursor // the end of the legs that have been sent
	behind    bool            // the stream has a backlog, which is sent at the rate of one message in each tick

	acked     protocol.Cursor // the furthest that the node has acknowledged since it last pulled
	deliverer string          // the follower to which this leader has left the stream, or ""
	isDuty    bool            // the leader has left the stream to this follower
}

// legStreams sends the book's legs to their chains.
type legStreams struct {
	*environment
	keeper *bookkeeper
	chains *chainMonitor

	leading bool
	duty    duty
}

// nodes yields each node of each chain, with the chain's index.
func (ls *legStreams) nodes(yield func(int, *nodeLink) bool) {
	for chain := range ls.chains.links {
		for _, n := range ls.chains.links[chain].nodes {
			if !yield(chain, n) {
				return
			}
		}
	}
}

// startLeading makes a new leader send each node the legs that the node has not acknowledged. Waiting for the node
// to pull would let the first receipts leave before their legs.
func (ls *legStreams) startLeading() {
	ls.leading = true
	for chain, n := range ls.nodes {
		if n.stream.streaming || n.stream.deliverer != "" {
			continue
		}
		link := &ls.chains.links[chain]
		status := n.ownStatus(ls.now)
		if len(link.nodes) == 1 || !status.Known { // Otherwise a peer's report may be of the other node.
			status = link.bestStatus(ls.now)
		}
		n.stream = legStream{streaming: true, streamed: acknowledged(&status)}
		ls.streamLegs(chain, n, maxNewLegMessages)
	}
}

func (ls *legStreams) stopLeading() {
	ls.leading = false
	for _, n := range ls.nodes {
		n.stream.streaming, n.stream.deliverer = false, ""
	}
}

// handlePull restarts a node's stream at the cursor that the node asks for, or stops a follower's stream.
func (ls *legStreams) handlePull(n *nodeLink, m *protocol.PullLegs) {
	if m.Stop {
		n.stream.streaming = (ls.leading && n.stream.deliverer == "") || n.stream.isDuty
		return
	}
	// No legs are sent here. The stream is marked as behind, and the next Tick sends one message. So a faulty chain
	// cannot get legs at a higher rate by sending many pulls.
	n.stream = legStream{streaming: true, streamed: m.From, behind: true, isDuty: n.stream.isDuty}
}

// streamNewLegs sends the legs that have just been decided to each node that is not behind. If receipts are about to
// leave, a node with a small backlog gets all its legs too.
func (ls *legStreams) streamNewLegs(receiptsWait bool) {
	for chain := range ls.keeper.book.TakeChainsWithNewLegs().All {
		for _, n := range ls.chains.links[chain].nodes {
			if !n.stream.behind || (receiptsWait && ls.hasSmallBacklog(chain, n)) {
				ls.streamLegs(chain, n, maxNewLegMessages)
			}
		}
	}
}

// hasSmallBacklog reports whether a node's unsent legs are so few that they can still leave before the receipts.
func (ls *legStreams) hasSmallBacklog(chain int, n *nodeLink) bool {
	_, bytes := ls.keeper.book.Backlog(chain, n.stream.streamed)
	return bytes <= smallBacklogBytes
}

// streamBacklogs sends one message of legs to each node whose stream has any left.
func (ls *legStreams) streamBacklogs() {
	for chain, n := range ls.nodes {
		if n.stream.streaming {
			ls.streamLegs(chain, n, 1)
		}
	}
}

// streamLegs sends a node up to maxMessages messages of legs, and notes whether any legs are left.
func (ls *legStreams) streamLegs(chain int, n *nodeLink, maxMessages int) {
	c := &n.stream
	mayStream := c.streaming && ls.Replica.CaughtUp() && !ls.keeper.hasDiverged()
	if !mayStream || ls.keeper.book.CommitCursor(chain).Compare(c.streamed) <= 0 {
		c.behind = false
		return
	}
	for range maxMessages {
		legs := ls.keeper.book.Legs(chain, c.streamed, legsMessageBytes)
		if legs == nil {
			c.behind = false
			return
		}
		// The book has dropped the legs of final blocks. A node whose twin has posted those may lack them.
		if afterFinal := (protocol.Cursor{Block: ls.keeper.book.Final(chain) + 1}); legs.After.Compare(afterFinal) < 0 {
			legs.After = afterFinal
		}
		legs.Basis = ls.keeper.basis
		legs.VoucherTag = ls.voucherKey.tag(legs.Sequence, legs.Basis)
		legs.Leading = ls.leading || c.isDuty
		if c.isDuty && !ls.leading {
			legs.Leader = ls.duty.leader
		}
		c.streamed = legs.End()
		ls.host.SendLegs(n.name, legs)
	}
	c.behind = ls.keeper.book.CommitCursor(chain).Compare(c.streamed) > 0
}
