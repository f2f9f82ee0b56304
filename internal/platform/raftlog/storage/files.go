package storage

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A replica's directory holds:
//
//	hardstate          the term and the vote
//	log/               the entries; each log record is a term of 8 bytes, and the entry's data
//	state-N/           the checkpoints, as package checkpoint keeps them: heads/, copies/, and a log for each stream
//	state-N/terms      where the terms began, for as far back as the replica has had them; see terms.go
//	state-N/adopted    an empty file that marks state-N as the replica's own
//
// A checkpoint that is fetched from a peer goes to the next N. That directory counts only once it has the file
// "adopted", so the replica never gives up its own state before it has another. state-0 needs no such file.
const (
	hardStateFile = "hardstate"
	stateDirName  = "state-%d"
	adoptedFile   = "adopted"
	termBytes     = 8
)

// minCatchUpLogBytes is the least that the log may grow to for a follower that is catching up, however small LogBytes
// is. It is almost five seconds of full load.
const minCatchUpLogBytes = 128 << 20

// Options describe the files of a replica.
type Options struct {
	// Streams names the streams of the state machine's checkpoints.
	Streams []string
	// LogBytes is the size of the newest entries that stay on the disk, for followers that are behind. Twice as much
	// stays while a checkpoint is being sent or a follower is catching up.
	LogBytes int64
	// MaxSyncDelay, if it is not 0, makes the log a paced background writer; see disk.Options. It must be 0 for a log
	// whose fsync receipts wait for.
	MaxSyncDelay time.Duration
	// OnLoss is optional. OpenFiles calls it if there is no log, or if synced entries have been lost, before it removes
	// the traces of that. It makes the log keep an index, which costs a small write after each fsync.
	OnLoss func() error
	// Anchor is the path of the replica's Anchor, which must lie outside the directory. Without one, it is never intact.
	Anchor string
	// CarryBytes is the most that the anchor holds of a group of entries, up to MaxCarryBytes. Such a group is written twice,
	// and its two fsyncs run side by side. For a larger group they run in series.
	CarryBytes int
}

// Files are a replica's log, hard state and checkpoints on a disk. Calls of BeginWrite must not overlap, and Save, Receive and
// Discard run on one other goroutine. The methods that only read may run on any goroutine.
type Files struct {
	fs      disk.FS
	dir     string
	options Options
	log     *disk.Log
	anchor  *anchorFile              // anchor is nil if Options.Anchor is empty.
	own     atomic.Pointer[stateDir] // own holds the replica's own checkpoints.
	fetched atomic.Pointer[stateDir] // fetched is a peer's checkpoint that is not yet adopted, or nil.
	closed  chan struct{}            // closed is closed by Close.
	writers sync.WaitGroup           // writers counts the goroutines that Close waits for.
	senders atomic.Int32             // senders counts the running calls of Send.

	writeErr error // writeErr is the first error of BeginWrite. A later entry might take the place of one that is missing.
}

// A stateDir is an open directory state-N.
type stateDir struct {
	number int
	logs   []*disk.Log
	// isDraft is set while a peer's checkpoint is being received into it.
	isDraft atomic.Bool
	// termStarts is the content of termsFile. Only Save changes it.
	termStarts []EntryID
	*checkpoint.Store
}

