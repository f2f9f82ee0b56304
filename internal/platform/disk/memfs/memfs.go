// Package memfs is an in-memory disk.FS that simulates power cuts, for tests.
//
// An FS guarantees no more than POSIX does. A file's Sync makes its content and size durable, but not its name. SyncDir
// makes the names in one directory durable. A power cut keeps any subset of all other changes, regardless of the order
// in which they were made. A power cut never tears a page of 4 KiB, a rename or an exchange.
//
// A test can use an FS in two ways. It can stop the code under test with CrashAt, and continue with the result of
// PowerCut or Restart. Or it can Observe every change, and check the result of a PowerCut each time, while the code
// under test runs undisturbed.
//
// memfs.go has the controls for tests. inode.go has the model: each file or directory is a synced state and a list of
// unsynced steps. file.go and dir.go express the operations of disk.File and disk.FS as such steps.
package memfs

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// ErrCrashed is the error of the change that CrashAt chose, and of every later change.
var ErrCrashed = errors.New("the machine has crashed")

// An FS is a file system in memory. A relative path starts at the root. The methods may be called concurrently.
type FS struct {
	mu       sync.Mutex
	inodes   []*inode // inodes is indexed by inode number. The root is number 0.
	changes  int      // changes counts the changes that have been attempted.
	crashAt  int      // crashAt is the first change that fails, counted from 1, or 0 for none.
	observer func()
}

var _ disk.FS = (*FS)(nil)

// New returns an empty file system.
func New() *FS { return &FS{inodes: []*inode{newInode(true)}} }

// CrashAt makes the n-th change from now, counted from 1, and all later changes fail with ErrCrashed. A change is a
// write, a truncation, a sync, or an operation on a name. Reads continue to work.
func (m *FS) CrashAt(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crashAt = m.changes + n
}

// Observe makes m call observer before each change, on the goroutine that makes the change. The observer may call
// PowerCut.
func (m *FS) Observe(observer func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.observer = observer
}

// PowerCut returns what a power cut could leave now, and does not change m. Each change that is not synced survives
// with the probability survival, so 0 leaves only what was synced. The same seed makes the same choices.
func (m *FS) PowerCut(survival float64, seed uint64) *FS {
	random := rand.New(rand.NewPCG(seed, 0))
	survives := func() bool { return random.Float64() < survival }
	return m.copyInodes(func(n *inode) *inode { return n.afterPowerCut(survives) })
}

// Restart returns what the next process would find if this one were killed now, and does not change m. The result has
// every change, but the unsynced changes can still be lost in a PowerCut.
func (m *FS) Restart() *FS { return m.copyInodes((*inode).afterRestart) }

// FailedWriteBack is Restart after the device has failed to write the unsynced pages of all files. As in Linux, reads
// still see those pages, but no Sync writes them.
func (m *FS) FailedWriteBack() *FS {
	return m.copyInodes(func(n *inode) *inode {
		if n = n.afterRestart(); !n.isDir {
			n.unsynced = nil
		}
		return n
	})
}

func (m *FS) copyInodes(copyOne func(*inode) *inode) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	copied := new(FS)
	for _, n := range m.inodes {
		copied.inodes = append(copied.inodes, copyOne(n))
	}
	return copied
}

// Sleep does not wait, since there is no device to share.
func (m *FS) Sleep(time.Duration) {}

// change runs apply under the lock, unless the machine has crashed.
func (m *FS) change(apply func() error) error {
	m.mu.Lock()
	observer := m.observer
	m.mu.Unlock()
	if observer != nil {
		observer()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changes++
	if m.crashed() {
		return ErrCrashed
	}
	return apply()
}

func (m *FS) crashed() bool { return m.crashAt > 0 && m.changes >= m.crashAt }
