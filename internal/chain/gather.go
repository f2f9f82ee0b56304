package chain

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// The leader sends a few legs every millisecond, so that they leave before their receipts. Nobody waits for the chain to
// read them. Checking signatures and storing legs are cheapest for many at once, so the chain lets them gather.
const (
	gatherFor   = 5 * time.Millisecond
	gatherBytes = 512 << 10 // about the most that is joined into one message
)

// prepare checks the signatures in a peer's messages, on their way to the event loop. They stay in order, so a Ping
// behind legs waits for them.
func (p *process) prepare(messages []any) []any {
	messages = joinLegs(messages)
	for i, message := range messages {
		messages[i] = p.verified(message)
	}
	return messages
}

// joinLegs makes one message of Legs that follow each other in the list and in the stream.
func joinLegs(messages []any) (joined []any) {
	var last *protocol.Legs
	var lastBytes int
	for _, message := range messages {
		legs, isLegs := message.(*protocol.Legs)
		if isLegs && last != nil && lastBytes < gatherBytes && continues(legs, last) {
			last.Txs, last.Sequence = append(last.Txs, legs.Txs...), legs.Sequence
		} else {
			joined = append(joined, message)
			last, lastBytes = legs, 0
		}
		for i := 0; isLegs && i < len(legs.Txs); i++ {
			lastBytes += len(legs.Txs[i])
		}
	}
	return joined
}

func continues(legs, earlier *protocol.Legs) bool {
	start := protocol.Cursor{Block: legs.Block, Next: legs.First}
	return start == earlier.End() && legs.After == start && legs.Leading == earlier.Leading
}

// verified checks the signatures of legs. It passes over those that are repeated or late, which a chain that is behind
// can least afford to verify.
func (p *process) verified(message any) any {
	legs, isLegs := message.(*protocol.Legs)
	if !isLegs || p.published.Load().cursor.Compare(legs.End()) >= 0 {
		return message
	}
	return &Verified{legs, verify(legs.Txs, p.rules)}
}