// OpenFiles opens a replica's directory, and returns what is intact in it. The other replicas will supply whatever is
// missing or damaged.
func OpenFiles(fsys disk.FS, dir string, options Options) (f *Files, stored Stored, err error) {
	f = &Files{fs: fsys, dir: dir, options: options, closed: make(chan struct{})}
	// An earlier format kept the hard state in a file named "ballot".
	if old, err := disk.ListOn(fsys, dir, "ballot"); err != nil || len(old) > 0 {
		return nil, stored, errors.Join(err, fmt.Errorf("%s is in the format of an earlier version; run that version, or start a new network",
			dir))
	}
	own := new(stateDir)
	if own.number, err = f.keepNewestState(); err != nil {
		return nil, stored, err
	}
	if segments, err := disk.ListOn(fsys, filepath.Join(dir, "log"), ".log"); err != nil {
		return nil, stored, err
	} else if len(segments) == 0 && options.OnLoss != nil {
		if err := options.OnLoss(); err != nil {
			return nil, stored, err
		}
	}
	var logs checkpoint.Logs
	var opening errgroup.Group
	opening.Go(func() (err error) {
		logOptions := disk.Options{
			FS:           fsys,
			SegmentBytes: f.segmentBytes(32 << 20),
			Urgent:       options.MaxSyncDelay == 0,
			FillsAhead:   options.MaxSyncDelay == 0,
			MaxSyncDelay: options.MaxSyncDelay,
			OnLoss:       options.OnLoss,
		}
		f.log, err = disk.Open(filepath.Join(dir, "log"), logOptions)
		return err
	})
	opening.Go(func() (err error) {
		logs, err = f.openLogs(own)
		return err
	})
	if err := opening.Wait(); err != nil {
		return nil, stored, err
	}
	if own.Store, err = checkpoint.Open(logs, f.entry, f.log.First()); err != nil {
		return nil, stored, err
	}
	f.own.Store(own)
	if err := f.loadTermStarts(own); err != nil {
		return nil, stored, err
	}

	stored = Stored{Checkpoint: own.Reader().At, First: f.log.First(), Next: f.log.Next(), Read: f.Read}
	stored.TermStarts = slices.Clone(own.termStarts)
	if lacksCheckpoint := stored.First > stored.Checkpoint.Index+1; lacksCheckpoint && options.OnLoss != nil {
		if err := options.OnLoss(); err != nil {
			return nil, stored, err
		}
	}
	err = disk.ReadFileOn(fsys, filepath.Join(dir, hardStateFile), func(in *bufio.Reader) error {
		return binary.Read(in, binary.BigEndian, &stored.HardState)
	})
	// A missing or damaged hard state is tolerated: the anchor has it too, and without one the replica is suspect.
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt):
	case options.Anchor != "":
		err = f.redo(&stored)
	case err == nil: // A process that died may have left the hard state unsynced.
		err = f.write(Write{HardState: &stored.HardState})
	default:
		err = nil
	}
	return f, stored, err
}

// redo opens the anchor, and durably brings the directory and stored up to it.
func (f *Files) redo(stored *Stored) (err error) {
	if f.anchor, err = openAnchor(f.fs, f.options.Anchor, f.dir); err != nil {
		return err
	}
	anchor := &f.anchor.last.Anchor
	w, err := anchor.Redo(*stored)
	if err == nil && len(w.Entries) > 0 { // A full disk may be what has kept them from the log.
		stored.First, err = f.Shrink()
	}
	if err != nil {
		return err
	}
	anchor.HardState = *w.HardState
	if anchor.HardState == (HardState{}) {
		w.HardState = nil
	}
	err = f.writeLog([]Write{w})
	f.anchor.planned = *anchor
	stored.HardState, stored.Next, stored.Anchor = anchor.HardState, f.log.Next(), new(*anchor)
	return err
}

// segmentBytes returns a segment size, up to most, that lets the log be pruned in steps of a quarter of LogBytes.
func (f *Files) segmentBytes(most int64) int64 { return min(f.options.LogBytes/4, most) }

// statePath returns the path of the directory state-number, or of a file in it.
func (f *Files) statePath(number int, names ...string) string {
	return filepath.Join(append([]string{f.dir, fmt.Sprintf(stateDirName, number)}, names...)...)
}

// keepNewestState returns the number of the newest adopted state directory, and removes all other state directories.
func (f *Files) keepNewestState() (newest int, err error) {
	dirs, err := disk.ListDirs(f.fs, f.dir)
	if err != nil {
		return 0, err
	}
	var numbers []int
	for _, dir := range dirs {
		var number int
		if _, err := fmt.Sscanf(filepath.Base(dir), stateDirName, &number); err != nil {
			continue
		}
		numbers = append(numbers, number)
		// MakeDir syncs the directory. A process that died may have left the file "adopted" unsynced.
		if err := disk.MakeDir(f.fs, dir); err != nil {
			return 0, err
		}
		adoptedFiles, err := disk.ListOn(f.fs, dir, adoptedFile)
		if err != nil {
			return 0, err
		}
		if len(adoptedFiles) > 0 {
			newest = max(newest, number)
		}
	}
	for _, number := range numbers {
		if number != newest {
			err = errors.Join(err, disk.RemoveTree(f.fs, f.statePath(number)))
		}
	}
	return newest, err
}

