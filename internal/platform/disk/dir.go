package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
)

// MakeDir durably makes dir and any parents that it lacks. If dir already exists, MakeDir makes its name and the names
// in it durable, since a process that died may have left them unsynced. So call MakeDir before reading what an earlier
// process wrote.
func MakeDir(fsys FS, dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	err := fsys.SyncDir(dir)
	if err == nil {
		return ignoreUnwritable(fsys.SyncDir(parent))
	}
	if !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := ignoreUnwritable(MakeDir(fsys, parent)); err != nil {
		return err
	}
	if err := fsys.Mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return fsys.SyncDir(parent)
}

// ignoreUnwritable drops the error of a directory that this process may not open, or that is on a read-only file
// system. A directory above a data directory may be such a directory, and no node can have changed it.
func ignoreUnwritable(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// List is ListOn for the real file system.
func List(dir, suffix string) ([]string, error) { return ListOn(OS, dir, suffix) }

// ListOn returns the sorted paths in dir that end in suffix, or none if dir is missing. filepath.Glob is no substitute:
// it would treat dir as a pattern, and an unreadable directory as an empty one.
func ListOn(fsys FS, dir, suffix string) ([]string, error) {
	return listMatching(fsys, dir, func(entry fs.DirEntry) bool { return strings.HasSuffix(entry.Name(), suffix) })
}

// ListDirs returns the sorted paths of the directories in dir, or none if dir is missing. It leaves out any tree that
// an interrupted RemoveTree left behind.
func ListDirs(fsys FS, dir string) ([]string, error) {
	return listMatching(fsys, dir, func(entry fs.DirEntry) bool { return entry.IsDir() && !isRemovedTree(entry) })
}

// isRemovedTree reports whether entry is a directory that RemoveTree has renamed but not yet deleted.
func isRemovedTree(entry fs.DirEntry) bool {
	return entry.IsDir() && strings.HasSuffix(entry.Name(), RecycledSuffix)
}

func listMatching(fsys FS, dir string, matches func(fs.DirEntry) bool) (paths []string, err error) {
	entries, err := fsys.ReadDir(dir)
	for _, entry := range entries {
		if matches(entry) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, ignoreMissing(err)
}

// RemoveTree durably removes dir, if it exists, and everything in it. A crash leaves the whole tree or none of it.
// Large files are freed in steps, in the background, so a Log in dir must be closed first unless it is ReadOnly. Calls
// for the same parent directory must not overlap.
func RemoveTree(fsys FS, dir string) error {
	dir = filepath.Clean(dir)
	parent := filepath.Dir(dir)
	// An interrupted call may have left a tree under the name that this one needs.
	if err := freeRemovedTrees(fsys, parent); err != nil {
		return err
	}
	if err := fsys.Rename(dir, dir+RecycledSuffix); err != nil {
		return ignoreMissing(err)
	}
	return freeRemovedTrees(fsys, parent)
}

// freeRemovedTrees frees the trees in parent that RemoveTree has renamed.
func freeRemovedTrees(fsys FS, parent string) error {
	trees, err := listMatching(fsys, parent, isRemovedTree)
	if err != nil || len(trees) == 0 {
		return err
	}
	// Without this sync, a power cut could bring a tree back under its old name with some of its files gone.
	if err := fsys.SyncDir(parent); err != nil {
		return err
	}
	for _, tree := range trees {
		if err := freeTree(fsys, tree); err != nil {
			return err
		}
	}
	return nil
}

// freeTree deletes dir and everything in it, without syncing.
func freeTree(fsys FS, dir string) error {
	entries, err := fsys.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if entry.IsDir() {
			err = freeTree(fsys, path)
		} else {
			err = removeGradually(fsys, path)
		}
		if err != nil {
			return err
		}
	}
	return fsys.Remove(dir)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
