package recovery

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/inventory"
)

const (
	// stagedSuffix ends the name of a file or a directory that is written, but not in place yet.
	stagedSuffix = ".recovering"
	// keptName is the name of what a recovery has replaced: its old name, and a number that is free.
	keptName = "%s.before-recovery-%d"
	// PendingFile lists what is staged. Once it exists the recovery is decided, and no node may start until it is gone.
	PendingFile = "recovery-pending"

	keysDir = "keys"
)

// An installation replaces several files and directories as one step, which a rerun finishes if it was interrupted.
type installation struct {
	fsys    disk.FS
	root    string
	targets []string // relative to root, in the order in which they are put in place
}

// stage returns the path at which to write what will become target.
func (in *installation) stage(target string) string {
	in.targets = append(in.targets, target)
	return filepath.Join(in.root, target) + stagedSuffix
}

// discardStaged removes the directories that an installation has staged, but never committed.
func (in *installation) discardStaged(parents ...string) error {
	for _, parent := range parents {
		dirs, err := disk.ListDirs(in.fsys, parent)
		for _, dir := range dirs {
			if err == nil && strings.HasSuffix(dir, stagedSuffix) {
				err = disk.RemoveTree(in.fsys, dir)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (in *installation) commit() error {
	write := func(w io.Writer) error { return json.NewEncoder(w).Encode(in.targets) }
	if err := disk.WriteFileOn(in.fsys, filepath.Join(in.root, PendingFile), write); err != nil {
		return err
	}
	return in.finish()
}

// Resume finishes the recovery that an interrupted Apply has decided in root, and reports whether there was one.
func Resume(fsys disk.FS, root string) (wasPending bool, err error) {
	in := &installation{fsys: fsys, root: root}
	read := func(r *bufio.Reader) error { return json.NewDecoder(r).Decode(&in.targets) }
	if err = disk.ReadFileOn(fsys, filepath.Join(root, PendingFile), read); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = fsys.SyncDir(root) // The process that wrote the file may have died before this.
	}
	if err != nil {
		return true, err
	}
	return true, in.finish()
}

func (in *installation) finish() error {
	for _, target := range in.targets {
		path := filepath.Join(in.root, target)
		isStaged, err := exists(in.fsys, path+stagedSuffix)
		if isStaged {
			if err = in.keep(path); err == nil {
				err = in.fsys.Rename(path+stagedSuffix, path)
			}
		}
		if err == nil {
			err = in.fsys.SyncDir(filepath.Dir(path))
		}
		if err != nil {
			return err
		}
	}
	if err := in.fsys.Remove(filepath.Join(in.root, PendingFile)); err != nil {
		return err
	}
	return in.fsys.SyncDir(in.root)
}

// keep gives whatever is at path another name. A file is copied, so that a configuration never lacks it.
func (in *installation) keep(path string) error {
	old, err := entryAt(in.fsys, path)
	if old == nil {
		return err
	}
	var kept string
	for number, isTaken := 1, true; isTaken && err == nil; number++ {
		kept = fmt.Sprintf(keptName, path, number)
		isTaken, err = exists(in.fsys, kept)
	}
	if err == nil && !old.IsDir() && old.Type()&fs.ModeSymlink == 0 {
		var content []byte
		if content, err = readFile(in.fsys, path); err == nil {
			path = kept + stagedSuffix
			err = writeFile(in.fsys, path, content)
		}
	}
	if err == nil {
		err = in.fsys.Rename(path, kept)
	}
	if err != nil {
		return err
	}
	return in.fsys.SyncDir(filepath.Dir(kept))
}

// entryAt returns the file or directory at path, or nil.
func entryAt(fsys disk.FS, path string) (fs.DirEntry, error) {
	entries, err := fsys.ReadDir(filepath.Dir(path))
	if i := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return e.Name() == filepath.Base(path) }); i >= 0 {
		return entries[i], nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return nil, err
}

func exists(fsys disk.FS, path string) (bool, error) {
	entry, err := entryAt(fsys, path)
	return entry != nil, err
}

func readFile(fsys disk.FS, path string) ([]byte, error) {
	f, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, 0, math.MaxInt64))
}

// writeFile durably writes a file without a checksum. Only its owner may read a key.
func writeFile(fsys disk.FS, path string, content []byte) error {
	return inventory.FillFile(fsys, path, bytes.NewReader(content), false)
}
