package sim

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/replog"
)

// A replica is the replog.Host of a sequencer or a settlement member.
type replica struct {
	*node
	disk logDisk
	log  *replog.Replica
	// queue holds the writes that are not durable. While there are any, an fsync is under way.
	queue []replog.Write
	wiring
	judged replog.Point   // the last applied entry that the judge saw
	tamper func(*replica) // lets a test plant a bug in the wiring, at every start

	overridden bool   // the last leader that it knew had a term of the override
	applyBytes uint64 // in a millisecond; by default any backlog here is applied at once
}

// wiring is what connects a replog.Replica to the world.
type wiring struct {
	host    replog.Host
	machine replog.Machine
	synced  func(count int)
}

// A logDisk is what would survive a power cut.
type logDisk struct {
	hardState  replog.HardState
	first      uint64
	entries    []*pb.Entry
	at         replog.Point
	checkpoint []byte
}

func newReplica(n *node) *replica { return &replica{node: n} }

func (d *logDisk) next() uint64 { return d.first + uint64(len(d.entries)) }

func (r *replica) open(election time.Duration, machine replog.Machine) {
	r.wiring = wiring{r, witnessed{machine, r}, func(count int) { r.log.Synced(r.clock(), count) }}
	if r.tamper != nil {
		r.tamper(r)
	}
	d := &r.disk
	if d.checkpoint != nil {
		must(r.machine.Restore(reader(d.checkpoint)))()
	}
	c := replog.Config{
		Members: r.Names(r.Role), Self: r.Name, Election: election, Seed: r.random.Uint64(), Log: r.logger.With("node", r.Name),
		CheckpointBytes: pick[int64](r.random, 60, 3<<10, 24<<10), ApplyBytes: r.applyBytes,
	}
	r.log = must(replog.New(r.clock(), c, replog.Stored{HardState: d.hardState, Checkpoint: d.at, First: d.first, Next: d.next()}, r.host, r.machine))
	r.judged, r.overridden = d.at, r.inOverridesTerm()
}

func (r *replica) inOverridesTerm() bool { return r.log.Term() > 1<<30 }

// witnessed shows the judge every entry that a machine is given.
type witnessed struct {
	replog.Machine
	replica *replica
}

func (m witnessed) Apply(term uint64, data []byte) {
	m.replica.judge.applied(m.replica)
	m.Machine.Apply(term, data)
}

func (r *replica) Write(w replog.Write) {
	if r.queue = append(r.queue, w); len(r.queue) == 1 {
		r.sync()
	}
}

func (r *replica) sync() {
	count := len(r.queue)
	r.afterDisk(r.diskDelay(), func() {
		r.persist(r.queue[:count], math.MaxInt)
		if r.queue = r.queue[count:]; len(r.queue) > 0 {
			r.sync()
		}
		r.synced(count)
	})
}

