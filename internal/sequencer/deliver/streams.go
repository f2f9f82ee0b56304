package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// LegsMessageBytes is the approximate limit on one message of legs. A chain that is behind gets one message in each
	// call of Tick, so this size also sets the rate at which the chain catches up.
	LegsMessageBytes = 512 << 10
	// smallBacklogBytes is the largest backlog of unsent legs that is sent without waiting for a tick, so that the legs
	// leave before the receipts.
	smallBacklogBytes = 256 << 10
	// maxNewLegMessages bounds what one Flush sends a chain. The bound covers all that the log can have had in flight.
	maxNewLegMessages = 2 * load.MaxWindowBytes / LegsMessageBytes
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

// A nodeStream is a node of a chain, and the stream to it.
type nodeStream struct {
	node   *chains.Node
	place  int // 0 for the chain's own node, and 1 for its standby
	stream legStream
}

// received returns how far the node has told this replica that it holds legs.
func (n *nodeStream) received(now time.Time) protocol.Cursor {
	return slices.MaxFunc([]protocol.Cursor{n.stream.acked, n.node.Holds(now)}, protocol.Cursor.Compare)
}

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	Term() uint64
	CaughtUp() bool
	Timing() raftlog.Timing
}

// Streams sends the book's legs to their chains.
type Streams struct {
	replica  Replica
	book     *book.View
	sendLegs func(node string, legs *protocol.Legs)
	tag      func(promise.Sequence, protocol.Basis) []byte // makes protocol.Legs.VoucherTag

	byChain [][]*nodeStream
	byName  map[string]*nodeStream
	leading bool
	duty    duty
}

// NewStreams returns streams that have no nodes yet. sendLegs must drop legs rather than wait for a chain.
func NewStreams(
	replica Replica, book *book.View, sendLegs func(node string, legs *protocol.Legs),
	tag func(promise.Sequence, protocol.Basis) []byte,
) *Streams {
	return &Streams{replica: replica, book: book, sendLegs: sendLegs, tag: tag}
}

// SetNodes must be given chains.Monitor.Nodes whenever those change. The streams of the nodes that stay go on.
func (ls *Streams) SetNodes(nodes []*chains.Node) {
	known := ls.byName
	ls.byChain, ls.byName = nil, map[string]*nodeStream{}
	for _, node := range nodes {
		chain := node.Chain()
		for len(ls.byChain) <= chain {
			ls.byChain = append(ls.byChain, nil)
		}
		n := &nodeStream{node: node, place: len(ls.byChain[chain])}
		if before := known[node.Name()]; before != nil {
			n.stream = before.stream
		}
		ls.byChain[chain], ls.byName[node.Name()] = append(ls.byChain[chain], n), n
	}
}

// nodes yields each node of each chain, with the chain's index.
func (ls *Streams) nodes(yield func(int, *nodeStream) bool) {
	for chain := range ls.byChain {
		for _, n := range ls.byChain[chain] {
			if !yield(chain, n) {
				return
			}
		}
	}
}

// StartLeading makes a new leader send each node the legs that the node has not acknowledged. Waiting for the node
// to pull would let the first receipts leave before their legs.
func (ls *Streams) StartLeading(now time.Time) {
	ls.leading = true
	for chain, n := range ls.nodes {
		if n.stream.streaming || n.stream.deliverer != "" {
			continue
		}
		n.stream = legStream{streaming: true, streamed: n.node.LacksFrom(now)}
		ls.streamLegs(chain, n, maxNewLegMessages)
	}
}

// StopLeading ends the streams of a leader.
func (ls *Streams) StopLeading() {
	ls.leading = false
	for _, n := range ls.nodes {
		n.stream.streaming, n.stream.deliverer = false, ""
	}
}

// HandleAck notes how far a node has acknowledged legs. It ignores an acknowledgement of legs that a former deliverer
// has sent late.
func (ls *Streams) HandleAck(node *chains.Node, m *protocol.LegsAck) {
	if s := &ls.byName[node.Name()].stream; m.Cursor.Compare(s.acked) > 0 {
		s.acked = m.Cursor
	}
}

// HandlePull restarts a node's stream at the cursor that the node asks for, or stops a follower's stream.
func (ls *Streams) HandlePull(node *chains.Node, m *protocol.PullLegs) {
	n := ls.byName[node.Name()]
	if m.Stop {
		n.stream.streaming = (ls.leading && n.stream.deliverer == "") || n.stream.isDuty
		return
	}
	// No legs are sent here. The stream is marked as behind, and the next Tick sends one message. So a faulty chain
	// cannot get legs at a higher rate by sending many pulls.
	n.stream = legStream{streaming: true, streamed: m.From, behind: true, isDuty: n.stream.isDuty}
}

// StreamNewLegs sends the legs that have just been decided to each node that is not behind. If receipts are about to
// leave, a node with a small backlog gets all its legs too.
func (ls *Streams) StreamNewLegs(withNewLegs admission.ChainSet, receiptsWait bool) {
	for chain := range withNewLegs.All {
		for _, n := range ls.byChain[chain] {
			if !n.stream.behind || (receiptsWait && ls.hasSmallBacklog(chain, n)) {
				ls.streamLegs(chain, n, maxNewLegMessages)
			}
		}
	}
}

// hasSmallBacklog reports whether a node's unsent legs are so few that they can still leave before the receipts.
func (ls *Streams) hasSmallBacklog(chain int, n *nodeStream) bool {
	_, bytes := ls.book.Backlog(chain, n.stream.streamed)
	return bytes <= smallBacklogBytes
}

// StreamBacklogs sends one message of legs to each node whose stream has any left.
func (ls *Streams) StreamBacklogs() {
	for chain, n := range ls.nodes {
		if n.stream.streaming {
			ls.streamLegs(chain, n, 1)
		}
	}
}

// streamLegs sends a node up to maxMessages messages of legs, and notes whether any legs are left.
func (ls *Streams) streamLegs(chain int, n *nodeStream, maxMessages int) {
	c := &n.stream
	mayStream := c.streaming && ls.replica.CaughtUp() && !ls.book.HasDiverged()
	if !mayStream || ls.book.CommitCursor(chain).Compare(c.streamed) <= 0 {
		c.behind = false
		return
	}
	for range maxMessages {
		legs := ls.book.Legs(chain, c.streamed, LegsMessageBytes)
		if legs == nil {
			c.behind = false
			return
		}
		// The book has dropped the legs of final blocks. A node whose twin has posted those may lack them.
		if afterFinal := (protocol.Cursor{Block: ls.book.Final(chain) + 1}); legs.After.Compare(afterFinal) < 0 {
			legs.After = afterFinal
		}
		legs.Basis = ls.book.Basis()
		legs.VoucherTag = ls.tag(legs.Sequence, legs.Basis)
		legs.Leading = ls.leading || c.isDuty
		if c.isDuty && !ls.leading {
			legs.Leader = ls.duty.leader
		}
		c.streamed = legs.End()
		ls.sendLegs(n.node.Name(), legs)
	}
	c.behind = ls.book.CommitCursor(chain).Compare(c.streamed) > 0
}
