package verdictstore

import (
	"io"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// archiveFile marks a data directory whose blocks are never pruned. It is a file and not a setting, so that a start with
// a forgotten flag erases no history. Its content does not matter.
const archiveFile = "record-archive"

// KeepForGood makes each later Open of a data directory keep all blocks.
func KeepForGood(fsys disk.FS, dir string) error {
	if isMarked, err := IsKeptForGood(fsys, dir); isMarked || err != nil {
		return err
	}
	return disk.WriteFileOn(fsys, filepath.Join(dir, archiveFile), func(io.Writer) error { return nil })
}

// IsKeptForGood reports whether KeepForGood has marked a data directory.
func IsKeptForGood(fsys disk.FS, dir string) (bool, error) {
	marks, err := disk.ListOn(fsys, dir, archiveFile)
	return len(marks) > 0, err
}
