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
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// checkpointEvery is in blocks. Each checkpoint is written only when the next is taken, so that it still has its
// blocks if the store loses its end, and so that a replay of a pruned record always has some to judge afresh.
const checkpointEvery = 30

// tidy starts to write a checkpoint when one is due, and to prune behind it. Both go on beside the fold, because they
// wait when the disk is slow, and verdicts should not.
func (f *Store) tidy() error {
	isDue := f.state.Height >= f.turn && (f.taken == nil || f.state.Height >= f.takenAt+checkpointEvery)
	saveHasEnded := len(f.saving) > 0
	if !isDue && !saveHasEnded {
		return nil
	}
	if err := f.awaitSave(); err != nil || !isDue {
		return err
	}
	previous := f.taken
	if previous != nil {
		f.savedAt = f.takenAt
	}
	f.taken, f.takenAt = f.state.Checkpoint(), f.state.Height

	keep, result := f.state.OldestNeededAt(f.savedAt), make(chan error, 1)
	f.saving = result
	go func() { result <- f.saveAndPrune(previous, keep) }()
	return nil
}

// awaitSave waits for what tidy has started, if anything, and returns its error.
func (f *Store) awaitSave() error {
	if f.saving == nil {
		return nil
	}
	err := <-f.saving
	f.saving = nil
	return err
}

// saveAndPrune writes a checkpoint, unless it is nil, and then prunes the blocks before keep that are not to be retained.
func (f *Store) saveAndPrune(checkpoint []byte, keep uint64) error {
	if checkpoint != nil {
		if err := f.save(checkpoint); err != nil {
			return err
		}
	}
	return f.store.Prune(keep, f.tuning.RetainMiB<<20, uint64(f.tuning.RetainFor.Milliseconds()))
}

func (f *Store) save(checkpoint []byte) error {
	if err := f.store.Sync(); err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(f.dir, checkpointFile), func(w io.Writer) error {
		_, err := w.Write(checkpoint)
		return err
	})
}

// reset empties the disk. The checkpoint goes first, so that a crash never leaves one beside other blocks.
func (f *Store) reset(first uint64) error {
	if err := f.awaitSave(); err != nil {
		return err
	}
	f.taken, f.takenAt, f.savedAt = nil, 0, 0
	if err := os.Remove(filepath.Join(f.dir, checkpointFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.store.Reset(first)
}

// recover folds the stored blocks, and on the way takes again the checkpoint that was still to be written.
func (f *Store) recover(ctx context.Context) (err error) {
	if f.state, err = resume(f.genesis, f.dir, f.store); err != nil {
		return err
	}
	f.savedAt = f.state.Height
	_, last := f.store.Range()
	if due := max(f.savedAt+checkpointEvery, last-min(last, checkpointEvery)); due <= last {
		if err := refold(ctx, f.state, f.store, due); err != nil {
			return err
		}
		f.taken, f.takenAt = f.state.Checkpoint(), due
	}
	return refold(ctx, f.state, f.store, last)
}

// resume returns the newest state from which the store's blocks can be folded.
func resume(g *genesis.Genesis, dir string, store *recordstore.Store) (state *rules.State, err error) {
	err = disk.ReadFile(filepath.Join(dir, checkpointFile), func(r *bufio.Reader) error {
		encoded, err := io.ReadAll(r)
		if err == nil {
			state, err = rules.Restore(g, encoded)
		}
		return err
	})
	switch first, last := store.Range(); {
	case err == nil && first <= state.OldestNeeded() && state.Height <= last:
		return state, nil
	case first == 1:
		return rules.NewState(g), nil
	default:
		return nil, errors.Join(fmt.Errorf("%w: no checkpoint fits blocks %d to %d", record.ErrDamaged, first, last), err)
	}
}

// refold judges stored blocks again, up to last, and checks that it comes to the stored digests.
func refold(ctx context.Context, state *rules.State, store *recordstore.Store, last uint64) error {
	for state.Height < last && ctx.Err() == nil {
		b, err := store.Block(state.Height + 1)
		if err != nil {
			return err
		}
		if _, err := state.ApplyBlock(b, store); err != nil {
			return fmt.Errorf("%w: %w", record.ErrDamaged, err)
		}
		if stored, _, err := store.BlockVerdicts(b.Number); err != nil || stored.Digest != state.Digest {
			return errors.Join(fmt.Errorf("%w: block %d is now judged differently than when it was stored", record.ErrDamaged, b.Number), err)
		}
	}
	return ctx.Err()
}
