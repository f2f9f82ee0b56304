package machine

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A leg is written once, to the log of blocks. The sequencers keep it until its block is final, so it needs an fsync only
// before it is called delivered (G22). The chain makes one at once for the legs that somebody awaits, and now and then for
// the others, because the chains' fsyncs slow those of the sequencers' log on a shared disk.

const (
	// saveInterval is the least time between two fsyncs for legs that nobody awaits.
	saveInterval = 100 * time.Millisecond
	// In a network of many chains, which may share a disk, it is saveIntervalPerChain for each, up to the time between two
	// saves of a chain's voucher. Only with that can it prove its legs after a power cut.
	saveIntervalPerChain = 8 * time.Millisecond
	longestSaveInterval  = 250 * time.Millisecond
	// maxSaveWait is the longest fsync with which a chain gets promises. A disk that has stalled still takes writes, into
	// the page cache, but no block can be posted. On a busy disk, a log may pace its writes for 2.5 s.
	maxSaveWait = 4 * time.Second
)

// saving is what the chain knows of its fsyncs of legs.
type saving struct {
	isAwaited    bool            // awaited legs have come since the last Flush
	askedAt      time.Time       // when an fsync was last asked for
	pendingSince time.Time       // since when legs have waited for an fsync with no progress, or zero
	acknowledged protocol.Cursor // as in the last LegsAck
}

// sync makes the sealed blocks and the legs so far durable.
func (s *State) sync(store Store) {
	last, end := s.Head().Header.Number, s.Cursor()
	s.syncing = end
	store.Sync(func() {
		if s.durable = max(s.durable, last); end.Compare(s.saved) > 0 {
			s.saved = end
		}
	})
}

// saveLegs starts an fsync if one is due, and acknowledges the legs that have become durable.
func (c *Chain) saveLegs(now time.Time) {
	s, v, ls := c.state, &c.saving, &c.sources
	interval := min(max(saveInterval, time.Duration(len(s.genesis.Chains))*saveIntervalPerChain), longestSaveInterval)
	isDue := v.isAwaited || now.Sub(v.askedAt).Abs() >= interval
	if v.isAwaited = false; isDue && s.Cursor() != s.syncing {
		v.askedAt = now
		s.sync(c.store)
	}
	if s.saved != v.acknowledged {
		v.acknowledged, v.pendingSince = s.saved, time.Time{}
		if ls.source != nil {
			c.net.Send(ls.source.name, &protocol.LegsAck{Cursor: s.saved})
		}
	}
	if s.saved != s.syncing && v.pendingSince.IsZero() {
		v.pendingSince = now
	}
}

// describeSaved returns Pong.Saved.
func (c *Chain) describeSaved(now time.Time) *protocol.Saved {
	return &protocol.Saved{End: c.state.saved, WaitMs: uint64(c.saving.waited(now).Milliseconds())}
}

// waited returns for how long legs have waited for an fsync with no progress.
func (v *saving) waited(now time.Time) time.Duration {
	if v.pendingSince.IsZero() {
		return 0
	}
	return max(0, now.Sub(v.pendingSince))
}
