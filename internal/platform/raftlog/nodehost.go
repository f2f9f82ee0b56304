package raftlog

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

const (
	// checkpointTransfer is the name under which the transport offers a replica's checkpoint to its peers.
	checkpointTransfer = "checkpoint"
	// fetchBackoff is the delay after a failed fetch of a checkpoint.
	fetchBackoff = 100 * time.Millisecond
	// stalledDiskThreshold is the duration of a write and its fsync above which the host logs a warning.
	stalledDiskThreshold = 250 * time.Millisecond
	// writers lets one goroutine write the log, while a second writes the anchor, and a third tells the replica of its write.
	writers = 3
)

// A nodeHost is the Host of a real node. It gives a replica the files in the node's data directory, and the node's
// connections to its peers.
type nodeHost struct {
	*node.Node
	replica *Replica
	files   *storage.Files

	fsyncs, saves prometheus.Observer

	turn   sync.Mutex      // turn is held by the writer that takes the next group, until the log has that.
	mu     sync.Mutex      // mu guards queue.
	queue  []storage.Write // queue holds the writes for the next fsync. maxUnsyncedBytes bounds its size.
	queued chan struct{}   // queued wakes writeLoop.

	// checkpointJobs run one after the other. The channel holds at most a removal, and a save or a fetch behind the
	// removal, so sending to it never blocks.
	checkpointJobs chan func()

	fetch *runningFetch // fetch is the newest call of FetchCheckpoint. Only the event loop uses the field.
}

// A runningFetch reads the transfer of a checkpoint, and notes when data last arrived.
type runningFetch struct {
	in        io.Reader
	cancel    context.CancelCauseFunc
	arrivedAt atomic.Pointer[time.Time] // arrivedAt is nil until the first data has arrived.
}

func (f *runningFetch) Read(p []byte) (int, error) {
	n, err := f.in.Read(p)
	f.arrivedAt.Store(new(time.Now()))
	return n, err
}

// Start restores machine from the files, and returns a replica whose peers are the nodes with n's role. Start fills in
// Self, Seed and Log of c, and Members if that is empty. The caller must pass its event loop's Receive, Tick and Flush
// on to the replica.
func Start(n *node.Node, c Config, files *storage.Files, stored storage.Stored, machine StateMachine) (*Replica, error) {
	opened := time.Now()
	install, list, err := storage.Restore(machine, files.Checkpoint())
	if err != nil {
		return nil, fmt.Errorf("restore the checkpoint in %s: %w", n.DataDir, err)
	}
	install()
	stored.List = list
	if stored.First, err = files.Shrink(); err != nil {
		return nil, err
	}

	h := &nodeHost{
		Node:           n,
		files:          files,
		queued:         make(chan struct{}, 1),
		checkpointJobs: make(chan func(), 2),
		fsyncs:         n.Latency("keelhaul_log_fsync_seconds", "Time to write and fsync one group of log entries."),
		saves:          n.Latency("keelhaul_log_checkpoint_seconds", "Time to save one checkpoint."),
	}
	if len(c.Members) == 0 {
		c.Members = n.Net.FoundersOf(n.Role)
	}
	c.Self = n.Name
	c.Seed = rand.Uint64()
	c.Log = n.Logger
	if h.replica, err = New(time.Now(), c, stored, h, machine); err != nil {
		return nil, err
	}
	h.replica.setConfigured(n.Net.CurrentTopology().Names(n.Role))
	go n.Net.Follow(files.Closed(), func(t *config.Topology) {
		n.Post(func(time.Time) { h.replica.setConfigured(t.Names(n.Role)) })
	})
	n.Logger.Info("log loaded, and suspect until caught up",
		"checkpoint", stored.Checkpoint.Index, "first", stored.First, "next", stored.Next,
		"restoring", time.Since(opened).Round(time.Millisecond))
	n.Transport.Offer(checkpointTransfer, func(asker config.Node, _ []byte, w io.Writer) error {
		if asker.Role != n.Role {
			return transport.ErrForbidden
		}
		return files.Send(w)
	})
	for range writers {
		files.Go(h.writeLoop)
	}
	files.Go(h.checkpointLoop)
	return h.replica, nil
}

// checkpointLoop runs the checkpointJobs, until the files are closed.
func (h *nodeHost) checkpointLoop() {
	for {
		select {
		case job := <-h.checkpointJobs:
			job()
		case <-h.files.Closed():
			return
		}
	}
}

// Send implements Host.
func (h *nodeHost) Send(to string, message any) {
	if envelope, isRaft := message.(*protocol.Raft); isRaft && len(envelope.Entries) > 0 {
		h.Transport.Post(to, message)
	} else {
		h.Transport.Send(to, message) // Neither an acknowledgement nor a heartbeat may wait for a long turn.
	}
}

// Write implements Host.
func (h *nodeHost) Write(w storage.Write) {
	h.mu.Lock()
	h.queue = append(h.queue, w)
	h.mu.Unlock()
	select {
	case h.queued <- struct{}{}:
		// A follower's next task is to apply earlier entries, for which no client waits. Yielding lets this thread
		// start the write at once, and moves the applying to a thread that has yet to wake up.
		if h.replica != nil && h.replica.Leader() != h.Name {
			runtime.Gosched()
		}
	default:
	}
}

