package prunedindex

import (
	"bufio"
	"errors"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// twinLogDir is where a chain's node kept its twin's tables before release 5.
const twinLogDir = "pruned-by-twin"

// IsNew reports whether the directory has yet to be used by this release.
func (x *Index) IsNew() bool {
	return errors.Is(disk.ReadFileOn(x.fsys, filepath.Join(x.dir, horizonFile), func(*bufio.Reader) error { return nil }), fs.ErrNotExist)
}

// Migrate takes over the index of a chain's disk that IsNew, and whose first block is oldest. Earlier releases did not note
// what they had dropped, so the horizon is wherever that disk's knowledge begins.
func (x *Index) Migrate(oldest promise.BlockNumber) error {
	if byTwin, err := open(x.dir, twinLogDir, Unbounded, disk.Options{FS: x.fsys, ReadOnly: true}); err == nil {
		err := byTwin.readTables(byTwin.view.Load(), []Span{{1, math.MaxUint64}}, x.add)
		if err := errors.Join(err, byTwin.Close()); err != nil {
			return err
		}
	}
	if len(x.view.Load().tables) > 0 {
		oldest = 1
	}
	return errors.Join(x.giveUpBefore(oldest), disk.RemoveTree(x.fsys, filepath.Join(x.dir, twinLogDir)))
}