// persist carries out writes, but only so many of their steps: a crash can fall between any two.
func (r *replica) persist(writes []replog.Write, steps int) {
	d := &r.disk
	step := func() bool {
		steps--
		return steps >= 0
	}
	for _, w := range writes {
		if w.HardState != nil && step() {
			d.hardState = *w.HardState
		}
		if w.Reset > 0 && step() {
			d.first, d.entries = w.Reset, nil
		}
		if len(w.Entries) > 0 && w.Entries[0].GetIndex() < d.next() && step() {
			d.first = min(d.first, w.Entries[0].GetIndex())
			d.entries = slices.Clip(d.entries[:w.Entries[0].GetIndex()-d.first])
		}
		for _, entry := range w.Entries {
			if !step() {
				return
			} else if entry.GetIndex() != d.next() {
				panic(fmt.Sprintf("%s writes entry %d as record %d", r.Name, entry.GetIndex(), d.next()))
			}
			d.entries = append(d.entries, entry)
			r.judge.stored(r, replog.Point{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
		if keep := min(w.Prune, d.next()); keep > d.first && step() {
			d.first, d.entries = keep, d.entries[keep-d.first:]
		}
	}
}

func (r *replica) Read(index uint64) (*pb.Entry, error) {
	if d := &r.disk; d.first <= index && index < d.next() {
		return d.entries[index-d.first], nil
	}
	return nil, fmt.Errorf("entry %d of %s: %w", index, r.Name, disk.ErrNoRecord)
}

func (r *replica) SaveCheckpoint(at replog.Point, write func(io.Writer) error) {
	r.afterDisk(between(r.random, 1, 80)+r.slowness, func() {
		var saved bytes.Buffer
		if err := write(&saved); errors.Is(err, errWouldBlock) {
			r.SaveCheckpoint(at, write)
			return
		} else if err != nil {
			panic(err)
		}
		r.disk.at, r.disk.checkpoint = at, saved.Bytes()
		r.counts["checkpoint saved"]++
		r.judge.saved(r, at, r.disk.checkpoint)
		r.after(1, func() { r.log.Saved(at) })
	})
}

func (r *replica) FetchCheckpoint(from string, atLeast uint64) {
	peer := r.replicas(r.Role)[slices.Index(r.log.Members, from)]
	var theirs logDisk
	r.fetch(peer.node, func() bool {
		at, write := peer.log.Offer()
		var sent bytes.Buffer
		if err := write(&sent); errors.Is(err, errWouldBlock) {
			return false
		} else if err != nil {
			panic(err)
		}
		theirs.at, theirs.checkpoint = at, sent.Bytes()
		r.judge.saved(peer, at, theirs.checkpoint)
		return true
	}, func(ok bool) {
		var install func()
		if ok && theirs.at.Index >= atLeast {
			var err error
			if install, err = r.machine.Restore(reader(theirs.checkpoint)); err != errWouldBlock {
				must(0, err)
			}
		}
		if install != nil {
			r.disk.at, r.disk.checkpoint = theirs.at, theirs.checkpoint
			r.counts["checkpoint fetched"]++
		}
		r.after(1, func() {
			before := r.log.Applied()
			if r.log.Fetched(theirs.at, install); r.log.Applied() != before && r.log.Leader() != "" && r.log.Leader() != from {
				r.counts["state taken from a follower"]++
			}
			r.judge.applied(r) // now, before an override in this same millisecond changes the replica's term
		})
	})
}

func (r *replica) Wake() { r.dirty = true }

// Fail is in order only for a disk from before an override, which the operator then empties.
func (r *replica) Fail(err error) {
	if r.script != disaster {
		panic(fmt.Sprintf("%s stopped: %v", r.Name, err))
	}
	r.after(1, func() {
		r.note("a forsaken disk is emptied", "node", r.Name, "error", err)
		r.outage(r.node, true, 200)
		r.copies[0]()
	})
}

func (r *replica) crash() {
	r.persist(r.queue, r.random.IntN(3*len(r.queue)+1))
	r.queue = nil
}

func (r *replica) copyDisk() func() {
	d := r.disk
	d.entries = slices.Clip(d.entries)
	return func() { r.disk = d }
}

func (r *replica) damage() {
	d, parts := &r.disk, 1+r.random.IntN(7)
	if parts&1 != 0 {
		d.entries = slices.Clip(d.entries[:r.random.IntN(len(d.entries)+1)])
	}
	if parts&2 != 0 {
		d.hardState = replog.HardState{}
	}
	if parts&4 != 0 {
		d.at, d.checkpoint = replog.Point{}, nil
	}
}

func reader(b []byte) *bufio.Reader { return bufio.NewReaderSize(bytes.NewReader(b), 256) }

func written(write func(io.Writer) error) []byte {
	var b bytes.Buffer
	return must(&b, write(&b)).Bytes()
}

// must is for errors that no fault can cause. The run reports the panic.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
