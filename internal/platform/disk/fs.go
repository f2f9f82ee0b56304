package disk

import (
	"io"
	"io/fs"
	"time"
)

// An FS is a file system. OS is the real one, and package memfs has one that can lose power.
// No change is durable until it is synced: the content of a file by File.Sync, and its name by SyncDir.
type FS interface {
	// OpenFile takes the flags os.O_RDONLY, os.O_WRONLY, os.O_RDWR and os.O_CREATE.
	OpenFile(path string, flags int) (File, error)
	// ReadDir returns the entries of a directory, in the order of their names.
	ReadDir(dir string) ([]fs.DirEntry, error)
	Mkdir(dir string) error
	// Rename gives a file or a directory another name in the same directory.
	Rename(from, to string) error
	// Exchange swaps two files of one directory in one step. It is Rename if the second is missing, or if the
	// file system cannot swap files.
	Exchange(from, to string) error
	// Link gives a file one more name.
	Link(from, to string) error
	// Remove removes a file or an empty directory.
	Remove(path string) error
	SyncDir(dir string) error
	// Rest leaves the device to others for a while.
	Rest(d time.Duration)
}

// A File is an open file of an FS.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Name returns the path at which the file was opened.
	Name() string
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the content and the size of the file durable.
	Sync() error

	// LockToRead keeps LockToWrite from succeeding until the file is closed. It fails if a writer came first, or
	// if the file has lost its name.
	LockToRead() bool
	// LockToWrite reports whether the file has at most that many names, and no reader. None can then come until it
	// is closed.
	LockToWrite(names int) bool

	Hints
}

// Hints tell the kernel how a file will be used. They change no byte that was written, and make none durable.
// If the disk is full or failing, the write or the sync says so.
type Hints interface {
	// Preallocate lengthens the file with zeros, if it is shorter than size.
	Preallocate(size int64)
	// Cache brings a range into the page cache. It may run while the file is closed.
	Cache(offset, bytes int64)
	// Uncache drops the file from the page cache.
	Uncache()
	// WriteBack writes a range to the device, and waits until it is there. It may report an error that a later Sync
	// then does not, so the caller must not drop it.
	WriteBack(offset, bytes int64) error
}
