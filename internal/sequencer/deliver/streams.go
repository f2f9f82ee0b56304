package deliver

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/load"
	"github.com/keelhaul/keelhaul/promise"
)

// New legs gather until the replica's next Ping, because a chain verifies and fsyncs many together far more cheaply, and
// its fsyncs slow those of the log. They leave at once for an EVM chain, which executes each leg as it arrives, and for a
// chain whose delivery a client awaits. Readers of the stream of signed promises await all legs, all the time, so for
// them legs still gather a little.

const (
	// LegsMessageBytes is the approximate limit on one message of legs. A chain that is behind gets one message in each
	// call of Tick, so this size also sets the rate at which the chain catches up.
	LegsMessageBytes = 512 << 10
	// readerSpacing is the least time between two messages that a chain gets for the sake of readers.
	readerSpacing = 5 * time.Millisecond
	// maxNewLegMessages bounds what one Flush sends a chain. The bound covers all that the log can have had in flight.
	maxNewLegMessages = 2 * load.MaxWindowBytes / LegsMessageBytes
)

// A legStream is the state of one replica's stream of legs to one node of a chain. The leader always streams, and a
// follower only while the node pulls from it.
type legStream struct {
	streaming bool
	streamed  protocol.Cursor // the end of the legs that have been sent
	behind    bool            // the stream has a backlog, which is sent at the rate of one message in each tick
}

// A nodeStream is a node of a chain, and the stream to it.
type nodeStream struct {
	node   *chains.Node
	stream legStream
}

// A Replica is what this package uses of raftlog.Replica.
type Replica interface {
	CaughtUp() bool
}

// Streams sends the book's legs to their chains.
type Streams struct {
	replica  Replica
	book     *book.View
	sendLegs func(node string, legs *protocol.Legs)
	tag      func(promise.Sequence, protocol.Basis) []byte // makes protocol.Legs.VoucherTag

	byChain          [][]*nodeStream
	byName           map[string]*nodeStream
	leading          bool
	hurried          protocol.ChainFilter // the chains whose delivery has been awaited since the last StreamUrgent
	gathering        admission.ChainSet   // the chains that may have unsent legs
	hasReaders       bool
	sentForReadersAt time.Time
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
		n := &nodeStream{node: node}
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

// StartLeading makes a new leader send each node the legs that the node has not acknowledged.
func (ls *Streams) StartLeading(now time.Time) {
	ls.leading = true
	for chain, n := range ls.nodes {
		if n.stream.streaming {
			continue
		}
		n.stream = legStream{streaming: true, streamed: n.node.LacksFrom(now)}
		ls.streamLegs(chain, n, maxNewLegMessages)
	}
}

// StopLeading sends the legs that have gathered, and ends the streams of a leader.
func (ls *Streams) StopLeading() {
	ls.StreamGathered(chains.Turn{})
	ls.leading = false
	for _, n := range ls.nodes {
		n.stream.streaming = false
	}
}

// HandlePull restarts a node's stream at the cursor that the node asks for, or stops a follower's stream.
func (ls *Streams) HandlePull(node *chains.Node, m *protocol.PullLegs) {
	n := ls.byName[node.Name()]
	if m.Stop {
		n.stream.streaming = ls.leading
		return
	}
	// No legs are sent here. The stream is marked as behind, and the next Tick sends one message. So a faulty chain
	// cannot get legs at a higher rate by sending many pulls.
	n.stream = legStream{streaming: true, streamed: m.From, behind: true}
}

// Hurry makes the next StreamUrgent send the legs of some chains.
func (ls *Streams) Hurry(chains protocol.ChainFilter) { ls.hurried |= chains }

// StreamUrgent sends the legs that must gather no longer. withNewLegs has the chains that have got some since the last
// call, and hasReaders is history.Publisher.AwaitsLegs.
func (ls *Streams) StreamUrgent(now time.Time, withNewLegs admission.ChainSet, hasReaders bool) {
	for chain := range withNewLegs.All {
		ls.gathering.Add(chain)
	}
	ls.hasReaders = hasReaders
	known, isDueForReaders := ls.book.Genesis().Chains, hasReaders && now.Sub(ls.sentForReadersAt) >= readerSpacing
	for chain := range ls.gathering.All {
		if rules := &known[chain]; isDueForReaders || rules.IsEVM() || ls.hurried.MayHave(rules.ChainID) {
			ls.streamNewLegs(chain)
		}
		if isDueForReaders {
			ls.sentForReadersAt = now
		}
	}
	ls.hurried = 0
}

// StreamGathered sends the new legs of some chains. It must precede each Ping, which would otherwise measure their gathering.
func (ls *Streams) StreamGathered(turn chains.Turn) {
	for chain := range ls.byChain {
		if turn.Has(chain) {
			ls.streamNewLegs(chain)
		}
	}
}

func (ls *Streams) streamNewLegs(chain int) {
	ls.gathering.Remove(chain)
	for _, n := range ls.byChain[chain] {
		if !n.stream.behind {
			ls.streamLegs(chain, n, maxNewLegMessages)
		}
	}
}

// StreamBacklogs sends one message of legs to each node that is behind.
func (ls *Streams) StreamBacklogs() {
	for chain, n := range ls.nodes {
		if n.stream.behind {
			ls.streamLegs(chain, n, 1)
		}
	}
}

// streamLegs sends a node up to maxMessages messages of legs, and notes whether any legs are left.
func (ls *Streams) streamLegs(chain int, n *nodeStream, maxMessages int) {
	c := &n.stream
	if !c.streaming || !ls.mayStream() || ls.book.CommitCursor(chain).Compare(c.streamed) <= 0 {
		c.behind = false
		return
	}
	for range maxMessages {
		legs := ls.nextLegs(chain, c.streamed)
		if legs == nil {
			c.behind = false
			return
		}
		legs.Leading = ls.leading
		legs.IsUnawaited = !ls.hasReaders && !ls.hurried.MayHave(ls.book.Genesis().Chains[chain].ChainID)
		c.streamed = legs.End()
		ls.sendLegs(n.node.Name(), legs)
	}
	c.behind = ls.book.CommitCursor(chain).Compare(c.streamed) > 0
}

func (ls *Streams) mayStream() bool { return ls.replica.CaughtUp() && !ls.book.HasDiverged() }

// nextLegs returns the message with a chain's next legs after a cursor, or nil if there are none.
func (ls *Streams) nextLegs(chain int, after protocol.Cursor) *protocol.Legs {
	legs := ls.book.Legs(chain, after, LegsMessageBytes)
	if legs == nil {
		return nil
	}
	// The book has dropped the legs of final blocks. A node whose twin has posted those may lack them.
	if afterFinal := (protocol.Cursor{Block: ls.book.Final(chain) + 1}); legs.After.Compare(afterFinal) < 0 {
		legs.After = afterFinal
	}
	legs.Basis = ls.book.Basis()
	legs.VoucherTag = ls.tag(legs.Sequence, legs.Basis)
	return legs
}
