package replog

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/mesh"
	"github.com/keelhaul/keelhaul/internal/node"
)

const (
	checkpointTransfer = "checkpoint"
	checkpointRate     = 40 << 20 // bytes a second
)

// A nodeHost keeps a replica's log, ballot and checkpoint in a node's data directory.
type nodeHost struct {
	*node.Node
	replica *Replica
	machine Machine
	log     *disk.Log
	fsync   prometheus.Observer

	mu     sync.Mutex
	queue  []Write // bounded by the entries in flight
	queued chan struct{}
}

// Open restores machine from n's disk, and returns a replica among the nodes of n's role. The caller passes the
// loop's Receive, Tick and Flush on to it.
func Open(n *node.Node, election time.Duration, checkpointBytes int64, machine Machine) (*Replica, error) {
	h := &nodeHost{Node: n, machine: machine, queued: make(chan struct{}, 1)}
	h.fsync = n.Latency("keelhaul_log_fsync_seconds", "Time to write and fsync one group of log entries.")
	stored, err := h.load(min(checkpointBytes/4, 64<<20))
	if err != nil {
		return nil, err
	}
	c := Config{Members: n.Net.Names(n.Role), Self: n.Name, Election: election, CheckpointBytes: checkpointBytes, Seed: rand.Uint64(), Log: n.Log}
	if h.replica, err = New(time.Now(), c, stored, h, machine); err != nil {
		return nil, err
	}
	n.Mesh.Offer(checkpointTransfer, func(asker config.Node, _ []byte, w io.Writer) error {
		if asker.Role != n.Role {
			return mesh.ErrForbidden
		}
		var at Point
		var write func(io.Writer) error
		if err := n.Call(context.Background(), func() { at, write = h.replica.Offer() }); err != nil {
			return err
		}
		return encodeCheckpoint(w, at, write)
	})
	go h.writeLoop()
	return h.replica, nil
}

func (h *nodeHost) path(name string) string { return filepath.Join(h.DataDir, name) }

