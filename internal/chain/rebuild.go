package chain

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// rebuildBackoff is the pause after a failed rebuild. Without the pause, the chain would fetch the checkpoints again at
// every settlement status.
const rebuildBackoff = 250 * time.Millisecond

// errFork stops the chain. Under one genesis what is final never changes, so this disk or settlement's have gone back,
// and this one may have the only copy of what was lost.
var errFork = errors.New("this disk holds final blocks that settlement does not; " +
	"stop all nodes, keep every disk, and run `keelhaul recover`")

// errNoCopy is wrapped by the error for a checkpoint or a block that no disk has, as opposed to one that was not sent.
var errNoCopy = errors.New("no intact copy")

// errBeyondRepair is wrapped by the error of a rebuild that every keeper has answered in vain. The chain goes on trying,
// since a member's disk may be put back.
var errBeyondRepair = errors.New("no copy of this chain reaches its final block; " +
	"put a better disk back, or stop all nodes and run `keelhaul recover`")

// Rebuild implements Store. The work runs on the goroutine for long jobs.
func (d *diskStore) Rebuild(target RebuildTarget, done func(*State)) {
	d.feed.Publish(copies.Progress{})
	d.jobs <- func(ctx context.Context) error {
		started := time.Now()
		state, err := d.rebuild(ctx, target)
		if errors.Is(err, errFork) || copies.IsDiskError(err) {
			return err
		}
		isBeyondRepair := errors.Is(err, errBeyondRepair)
		wasBeyondRepair := d.isBeyondRepair.Swap(isBeyondRepair)
		if err != nil {
			if !isBeyondRepair || !wasBeyondRepair {
				d.node.Logger.Warn("cannot rebuild yet", "block", target.Number, "error", err)
			}
			time.Sleep(rebuildBackoff)
			d.node.Post(func(time.Time) { done(nil) })
			return nil
		}
		d.node.Logger.Info("rebuilt", "block", target.Number, "took", time.Since(started))
		d.node.Post(func(time.Time) {
			d.resume(state)
			done(state)
		})
		return nil
	}
}

// resume gives a rebuilt state the acknowledged legs of its later blocks, which no sequencer may have any more. It runs on
// the event loop.
func (d *diskStore) resume(state *State) {
	d.grownBytes = 0
	if err := d.received.each(func(_ uint64, legs *protocol.Legs) { state.acceptReceived(legs, d) }); err != nil {
		d.node.Logger.Warn("some received legs must come from the sequencers again", "error", err)
	}
}

// rebuild returns the state at the target, and makes the disk hold it. It fetches only the blocks since a checkpoint, and
// leaves the older ones to the repair of the history. It erases nothing, and takes effect with the new checkpoint. After
// a failure or a crash, the next rebuild uses the blocks that this one has brought.
func (d *diskStore) rebuild(ctx context.Context, target RebuildTarget) (*State, error) {
	state, err := d.fetchState(ctx, target)
	if err != nil {
		return nil, err
	}
	state.sequence, state.basis = max(state.sequence, target.Sequence), state.basis.Max(target.Basis)
	d.final.Store(&target.ID) // This comes first, so that the repair which sees the withdrawal starts from the target.
	state.rebuilt = d.history.withdraw()
	state.head().resume = state.rebuilt
	d.confirmAncestors(target.ID)
	return state, copies.OwnDisk(d.writeCheckpoint(ctx, state.Checkpoint(state.rebuilt), math.Inf(1)))
}

// confirmAncestors makes a final block current again, and the blocks before it up to the first that is missing.
func (d *diskStore) confirmAncestors(final blockstore.ID) {
	for b := d.blocks.Confirm(final); b != nil; {
		b = d.blocks.Confirm(b.Parent())
	}
}

// fetchState returns the state at the target, from the first checkpoint that leads there. It tries each keeper's, and
// then this disk's, which may be much older.
func (d *diskStore) fetchState(ctx context.Context, target RebuildTarget) (*State, error) {
	var problems []error
	for _, owner := range append(slices.Clone(target.Keepers), d.node.Name) {
		state, err := d.readFinalState(ctx, owner)
		if err == nil {
			err = d.advance(ctx, state, target)
		}
		if err == nil || errors.Is(err, errFork) || copies.IsDiskError(err) {
			return state, err
		}
		problems = append(problems, fmt.Errorf("from the checkpoint of %s: %w", owner, err))
	}
	if !slices.ContainsFunc(problems, func(err error) bool { return !errors.Is(err, errNoCopy) }) {
		problems = append(problems, errBeyondRepair)
	}
	return nil, errors.Join(problems...)
}

// readFinalState is ReadFinalState for the checkpoint of a keeper, or of this node. For the latter, the genesis stands
// in if there is none.
func (d *diskStore) readFinalState(ctx context.Context, owner string) (state *State, err error) {
	read := func(in *bufio.Reader) (err error) {
		if isAtEnd(in) {
			return errNoCopy
		}
		state, err = ReadFinalState(d.node.Net.Current(), d.chain, in)
		return err
	}
	if owner != d.node.Name {
		err = d.fetch(ctx, owner, protocol.ChainCheckpoint, nil, read)
	} else if err = disk.ReadFile(d.checkpointPath(), read); copies.IsLost(err) {
		return NewState(d.node.Net.Current(), d.chain), nil
	}
	return state, err
}

// advance executes the final blocks up to the target. Each may come from this disk or from any keeper.
func (d *diskStore) advance(ctx context.Context, state *State, target RebuildTarget) error {
	repairer := copies.NewRepairer(d.blocks, state.rules(), d.fetch, target.Keepers)
	hole, err := repairer.Fill(ctx, min(state.final+1, target.Number), target.ID)
	if err != nil {
		return err
	}
	if hole != nil && hole.Number > state.final {
		return fmt.Errorf("fetch block %d: %w", hole.Number, cmp.Or(errors.Join(hole.Failures...), errNoCopy))
	}
	for {
		if state.final == target.Known.Number && state.finalID() != target.Known {
			return errFork
		}
		if state.finalID() == target.ID {
			return nil
		}
		next := d.blocks.Current(state.final + 1)
		if next == nil || state.final >= target.Number {
			return fmt.Errorf("block %d does not lead to the target", state.final)
		}
		if err := state.ExecuteFinal(d.blocks, next); err != nil {
			return err
		}
	}
}

// ExecuteFinal executes a stored block that is final, and follows the state's last block. It fails unless the result
// has that block's header, the digest of the accounts included. After a failure the state is of no use.
func (s *State) ExecuteFinal(blocks *blockstore.Store, b *blockstore.Block) error {
	for _, part := range b.Parts {
		encoded, err := blocks.Read(part, nil)
		if err != nil {
			return err
		}
		record, err := blockstore.Decode(encoded)
		if err != nil {
			return err
		}
		s.notePromisesOf(&record)
		if err := s.replay(0, &record, true); err != nil {
			return fmt.Errorf("execute block %d: %w", b.Header.Number, err)
		}
	}
	if s.head().hash != b.Hash || s.accounts.Digest() != b.Header.StateDigest {
		return fmt.Errorf("block %d does not give the accounts that its header names", b.Header.Number)
	}
	s.finalize(b.Header.Number)
	return nil
}
