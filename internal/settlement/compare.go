package settlement

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// Members that were restored from a backup write other blocks at the heights that the lost history had reached. Raft
// does not notice if a disk of the lost history comes back: the terms may be equal, and the record is no part of its
// log. So the leader announces each block's hash, and a member that has another block at that height stops. Each hash
// covers all earlier blocks, so it does no harm to miss some.

var errOtherRecord = errors.New("this disk and the leader's hold two different records; keep a copy of each, and see Disaster in docs/operating.md")

// A recordComparer is the member's actor, extended so that the members compare their records.
type recordComparer struct {
	node.Actor
	log       Log
	writer    *blockWriter
	announced uint64 // the height of the last RecordHead that was sent
}

func (c *recordComparer) Receive(now time.Time, from string, message any) {
	if head, isHead := message.(*protocol.RecordHead); isHead {
		// An earlier head stays until it has been compared, or else a member that lags would never reach one.
		c.writer.leadersHead.CompareAndSwap(nil, head)
		return
	}
	c.Actor.Receive(now, from, message)
}

func (c *recordComparer) Flush(now time.Time) {
	c.Actor.Flush(now)
	head := c.writer.Head()
	if !c.log.Leading() || head.Height == c.announced {
		return
	}
	c.announced = head.Height
	for _, peer := range c.writer.peers {
		c.writer.node.Transport.Send(peer, &protocol.RecordHead{Height: head.Height, Hash: head.Hash})
	}
}

// compareWithLeader fails if the record has reached the height that the leader announced, with another block.
func (w *blockWriter) compareWithLeader() error {
	head := w.leadersHead.Load()
	if head == nil || head.Height > w.Head().Height {
		return nil
	}
	w.leadersHead.Store(nil)
	if w.Contradicts(head.Height, head.Hash) {
		return errOtherRecord
	}
	return nil
}
