package chain

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/promise"
)

// A checkpoint is due when the log has grown by checkpointRatio times the size of the last checkpoint, and by at least
// minCheckpointBytes. Checkpoints thus add a twelfth to the bytes written, and a restart replays at most about two legs
// for every three accounts that it loads.
const (
	checkpointRatio    = 12
	minCheckpointBytes = 4 << 20
	checkpointRate     = 10 << 20 // the speed at which a checkpoint is written, in bytes a second
)

// A chain's data directory holds these names.
const (
	logDir = "blocks"
	// setAsideDir has the intact part of the log that lay beyond damage, until a rebuild has copied its transactions.
	setAsideDir = "blocks-beyond-damage"
	agesFile    = "ages"
	basisFile   = "basis"
	// The checkpoint's name ends with the version of the disk's format.
	checkpointPrefix = "accounts.v"
	checkpointFile   = checkpointPrefix + "1"
)

// pruneInterval is how often the history is indexed and pruned in the background.
const pruneInterval = 250 * time.Millisecond

// diskStore is the Store of a real node. The event loop only appends to the log. One goroutine fsyncs, a second indexes
// and prunes, a third runs the long jobs, which are checkpoints and rebuilds, and a fourth posts old blocks again.
type diskStore struct {
	node    *node.Node
	chain   int
	log     *disk.Log
	history *history
	// fetch is Transport.Fetch.
	fetch func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error
	// newestMark is nil until the chain has been checked against settlement.
	newestMark atomic.Pointer[ageMark]
	ages       *blockAges // Only the goroutine that prunes uses it.
	basis      savedBasis // The goroutine that prunes saves it.

	waiting atomic.Pointer[func()] // the callback for the next fsync
	wake    chan struct{}          // wakes the goroutine that fsyncs
	// jobs has room for one checkpoint and one rebuild. There are never more, so a send never blocks.
	jobs chan func(context.Context) error

	reposts        chan Repost
	warnedOfRepost sync.Once

	// Only the event loop uses the fields below.
	failed          bool                // whether an Append has failed, after which nothing may count as durable
	checkpointing   bool                // whether a checkpoint is being written
	checkpointBlock promise.BlockNumber // the final block of the last checkpoint
	checkpointSize  int64               // the size of the last checkpoint, in bytes
	grownBytes      int64               // how much the log has grown since the last checkpoint
}

// openStore opens a chain's disk and returns the state that the disk holds. If a part of the disk is lost, the first
// settlement status causes a rebuild. A disk that cannot be read, or is of another version or chain, is refused.
func openStore(n *node.Node, chain int) (*diskStore, *State, error) {
	d := &diskStore{
		node:  n,
		chain: chain,
		fetch: n.Transport.Fetch,
		ages:  loadBlockAges(filepath.Join(n.DataDir, agesFile)),
		basis: savedBasis{path: filepath.Join(n.DataDir, basisFile)},
		wake:  make(chan struct{}, 1),
		jobs:  make(chan func(context.Context) error, 2),

		reposts: make(chan Repost),
	}
	var state *State
	restore := func(log *disk.Log) (err error) {
		state, err = d.restore(log)
		return err
	}
	log, err := disk.Open(filepath.Join(n.DataDir, logDir), disk.Options{
		SegmentBytes: d.segmentBytes(),
		Check:        restore,
		SetAside:     d.setAsidePath(),
	})
	if err != nil {
		return nil, nil, err
	}
	if state == nil { // The log is new.
		if err := restore(log); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("open %s: %w", n.DataDir, err), log.Close())
		}
	}
	if err := errors.Join(d.notePromisesSetAside(state), d.basis.load()); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	state.basis = state.basis.Max(d.basis.onDisk)
	d.log = log
	d.history = newHistory(log, n.Net.Genesis, chain)
	for number := max(state.sealed[0].resume, log.First()); number < log.Next(); number++ {
		d.grownBytes += int64(log.Len(number))
	}
	d.noteCheckpoint(state.final)
	d.history.setCheckpointBlock(state.final)
	if err := d.shrink(); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return d, state, nil
}

