package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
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
	// fetchedDir holds the fetched blocks until they are in the log. They arrive newest first.
	fetchedDir = "fetched"
)

var errOtherBlocks = errors.New("this node has sealed another block than its twin")

// A trail describes the blocks that a trailing node lacks.
type trail struct {
	orders chan fetchOrder // nil in a simulation
	since  time.Time
	goal   blockstore.ID // the last block that settlement has accepted
	// rebuiltTo is the target of the last rebuild. However long that took, another would be no quicker.
	rebuiltTo promise.BlockNumber
}

// mayTrail reports whether settlement is ahead of this node by blocks that the node can fetch, and contradicts none of
// the node's own.
func (c *Chain) mayTrail(reported *protocol.ChainFinality) bool {
	s := c.state
	head := s.head().Header.Number
	if !c.hasTwin() || c.phase == discarded || head >= c.finality.accepted {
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
		s.finalize(reported.Final)
		s.shown = max(s.shown, reported.Final)
	}
}

// A fetchOrder asks for the blocks after a state's head.
type fetchOrder struct {
	state   *State
	after   promise.BlockNumber
	goal    blockstore.ID
	keepers []string
}

// watchForTwin lets the node work with a standby whenever network.toml lists one, until stop is called.
func (p *process) watchForTwin() (stop func()) {
	n := p.disk.node
	p.findTwin(&n.Net.Topology, n.Name)
	n.FollowTopology(func(topology *config.Topology) { p.findTwin(topology, n.Name) })
	ctx, cancel := context.WithCancel(context.Background())
	p.trail.orders = make(chan fetchOrder)
	var worker sync.WaitGroup
	worker.Go(func() {
		follow := func(order fetchOrder) error { return p.followTwin(ctx, order) }
		p.disk.failOnError(handleEach(ctx, p.trail.orders, follow))
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// fetchIfTrailing passes an order to followTwin, unless that is at work.
func (p *process) fetchIfTrailing(now time.Time) {
	head := p.state.head().Header.Number
	if p.phase != trailing || now.Sub(p.trail.since) < trailPatience || head >= p.trail.goal.Number {
		return
	}
	select {
	case p.trail.orders <- fetchOrder{p.state, head, p.trail.goal, p.keepers.startingWith(p.finality.leader)}:
	default:
	}
}

// followTwin fetches the blocks of an order, and adds them to the state. It returns only a failure of the disk.
func (p *process) followTwin(ctx context.Context, order fetchOrder) error {
	n := p.disk.node
	dir := filepath.Join(n.DataDir, fetchedDir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	blocks := blockstore.New(n.Net.Current(), dir, blockstore.LogOptions(p.disk.retainBytes()))
	err := p.adoptAll(ctx, order, blocks)
	switch {
	case copies.IsDiskError(err):
		return errors.Join(err, blocks.Close())
	case errors.Is(err, errNoCopy) || errors.Is(err, errOtherBlocks):
		n.Logger.Warn("cannot continue with the twin's blocks, and will rebuild", "error", err)
		_ = n.Call(ctx, func() { p.discard(order.state) }) // It fails only if the node stops.
	case err != nil:
		time.Sleep(rebuildBackoff)
	}
	return errors.Join(blocks.Close(), os.RemoveAll(dir))
}

func (p *process) discard(state *State) {
	if p.State() == state {
		p.markUnchecked(time.Now(), discarded)
	}
}

func (p *process) adoptAll(ctx context.Context, order fetchOrder, blocks *blockstore.Store) error {
	rules := &p.disk.node.Net.Current().Chains[p.disk.chain]
	hole, err := copies.NewRepairer(blocks, rules, p.disk.fetch, order.keepers).Fill(ctx, order.after+1, order.goal)
	if hole != nil && len(order.keepers)-len(hole.Failures) >= copies.Quorum(len(order.keepers)) {
		return fmt.Errorf("fetch block %d: %w", hole.Number, errNoCopy)
	} else if hole != nil {
		return errors.Join(hole.Failures...)
	}
	for number := order.after + 1; number <= order.goal.Number && err == nil; number++ {
		err = p.adoptBlock(ctx, order.state, blocks, blocks.Current(number))
	}
	return err
}

// adoptBlock reads a fetched block, and has the event loop add it to the state.
func (p *process) adoptBlock(ctx context.Context, s *State, blocks *blockstore.Store, b *blockstore.Block) error {
	records := make([]blockstore.Record, len(b.Parts))
	var encoded []byte // in the end, the seal
	for i, part := range b.Parts {
		var err error
		if encoded, err = blocks.Read(part, nil); err == nil {
			records[i], err = blockstore.Decode(encoded)
		}
		if err != nil {
			return err
		}
	}
	result := make(chan error, 1)
	err := p.disk.node.Call(ctx, func() {
		if p.State() != s {
			result <- errors.New("the state is no longer in use")
			return
		}
		err := s.adopt(records, encoded, p.disk)
		if err != nil {
			p.discard(s)
		}
		result <- err
	})
	if err != nil {
		return err
	}
	return <-result
}

// adopt adds to the state what it lacks of a block that settlement has accepted. After an error the state is of no use.
// Each record is stored only once it has been found to fit, so the log never has a block's seal behind other legs.
func (s *State) adopt(records []blockstore.Record, encodedSeal []byte, d *diskStore) error {
	number := records[0].Start.Block
	if number <= s.head().Header.Number {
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
		err := s.replay(d.log.Next(), record, true)
		if err != nil || (record.Run == nil && !s.accountsMatchLog()) {
			return fmt.Errorf("%w: block %d: %w", errOtherBlocks, number, cmp.Or(err, errors.New("the accounts differ")))
		}
		d.Append(encoded)
	}
	d.Sync(func() { s.durable = max(s.durable, number) })
	return nil
}
