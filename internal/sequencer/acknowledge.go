package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

// acknowledgeWithin is how long receipts wait for a chain. A batch is signed whole, so all of them wait for each of its chains.
const acknowledgeWithin = 20 * time.Millisecond

type awaitingReplies struct {
	replies []*Reply
	since   time.Time
	sent    []protocol.Cursor // by chain
}

// releaseReplies passes on the replies whose legs every responsive chain has received.
func (s *Sequencer) releaseReplies() {
	if len(s.replies) > 0 {
		waiting := awaitingReplies{replies: s.replies, since: s.now}
		for i := range s.chains {
			waiting.sent = append(waiting.sent, s.chains[i].streamed)
		}
		s.awaiting, s.replies = append(s.awaiting, waiting), nil
	}
	for len(s.awaiting) > 0 && s.acknowledged(&s.awaiting[0]) {
		for _, reply := range s.awaiting[0].replies {
			s.host.Reply(reply)
		}
		s.awaiting = s.awaiting[1:]
	}
}

func (s *Sequencer) acknowledged(waiting *awaitingReplies) bool {
	for i, sent := range waiting.sent {
		c := &s.chains[i]
		responsive := c.received.Compare(c.owes) >= 0
		if !responsive || c.received.Compare(sent) >= 0 {
			continue
		}
		if s.now.Sub(waiting.since) < acknowledgeWithin {
			return false
		}
		c.owes = c.streamed
	}
	return true
}