// segmentBytes returns the size of the log's files, which are the unit of pruning.
func (d *diskStore) segmentBytes() int64 { return min(d.node.Net.Tuning.RetainMiB<<20/8, 32<<20) }

// shrink frees the space that a lowered RetainMiB makes surplus, before anything is written to a disk that may be full.
// It has to index the history first, so it leaves a log of the usual size alone, and does not slow that start.
func (d *diskStore) shrink() error {
	maxBytes := d.node.Net.Tuning.RetainMiB << 20
	if d.log.Size() <= maxBytes+d.segmentBytes() {
		return nil
	}
	if err := d.history.indexAndPrune(0, maxBytes); err != nil {
		return err
	}
	return d.log.FreeRecycled()
}

// restore returns the state that follows from the checkpoint and the log. It does without a checkpoint that is missing
// or damaged, since a whole log gives the same state.
func (d *diskStore) restore(log Log) (state *State, err error) {
	files, err := os.ReadDir(d.node.DataDir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), disk.RecycledSuffix)
		if strings.HasPrefix(name, checkpointPrefix) && name != checkpointFile {
			return nil, fmt.Errorf("read %s: %w", name, errFormat)
		}
	}
	err = disk.ReadFile(d.checkpointPath(), func(in *bufio.Reader) (err error) {
		state, err = Restore(d.node.Net.Genesis, d.chain, in, log)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		state, err = Restore(d.node.Net.Genesis, d.chain, nil, log)
	}
	if errors.Is(err, ErrNeedsRebuild) {
		d.node.Logger.Warn("the disk is incomplete", "error", err)
		return state, nil
	}
	return state, err
}

// notePromisesSetAside tells the state how far the promises go in the log records that lay beyond damage.
func (d *diskStore) notePromisesSetAside(state *State) error {
	log, err := disk.Open(d.setAsidePath(), disk.Options{ReadOnly: true})
	if errors.Is(err, disk.ErrNoRecord) {
		return nil
	}
	if err != nil {
		return err
	}
	defer log.Close()
	for number := log.First(); number < log.Next(); number++ {
		if record, err := decodeRecord(ownRecord{log, number}.read()); err == nil {
			state.notePromisesOf(&record)
		}
	}
	return nil
}

func (d *diskStore) checkpointPath() string { return filepath.Join(d.node.DataDir, checkpointFile) }
func (d *diskStore) setAsidePath() string   { return filepath.Join(d.node.DataDir, setAsideDir) }

// start starts the store's goroutines. The returned function stops them and closes the log.
func (d *diskStore) start() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	ticker := time.NewTicker(pruneInterval)
	workers.Go(func() { d.failOnError(handleEach(ctx, d.wake, func(struct{}) error { return d.fsync() })) })
	workers.Go(func() {
		tick := func(time.Time) error { return errors.Join(d.basis.save(), d.indexAndPrune()) }
		d.failOnError(handleEach(ctx, ticker.C, tick))
	})
	workers.Go(func() {
		d.failOnError(handleEach(ctx, d.jobs, func(job func(context.Context) error) error { return job(ctx) }))
	})
	workers.Go(func() { d.failOnError(handleEach(ctx, d.reposts, d.handleRepost)) })
	return func() error {
		cancel()
		workers.Wait()
		return errors.Join(d.basis.save(), d.log.Close())
	}
}

// noteFinal notes that the blocks up to final were final at a settlement height.
func (d *diskStore) noteFinal(height uint64, final promise.BlockNumber) {
	if last := d.newestMark.Load(); last == nil || last.Height != height {
		d.newestMark.Store(&ageMark{height, final})
	}
}

// indexAndPrune indexes the history, and prunes what is beyond RetainMiB or RetainFor.
func (d *diskStore) indexAndPrune() (err error) {
	network := d.node.Net
	var expired promise.BlockNumber
	if mark := d.newestMark.Load(); mark != nil {
		maxAge := uint64(network.Tuning.RetainFor.Milliseconds() / network.Genesis.SettlementBlockMs)
		expired, err = d.ages.advance(*mark, maxAge)
	}
	return errors.Join(err, d.history.indexAndPrune(expired, network.Tuning.RetainMiB<<20))
}

