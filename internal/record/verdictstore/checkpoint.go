package verdictstore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// checkpointEvery is the number of blocks between two checkpoints. A checkpoint is written only when the next one is
// taken. So the written one still has its blocks if the store loses its end, and a replay of a pruned record always has
// some blocks to judge afresh. A start judges up to twice this many blocks again, at about 50 ms each under full load,
// and after a power cut service waits for that (G22). But a write that yields to other writers needs up to 15 s.
const checkpointEvery = 15

// checkpointIfDue takes a checkpoint when one is due, and starts to write the previous one and to prune behind it.
// Writing and pruning run on another goroutine, because they wait when the disk is slow, and verdicts should not.
// checkpointIfDue returns the error of an earlier write that has ended.
func (store *Store) checkpointIfDue() error {
	intervalHasPassed := store.unsaved == nil || store.state.Height >= store.unsavedAt+checkpointEvery
	isDue := store.state.Height >= store.firstCheckpointAt && intervalHasPassed
	saveHasEnded := len(store.saving) > 0
	if !isDue && !saveHasEnded {
		return nil
	}
	if err := store.awaitSave(); err != nil || !isDue {
		return err
	}
	previous := store.unsaved
	if previous != nil {
		store.savedAt = store.unsavedAt
	}
	store.unsaved = store.state.Snapshot()
	store.unsavedAt = store.state.Height

	keep := store.state.OldestNeededAt(store.savedAt)
	result := make(chan error, 1)
	store.saving = result
	go func() { result <- store.saveAndPrune(previous, keep) }()
	return nil
}

// awaitSave waits for what checkpointIfDue has started, if anything, and returns its error.
func (store *Store) awaitSave() error {
	if store.saving == nil {
		return nil
	}
	err := <-store.saving
	store.saving = nil
	return err
}

// saveAndPrune encodes and writes a checkpoint, unless it is nil. It then prunes the blocks before keep that exceed the
// limits of retention.
func (store *Store) saveAndPrune(checkpoint func() []byte, keep uint64) error {
	if checkpoint != nil {
		if err := store.save(checkpoint()); err != nil {
			return err
		}
	}
	// Age is counted in blocks, which come no faster than the genesis says. Their times rest on one leader's clock.
	maxAge := uint64(store.tuning.RetainFor.Milliseconds() / store.genesis.SettlementBlockMs)
	before, _ := store.blocks.Range()
	if err := store.blocks.Prune(keep, store.tuning.RetainMiB<<20, maxAge); err != nil {
		return err
	}
	if first, _ := store.blocks.Range(); first == before {
		return nil
	}
	return store.markPruned()
}

// shrink frees the space of the blocks that RetainMiB does not allow and the saved checkpoint does not need. It is for
// a start with a lowered limit on a full disk, where saveAndPrune would need space before it could free any.
func (store *Store) shrink() error {
	if store.savedAt == 0 {
		return nil
	}
	if err := markNetwork(store.genesis, store.dir); err != nil {
		return err
	}
	if mib, _ := store.prunedBy(); mib > uint64(store.tuning.RetainMiB) {
		// The mark is about to become untrue, and there may be no room for a new one.
		if err := os.Remove(filepath.Join(store.dir, prunedByFile)); err != nil {
			return err
		}
	}
	return store.blocks.Shrink(store.state.OldestNeededAt(store.savedAt), store.tuning.RetainMiB<<20)
}

// save writes a checkpoint, after it has made the blocks behind that checkpoint durable. A checkpoint allows
// block 1 to be pruned, so the record must name its network from then on.
func (store *Store) save(checkpoint []byte) error {
	store.syncFingerprints()
	err := errors.Join(store.blocks.Sync(), markNetwork(store.genesis, store.dir))
	if err != nil {
		return err
	}
	return writeCheckpoint(store.dir, checkpoint)
}

func writeCheckpoint(dir string, checkpoint []byte) error {
	return disk.WriteFile(filepath.Join(dir, checkpointFile), func(w io.Writer) error {
		_, err := w.Write(checkpoint)
		return err
	})
}

