package chain

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// maxJoinedBytes is the size of transactions at which a joined message takes no further legs.
const maxJoinedBytes = 512 << 10

// A verifier keeps a chain from verifying legs twice when two sequencers send the same. They do when the chain is late, which
// may be because it is short of processors.
type verifier struct {
	turn chan struct{}   // holds a token while one peer's legs are verified
	end  protocol.Cursor // the furthest of the legs that have had their turn
}

// verifyInTurn replaces each new Legs among the messages with VerifiedLegs. held returns the chain's cursor, and settle returns
// once that covers all earlier turns.
func (v *verifier) verifyInTurn(messages []any, rules *genesis.Chain, held func() protocol.Cursor, settle func()) {
	v.turn <- struct{}{}
	defer func() { <-v.turn }()
	for i, message := range messages {
		legs, isLegs := message.(*protocol.Legs)
		if !isLegs {
			continue
		}
		if start := (protocol.Cursor{Block: legs.Block, Next: legs.First}); start.Compare(v.end) < 0 && held().Compare(legs.End()) < 0 {
			settle()
		}
		if legs.End().Compare(v.end) > 0 {
			v.end = legs.End()
		}
		messages[i] = verifyNew(legs, rules, held())
	}
}

// prepare verifies the legs in a peer's messages before the messages reach the event loop. The messages stay in order,
// so a Ping that follows legs waits for their verification.
func (p *process) prepare(_ string, messages []any) []any {
	messages = joinLegs(messages)
	hasLegs := false
	for _, message := range messages {
		legs, isLegs := message.(*protocol.Legs)
		if isLegs && !legs.IsUnawaited {
			p.disk.NoteAwaited()
		}
		hasLegs = hasLegs || isLegs
	}
	if hasLegs {
		p.verifier.verifyInTurn(messages, p.rules, p.cursor, func() {
			_ = p.node.Call(context.Background(), p.publish) // It fails only if the node stops.
		})
	}
	return messages
}

func (p *process) cursor() protocol.Cursor { return p.published.Load().Cursor }

// joinLegs merges Legs messages that are adjacent both in the list and in the stream of legs.
func joinLegs(messages []any) (joined []any) {
	var last *protocol.Legs
	var lastBytes int
	for _, message := range messages {
		legs, isLegs := message.(*protocol.Legs)
		hasRoom := last != nil && lastBytes < maxJoinedBytes
		if isLegs && hasRoom && continues(legs, last) {
			if len(legs.Hints) > 0 {
				last.Hints = append(ethtx.PadHints(last.Hints, len(last.Txs)), legs.Hints...)
			}
			last.Txs = append(last.Txs, legs.Txs...)
			last.Sequence, last.VoucherTag = legs.Sequence, legs.VoucherTag
			last.Basis, last.PeakGasLimit = legs.Basis, legs.PeakGasLimit
			last.Deadline, last.LastDeadline = legs.Deadline, legs.LastDeadline
			last.IsUnawaited = last.IsUnawaited && legs.IsUnawaited
		} else {
			joined = append(joined, message)
			last = legs // A message of another type sets last to nil.
			lastBytes = 0
		}
		if isLegs {
			for _, raw := range legs.Txs {
				lastBytes += len(raw)
			}
		}
	}
	return joined
}

// continues reports whether legs starts exactly where earlier ends, and is sent for the same leader.
func continues(legs, earlier *protocol.Legs) bool {
	start := protocol.Cursor{Block: legs.Block, Next: legs.First}
	return start == earlier.End() && legs.After == start && legs.Leading == earlier.Leading && legs.Leader == earlier.Leader
}

// verifyNew verifies the legs after a chain's cursor, because a chain that is behind can least afford to verify the others. It
// returns the message unchanged if all are repeated or late.
func verifyNew(legs *protocol.Legs, rules *genesis.Chain, held protocol.Cursor) any {
	if held.Compare(legs.End()) >= 0 {
		return legs
	}
	repeats := 0
	if held.Block == legs.Block && held.Next > legs.First {
		repeats = int(held.Next - legs.First)
	}
	return machine.VerifyLegsFrom(legs, repeats, rules)
}
