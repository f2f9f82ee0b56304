package chain

import (
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// maxJoinedBytes is the size of transactions at which a joined message takes no further legs.
const maxJoinedBytes = 512 << 10

// prepare verifies the legs in a peer's messages before the messages reach the event loop. The messages stay in order,
// so a Ping that follows legs waits for their verification.
func (p *process) prepare(_ string, messages []any) []any {
	messages = joinLegs(messages)
	for i, message := range messages {
		if legs, isLegs := message.(*protocol.Legs); isLegs && !legs.IsUnawaited {
			p.disk.NoteAwaited()
		}
		messages[i] = p.verifyIfNew(message)
	}
	return messages
}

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
	return start == earlier.End() && legs.After == start && legs.Leading == earlier.Leading
}

// verifyIfNew turns a Legs message into VerifiedLegs, and returns any other message unchanged. It skips a message whose
// legs are all repeated or late, because a chain that is behind can least afford to verify those.
func (p *process) verifyIfNew(message any) any {
	legs, isLegs := message.(*protocol.Legs)
	if !isLegs || p.published.Load().Cursor.Compare(legs.End()) >= 0 {
		return message
	}
	return machine.VerifyLegs(legs, p.rules)
}
