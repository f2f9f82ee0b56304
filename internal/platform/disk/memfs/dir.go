package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// noInode is the value that a directory's entries give for a missing name. It is also the root's number, which is safe
// because the root is in no directory.
const noInode = 0

// find returns the inode at path. The caller holds m.mu.
func (m *FS) find(path string) (*inode, error) {
	n := m.inodes[0]
	for name := range strings.FieldsFuncSeq(filepath.Join("/", path), func(r rune) bool { return r == '/' }) {
		number := n.current.entries[name]
		if number == noInode {
			return nil, pathError(path, syscall.ENOENT)
		}
		n = m.inodes[number]
	}
	return n, nil
}

func (m *FS) findDir(path string) (*inode, error) {
	n, err := m.find(path)
	if err == nil && !n.isDir {
		return nil, pathError(path, syscall.ENOTDIR)
	}
	return n, err
}

func pathError(path string, err error) error { return &fs.PathError{Op: "memfs", Path: path, Err: err} }

// changeName runs apply as one change, on the directory that holds path and on the last element of path.
func (m *FS) changeName(path string, apply func(dir *inode, name string) error) error {
	path = filepath.Clean(path)
	return m.change(func() error {
		dir, err := m.findDir(filepath.Dir(path))
		if err != nil {
			return err
		}
		return apply(dir, filepath.Base(path))
	})
}

// create makes an empty file or directory at path.
func (m *FS) create(path string, isDir bool) error {
	return m.changeName(path, func(dir *inode, name string) error {
		if _, err := m.find(path); err == nil {
			return pathError(path, syscall.EEXIST)
		}
		number := len(m.inodes)
		m.inodes = append(m.inodes, newInode(isDir))
		dir.applyStep(func(s *state) { s.entries[name] = number })
		return nil
	})
}

// OpenFile opens a file, and with os.O_CREATE first creates it if it is missing.
func (m *FS) OpenFile(path string, flags int) (disk.File, error) {
	if flags&os.O_CREATE != 0 {
		if err := m.create(path, false); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.find(path)
	if err != nil {
		return nil, err
	}
	if n.isDir {
		return nil, pathError(path, syscall.EISDIR)
	}
	return &file{fsys: m, inode: n, path: path, readOnly: flags&(os.O_WRONLY|os.O_RDWR) == 0}, nil
}

// Mkdir makes a directory in one that exists.
func (m *FS) Mkdir(dir string) error { return m.create(dir, true) }

// Rename gives a file or a directory another name in the same directory.
func (m *FS) Rename(from, to string) error { return m.move(from, to, false) }

// Exchange swaps two files of one directory, or acts as Rename if the second file is missing.
func (m *FS) Exchange(from, to string) error { return m.move(from, to, true) }

// move renames or exchanges in a single step, so that a power cut keeps the whole operation or none of it.
func (m *FS) move(from, to string, exchange bool) error {
	if filepath.Dir(from) != filepath.Dir(to) {
		return pathError(to, syscall.EXDEV)
	}
	return m.changeName(from, func(dir *inode, fromName string) error {
		toName := filepath.Base(to)
		moved, replaced := dir.current.entries[fromName], dir.current.entries[toName]
		if moved == noInode {
			return pathError(from, syscall.ENOENT)
		}
		if replaced != noInode && m.inodes[replaced].isDir {
			return pathError(to, syscall.EEXIST)
		}
		dir.applyStep(func(s *state) {
			if s.entries[fromName] != moved {
				return // A power cut dropped the step that gave the inode its old name.
			}
			other := s.entries[toName]
			delete(s.entries, fromName)
			s.entries[toName] = moved
			if exchange && other != noInode {
				s.entries[fromName] = other
			}
		})
		return nil
	})
}

// Link makes a hard link to a file.
func (m *FS) Link(from, to string) error {
	return m.changeName(to, func(dir *inode, name string) error {
		n, err := m.find(from)
		if err != nil {
			return err
		}
		if dir.current.entries[name] != noInode {
			return pathError(to, syscall.EEXIST)
		}
		number := slices.Index(m.inodes, n)
		dir.applyStep(func(s *state) { s.entries[name] = number })
		return nil
	})
}

// Remove removes a file or an empty directory.
func (m *FS) Remove(path string) error {
	return m.changeName(path, func(dir *inode, name string) error {
		number := dir.current.entries[name]
		if number == noInode {
			return pathError(path, syscall.ENOENT)
		}
		if len(m.inodes[number].current.entries) > 0 {
			return pathError(path, syscall.ENOTEMPTY)
		}
		dir.applyStep(func(s *state) {
			if s.entries[name] == number {
				delete(s.entries, name)
			}
		})
		return nil
	})
}

// SyncDir makes the names in dir durable.
func (m *FS) SyncDir(dir string) error {
	return m.change(func() error {
		n, err := m.findDir(dir)
		if err == nil {
			n.sync()
		}
		return err
	})
}

// ReadDir returns the entries of dir, in the order of their names.
func (m *FS) ReadDir(dir string) (entries []fs.DirEntry, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n, err := m.findDir(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(n.current.entries)) {
		entries = append(entries, dirEntry{name: name, isDir: m.inodes[n.current.entries[name]].isDir})
	}
	return entries, nil
}

// A dirEntry implements fs.DirEntry, apart from Info.
type dirEntry struct {
	name  string
	isDir bool
}

func (e dirEntry) Name() string               { return e.name }
func (e dirEntry) IsDir() bool                { return e.isDir }
func (e dirEntry) Info() (fs.FileInfo, error) { return nil, errors.ErrUnsupported }

func (e dirEntry) Type() fs.FileMode {
	if e.isDir {
		return fs.ModeDir
	}
	return 0
}
