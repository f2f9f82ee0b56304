package store

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// RebuildBackoff is the pause after a failed rebuild. Without the pause, the chain would fetch the checkpoints again at
// every settlement status.
const RebuildBackoff = 250 * time.Millisecond

// ErrNoCopy is wrapped by the error for a checkpoint or a block that no disk has, as opposed to one that was not sent.
var ErrNoCopy = errors.New("no intact copy")

// errBeyondRepair is wrapped by the error of a rebuild that every keeper has answered in vain. The chain goes on trying,
// since a member's disk may be put back.
var errBeyondRepair = errors.New("no copy of this chain reaches its final block; " +
	"put a better disk back, or stop all nodes and run `keelhaul recover`")

// Rebuild implements Store. The work runs on the goroutine for long jobs.
func (d *Store) Rebuild(target machine.RebuildTarget, done func(*machine.State)) {
	d.feed.Publish(copies.Progress{})
	d.jobs <- func(ctx context.Context) error {
		started := time.Now()
		state, err := d.rebuild(ctx, target)
		if errors.Is(err, machine.ErrFork) || copies.IsDiskError(err) {
			return err
		}
		isBeyondRepair := errors.Is(err, errBeyondRepair)
		wasBeyondRepair := d.isBeyondRepair.Swap(isBeyondRepair)
		if err != nil {
			if !isBeyondRepair || !wasBeyondRepair {
				d.node.Logger.Warn("cannot rebuild yet", "block", target.Number, "error", err)
			}
			time.Sleep(RebuildBackoff)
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
func (d *Store) resume(state *machine.State) {
	d.grownBytes = 0
	for _, legs := range d.loggedLegsAfter(state.LastFinal()) {
		state.AcceptReceived(legs, d)
	}
	if err := d.moveReceived(state); err != nil {
		d.node.Logger.Warn("some received legs must come from the sequencers again", "error", err)
	}
}

// loggedLegsAfter returns the legs that the log has for the blocks after a final one. A void position has lost its
// transaction, and leaves a gap. If the log is damaged, it returns none, since it cannot tell which are missing.
func (d *Store) loggedLegsAfter(final promise.BlockNumber) (list []*protocol.Legs) {
	var runs []*blockstore.Run
	for number := d.log.Next(); number > d.log.First(); number-- {
		encoded, err := d.log.Read(number - 1)
		var record blockstore.Record
		if err == nil {
			record, err = blockstore.Decode(encoded)
		}
		if err != nil {
			return nil
		}
		// A block's legs may precede the seals of earlier blocks, but not by more than this.
		isLongBefore := record.Kind == blockstore.SealRecord && record.Start.Block+protocol.MaxInclusions < final
		if isLongBefore || record.Run != nil && record.Start.Block <= final {
			break
		}
		if record.Run != nil {
			runs = append(runs, record.Run)
		}
	}
	after, gasLimit := protocol.Cursor{Block: final + 1}, d.node.Net.Current().Chains[d.chain].PeakGasLimit()
	for _, r := range slices.Backward(runs) {
		legs := &protocol.Legs{
			After: after, Block: r.Start.Block, First: r.Start.Next, Sequence: r.Sequence, Basis: r.Basis,
			Deadline: r.Deadline, LastDeadline: r.LastDeadline, PeakGasLimit: gasLimit,
		}
		for i := 0; i < len(r.Legs) && len(r.Legs[i].Raw) > 0; i++ {
			legs.Txs = append(legs.Txs, r.Legs[i].Raw)
		}
		list, after = append(list, legs), protocol.Cursor{Block: r.Start.Block, Next: r.Start.Next + promise.Position(len(r.Legs))}
	}
	return list
}

// rebuild returns the state at the target, and makes the disk hold it. It fetches only the blocks since a checkpoint, and
// leaves the older ones to the repair of the history. It erases nothing, and takes effect with the new checkpoint. After
// a failure or a crash, the next rebuild uses the blocks that this one has brought.
func (d *Store) rebuild(ctx context.Context, target machine.RebuildTarget) (*machine.State, error) {
	if err := d.awaitBooked(ctx, target.Number); err != nil {
		return nil, err
	}
	state, err := d.fetchState(ctx, target)
	if err != nil {
		return nil, err
	}
	d.final.Store(&target.ID) // This comes first, so that the repair which sees the withdrawal starts from the target.
	firstRecord := d.History.Withdraw()
	state.EndRebuild(target, firstRecord)
	d.confirmAncestors(target.ID)
	return state, copies.OwnDisk(d.writeCheckpoint(ctx, state.Checkpoint(firstRecord), math.Inf(1)))
}

// confirmAncestors makes a final block current again, and the blocks before it up to the first that is missing.
func (d *Store) confirmAncestors(final blockstore.ID) {
	for b := d.Blocks.Confirm(final); b != nil; {
		b = d.Blocks.Confirm(b.Parent())
	}
}

// fetchState returns the state at the target, from the first checkpoint that leads there. It tries the keepers', newest
// first, and then this disk's, which may be much older.
func (d *Store) fetchState(ctx context.Context, target machine.RebuildTarget) (*machine.State, error) {
	var problems []error
	for _, owner := range append(copies.NewestFirst(ctx, d.fetch, target.Keepers), d.node.Name) {
		state, err := d.readFinalState(ctx, owner)
		if err == nil {
			err = d.advance(ctx, state, target)
		}
		if err == nil || errors.Is(err, machine.ErrFork) || copies.IsDiskError(err) {
			return state, err
		}
		problems = append(problems, fmt.Errorf("from the checkpoint of %s: %w", owner, err))
	}
	if !slices.ContainsFunc(problems, func(err error) bool { return !errors.Is(err, ErrNoCopy) }) {
		problems = append(problems, errBeyondRepair)
	}
	return nil, errors.Join(problems...)
}

// readFinalState is ReadFinalState for the checkpoint of a keeper, or of this node. For the latter, the genesis stands
// in if there is none.
func (d *Store) readFinalState(ctx context.Context, owner string) (state *machine.State, err error) {
	read := func(in *bufio.Reader) (err error) {
		if _, err := in.Peek(1); errors.Is(err, io.EOF) {
			return ErrNoCopy
		}
		state, err = machine.ReadFinalState(d.node.Net.Current(), d.chain, in)
		return err
	}
	if owner != d.node.Name {
		err = d.fetch(ctx, owner, protocol.ChainCheckpoint, nil, read)
	} else if err = disk.ReadFile(d.CheckpointPath(), read); copies.IsLost(err) {
		if state = machine.NewState(d.node.Net.Current(), d.chain); !state.Rules().HasBroughtState() {
			return state, nil
		}
		if err = disk.ReadFile(d.broughtCheckpoint(), read); copies.IsLost(err) {
			err = ErrNoCopy
		}
	}
	return state, err
}

// advance executes the final blocks up to the target. Each may come from this disk or from any keeper.
func (d *Store) advance(ctx context.Context, state *machine.State, target machine.RebuildTarget) error {
	repairer := d.NewRepairer(d.Blocks, target.Keepers)
	hole, err := repairer.Fill(ctx, min(state.LastFinal()+1, target.Number), target.ID)
	if err != nil {
		return err
	}
	if hole != nil && hole.Number > state.LastFinal() {
		return fmt.Errorf("fetch block %d: %w", hole.Number, cmp.Or(errors.Join(hole.Failures...), ErrNoCopy))
	}
	for {
		if state.LastFinal() == target.Known.Number && state.FinalID() != target.Known {
			return machine.ErrFork
		}
		if state.FinalID() == target.ID {
			return nil
		}
		next := d.Blocks.Current(state.LastFinal() + 1)
		if next == nil || state.LastFinal() >= target.Number {
			return fmt.Errorf("block %d does not lead to the target", state.LastFinal())
		}
		if err := state.ExecuteFinal(d.Blocks, next); err != nil {
			return err
		}
	}
}
