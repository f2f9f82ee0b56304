package verdictstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// setAsideDir has a directory for each record that a Store has given up. No node reads or deletes those.
const setAsideDir = "set-aside"

// setAside keeps the blocks and the checkpoint, which are about to be dropped, in a directory that the offline commands
// can read. Nothing shows that they are of the history that replaces them: if settlement was restored from a backup,
// they may be the only copy of what was lost. It makes hard links, and so needs no room on the disk.
func (store *Store) setAside() error {
	first, last := store.blocks.Range()
	if last < first {
		return nil
	}
	hash, _ := store.HashOf(last) // It only tells two histories apart, and a damaged block leaves it zero.
	dir := filepath.Join(store.dir, setAsideDir, fmt.Sprintf("%012d-%012d-%x", first, last, hash[:4]))
	files, err := os.ReadDir(filepath.Join(store.dir, recordDir))
	if err := errors.Join(err, store.blocks.Sync(), disk.MakeDir(disk.OS, filepath.Join(dir, recordDir))); err != nil {
		return err
	}
	names := []string{checkpointFile}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), disk.RecycledSuffix) {
			names = append(names, filepath.Join(recordDir, file.Name()))
		}
	}
	for _, name := range names {
		err := os.Link(filepath.Join(store.dir, name), filepath.Join(dir, name))
		lacksCheckpoint := name == checkpointFile && errors.Is(err, fs.ErrNotExist)
		if err != nil && !lacksCheckpoint && !errors.Is(err, fs.ErrExist) { // A crash may have cut an attempt short.
			return err
		}
	}
	store.log.Warn("this disk's old blocks were set aside, because the members cannot confirm them or keep less than "+
		"this node; delete them unless you need them, or settlement was restored from a backup", "directory", dir)
	return errors.Join(disk.OS.SyncDir(filepath.Join(dir, recordDir)), disk.OS.SyncDir(dir))
}
