package settlement

import (
	"context"
	"errors"
	"io"
	"iter"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// IncompleteFile marks a data directory whose log is new, or has lost entries that were synced. Such a log looks like
// any other after the next start, so the mark stays until the member has caught up.
const IncompleteFile = "log-incomplete"

// openLog opens a member's Raft log, and reports whether it may lack entries that the member has acknowledged.
func openLog(dir string, options storage.Options) (files *storage.Files, stored storage.Stored, isIncomplete bool, err error) {
	options.OnLoss = func() error {
		return disk.WriteFile(filepath.Join(dir, IncompleteFile), func(io.Writer) error { return nil })
	}
	if files, stored, err = storage.OpenFiles(disk.OS, dir, options); err != nil {
		return nil, stored, false, err
	}
	marks, err := disk.List(dir, IncompleteFile)
	return files, stored, len(marks) > 0, err
}

// An ownDisk knows what a member's disk and its anchor can vouch for.
type ownDisk struct {
	dir     string
	machine *Machine
	writer  *blockWriter
	anchor  *anchor.File // Only the writer's goroutine advances it.

	isLogIncomplete, isAnchorLost atomic.Bool
	// complete is closed, by noteComplete, once the log is known to have every entry that the member ever acknowledged.
	complete     chan struct{}
	noteComplete func()
}

// newOwnDisk makes the writer's Store advance the anchor before it publishes a block.
func newOwnDisk(dir string, isLogIncomplete bool, a *anchor.File, machine *Machine, writer *blockWriter) (*ownDisk, error) {
	d := &ownDisk{dir: dir, machine: machine, writer: writer, anchor: a, complete: make(chan struct{})}
	d.noteComplete = sync.OnceFunc(func() { close(d.complete) })
	d.isLogIncomplete.Store(isLogIncomplete)
	d.isAnchorLost.Store(a.Lost)
	writer.store.BeforePublish = d.advanceAnchor
	if a.AtStart.Height == 0 {
		return d, nil
	}
	return d, writer.store.CheckAgrees(a.AtStart.Height, a.AtStart.Hash)
}

func (d *ownDisk) advanceAnchor(height uint64, hash common.Hash) error {
	if atStart := d.anchor.AtStart; height > 0 && height == atStart.Height && hash != atStart.Hash {
		return verdictstore.ErrFork
	}
	if d.isAnchorLost.Load() {
		select {
		case <-d.complete:
		default:
			return nil // This block may be older than the lost anchor's.
		}
	}
	err := d.anchor.Advance(anchor.Point{Height: height, Hash: hash})
	d.isAnchorLost.Store(err != nil)
	return err
}

// unmarkWhenComplete removes the IncompleteFile after noteComplete, and returns when ctx ends.
func (d *ownDisk) unmarkWhenComplete(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-d.complete:
	}
	if d.isLogIncomplete.Load() {
		if err := errors.Join(disk.OS.Remove(filepath.Join(d.dir, IncompleteFile)), disk.OS.SyncDir(d.dir)); err != nil {
			return err
		}
		d.isLogIncomplete.Store(false)
	}
	<-ctx.Done()
	return nil
}

// canVouch reports whether the disk would count as intact after a restart.
func (d *ownDisk) canVouch() bool { return !d.isLogIncomplete.Load() && !d.isAnchorLost.Load() }

func (d *ownDisk) hasWholeRecord() bool { return !d.writer.lacksBlocks() }

// report describes the disk. It runs on the event loop, and reads no file.
func (d *ownDisk) report(log *raftlog.Replica) *protocol.DiskReport {
	head := d.writer.store.Head()
	_, last := d.writer.store.Blocks().Range()
	r := &protocol.DiskReport{
		Incarnation: log.Trust().Incarnation,
		Height:      head.Height,
		Hash:        head.Hash,
		Highest:     max(last, d.anchor.AtStart.Height),
		Reach:       heightAfter(d.machine.Height, log.Unapplied()),
	}
	// A member may publish a block before its own log is durable. But all members whose log then ends too early lack one
	// and the same committed entry, so a power cut leaves only a minority of them.
	r.IsIntact = d.canVouch() && d.hasWholeRecord() && r.Reach >= r.Highest
	r.IsEmpty = log.Position().Last.Index == 0 && r.Highest == 0 && !d.isAnchorLost.Load()
	return r
}

// heightAfter returns the height that a Machine at the given one would have after the entries.
func heightAfter(height uint64, entries iter.Seq2[raftlog.EntryID, []byte]) uint64 {
	for _, data := range entries {
		// A catching-up log has megabytes of entries, so only those that end or name a block are decoded.
		var e entry
		if mayChangeHeight(data) && rlp.DecodeBytes(data, &e) == nil {
			if e.Resume != nil {
				height = e.Resume.Height
			}
			if e.EndBlockMs > 0 {
				height++
			}
		}
	}
	return height
}

// mayChangeHeight reports whether an encoded entry has anything in EndBlockMs or a later field.
func mayChangeHeight(data []byte) bool {
	const fieldsBeforeEndBlockMs = 4
	fields, _, err := rlp.SplitList(data)
	for i := 0; len(fields) > 0 && err == nil; i++ {
		var content []byte
		if _, content, fields, err = rlp.Split(fields); i >= fieldsBeforeEndBlockMs && len(content) > 0 {
			return true
		}
	}
	return false
}
