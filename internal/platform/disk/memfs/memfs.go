// Package memfs is a disk.FS in memory that can lose power, for tests.
//
// It promises no more than POSIX does. A file's Sync makes its content and size durable, but not its name. SyncDir
// makes the names in one directory durable. A power cut keeps any subset of all other changes, in whatever order they
// were made. It does not tear a page of 4 KiB, nor a single rename or exchange.
//
// A test can go two ways. It can stop the code with CrashAt, and carry on with the result of PowerCut or Restart. Or
// it can Observe every change, and check the result of a PowerCut each time, while the code runs on undisturbed.
package memfs

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// ErrCrashed is the error of every change from the one that CrashAt chose.
var ErrCrashed = errors.New("the machine has crashed")

// An FS is a file system with an empty root directory at first. A relative path starts at the root.
// Its methods may be called concurrently.
type FS struct {
	mu       sync.Mutex
	inodes   []*inode // by number; the root comes first
	changes  int      // how many have been tried
	crashAt  int      // the first change that fails, counted from 1; 0 for none
	observer func()
}

var _ disk.FS = (*FS)(nil)

// New returns an empty file system.
func New() *FS { return &FS{inodes: []*inode{newInode(true)}} }

// CrashAt makes the n-th change from now fail with ErrCrashed, counted from 1, and all later ones too.
// A change is a write, a truncation, a sync, or an operation on a name. Reads go on working.
func (m *FS) CrashAt(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crashAt = m.changes + n
}

// Observe has observer called before each change, on the goroutine that makes it. The observer may call PowerCut.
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

// Restart returns what the next process would find if this one were killed now, and does not change m.
// It has every change, but those that were not synced can still be lost in a PowerCut.
func (m *FS) Restart() *FS { return m.copyInodes((*inode).afterRestart) }

func (m *FS) copyInodes(copyOne func(*inode) *inode) *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	copied := new(FS)
	for _, n := range m.inodes {
		copied.inodes = append(copied.inodes, copyOne(n))
	}
	return copied
}

// Rest does not wait, since there is no device to share.
func (m *FS) Rest(time.Duration) {}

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
