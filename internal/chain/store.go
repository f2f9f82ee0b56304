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

// A checkpoint is due when the log has grown by checkpointRatio times the last one's size. That adds a twelfth to
// the bytes written, and a restart replays at most about two legs for every three accounts that it loads.
const (
	checkpointRatio    = 12
	minCheckpointBytes = 4 << 20
	checkpointRate     = 10 << 20 // bytes a second
)

const tidyEvery = 250 * time.Millisecond

// diskStore is the Store of a real node. The event loop only appends. One goroutine syncs, one indexes and prunes,
// and one does the long chores, which are checkpoints and rebuilds.
type diskStore struct {
	node    *node.Node
	chain   int
	log     *disk.Log
	history *history

	waiting atomic.Pointer[func()] // for the next sync
	wake    chan struct{}
	chores  chan func(context.Context) error // at most one checkpoint and one rebuild

	// These belong to the event loop.
	failed         bool // an Append has; nothing after it may count as durable
	checkpointing  bool
	checkpointed   promise.BlockNumber // the final block of the last checkpoint
	checkpointSize int64
	grown          int64 // since then
}

// openStore returns whatever state the disk holds: at worst that of the genesis, which the first View corrects.
func openStore(n *node.Node, chain int) (*diskStore, *State, error) {
	retainBytes := n.Net.Tuning.RetainMiB << 20
	log, err := disk.Open(filepath.Join(n.DataDir, "blocks"), disk.Options{SegmentBytes: min(retainBytes/8, 32<<20)})
	if err != nil {
		return nil, nil, err
	}
	d := &diskStore{
		node: n, chain: chain, log: log, history: newHistory(log, n.Net.Genesis, chain),
		wake: make(chan struct{}, 1), chores: make(chan func(context.Context) error, 2),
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
		d.grown += int64(log.Len(number))
	}
	d.noteCheckpoint(state.final)
	d.history.checkpointed(state.final)
	return d, state, nil
}

func (d *diskStore) checkpointPath() string { return filepath.Join(d.node.DataDir, "accounts.v1") }

func (d *diskStore) erase() error {
	if err := os.Remove(d.checkpointPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.history.erase()
}

// start runs the store's goroutines, until the function that it returns closes the store.
func (d *diskStore) start() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	ticker := time.NewTicker(tidyEvery)
	workers.Go(func() { d.check(each(ctx, d.wake, func(struct{}) error { return d.sync() })) })
	workers.Go(func() {
		d.check(each(ctx, ticker.C, func(now time.Time) error { return d.history.tidy(now, &d.node.Net.Tuning) }))
	})
	workers.Go(func() {
		d.check(each(ctx, d.chores, func(chore func(context.Context) error) error { return chore(ctx) }))
	})
	return func() error {
		cancel()
		workers.Wait()
		return d.log.Close()
	}
}

// each handles what comes, until ctx ends or the disk fails.
func each[T any](ctx context.Context, events <-chan T, handle func(T) error) error {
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

func (d *diskStore) sync() error {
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

// check stops the node if the disk has failed.
func (d *diskStore) check(err error) (ok bool) {
	if err != nil {
		d.node.Fail(err)
	}
	return err == nil
}

func (d *diskStore) Append(record []byte) uint64 {
	number := d.log.Next()
	d.failed = d.failed || !d.check(d.log.Append(record))
	d.grown += int64(len(record))
	return number
}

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

// checkpointIfDue bounds the replay at a restart, and lets pruning go on, which never passes the checkpoint.
func (d *diskStore) checkpointIfDue(now time.Time, s *State) {
	tuning := &d.node.Net.Tuning
	limit := min(max(minCheckpointBytes, checkpointRatio*d.checkpointSize), tuning.RetainMiB<<20/4)
	age := now.Sub(time.UnixMilli(s.genesis.SealMs(s.chain, d.checkpointed)))
	if d.checkpointing || d.failed || s.final == d.checkpointed || d.grown < limit && age < tuning.RetainFor/2 {
		return
	}
	checkpoint := s.Checkpoint(d.log.Next())
	d.checkpointing, d.grown = true, 0
	d.chores <- func(ctx context.Context) error {
		if err := d.write(ctx, checkpoint, checkpointRate); err != nil {
			return err
		}
		d.node.Post(func(time.Time) {
			d.checkpointing = false
			d.noteCheckpoint(checkpoint.Final.Number)
		})
		return nil
	}
}

func (d *diskStore) write(ctx context.Context, c *Checkpoint, bytesPerSecond float64) error {
	err := disk.WriteFile(d.checkpointPath(), func(w io.Writer) error {
		return errors.Join(c.Write(d.log.RateLimitedWriter(ctx, w, bytesPerSecond)), d.log.Sync())
	})
	if err == nil {
		d.history.checkpointed(c.Final.Number)
	}
	return err
}

func (d *diskStore) noteCheckpoint(final promise.BlockNumber) {
	d.checkpointed = final
	if info, err := os.Stat(d.checkpointPath()); err == nil {
		d.checkpointSize = info.Size()
	}
}
