package verdictstore

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// oldCheckpointFile is the checkpoint of the first release, which store.Checkpoints reads until it has saved its own.
// The package disk migrates that release's blocks.
const oldCheckpointFile = "fold.checkpoint"

// removeOldFiles removes what the first release kept in order to tell two histories apart. It leaves any blocks that
// that release has set aside, which only the operator may delete.
func removeOldFiles(dir string) error {
	paths, err := disk.List(filepath.Join(dir, RecordDir), ".network")
	for _, name := range []string{"fingerprints", "record.end", "record.pruned-by"} {
		paths = append(paths, filepath.Join(dir, name), filepath.Join(dir, name+disk.RecycledSuffix))
	}
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