// handleEach calls handle for each event, until ctx ends or handle fails.
func handleEach[T any](ctx context.Context, events <-chan T, handle func(T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case event := <-events:
			if err := handle(event); err != nil {
				return err
			}
		}
	}
}

// fsync makes the log durable if a Sync is waiting, and then runs that Sync's callback on the event loop.
func (d *diskStore) fsync() error {
	done := d.waiting.Swap(nil)
	if done == nil {
		return nil
	}
	if err := d.log.Sync(); err != nil {
		return err
	}
	d.node.Post(func(time.Time) { (*done)() })
	return nil
}

// failOnError stops the node if err is not nil. It reports whether err is nil.
func (d *diskStore) failOnError(err error) (ok bool) {
	if err != nil {
		d.node.Fail(err)
	}
	return err == nil
}

// Append implements Store. After one failure it writes nothing more.
func (d *diskStore) Append(record []byte) uint64 {
	number := d.log.Next()
	if !d.failed {
		err := d.log.Append(record)
		d.failed = !d.failOnError(err)
	}
	d.grownBytes += int64(len(record))
	return number
}

// Sync implements Store. It never calls done after an Append has failed.
func (d *diskStore) Sync(done func()) {
	if d.failed {
		return
	}
	d.waiting.Store(&done)
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// checkpointIfDue starts a checkpoint if the log has grown enough or the last checkpoint is old. Checkpoints bound the
// replay at a restart. They also let pruning advance, since pruning never passes the last checkpoint. For that reason,
// a checkpoint is due at the latest after a quarter of RetainMiB or half of RetainFor.
func (d *diskStore) checkpointIfDue(now time.Time, s *State) {
	tuning := &d.node.Net.Tuning
	limit := min(max(minCheckpointBytes, checkpointRatio*d.checkpointSize), tuning.RetainMiB<<20/4)
	age := now.Sub(time.UnixMilli(s.genesis.SealMs(s.chain, d.checkpointBlock)))
	isPossible := !d.checkpointing && !d.failed && s.final != d.checkpointBlock
	isDue := d.grownBytes >= limit || age >= tuning.RetainFor/2
	if !isPossible || !isDue {
		return
	}
	checkpoint := s.Checkpoint(d.log.Next())
	d.checkpointing = true
	d.grownBytes = 0
	d.jobs <- func(ctx context.Context) error {
		if err := d.writeCheckpoint(ctx, checkpoint, checkpointRate); err != nil {
			return err
		}
		d.node.Post(func(time.Time) {
			d.checkpointing = false
			d.noteCheckpoint(checkpoint.Final.Number)
		})
		return nil
	}
}

// writeCheckpoint writes c at a limited rate. It fsyncs the log before the new file replaces the old one, so the log
// records that the checkpoint reflects are never less durable than the checkpoint.
func (d *diskStore) writeCheckpoint(ctx context.Context, c *Checkpoint, bytesPerSecond float64) error {
	err := disk.WriteFile(d.checkpointPath(), func(w io.Writer) error {
		writeErr := c.Write(d.log.RateLimitedWriter(ctx, w, bytesPerSecond))
		return errors.Join(writeErr, d.log.Sync())
	})
	if err != nil {
		return err
	}
	d.history.setCheckpointBlock(c.Final.Number)
	// Only a state that agrees with settlement gets a checkpoint, so the log holds every final block that it can.
	return disk.RemoveTree(disk.OS, d.setAsidePath())
}

// noteCheckpoint remembers the final block and the size of the checkpoint on disk, which decide when the next is due.
func (d *diskStore) noteCheckpoint(final promise.BlockNumber) {
	d.checkpointBlock = final
	if info, err := os.Stat(d.checkpointPath()); err == nil {
		d.checkpointSize = info.Size()
	}
}
