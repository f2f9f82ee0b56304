package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A Replay judges a stored record afresh, and changes nothing in it.
type Replay struct {
	Genesis *genesis.Genesis
	// DataDirs are data directories of settlement members. A member stores a block before it sends that block to an
	// oracle, so the longest of the members' records has every block that an oracle has seen.
	DataDirs []string
	// Archive is the directory of an archive to start from, or empty.
	Archive string
	// To is the block to stop at, if the record reaches it.
	To uint64
}

// Run returns the state at the end, and the block that the replay started from. That block is 0, unless the record is
// pruned and there is no archive.
func (r Replay) Run(ctx context.Context) (state *rules.State, from uint64, err error) {
	store, dir, err := openLongest(r.DataDirs)
	if r.Archive != "" && errors.Is(err, errNoRecord) {
		state, err = r.fromArchive(ctx, nil)
		return state, 0, err
	}
	if err != nil {
		return nil, 0, err
	}
	defer store.Close()
	if r.Archive != "" {
		state, err = r.fromArchive(ctx, store)
		return state, 0, err
	}
	state = rules.NewState(r.Genesis)
	first, last := store.Range()
	if first > 1 {
		if state, err = readCheckpoint(r.Genesis, dir); err == nil {
			state, err = startingState(r.Genesis, state, store)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("%s: %w", dir, err)
		}
	}
	from = state.Height
	if from > r.To {
		return nil, 0, fmt.Errorf("the history before block %d is pruned; replay it from an archive", from)
	}
	if err := reapply(ctx, state, store, min(last, r.To)); err != nil {
		return nil, 0, fmt.Errorf("%s: %w", dir, err)
	}
	return state, from, nil
}

var errReachedTarget = errors.New("the last block has been reached")

// fromArchive applies the archive's blocks, and then the later blocks of rest, unless rest is nil. The rules need the
// blocks of the look-back, which fromArchive keeps in a temporary store.
func (r Replay) fromArchive(ctx context.Context, rest *recordstore.Store) (*rules.State, error) {
	files, err := listArchive(r.Archive)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "keelhaul-replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	recent, err := recordstore.Open(dir, disk.Options{})
	if err != nil {
		return nil, err
	}
	defer recent.Close()

	state := rules.NewState(r.Genesis)
	apply := func(b *record.Block) error {
		if state.Height == r.To {
			return errReachedTarget
		}
		verdicts, err := state.ApplyBlock(b, recent)
		if err != nil {
			return err
		}
		return errors.Join(recent.Append(b, verdicts), recent.Prune(state.OldestNeeded(), 0, 0), ctx.Err())
	}
	for i := 0; err == nil && i < len(files) && state.Height < r.To; i++ {
		if files[i].First != state.Height+1 {
			return nil, fmt.Errorf("%s starts with block %d, but block %d is next; restore the missing file",
				files[i].Path, files[i].First, state.Height+1)
		}
		err = files[i].read(apply)
	}
	if err == nil && rest != nil {
		err = applyRest(state, rest, r.To, apply)
	}
	if errors.Is(err, errReachedTarget) {
		err = nil
	}
	return state, err
}

// applyRest calls apply with the blocks of rest that follow the state, up to block to.
func applyRest(state *rules.State, rest *recordstore.Store, to uint64, apply func(*record.Block) error) error {
	_, last := rest.Range()
	for state.Height < min(last, to) {
		b, err := rest.Block(state.Height + 1)
		if err == nil {
			err = apply(b)
		}
		if err != nil {
			return fmt.Errorf("go on from the archive, which ends with block %d: %w", state.Height, err)
		}
	}
	return nil
}

var errNoRecord = errors.New("found no settlement record")

// openLongest opens, read-only, the store that reaches furthest. Of equally long stores it takes the one that starts
// earliest.
func openLongest(dataDirs []string) (best *recordstore.Store, bestDir string, err error) {
	var bestFirst, bestLast uint64
	problems := []error{errNoRecord}
	for _, dir := range dataDirs {
		store, err := recordstore.Open(filepath.Join(dir, recordDir), disk.Options{ReadOnly: true})
		if err != nil {
			problems = append(problems, err)
			continue
		}
		first, last := store.Range()
		startsEarlier := last == bestLast && first < bestFirst
		if best == nil || last > bestLast || startsEarlier {
			store, best = best, store // The previous best store is closed below.
			bestDir, bestFirst, bestLast = dir, first, last
		}
		if store != nil {
			store.Close()
		}
	}
	if best == nil {
		return nil, "", errors.Join(problems...)
	}
	return best, bestDir, nil
}
