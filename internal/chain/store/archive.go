package store

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

const (
	// archiveFile marks the directory of a node that prunes nothing.
	archiveFile = "chain-archive"
	// archiveStatesDir has a directory for each copy of a state from which an archive's blocks begin, or go on after a hole.
	archiveStatesDir = "archive-states"
)

// KeepForGood makes an EVM chain's node, and its engine, keep every block and state from now on.
func KeepForGood(dir string) error {
	return disk.WriteFile(filepath.Join(dir, archiveFile), func(io.Writer) error { return nil })
}

// HasArchiveMark reports whether KeepForGood has marked a directory that no Store has open.
func HasArchiveMark(fsys disk.FS, dir string) (bool, error) {
	marks, err := disk.ListOn(fsys, dir, archiveFile)
	return len(marks) > 0, err
}

// IsKeptForGood reports whether KeepForGood has marked a data directory.
func IsKeptForGood(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, archiveFile))
	return !errors.Is(err, os.ErrNotExist) // Pruning cannot be undone.
}

// IsArchive implements geth.Disk.
func (d *Store) IsArchive() bool { return d.isArchive.Load() }

// keepsAllBlocks reports whether an EVM chain's node is an archive, or does not know yet whether it may prune.
func (d *Store) keepsAllBlocks() bool { return d.isEVM() && (!d.copiesStates.Load() || d.IsArchive()) }

// keepOldHistory makes an archive of a node that runs under rules by which nothing was pruned. So the end of an upgrade deletes
// no history. It runs on the event loop, and writes once in a network's life.
func (d *Store) keepOldHistory() {
	hasUpgraded := d.state.Block().Number > 0 // The status may be that of a member which is far behind.
	if d.isEVM() && !d.IsArchive() && !hasUpgraded && d.failOnError(KeepForGood(d.node.DataDir)) {
		d.isArchive.Store(true)
	}
}

// firstStates has the copies from which an engine can execute all of a node's blocks. They are read when first needed.
type firstStates struct {
	mu       sync.Mutex
	isLoaded bool
	files    []*copies.StateFile // oldest first
}

// FirstStates implements geth.Disk.
func (d *Store) FirstStates() []*copies.StateFile {
	s := &d.firstStates
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isLoaded {
		return s.files
	}
	dirs, err := disk.ListDirs(disk.OS, filepath.Join(d.node.DataDir, archiveStatesDir))
	hasBrought := d.node.Net.Current().Chains[d.chain].HasBroughtState()
	if hasBrought {
		dirs = append(dirs, d.importDir())
	}
	s.files = nil
	for _, dir := range dirs {
		file := copies.NewStateFile(disk.OS, dir)
		if err = errors.Join(err, file.Load()); file.Block() != (blockstore.ID{}) {
			s.files = append(s.files, file)
		}
	}
	slices.SortFunc(s.files, func(a, b *copies.StateFile) int { return cmp.Compare(a.Block().Number, b.Block().Number) })
	s.isLoaded = err == nil && (len(s.files) > 0 || !hasBrought) // The operator may yet ship what the chain has brought.
	return s.files
}

// KeepAsFirstState implements geth.Disk.
func (d *Store) KeepAsFirstState(id blockstore.ID, in *bufio.Reader) error {
	s := &d.firstStates
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isLoaded = false
	dir := filepath.Join(d.node.DataDir, archiveStatesDir, fmt.Sprint(id.Number))
	if err := disk.MakeDir(disk.OS, dir); err != nil {
		return err
	}
	return copies.NewStateFile(disk.OS, dir).Save(in, func(blockstore.ID) bool { return true })
}
