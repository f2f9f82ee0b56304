package verdictstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// ErrNoRecord is the error of OpenCopy for a directory in which no Store has been.
var ErrNoRecord = errors.New("found no settlement record")

// A Copy is the record in the data directory of a member or an oracle, opened for reading. The node may be running.
type Copy struct {
	*recordstore.Store
	Dir string
	// Saved is the state in the directory's checkpoint, or nil if that is missing or damaged.
	Saved *rules.State
}

// OpenCopy opens the record in dir, and changes nothing there. It fails with record.ErrForeign unless something in the
// directory shows that the record is of the network g.
func OpenCopy(fsys disk.FS, g *genesis.Genesis, dir string) (c *Copy, err error) {
	const attempts = 3 // A running node may prune a file just before it is opened.
	for range attempts {
		if c, err = openCopy(fsys, g, dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return c, err
}

func openCopy(fsys disk.FS, g *genesis.Genesis, dir string) (c *Copy, err error) {
	isClaimed, isOwn := manifest.IsOfNetwork(fsys, dir, g.Hash())
	errOther := fmt.Errorf("%w: %s; name the data directories of this network", record.ErrForeign, dir)
	if isClaimed && !isOwn {
		return nil, errOther
	}
	c = &Copy{Dir: dir}
	if c.Saved, err = readCheckpoint(fsys, g, dir); err != nil { // It is written after its blocks, so it is read first.
		return nil, err
	}
	c.Store, err = recordstore.Open(filepath.Join(dir, RecordDir), disk.Options{FS: fsys, ReadOnly: true})
	if errors.Is(err, disk.ErrNoRecord) {
		return nil, fmt.Errorf("%w in %s", ErrNoRecord, dir)
	} else if err != nil {
		return nil, err
	}
	first, _ := c.Range()
	switch start, hasStart := c.HashOf(0); {
	case hasStart && start != g.Hash():
		return nil, errors.Join(errOther, c.Close())
	case first > 1 && !isClaimed && c.Saved == nil:
		const format = "%w: nothing in %s names its network; name a whole data directory"
		return nil, errors.Join(fmt.Errorf(format, record.ErrForeign, dir), c.Close())
	}
	return c, nil
}

// Create durably writes a Store with the given state to dir, which must have none. blocks must put the blocks in order,
// up to the state's. It may leave gaps before the state's look-back.
func Create(
	fsys disk.FS, dir string, state *rules.State, blocks func(put func(*record.Block, *record.BlockVerdicts) error) error,
) (err error) {
	options := disk.Options{FS: fsys, Urgent: true}
	stored, err := recordstore.Open(filepath.Join(dir, RecordDir), options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Close()) }()
	err = blocks(func(b *record.Block, verdicts *record.BlockVerdicts) error {
		if first, last := stored.Range(); last < first {
			if err := stored.Reset(b.Number); err != nil {
				return err
			}
		}
		return stored.Append(b, verdicts)
	})
	if err != nil || state.Height == 0 {
		return err
	}
	if err := checkLeadsTo(stored, state); err != nil {
		return err
	}
	roots := &rootFiles{fsys: fsys, dir: filepath.Join(dir, rootsDir), keepsAll: true}
	if err := roots.copyFrom(stored, rootsKeptAt(state.Height)); err != nil { // A Store adds only those after its checkpoint.
		return err
	}
	files, err := openCheckpointFiles(dir, options)
	if err != nil {
		return err
	}
	return errors.Join(saveCheckpoint(files, stored, state.Height, state.Checkpoint()), files.Close())
}

// checkLeadsTo fails unless the blocks include the whole look-back of a state.
func checkLeadsTo(blocks *recordstore.Store, state *rules.State) error {
	first, _ := blocks.Range()
	hash, _ := blocks.HashOf(state.Height)
	if first > state.OldestNeeded() || len(blocks.HolesWithin(state.OldestNeeded(), state.Height)) > 0 || hash != state.Hash {
		return fmt.Errorf("%w: the state needs all blocks from %d to %d", record.ErrDamaged, state.OldestNeeded(), state.Height)
	}
	return nil
}
