package chain

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	viewEvery   = 100 * time.Millisecond
	repostAfter = 400 * time.Millisecond
	// A Post ends with the block that takes it past either bound, so it is about a megabyte.
	maxPostBlocks = 4096
	maxPostHashes = 1 << 15
)

// finality is the chain's exchange with settlement.
type finality struct {
	members  []string
	asked    time.Time
	leader   string // whoever sent the last View
	height   uint64
	accepted promise.BlockNumber // the last block that the leader holds
	posted   promise.BlockNumber // the last block on its way there
	postedAt time.Time
}

// A Target is the final block that a rebuild must reach, and whom to fetch it from.
type Target struct {
	Number            promise.BlockNumber
	Hash              common.Hash
	Member, Sequencer string           // Sequencer is empty if none has been heard from
	Sequence          promise.Sequence // the highest promise heard of, which the rebuilt disk must keep
}

func (c *Chain) askView(now time.Time) {
	if f := &c.finality; now.Sub(f.asked).Abs() >= viewEvery {
		f.asked = now
		for _, member := range f.members {
			c.net.Send(member, &protocol.WantSettlementStatus{})
		}
	}
}

// onView holds the chain's history against settlement's, at a start and ever after: a block that an earlier life
// of this chain posted may arrive there at any time.
func (c *Chain) onView(now time.Time, from string, view *protocol.SettlementStatus) {
	f, s := &c.finality, c.state
	if c.phase == rebuilding || view.Height < f.height || s.chain >= len(view.Chains) || view.Chains[s.chain].Final < s.final {
		return
	}
	seen := &view.Chains[s.chain]
	if from != f.leader {
		f.posted = 0
	}
	f.leader, f.height, f.accepted = from, view.Height, max(seen.Accepted, seen.Final)
	switch final := s.block(seen.Final); {
	case c.phase == discarded || final == nil || final.hash != seen.FinalHash:
		c.distrust(now, discarded)
		if f.accepted == seen.Final { // or else the target is about to move
			c.rebuild(Target{Number: seen.Final, Hash: seen.FinalHash, Member: from})
		}
	case f.accepted > s.head().Header.Number:
		c.distrust(now, suspect) // that block will be final in a moment, unless settlement's leader changes first
	default:
		s.finalize(seen.Final)
		if c.phase == suspect {
			c.phase, c.since = catchingUp, now
		}
	}
}

func (c *Chain) distrust(now time.Time, next phase) {
	c.phase = next
	if f := &c.feed; f.source != nil {
		c.stop(now, f.source)
		f.source = nil
	}
}

func (c *Chain) rebuild(target Target) {
	if r := c.feed.best(func(r *replica) uint64 {
		if r.last.Leading {
			return uint64(2 * r.last.Final)
		}
		return uint64(2*r.last.Final + 1)
	}); r != nil {
		target.Sequencer = r.name
	}
	c.phase, target.Sequence = rebuilding, c.state.sequence
	c.store.Rebuild(target, func(rebuilt *State) {
		if rebuilt == nil {
			c.phase = discarded
			return
		}
		c.state, c.phase, c.finality.posted = rebuilt, suspect, 0
		c.Counts.Rebuilds++
	})
}

// post offers settlement's leader the durable blocks that it lacks, one Post at a time.
func (c *Chain) post(now time.Time) {
	f, s := &c.finality, c.state
	if f.accepted >= s.durable || f.posted > f.accepted && now.Sub(f.postedAt) < repostAfter {
		return
	}
	post, hashes := new(protocol.PostBlocks), 0
	f.posted, f.postedAt = f.accepted, now
	for f.posted < s.durable && len(post.Blocks) < maxPostBlocks && hashes < maxPostHashes {
		f.posted++
		b := s.block(f.posted)
		post.Blocks, hashes = append(post.Blocks, b.RollupBlock), hashes+len(b.Hashes)
	}
	c.net.Send(f.leader, post)
}