// reset drops the checkpoint and all blocks, and makes first the next block. It sets them aside, unless they are
// confirmed to be of the history that replaces them. The checkpoint goes first, so that a crash never leaves it
// together with blocks that it does not belong to.
func (store *Store) reset(first uint64, isConfirmed bool) error {
	if err := store.awaitSave(); err != nil {
		return err
	}
	if !isConfirmed {
		if err := store.setAside(); err != nil {
			return err
		}
	}
	// Nobody has confirmed the blocks that the record had beyond its present end, before it was damaged.
	if _, last := store.blocks.Range(); !isConfirmed || store.recordRing().read(last+1) != 0 {
		if err := store.forgetFingerprints(); err != nil {
			return err
		}
	}
	store.unsaved, store.unsavedAt, store.savedAt = nil, 0, 0
	if err := os.Remove(filepath.Join(store.dir, checkpointFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return store.blocks.Reset(first)
}

// recover rebuilds the state from the saved checkpoint and the stored blocks. On the way, it takes again the checkpoint
// that was still to be written, and notes again the fingerprints, which a power cut may have taken.
func (store *Store) recover(ctx context.Context, saved *rules.State) (err error) {
	if store.state, err = startingState(store.genesis, saved, store.blocks); err != nil {
		return err
	}
	store.savedAt = store.state.Height
	_, last := store.blocks.Range()
	// That checkpoint is at least one interval after the saved one, and otherwise one interval before the last block.
	due := max(store.savedAt+checkpointEvery, last-min(last, checkpointEvery))
	if due <= last {
		if err := reapply(ctx, store.state, store.blocks, due, store.remember); err != nil {
			return err
		}
		store.unsaved, store.unsavedAt = store.state.Snapshot(), due
	}
	return reapply(ctx, store.state, store.blocks, last, store.remember)
}

// readCheckpoint returns the state in the checkpoint of dir, or nil if that file is missing or damaged.
func readCheckpoint(g *genesis.Genesis, dir string) (state *rules.State, err error) {
	path := filepath.Join(dir, checkpointFile)
	err = disk.ReadFile(path, func(r *bufio.Reader) error {
		encoded, err := io.ReadAll(r)
		if err == nil {
			state, err = rules.Restore(g, encoded)
		}
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return state, nil
}

var errNoCheckpoint = fmt.Errorf("%w: no checkpoint fits", record.ErrDamaged)

// startingState returns the newest state to which the stored blocks can be applied: saved, unless it is nil or the
// blocks do not cover its look-back, or else the genesis if they start at block 1.
func startingState(g *genesis.Genesis, saved *rules.State, store *recordstore.Store) (*rules.State, error) {
	switch first, last := store.Range(); {
	case saved != nil && first <= saved.OldestNeeded() && saved.Height <= last:
		return saved, nil
	case first == 1:
		return rules.NewState(g), nil
	default:
		return nil, fmt.Errorf("%w blocks %d to %d", errNoCheckpoint, first, last)
	}
}

// reapply applies stored blocks to the state, up to block last, and checks that each gives the stored digest. It then
// passes the block to applied.
func reapply(
	ctx context.Context, state *rules.State, store *recordstore.Store, last uint64, applied func(*record.Block),
) error {
	for state.Height < last && ctx.Err() == nil {
		b, err := store.Revisit(state.Height + 1)
		if err != nil {
			return err
		}
		if _, err := state.ApplyBlock(b, store); err != nil {
			return fmt.Errorf("%w: %w", record.ErrDamaged, err)
		}
		if stored, _, err := store.BlockVerdicts(b.Number); err != nil || stored.Digest != state.Digest {
			const format = "%w: block %d was judged differently when it was stored; run the version that stored it"
			return errors.Join(fmt.Errorf(format, record.ErrForeign, b.Number), err)
		}
		applied(b)
	}
	return ctx.Err()
}
