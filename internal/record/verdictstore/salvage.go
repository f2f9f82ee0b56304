package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// A Store's record ends before its first damaged block, and the Store fetches the rest again. But no other node may have
// those blocks any more. So Open first salvages the intact ones into a directory of their own. Once the Store has caught
// up, it sets aside those that it has not got back, and deletes the directory.

// salvageDir has the salvaged blocks, and the checkpoint that went with them.
const salvageDir = "beyond-damage"

func salvagedBlocksIn(dir string) string { return filepath.Join(dir, salvageDir, recordDir) }

func (store *Store) hasSalvage() bool {
	_, err := os.Stat(filepath.Join(store.dir, salvageDir))
	return err == nil
}

// useSalvage runs at the end of Open. It keeps the saved checkpoint with the salvaged blocks, if it is ahead of the
// Store, and notes which blocks those are.
func (store *Store) useSalvage(saved *rules.State) error {
	if !store.hasSalvage() {
		return nil
	}
	store.log.Warn("the record was damaged; keeping the blocks beyond the damage until this node has caught up")
	if saved != nil && saved.Height > store.state.Height {
		if err := writeCheckpoint(filepath.Join(store.dir, salvageDir), saved.Snapshot()()); err != nil {
			return err
		}
	}
	store.salvaged = map[uint64]common.Hash{}
	err := store.readSalvage(func(b *record.Block, _ *record.BlockVerdicts) error {
		store.salvaged[b.Number] = b.Hash
		store.lastAtOpen.Store(max(store.lastAtOpen.Load(), b.Number))
		return nil
	})
	if err != nil {
		return err
	}
	return store.addSalvaged()
}

// addSalvaged adds the salvaged blocks that continue the record, if there are any. So the members get a whole record
// back even if each one's is damaged, provided that it is in different blocks.
func (store *Store) addSalvaged() error {
	if _, last := store.blocks.Range(); last != store.state.Height {
		return nil
	}
	if store.isSalvaged(store.state.Height + 1) {
		err := store.readSalvage(func(b *record.Block, _ *record.BlockVerdicts) error {
			if store.state.CheckNextBlock(b) != nil {
				return nil
			}
			return store.Add(b)
		})
		if err != nil {
			return asDiskError(err)
		}
	}
	hash, hasLast := store.salvaged[store.state.Height]
	if isOtherHistory := (hasLast && hash != store.state.Hash) || store.isSalvaged(store.state.Height+1); isOtherHistory {
		clear(store.salvaged)
		store.lastAtOpen.Store(0)
	}
	return nil
}

func (store *Store) isSalvaged(number uint64) bool {
	_, found := store.salvaged[number]
	return found
}

// salvagedAround returns the longest run of salvaged blocks that has the given one.
func (store *Store) salvagedAround(number uint64) (run Span, found bool) {
	run = Span{number, number}
	for store.isSalvaged(run.First - 1) {
		run.First--
	}
	for store.isSalvaged(run.Last + 1) {
		run.Last++
	}
	return run, store.isSalvaged(number)
}

func (store *Store) readSalvage(yield func(*record.Block, *record.BlockVerdicts) error) error {
	err := recordstore.ReadSetAside(salvagedBlocksIn(store.dir), yield)
	if errors.Is(err, disk.ErrNoRecord) { // A crash came before the first block, or during the deletion.
		return nil
	}
	return err
}

// sortSalvageWhenCurrent calls sortSalvage once the Store is ready, and has passed what a ready Store may still lack.
func (store *Store) sortSalvageWhenCurrent(ctx context.Context) {
	if !store.hasSalvage() {
		return
	}
	for heads := 0; heads <= MaxLag; {
		select {
		case <-ctx.Done():
			return
		case <-store.Head().Superseded:
		}
		if heads++; !store.Ready() {
			heads = 0
		}
	}
	if err := store.sortSalvage(ctx); err != nil && ctx.Err() == nil {
		store.log.Warn("cannot sort the blocks beyond the damage; the next start tries again", "error", err)
	}
}

// sortSalvage sets aside each run of salvaged blocks that the Store lacks, and then deletes the salvage.
func (store *Store) sortSalvage(ctx context.Context) error {
	var run *recordstore.Store
	var next uint64 // the block that continues run
	endRun := func() (err error) {
		if run != nil {
			err = errors.Join(run.Sync(), run.Close())
			run = nil
		}
		return err
	}
	err := store.readSalvage(func(b *record.Block, verdicts *record.BlockVerdicts) (err error) {
		if hash, _ := store.HashOf(b.Number); hash == b.Hash || ctx.Err() != nil {
			return ctx.Err()
		}
		if run == nil || b.Number != next {
			if err = endRun(); err == nil {
				run, err = store.beginRunAside(b)
			}
			if err != nil {
				return err
			}
		}
		next = b.Number + 1
		return run.Append(b, verdicts)
	})
	// The record's own copies of the blocks must be durable before the salvage goes.
	if err := errors.Join(err, endRun(), store.blocks.Sync()); err != nil {
		return err
	}
	// RemoveTree is not given salvageDir, because a member's Raft log may be removing another tree beside it.
	if err := disk.RemoveTree(disk.OS, salvagedBlocksIn(store.dir)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(store.dir, salvageDir))
}

// beginRunAside makes a directory that the offline commands can read, for salvaged blocks from first on.
func (store *Store) beginRunAside(first *record.Block) (*recordstore.Store, error) {
	dir := filepath.Join(store.dir, setAsideDir, fmt.Sprintf("%012d-beyond-damage-%x", first.Number, first.Hash[:4]))
	store.log.Warn("blocks beyond damage were set aside, because this node could not get them back from the members; "+
		"delete them unless you need them", "directory", dir)
	run, err := recordstore.Open(filepath.Join(dir, recordDir), disk.Options{})
	if err != nil {
		return nil, err
	}
	// A checkpoint only lets a replay start here, so the blocks do without one that cannot be read.
	if saved, _ := readCheckpoint(store.genesis, filepath.Join(store.dir, salvageDir)); saved != nil {
		err = writeCheckpoint(dir, saved.Snapshot()())
	}
	if err = errors.Join(err, run.Reset(first.Number), markNetwork(store.genesis, dir)); err != nil {
		return nil, errors.Join(err, run.Close())
	}
	return run, nil
}
