package machine

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// The sequencers keep a leg only until its block is final. So a node that has been away finds blocks of its twin whose
// legs it can no longer pull. It fetches those blocks from the keepers, and continues its own log with them. A rebuild
// would not do: the twin goes on meanwhile, and the rebuilt state would be behind again.

const (
	// trailPatience is how long a node tries to seal an accepted block by itself, before it fetches the block.
	trailPatience = 200 * time.Millisecond
	// maxTrail is how far a node may be behind before it starts from a keeper's checkpoint.
	maxTrail = 2 * time.Minute
)

// ErrOtherBlocks is wrapped by the error of Adopt.
var ErrOtherBlocks = errors.New("this node has sealed another block than its twin")

// A trail describes the blocks that a trailing node lacks.
type trail struct {
	since time.Time
	goal  blockstore.ID // the last block that settlement has accepted
	// rebuiltTo is the target of the last rebuild. However long that took, another would be no quicker.
	rebuiltTo promise.BlockNumber
}

// mayTrail reports whether settlement is ahead of this node by blocks that the node can fetch, and contradicts none of
// the node's own.
func (c *Chain) mayTrail(reported *protocol.ChainFinality) bool {
	s := c.state
	head := s.Head().Header.Number
	if !c.HasTwin() || c.phase == discarded || head >= c.finality.accepted {
		return false
	}
	if reported.Final <= head {
		return s.holds(reported.Final, reported.FinalHash)
	}
	behindMs := s.genesis.SealMs(s.chain, reported.Final) - s.genesis.SealMs(s.chain, head)
	return behindMs <= maxTrail.Milliseconds() || c.phase == trailing || (s.final > 0 && s.final == c.trail.rebuiltTo)
}

// startTrailing enters the phase trailing, or moves its goal.
func (c *Chain) startTrailing(now time.Time, reported *protocol.ChainFinality) {
	if c.phase != trailing {
		c.phase, c.trail.since = trailing, now
	}
	c.trail.goal = blockstore.ID{Number: reported.Accepted, Hash: reported.AcceptedHash}
	if reported.Accepted <= reported.Final {
		c.trail.goal = blockstore.ID{Number: reported.Final, Hash: reported.FinalHash}
	}
	if s := c.state; s.holds(reported.Final, reported.FinalHash) {
		s.Finalize(reported.Final)
		s.shown = max(s.shown, reported.Final)
	}
}

// A FetchOrder asks for the blocks after a state's head.
type FetchOrder struct {
	State   *State
	After   promise.BlockNumber
	Goal    blockstore.ID
	Keepers []string
}

// Adopt adds to the state what it lacks of a block that settlement has accepted. After an error the state is of no use.
// Each record is stored only once it has been found to fit, so the log never has a block's seal behind other legs.
func (s *State) Adopt(records []blockstore.Record, encodedSeal []byte, store Store, nextRecord func() uint64) error {
	number := records[0].Start.Block
	if number <= s.Head().Header.Number {
		return nil
	}
	for i := range records {
		record, encoded := &records[i], encodedSeal
		s.notePromisesOf(record)
		if r := record.Run; r != nil {
			b := s.unsealedBlock(number)
			held := int(b.end().Next - r.Start.Next)
			if held >= len(r.Legs) {
				continue
			}
			r.Start, r.GasBefore, r.Legs = b.end(), b.Header.GasUsed, r.Legs[held:]
			s.recordBuffer = r.AppendTo(s.recordBuffer[:0])
			encoded = s.recordBuffer
		}
		err := s.replay(nextRecord(), record, true)
		if err != nil || (record.Run == nil && !s.accountsMatchLog()) {
			return fmt.Errorf("%w: block %d: %w", ErrOtherBlocks, number, cmp.Or(err, errors.New("the accounts differ")))
		}
		store.Append(encoded)
	}
	s.sync(store)
	return nil
}

// BlocksToFetch returns what a trailing node lacks, once it has had time to seal that by itself.
func (c *Chain) BlocksToFetch(now time.Time) (order FetchOrder, isNeeded bool) {
	head := c.state.Head().Header.Number
	if c.phase != trailing || now.Sub(c.trail.since) < trailPatience || head >= c.trail.goal.Number {
		return order, false
	}
	return FetchOrder{c.state, head, c.trail.goal, c.keepers.startingWith(c.finality.leader)}, true
}

// Discard has a state rebuilt, if it is still in use.
func (c *Chain) Discard(now time.Time, state *State) {
	if c.State() == state {
		c.markUnchecked(now, discarded)
	}
}