// load takes what it can. Whatever is missing or damaged will come from the other replicas.
func (h *nodeHost) load(segmentBytes int64) (stored Stored, err error) {
	if h.log, err = disk.Open(h.path("log"), disk.Options{SegmentBytes: segmentBytes, Urgent: true}); err != nil {
		return stored, err
	}
	stored.First, stored.Next = h.log.First(), h.log.Next()
	ballotErr := disk.ReadFile(h.path("ballot"), func(in *bufio.Reader) error { return binary.Read(in, binary.BigEndian, &stored.Ballot) })
	checkpointErr := disk.ReadFile(h.path("checkpoint"), func(in *bufio.Reader) error {
		at, install, err := h.restore(in)
		if err == nil {
			stored.Checkpoint = at
			install()
		}
		return err
	})
	for _, err := range []error{ballotErr, checkpointErr} {
		if errors.Is(err, disk.ErrCorrupt) {
			h.Log.Warn("ignoring a damaged file", "error", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return stored, err
		}
	}
	h.Log.Info("log loaded, and suspect until caught up", "checkpoint", stored.Checkpoint.Index, "first", stored.First, "next", stored.Next)
	return stored, nil
}

// encodeCheckpoint calls write even after an error, as Machine.Checkpoint asks.
func encodeCheckpoint(w io.Writer, at Point, write func(io.Writer) error) error {
	return errors.Join(binary.Write(w, binary.BigEndian, at), write(w))
}

func (h *nodeHost) restore(in *bufio.Reader) (at Point, install func(), err error) {
	if err = binary.Read(in, binary.BigEndian, &at); err == nil {
		install, err = h.machine.Restore(in)
	}
	return at, install, err
}

func (h *nodeHost) Send(to string, message any) { h.Mesh.Send(to, message) }

func (h *nodeHost) Write(w Write) {
	h.mu.Lock()
	h.queue = append(h.queue, w)
	h.mu.Unlock()
	select {
	case h.queued <- struct{}{}:
	default:
	}
}

// writeLoop gives all that queued up during one fsync to the next.
func (h *nodeHost) writeLoop() {
	for range h.queued {
		h.mu.Lock()
		writes := h.queue
		h.queue = nil
		h.mu.Unlock()
		if len(writes) == 0 {
			continue
		}
		start := time.Now()
		if err := h.writeAll(writes); err != nil {
			h.Fail(fmt.Errorf("the log cannot be written, so this replica stops; free or replace the disk and start it again: %w", err))
			return
		}
		took := time.Since(start)
		if h.fsync.Observe(took.Seconds()); took > h.replica.Election {
			h.Log.Warn("the log's disk stood still", "for", took)
		}
		h.Post(func(now time.Time) { h.replica.Synced(now, len(writes)) })
	}
}

func (h *nodeHost) writeAll(writes []Write) error {
	for _, w := range writes {
		if err := h.writeOne(w); err != nil {
			return err
		}
	}
	return h.log.Sync()
}

func (h *nodeHost) writeOne(w Write) (err error) {
	if w.Ballot != nil {
		err = disk.WriteFile(h.path("ballot"), func(out io.Writer) error { return binary.Write(out, binary.BigEndian, w.Ballot) })
	}
	if err == nil && w.Reset > 0 {
		err = h.log.Reset(w.Reset)
	}
	if err == nil && len(w.Entries) > 0 && w.Entries[0].GetIndex() < h.log.Next() {
		err = h.log.Cut(w.Entries[0].GetIndex())
	}
	for _, entry := range w.Entries {
		if err == nil {
			err = h.log.Append(binary.BigEndian.AppendUint64(nil, entry.GetTerm()), entry.Data)
		}
	}
	if w.Prune > 0 {
		go func() { // Removing gigabytes takes too long for the way of a receipt.
			if err := h.log.Prune(w.Prune); err != nil {
				h.Fail(err)
			}
		}()
	}
	return err
}

func (h *nodeHost) Read(index uint64) (*pb.Entry, error) {
	record, err := h.log.Read(index)
	if err != nil {
		return nil, err
	}
	return &pb.Entry{Index: &index, Term: new(binary.BigEndian.Uint64(record)), Data: record[8:]}, nil
}

func (h *nodeHost) SaveCheckpoint(at Point, write func(io.Writer) error) {
	go func() {
		start := time.Now()
		err := disk.WriteFile(h.path("checkpoint"), func(out io.Writer) error {
			return encodeCheckpoint(h.log.Unhurried(context.Background(), out, checkpointRate), at, write)
		})
		if err != nil {
			h.Fail(err)
			return
		}
		h.Log.Info("checkpoint saved", "index", at.Index, "took", time.Since(start))
		h.Post(func(time.Time) { h.replica.Saved(at) })
	}()
}

func (h *nodeHost) FetchCheckpoint(from string, atLeast uint64) {
	go func() {
		var at Point
		var install func()
		err := h.Mesh.Fetch(context.Background(), from, checkpointTransfer, nil, func(in *bufio.Reader) error {
			return disk.WriteFile(h.path("checkpoint"), func(out io.Writer) (err error) {
				copied := bufio.NewReaderSize(io.TeeReader(in, out), 256<<10)
				if at, install, err = h.restore(copied); err == nil && at.Index < atLeast {
					err = fmt.Errorf("%s offers entry %d, and this replica has applied %d", from, at.Index, atLeast)
				} else if err == nil {
					_, err = io.Copy(io.Discard, copied) // to the sender's word that it is whole
				}
				return err
			})
		})
		if err != nil {
			h.Log.Warn("could not fetch a checkpoint", "error", err)
			install = nil
			time.Sleep(100 * time.Millisecond)
		}
		h.Post(func(time.Time) { h.replica.Fetched(at, install) })
	}()
}
