package chain

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A receipt waits until its chains have acknowledged its legs (G22). An acknowledgement says that the chain has the legs
// on its disk (store.Store.SaveLegs), and will not seal without them. It does not say that they are valid. So the goroutine that
// reads the leader's connection can give it, while the legs gather in an inbox: verifying and executing them is far
// cheaper for many together. No receipt then waits for a verification, a seal or a checkpoint.

const (
	// gatherTime is how long acknowledged legs wait for more. Any other message ends the wait, so that a Ping measures
	// only the chain's work. It is a little under the time between two Pings, so that a Ping finds few legs waiting.
	gatherTime = 22 * time.Millisecond
	// An inbox with maxInboxBytes or maxInboxMessages is full, and its connection is not read until it has been emptied.
	maxInboxBytes    = 1 << 20
	maxInboxMessages = 1024
)

// An inbox holds the legs of one sequencer that are acknowledged and not yet verified, and the messages behind them.
type inbox struct {
	*process
	from string

	// emptying is held while a batch is verified and queued for the event loop, which keeps the batches in order.
	emptying sync.Mutex

	mu      sync.Mutex // guards the fields below
	timer   *time.Timer
	waiting []any
	bytes   int
	// batches counts those that the event loop has yet to handle, the waiting one included.
	batches int
	// end is the cursor that the chain will have once it has handled them, or zero if that is not known.
	end protocol.Cursor
}

// receive is given a peer's messages on the goroutine that has read them, and returns those that the event loop should
// get now.
func (p *process) receive(from string, messages []any) []any {
	if !p.saveNewLegs(time.Now().UnixMilli(), messages) {
		return nil
	}
	in, isKnown := p.inboxes.Load(from)
	if !isKnown {
		in, _ = p.inboxes.LoadOrStore(from, &inbox{process: p, from: from})
	}
	p.followStream(in.(*inbox), messages)
	isTaken, isFull := in.(*inbox).add(time.Now(), messages)
	if !isTaken {
		return p.prepare(messages)
	}
	if isFull {
		in.(*inbox).empty()
	}
	return nil
}

// followStream empties the inbox of the last sequencer that streamed for the leader, once another does. Otherwise the
// new stream's first legs would overtake those that they continue.
func (p *process) followStream(in *inbox, messages []any) {
	isOfStream := func(message any) bool {
		legs, isLegs := message.(*protocol.Legs)
		return isLegs && legs.Leading
	}
	if !slices.ContainsFunc(messages, isOfStream) {
		return
	}
	if last := p.streaming.Swap(in); last != nil && last != in {
		last.empty()
	}
}

// add takes the messages if it can acknowledge any of them, or if they must stay behind earlier ones.
func (in *inbox) add(now time.Time, messages []any) (isTaken, isFull bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	var last *protocol.Legs
	wait, bytes := gatherTime, 0
	for _, message := range messages {
		bytes += protocol.PayloadBytes(message)
		if legs, isLegs := message.(*protocol.Legs); isLegs && in.willAccept(now, legs) {
			last, in.end = legs, legs.End()
		} else {
			wait = 0
		}
	}
	if last == nil && in.batches == 0 {
		return false, false
	}
	isFirst := len(in.waiting) == 0
	if isFirst {
		in.batches++
	}
	in.waiting, in.bytes = append(in.waiting, messages...), in.bytes+bytes
	if last != nil {
		in.NoteAcknowledging(last)
		in.net.Send(cmp.Or(last.Leader, in.from), &protocol.LegsAck{Cursor: in.end})
	}
	if in.timer == nil {
		in.timer = time.AfterFunc(wait, in.empty)
	} else if isFirst || wait == 0 {
		in.timer.Reset(wait)
	}
	return true, in.bytes >= maxInboxBytes || len(in.waiting) >= maxInboxMessages
}

// willAccept reports whether the leader's legs continue the chain's stream, in a block that is still open. The event
// loop judges all other legs. The caller holds mu.
func (in *inbox) willAccept(now time.Time, legs *protocol.Legs) bool {
	chain := in.published.Load()
	start := protocol.Cursor{Block: legs.Block, Next: legs.First}
	isWhole := start == legs.After || (legs.Block > legs.After.Block && legs.First == 0)
	leavesNoGap := chain.Cursor.Compare(legs.After) >= 0 || in.end == legs.After
	due := chain.Genesis.BlockAt(chain.Index, now.UnixMilli())
	isOpen := due < legs.Block && legs.Block <= due+protocol.MaxInclusions/2
	return legs.Leading && chain.IsSealing && isWhole && leavesNoGap && isOpen
}

// empty verifies the waiting legs, and passes the messages to the event loop.
func (in *inbox) empty() {
	in.emptying.Lock()
	defer in.emptying.Unlock()
	in.mu.Lock()
	batch, end := in.waiting, in.end
	in.waiting, in.bytes = nil, 0
	in.mu.Unlock()
	if len(batch) > 0 {
		batch = in.prepare(batch)
		in.onLoop(func(now time.Time) { in.handle(now, batch, end) })
	}
}

// handle gives the chain a batch, whose legs are acknowledged up to end. It runs on the event loop.
func (in *inbox) handle(now time.Time, batch []any, end protocol.Cursor) {
	for _, message := range batch {
		in.Receive(now, in.from, message)
	}
	in.NoteAcknowledged(end)
	in.publish()
	cursor := in.published.Load().Cursor
	in.mu.Lock()
	defer in.mu.Unlock()
	in.batches--
	if in.batches == 0 || cursor.Compare(end) < 0 {
		in.end = protocol.Cursor{}
	}
}

// saveNewLegs makes those legs among a peer's messages durable that the chain may accept. If that fails, the node is
// stopping, and must not act on the messages.
func (p *process) saveNewLegs(nowMs int64, messages []any) (ok bool) {
	chain := p.published.Load()
	var list []*protocol.Legs
	for _, message := range messages {
		legs, isLegs := message.(*protocol.Legs)
		if isLegs && chain.Cursor.Compare(legs.End()) < 0 && !machine.IsTooFarAhead(legs, chain.Genesis.BlockAt(chain.Index, nowMs)) {
			list = append(list, legs)
		}
	}
	return len(list) == 0 || p.saveLegs(list)
}