// writeLoop does group commit: all the writes that are queued during one fsync of the log share the next. Each writer takes
// its group all the way to the replica, since handing it on would cost a wake-up.
func (h *nodeHost) writeLoop() {
	for {
		h.turn.Lock()
		writes := h.awaitWrites()
		if writes == nil {
			h.turn.Unlock()
			return
		}
		start := time.Now()
		finish := h.files.BeginWrite(writes)
		h.turn.Unlock()
		if err := finish(); err != nil {
			h.failDisk(err)
			return
		}
		took := time.Since(start)
		h.fsyncs.Observe(took.Seconds())
		if took > stalledDiskThreshold {
			h.Logger.Warn("the log's disk stalled", "for", took)
		}
		// This may overtake the report of an earlier group, which is durable too.
		h.Do(func(now time.Time) { h.replica.Synced(now, len(writes)) })
	}
}

// awaitWrites takes the queued writes, once there are some. It returns nil once the files are closed.
func (h *nodeHost) awaitWrites() (writes []storage.Write) {
	for len(writes) == 0 {
		select {
		case <-h.queued:
		case <-h.files.Closed():
			return nil
		}
		h.mu.Lock()
		writes, h.queue = h.queue, nil
		h.mu.Unlock()
	}
	return writes
}

// failDisk stops the node after a write has failed.
func (h *nodeHost) failDisk(err error) {
	if !errors.Is(err, errOtherHistory) {
		err = fmt.Errorf("the log cannot be written, so this replica stops; free or replace the disk and start it again: %w",
			err)
	}
	h.Fail(err)
}

// ReadEntries implements Host.
func (h *nodeHost) ReadEntries(first, last uint64, maxBytes int, done func([]*pb.Entry)) {
	go func() {
		var entries []*pb.Entry
		for index := first; index <= last && maxBytes > 0; index++ {
			entry, err := h.files.Read(index)
			if err != nil {
				if !errors.Is(err, disk.ErrNoRecord) {
					h.Logger.Error("could not read an old entry for a follower; check this disk", "error", err)
				}
				break
			}
			entries = append(entries, entry)
			maxBytes -= storage.SizeOf(entry)
		}
		h.Post(func(time.Time) { done(entries) })
	}()
}

// SaveCheckpoint implements Host.
func (h *nodeHost) SaveCheckpoint(at EntryID, save checkpoint.Saver, keepMore bool, done func(uint64)) {
	h.checkpointJobs <- func() {
		start := time.Now()
		logFirst, err := h.files.Save(at, save, keepMore)
		if err != nil {
			h.failDisk(err)
			return
		}
		h.saves.Observe(time.Since(start).Seconds())
		h.Post(func(time.Time) { done(logFirst) })
	}
}

// FetchCheckpoint implements Host.
func (h *nodeHost) FetchCheckpoint(request Fetch) {
	ctx, cancel := context.WithCancelCause(context.Background())
	fetch := &runningFetch{cancel: cancel}
	h.fetch = fetch
	h.checkpointJobs <- func() {
		defer cancel(nil)
		h.Logger.Info("fetching a checkpoint", "from", request.From)
		began := time.Now()
		var at EntryID
		var install func()
		var received, restored time.Time
		err := h.Transport.Fetch(ctx, request.From, checkpointTransfer, nil, func(in *bufio.Reader) error {
			fetch.in = in
			return h.files.Receive(bufio.NewReader(fetch), func(r *checkpoint.Reader) (err error) {
				at = r.At
				received = time.Now()
				install, err = request.Restore(r)
				restored = time.Now()
				return err
			})
		})
		if errors.Is(err, syscall.ENOSPC) { // Trying again would only burden the source.
			h.failDisk(err)
			return
		}
		if err != nil {
			h.Logger.Warn("could not fetch a checkpoint", "error", errors.Join(context.Cause(ctx), err))
			install = nil
			time.Sleep(fetchBackoff)
		} else {
			h.Logger.Info("fetched a checkpoint", "index", at.Index,
				"receiving", received.Sub(began).Round(time.Millisecond),
				"restoring", restored.Sub(received).Round(time.Millisecond),
				"syncing", time.Since(restored).Round(time.Millisecond))
		}
		h.Post(func(now time.Time) { request.Done(now, at, install) })
	}
}

// CancelStalledFetch implements Host.
func (h *nodeHost) CancelStalledFetch(within time.Duration) {
	if at := h.fetch.arrivedAt.Load(); at == nil || time.Since(*at) > within {
		h.fetch.cancel(errors.New("the source has fallen silent"))
	}
}

// DiscardFetched implements Host.
func (h *nodeHost) DiscardFetched() {
	h.checkpointJobs <- func() {
		if err := h.files.Discard(); err != nil {
			h.failDisk(err)
		}
	}
}
