package chain

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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

// pruneInterval is how often the history is indexed and pruned in the background.
const pruneInterval = 250 * time.Millisecond

// diskStore is the Store of a real node. The event loop only appends to the log. One goroutine fsyncs, a second indexes
// and prunes, and a third runs the long jobs, which are checkpoints and rebuilds.
type diskStore struct {
	node    *node.Node
	chain   int
	log     *disk.Log
	history *history

	waiting atomic.Pointer[func()] // the callback for the next fsync
	wake    chan struct{}          // wakes the goroutine that fsyncs
	// jobs has room for one checkpoint and one rebuild. There are never more, so a send never blocks.
	jobs chan func(context.Context) error

	// Only the event loop uses the fields below.
	failed          bool                // whether an Append has failed, after which nothing may count as durable
	checkpointing   bool                // whether a checkpoint is being written
	checkpointBlock promise.BlockNumber // the final block of the last checkpoint
	checkpointSize  int64               // the size of the last checkpoint, in bytes
	grownBytes      int64               // how much the log has grown since the last checkpoint
}

// openStore opens a chain's disk and returns the state that the disk holds. If the disk cannot be restored, openStore
// erases it and returns the genesis state. The first settlement status then causes a rebuild.
func openStore(n *node.Node, chain int) (*diskStore, *State, error) {
	retainBytes := n.Net.Tuning.RetainMiB << 20
	log, err := disk.Open(filepath.Join(n.DataDir, "blocks"), disk.Options{SegmentBytes: min(retainBytes/8, 32<<20)})
	if err != nil {
		return nil, nil, err
	}
	d := &diskStore{
		node:    n,
		chain:   chain,
		log:     log,
		history: newHistory(log, n.Net.Genesis, chain),
		wake:    make(chan struct{}, 1),
		jobs:    make(chan func(context.Context) error, 2),
	}
	var state *State
	err = disk.ReadFile(d.checkpointPath(), func(in *bufio.Reader) (err error) {
		state, err = Restore(n.Net.Genesis, chain, in, log)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		state, err = Restore(n.Net.Genesis, chain, nil, log)
	}
	if err != nil {
		n.Logger.Warn("the disk is of no use, and will be rebuilt", "error", err)
		if err := d.erase(); err != nil {
			return nil, nil, errors.Join(err, log.Close())
		}
		state = NewState(n.Net.Genesis, chain)
	}
	for number := max(state.sealed[0].resume, log.First()); number < log.Next(); number++ {
		d.grownBytes += int64(log.Len(number))
	}
	d.noteCheckpoint(state.final)
	d.history.setCheckpointBlock(state.final)
	return d, state, nil
}

func (d *diskStore) checkpointPath() string { return filepath.Join(d.node.DataDir, "accounts.v1") }

// erase removes the checkpoint and empties the log.
func (d *diskStore) erase() error {
	if err := os.Remove(d.checkpointPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.history.erase()
}

// start starts the store's goroutines. The returned function stops them and closes the log.
func (d *diskStore) start() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	ticker := time.NewTicker(pruneInterval)
	workers.Go(func() { d.failOnError(handleEach(ctx, d.wake, func(struct{}) error { return d.fsync() })) })
	workers.Go(func() {
		prune := func(now time.Time) error { return d.history.indexAndPrune(now, &d.node.Net.Tuning) }
		d.failOnError(handleEach(ctx, ticker.C, prune))
	})
	workers.Go(func() {
		d.failOnError(handleEach(ctx, d.jobs, func(job func(context.Context) error) error { return job(ctx) }))
	})
	return func() error {
		cancel()
		workers.Wait()
		return d.log.Close()
	}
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
	if err == nil {
		d.history.setCheckpointBlock(c.Final.Number)
	}
	return err
}

// noteCheckpoint remembers the final block and the size of the checkpoint on disk, which decide when the next is due.
func (d *diskStore) noteCheckpoint(final promise.BlockNumber) {
	d.checkpointBlock = final
	if info, err := os.Stat(d.checkpointPath()); err == nil {
		d.checkpointSize = info.Size()
	}
}
