package disk

import (
	"io"
	"io/fs"
	"time"
)

// An FS is a file system. OS is the real one, and package memfs has one that can lose power. No change is durable until
// it is synced: the content of a file by File.Sync, and the file's name by SyncDir.
type FS interface {
	// OpenFile opens a file. It supports the flags os.O_RDONLY, os.O_WRONLY, os.O_RDWR and os.O_CREATE.
	OpenFile(path string, flags int) (File, error)
	// ReadDir returns the entries of a directory, in the order of their names. It leaves out the lost+found of a
	// volume, so a newly formatted one is empty.
	ReadDir(dir string) ([]fs.DirEntry, error)
	// Mkdir makes a directory in one that exists.
	Mkdir(dir string) error
	// Rename gives a file or a directory another name in the same directory.
	Rename(from, to string) error
	// Exchange atomically swaps two files of one directory. It acts as Rename if the second file is missing, or if the
	// file system cannot swap files.
	Exchange(from, to string) error
	// Remove removes a file or an empty directory.
	Remove(path string) error
	// SyncDir makes the names in a directory durable.
	SyncDir(dir string) error
	// Sleep pauses a paced writer, which leaves the device to other writers. A simulated FS need not wait.
	Sleep(d time.Duration)
}

// A File is an open file of an FS.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Name returns the path at which the file was opened.
	Name() string
	// Size returns the length of the file.
	Size() (int64, error)
	// Truncate sets the length of the file.
	Truncate(size int64) error
	// Sync makes the content and the size of the file durable.
	Sync() error

	// LockToRead takes a shared lock, which makes LockToWrite fail until the file is closed. LockToRead returns false
	// if a writer has the lock, or if the file has lost its name.
	LockToRead() bool
	// LockToWrite takes an exclusive lock, which keeps readers out until the file is closed. LockToWrite returns ErrInUse
	// if another has a lock on the file, or it has more hard links than maxLinks. Any other error says nothing about that.
	LockToWrite(maxLinks int) error

	Hints
}

// Hints advise the kernel how a file will be used. They change no byte that was written, and make no byte durable. If
// the disk is full or failing, the write or the sync reports the error.
type Hints interface {
	// Preallocate lengthens the file with zeros, if it is shorter than size.
	Preallocate(size int64)
	// Cache brings a range into the page cache. It is safe to call concurrently with Close.
	Cache(offset, bytes int64)
	// Uncache drops the file from the page cache.
	Uncache()
	// WriteBack writes a range to the device, and waits until the range is there. WriteBack may report an error that a
	// later Sync does not report again, so the caller must not drop the error.
	WriteBack(offset, bytes int64) error
}