// openLogs opens or creates the logs of a state directory, in parallel.
func (f *Files) openLogs(state *stateDir) (logs checkpoint.Logs, err error) {
	if err := disk.MakeDir(f.fs, f.statePath(state.number)); err != nil {
		return logs, err
	}
	names := append([]string{"heads", "copies"}, f.options.Streams...)
	state.logs = make([]*disk.Log, len(names))
	var opening errgroup.Group
	for i, name := range names {
		opening.Go(func() (err error) {
			options := disk.Options{FS: f.fs, SegmentBytes: f.segmentBytes(16 << 20), KeepCached: true, IsDraft: &state.isDraft}
			state.logs[i], err = disk.Open(f.statePath(state.number, name), options)
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return logs, err
	}
	logs = checkpoint.Logs{Heads: state.logs[0], Copies: state.logs[1]}
	for _, stream := range state.logs[2:] {
		logs.Streams = append(logs.Streams, stream)
	}
	return logs, nil
}

// Go runs a goroutine that writes to the files. Close waits for it, so it must return once Closed says so.
func (f *Files) Go(writer func()) { f.writers.Go(writer) }

// Closed returns a channel that Close closes.
func (f *Files) Closed() <-chan struct{} { return f.closed }

// Close waits for the write and the checkpoint that are in progress, drops those that are queued, and closes the files.
func (f *Files) Close() error {
	close(f.closed)
	f.writers.Wait()
	err := errors.Join(f.log.Close(), f.own.Load().close())
	if f.anchor != nil {
		err = errors.Join(err, f.anchor.file.Close())
	}
	if f.fetched.Load() != nil {
		err = errors.Join(err, f.Discard())
	}
	return err
}

func (state *stateDir) close() (err error) {
	for _, log := range state.logs {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}

// remove closes and deletes a state directory.
func (f *Files) remove(state *stateDir) error {
	return errors.Join(state.close(), disk.RemoveTree(f.fs, f.statePath(state.number)))
}

// Checkpoint returns the replica's newest checkpoint.
func (f *Files) Checkpoint() *checkpoint.Reader { return f.own.Load().Reader() }

// Read returns an entry that has been written.
func (f *Files) Read(index uint64) (*pb.Entry, error) {
	term, data, err := f.entry(index)
	if err != nil {
		return nil, err
	}
	return &pb.Entry{Index: &index, Term: &term, Data: data}, nil
}

// entry is the checkpoint.EntrySource of the replica's log.
func (f *Files) entry(index uint64) (term uint64, data []byte, err error) {
	record, err := f.log.Read(index)
	if err != nil {
		return 0, nil, err
	}
	return binary.BigEndian.Uint64(record), record[termBytes:], nil
}

// Write carries out writes in order, and makes them durable, in the anchor too.
func (f *Files) Write(writes []Write) error { return f.BeginWrite(writes)() }

// BeginWrite is Write in two steps, both of which must be taken. The next group may begin while this one finishes, so the
// log need not wait for the anchor. Groups become durable in order, and none does after one has failed.
func (f *Files) BeginWrite(writes []Write) (finish func() error) {
	if f.writeErr == nil && f.anchor == nil {
		f.writeErr = f.writeLog(writes)
	} else if f.writeErr == nil {
		plan, err := f.anchor.begin(writes, f.options.CarryBytes, func() error { return f.writeLog(writes) })
		if f.writeErr = err; err == nil {
			return func() error { return f.anchor.finish(plan) }
		}
	}
	err := f.writeErr
	return func() error { return err }
}

func (f *Files) writeLog(writes []Write) error {
	for _, w := range writes {
		if err := f.write(w); err != nil {
			return err
		}
	}
	return f.log.Sync()
}

func (f *Files) write(w Write) (err error) {
	if w.HardState != nil {
		content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.HardState.Term), w.HardState.Vote)
		err = disk.OverwriteFileOn(f.fs, filepath.Join(f.dir, hardStateFile), content)
	}
	if err == nil && w.Adopt {
		err = f.adopt()
	}
	if err == nil && w.Reset > 0 {
		err = f.reset(w.Reset)
	}
	if err == nil && len(w.Entries) > 0 && w.Entries[0].GetIndex() < f.log.Next() {
		err = f.log.TruncateFrom(w.Entries[0].GetIndex())
	}
	for _, entry := range w.Entries {
		if err == nil {
			err = f.log.Append(binary.BigEndian.AppendUint64(nil, entry.GetTerm()), entry.Data)
		}
	}
	return err
}

// reset empties the log, and makes next the index of the next entry. A crash in disk.Log.Reset may leave any run of the
// old entries, and a run that began at next would seem to continue the checkpoint. So reset first removes the entries
// from next on.
func (f *Files) reset(next uint64) error {
	if f.log.First() < next && next < f.log.Next() {
		if err := f.log.TruncateFrom(next); err != nil {
			return err
		}
	}
	return f.log.Reset(next)
}

// adopt makes the fetched checkpoint the replica's own. A crash between adopt and reset may leave a log that does not
// continue the checkpoint, and the next start drops such a log.
func (f *Files) adopt() error {
	fetched := f.fetched.Load()
	writeNothing := func(io.Writer) error { return nil }
	if err := disk.WriteFileOn(f.fs, f.statePath(fetched.number, adoptedFile), writeNothing); err != nil {
		return err
	}
	old := f.own.Swap(fetched)
	f.fetched.Store(nil)
	return f.remove(old)
}

// Save makes a checkpoint durable, and prunes the log behind it. It returns the first entry that is sure to remain.
// keepMore is as for raftlog.Host.SaveCheckpoint.
func (f *Files) Save(at EntryID, save checkpoint.Saver, keepMore bool) (logFirst uint64, err error) {
	keptBytes := f.options.LogBytes
	if keepMore {
		keptBytes = max(2*keptBytes, minCatchUpLogBytes)
	}
	logFirst = f.firstToKeep(at, keptBytes)
	own := f.own.Load()
	if err := f.saveTermStarts(own, at); err != nil {
		return 0, err
	}
	if err := own.Save(at, logFirst, save); err != nil {
		return 0, err
	}
	// A transfer of an earlier checkpoint may need entries that the new checkpoint has not copied, so the log keeps
	// twice as much. If the log outgrows even that margin, the peer could not continue from the earlier checkpoint
	// anyway.
	if f.senders.Load() > 0 {
		return logFirst, f.log.Prune(min(logFirst, f.firstToKeep(at, 2*f.options.LogBytes)))
	}
	return logFirst, f.log.Prune(logFirst)
}

// Shrink frees the space of the entries that LogBytes does not allow and the checkpoint does not need, and returns the
// first entry that remains. It is for a start with a lowered LogBytes on a full disk, where Save would need space
// before it could free any.
func (f *Files) Shrink() (logFirst uint64, err error) {
	own := f.own.Load()
	before := f.log.First()
	err = f.log.Prune(min(f.firstToKeep(own.Reader().At, f.options.LogBytes), own.FirstNeededEntry()))
	if err == nil && f.log.First() > before {
		err = f.log.FreeRecycled()
	}
	return f.log.First(), err
}

// firstToKeep returns the index at which the log must begin to take at most maxBytes. It does not advance past at.
func (f *Files) firstToKeep(at EntryID, maxBytes int64) uint64 {
	first := f.log.First()
	for surplus := f.log.Size() - maxBytes; surplus > 0 && first < at.Index; first++ {
		surplus -= int64(f.log.Len(first))
	}
	return first
}

// Send writes the newest checkpoint for a peer's Receive.
func (f *Files) Send(w io.Writer) error {
	f.senders.Add(1)
	defer f.senders.Add(-1)
	return f.own.Load().Send(w)
}

// Receive stores a peer's checkpoint beside the replica's own, as checkpoint.Receive does. Afterwards, either a Write
// must adopt the checkpoint or Discard must remove it.
func (f *Files) Receive(in *bufio.Reader, load func(*checkpoint.Reader) error) error {
	state := &stateDir{number: f.own.Load().number + 1}
	state.isDraft.Store(true) // If the leader is lost, nothing can be committed before this has ended.
	defer state.isDraft.Store(false)
	logs, err := f.openLogs(state)
	if err == nil {
		state.Store, err = checkpoint.Receive(in, logs, f.entry, load)
	}
	if err != nil {
		return errors.Join(err, f.remove(state))
	}
	f.fetched.Store(state)
	return nil
}

// Discard removes the checkpoint that Receive stored.
func (f *Files) Discard() error { return f.remove(f.fetched.Swap(nil)) }
