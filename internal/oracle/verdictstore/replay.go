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

// A Replay says where a record is to be judged afresh from. It changes none of it.
type Replay struct {
	Genesis  *genesis.Genesis
	DataDirs []string // of settlement members, who show an oracle no block that is not in theirs
	Archive  string   // optional
	To       uint64   // the block to stop at, if the record reaches it
}

// Run returns the state at the end, and the block that it started from: 0 unless that history is pruned and there
// is no archive.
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
		if state, err = resume(r.Genesis, dir, store); err != nil {
			return nil, 0, fmt.Errorf("%s: %w", dir, err)
		}
	}
	if from = state.Height; from > r.To {
		return nil, 0, fmt.Errorf("the history before block %d is pruned; replay it from an archive", from)
	}
	if err := refold(ctx, state, store, min(last, r.To)); err != nil {
		return nil, 0, fmt.Errorf("%s: %w", dir, err)
	}
	return state, from, nil
}

var errEnough = errors.New("the last block has been reached")

// fromArchive folds the archive, and then what rest adds to it, if there is a rest. The fold needs a horizon of
// blocks to look back on, which it keeps in a temporary store.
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
	window, err := recordstore.Open(dir, disk.Options{})
	if err != nil {
		return nil, err
	}
	defer window.Close()

	state := rules.NewState(r.Genesis)
	fold := func(b *record.Block) error {
		if state.Height == r.To {
			return errEnough
		}
		ruling, err := state.ApplyBlock(b, window)
		if err != nil {
			return err
		}
		return errors.Join(window.Append(b, ruling), window.Prune(state.OldestNeeded(), 0, 0), ctx.Err())
	}
	for i := 0; err == nil && i < len(files) && state.Height < r.To; i++ {
		if files[i].First != state.Height+1 {
			return nil, fmt.Errorf("%s starts with block %d, but block %d is next; restore the missing file", files[i].Path, files[i].First, state.Height+1)
		}
		err = files[i].read(fold)
	}
	if err == nil && rest != nil {
		err = foldRest(state, rest, r.To, fold)
	}
	if errors.Is(err, errEnough) {
		err = nil
	}
	return state, err
}

func foldRest(state *rules.State, rest *recordstore.Store, to uint64, fold func(*record.Block) error) error {
	for _, last := rest.Range(); state.Height < min(last, to); {
		b, err := rest.Block(state.Height + 1)
		if err == nil {
			err = fold(b)
		}
		if err != nil {
			return fmt.Errorf("go on from the archive, which ends with block %d: %w", state.Height, err)
		}
	}
	return nil
}

var errNoRecord = errors.New("found no settlement record")

// openLongest opens, to read only, the store that reaches furthest, and of those the one that starts earliest.
func openLongest(dataDirs []string) (best *recordstore.Store, bestDir string, err error) {
	var bestFirst, bestLast uint64
	problems := []error{errNoRecord}
	for _, dir := range dataDirs {
		store, err := recordstore.Open(filepath.Join(dir, recordDir), disk.Options{ReadOnly: true})
		if err != nil {
			problems = append(problems, err)
			continue
		}
		if first, last := store.Range(); best == nil || last > bestLast || last == bestLast && first < bestFirst {
			store, best, bestDir, bestFirst, bestLast = best, store, dir, first, last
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
