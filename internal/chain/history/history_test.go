package history

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A hookedFS calls beforeSyncDir before it syncs a directory.
type hookedFS struct {
	disk.FS
	beforeSyncDir func()
}

func (f *hookedFS) SyncDir(dir string) error {
	f.beforeSyncDir()
	return f.FS.SyncDir(dir)
}

func TestTheHistoryIsNotLockedWhilePruningWaitsForTheDisk(t *testing.T) {
	r := machinetest.NewReadyRig(t)
	fsys := &hookedFS{disk.OS, func() {}}
	log, err := disk.Open(t.TempDir(), disk.Options{FS: fsys, SegmentBytes: 1})
	Want(t, "error", err, nil)
	defer log.Close()
	h := New(BlocksOf(t, log, r.Genesis), nil, r.Genesis, 0)
	r.Seal()
	r.Seal()
	for _, record := range r.Records {
		Want(t, "error", log.Append(record), nil)
	}
	fsys.beforeSyncDir = func() {
		Want(t, "a reader can take the lock", h.mu.TryLock(), true)
		h.mu.Unlock()
		Want(t, "a reader finds a block", h.Blocks.Current(2) != nil, true)
	}
	Want(t, "error", h.Prune(2), nil)
	Want(t, "the first log record", log.First(), 1)
}
