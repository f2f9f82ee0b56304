package chain

import (
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A settlement that has gone back to a backup lacks blocks that were final. A chain cannot take its accounts back, and
// its disk may be the only one with those payments. So the chain posts the blocks again.
// Settlement takes them only if they continue its own, and ignores those that it has.

// A Repost asks a Store to post old blocks again.
type Repost struct {
	To      string                 // the member to post to
	Settled protocol.ChainFinality // what settlement holds
	Last    promise.BlockNumber    // the chain's last final block
}

// onOldStatus handles a status that lacks something which the chain knows. Such a status is nearly always stale, so the
// chain asks for a proof that the record goes no further, and only then starts over with settlement.
func (c *Chain) onOldStatus(now time.Time, status *protocol.SettlementStatus) {
	f, settled := &c.finality, status.Chains[c.state.chain]
	if f.oldSince.IsZero() {
		f.oldSince = now
	}
	c.proofWanted.Store(true)
	if status.ProvenAt(now).After(f.oldSince) {
		f.height, f.posted = 0, 0
		if c.checked() && settled.Final < c.state.final {
			c.markUnchecked(now, unchecked)
		}
	}
	receiver := f.receiver(now)
	isDue := receiver != "" && now.Sub(f.repostedAt).Abs() >= repostTimeout
	if c.phase == unchecked && status.Height >= f.height && settled.Final < c.state.final && isDue {
		f.repostedAt = now
		c.store.Repost(Repost{To: receiver, Settled: settled, Last: c.state.final})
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
