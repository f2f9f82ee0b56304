package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

const (
	// repairInterval is how often a Whole Store looks for holes.
	repairInterval = time.Second
	// lostInterval is how often it asks again for blocks that no peer had. One may have got an older disk since.
	lostInterval = time.Minute
)

// Repair asks the peers for the blocks that keep the Store from being Whole, or from judging all its blocks, and goes as
// far as those allow. Each block is checked by its hash, so the peers need neither a state nor a leader. Every error is
// ErrFatal.
func (s *Store) Repair(ctx context.Context, peers []store.Peer) (err error) {
	if s.state == nil {
		err = s.repairState(ctx, peers)
	}
	if s.state != nil && err == nil {
		err = s.addStored(ctx, peers)
	}
	if ctx.Err() != nil {
		return nil
	}
	return s.fatal(err)
}

// repairState fills the holes that the saved state needs, and those beyond it.
func (s *Store) repairState(ctx context.Context, peers []store.Peer) error {
	saved, err := s.savedState()
	if saved == nil {
		return err
	}
	// The checkpoint vouches for the blocks up to its own, even if the record has lost its end.
	known := map[uint64]common.Hash{saved.Height: saved.Hash}
	for repaired := 1; repaired > 0 && err == nil; {
		holes := s.blocks.HolesWithin(saved.OldestNeeded(), saved.Height)
		holes = append(holes, s.blocks.HolesWithin(saved.Height+1, math.MaxUint64)...)
		repaired, err = s.fill(ctx, holes, peers, known)
	}
	if err != nil {
		return err
	}
	return s.regainState(ctx)
}

// KeepRepairing finds and fills the holes of a Whole Store, and fetches the roots that it lacks, beside the writer, until ctx ends.
// Every error is ErrFatal.
func (s *Store) KeepRepairing(ctx context.Context, peers func() []store.Peer) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.keepFillingRoots(ctx) })
	tasks.Go(func() error { return s.keepFillingHoles(ctx, peers) })
	return tasks.Wait()
}

func (s *Store) keepFillingHoles(ctx context.Context, peers func() []store.Peer) error {
	var askedAt time.Time
	var scrubber disk.Scrubber
	for ctx.Err() == nil {
		first, last := s.blocks.Range()
		scrubber.Step(time.Now(), s.blocks, first, last)
		holes := s.blocks.HolesWithin(1, s.Head().Height)
		isWorthAsking := !s.blocks.IsLost(holes) || time.Since(askedAt) >= lostInterval
		if len(holes) > 0 && isWorthAsking && s.Phase() == Whole {
			askedAt = time.Now()
			repaired, err := s.fill(ctx, holes, peers(), nil)
			if err != nil && ctx.Err() == nil {
				return s.fatal(err)
			}
			if repaired > 0 {
				continue
			}
			s.blocks.NoteDenied(store.Denied(ctx, holes, peers()))
			if err := s.bridge(ctx, holes); err != nil {
				return s.fatal(err)
			}
		}
		select {
		case <-time.After(repairInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// Problem tells the operator what to do if no peer can make the Store Whole, and is otherwise empty.
func (s *Store) Problem() string {
	if !s.isStuck.Load() {
		return ""
	}
	return "the record on this disk lacks its checkpoint or a recent block, and no member has supplied it; " +
		"if all members are running, stop the network and run keelhaul recover plan (docs/recovery.md)"
}

func (s *Store) fill(ctx context.Context, holes []store.Span, peers []store.Peer, known map[uint64]common.Hash) (int, error) {
	repaired, err := s.blocks.Repair(ctx, holes, peers, known)
	if repaired > 0 {
		s.log.Warn("filled holes in the record; unless this node was away, check its disk", "blocks", repaired)
	}
	return repaired, err
}

// savedState returns the state from which the stored blocks can be judged: that of the checkpoint, or else the genesis
// if they start at block 1. It returns nil if neither fits their range.
func (s *Store) savedState() (*rules.State, error) {
	if err := s.checkpoints.awaitSave(); err != nil {
		return nil, err
	}
	saved, err := loadCheckpoint(s.genesis, s.checkpoints.files)
	switch first, last := s.blocks.Range(); {
	case err != nil:
		return nil, err
	case saved != nil && first <= saved.OldestNeeded() && saved.Height <= last:
		if err := s.CheckAgrees(saved.Height, saved.Hash); err != nil {
			return nil, err
		}
		return saved, nil
	case first == 1:
		return rules.NewState(s.genesis), nil
	}
	return nil, nil
}

// regainState makes a Repairing Store Whole, if its disk has all that this takes. It judges the blocks from the saved
// state up to the first hole again, and on the way takes again the checkpoint that was still to be written.
func (s *Store) regainState(ctx context.Context) error {
	state, err := s.savedState()
	if state == nil {
		return err
	}
	_, last := s.blocks.Range()
	if holes := s.blocks.HolesWithin(state.OldestNeeded(), last); len(holes) > 0 {
		last = holes[0].First - 1
	}
	if last < max(state.Height, s.Head().Height) {
		return nil
	}
	s.checkpoints.startFrom(state.Height)
	// That checkpoint is at least one interval after the saved one, and otherwise one interval before the last block.
	due := max(state.Height+checkpointEvery, last-min(last, checkpointEvery))
	for state.Height < last {
		err := errors.Join(ctx.Err(), Rejudge(state, s.blocks, historyFor(state, s.blocks)))
		if _, isHole := errors.AsType[*recordstore.HoleError](err); isHole {
			return nil
		} else if err != nil {
			return err
		}
		if state.Height == due {
			s.checkpoints.take(state)
		}
	}
	return s.install(state)
}

// addStored judges the blocks beyond the Head that the Store has already, since they lay behind a hole. It first asks
// the peers for the blocks of such holes.
func (s *Store) addStored(ctx context.Context, peers []store.Peer) error {
	if holes := s.blocks.HolesWithin(s.Head().Height+1, math.MaxUint64); len(holes) > 0 {
		if _, err := s.fill(ctx, holes, peers, nil); err != nil {
			return err
		}
	}
	for ctx.Err() == nil {
		b, err := s.blocks.Block(s.Head().Height + 1)
		if err != nil {
			return nil
		}
		if err := s.Add(b); errors.Is(err, ErrRepairing) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Rejudge applies the next of the stored blocks to a state, and checks that it gives the stored digest.
func Rejudge(state *rules.State, blocks *recordstore.Store, history rules.History) error {
	b, err := blocks.Revisit(state.Height + 1)
	if err != nil {
		return err
	}
	if _, err := state.ApplyBlock(b, history); err != nil {
		return fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	stored, _, err := blocks.BlockVerdicts(b.Number)
	if err == nil && stored.Digest != state.Digest {
		const format = "%w: block %d was judged differently when it was stored; run the version that stored it"
		err = fmt.Errorf(format, record.ErrForeign, b.Number)
	}
	return err
}
