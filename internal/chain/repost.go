package chain

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A settlement that has gone back to a backup lacks blocks that were final. A chain cannot take its accounts back, and
// its disk may be the only one with those payments. So a chain that starts on such a disk posts the blocks again.
// Settlement takes them only if they continue its own, and ignores those that it has.

// A Repost asks a Store to post old blocks again.
type Repost struct {
	To      string                 // the member to post to
	Settled protocol.ChainFinality // what settlement holds
	Last    promise.BlockNumber    // the chain's last final block
}

// repost answers a status that lacks some of the chain's final blocks. A chain that is checked waits instead, since the
// operator may yet find settlement's newer disks.
func (c *Chain) repost(now time.Time, settled *protocol.ChainFinality) {
	f := &c.finality
	receiver := f.receiver(now)
	if c.phase == unchecked && receiver != "" && now.Sub(f.repostedAt).Abs() >= repostTimeout {
		f.repostedAt = now
		c.store.Repost(Repost{To: receiver, Settled: *settled, Last: c.state.final})
	}
}

// Repost implements Store.
func (d *diskStore) Repost(r Repost) {
	select {
	case d.reposts <- r:
	default:
	}
}

// handleRepost sends the message of a Repost. It fails only if the disk is of another history.
func (d *diskStore) handleRepost(r Repost) error {
	post, err := d.history.postFor(r)
	switch {
	case errors.Is(err, errOtherHistory):
		return err
	case err != nil:
		d.warnedOfRepost.Do(func() {
			d.node.Logger.Warn("settlement lacks final blocks that this disk cannot give it; see Disaster in docs/operating.md",
				"error", err)
		})
	case len(post.Blocks) > 0:
		d.node.Post(func(time.Time) { d.node.Transport.Send(r.To, post) })
	}
	return nil
}

// postFor returns the message of a Repost. It fails with errOtherHistory if settlement's final block is not the disk's.
func (h *history) postFor(r Repost) (*protocol.PostBlocks, error) {
	if own, err := h.block(r.Settled.Final); err == nil && own.hash != r.Settled.FinalHash {
		return nil, errOtherHistory
	}
	first := max(r.Settled.Final, r.Settled.Accepted) + 1
	return gatherPost(first, r.Last, func(number promise.BlockNumber) (protocol.RollupBlock, error) {
		b, err := h.block(number)
		if err != nil {
			return protocol.RollupBlock{}, err
		}
		hashes, err := h.hashes(b)
		return protocol.RollupBlock{Header: b.header, Hashes: hashes}, err
	})
}
