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

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

// A replica is the raftlog.Host of a sequencer or a settlement member.
type replica struct {
	*node
	disk logDisk
	log  *raftlog.Replica
	// queue holds the writes that are not durable. While there are any, an fsync is under way.
	queue []raftlog.Write
	// checkpoints are on disk.state. fetched is a peer's, until a write adopts it.
	checkpoints *checkpoint.Store
	fetched     *fetchedState
	streams     int
	saving      func() error // the checkpoint that is being written, or nil
	keptEntries uint64       // behind the log's end, for followers that are behind
	wiring
	judged raftlog.EntryID // the last applied entry that the judge saw
	tamper func(*replica)  // lets a test plant a bug in the wiring, at every start

	overridden bool   // the last leader that it knew had a term of the override
	applyBytes uint64 // in a millisecond; by default any backlog here is applied at once
}

// wiring is what connects a raftlog.Replica to the world.
type wiring struct {
	host    raftlog.Host
	machine raftlog.StateMachine
	synced  func(count int)
}

// A logDisk is what would survive a power cut.
type logDisk struct {
	hardState raftlog.HardState
	first     uint64
	entries   []*pb.Entry
	state     memlog.Disk
}

type fetchedState struct {
	disk memlog.Disk
	*checkpoint.Store
}

func newReplica(n *node, streams int) *replica {
	return &replica{node: n, streams: streams, disk: logDisk{state: memlog.NewDisk(streams)}}
}

func (d *logDisk) next() uint64 { return d.first + uint64(len(d.entries)) }

func (r *replica) open(election time.Duration, machine raftlog.StateMachine) {
	r.wiring = wiring{r, witnessed{machine, r}, func(count int) { r.log.Synced(r.clock(), count) }}
	if r.tamper != nil {
		r.tamper(r)
	}
	d := &r.disk
	r.checkpoints = must(checkpoint.Open(d.state.Logs(), r.entry, d.first))
	saved := r.checkpoints.Reader()
	must(r.machine.Restore(saved))()
	r.keptEntries = pick[uint64](r.random, 60, 20, 200)
	c := raftlog.Config{
		Members: r.Names(r.Role), Self: r.Name, ElectionTimeout: election, Seed: r.random.Uint64(), Log: r.logger.With("node", r.Name),
		CheckpointEvery: time.Second, CheckpointBytes: pick[int64](r.random, 60, 3<<10, 24<<10),
		MemoryBytes: pick(r.random, 60, 1<<10, 16<<10), ApplyBytes: r.applyBytes,
	}
	stored := raftlog.Stored{HardState: d.hardState, Checkpoint: saved.At, First: d.first, Next: d.next(), Read: r.read}
	r.log = must(raftlog.New(r.clock(), c, stored, r.host, r.machine))
	r.judged, r.overridden = saved.At, r.inOverridesTerm()
}

func (r *replica) inOverridesTerm() bool { return r.log.Term() > 1<<30 }

// witnessed shows the judge every entry that a machine is given.
type witnessed struct {
	raftlog.StateMachine
	replica *replica
}

func (m witnessed) Apply(at raftlog.EntryID, data []byte) {
	m.replica.judge.applied(m.replica)
	m.StateMachine.Apply(at, data)
}

func (r *replica) Write(w raftlog.Write) {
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
func (r *replica) persist(writes []raftlog.Write, steps int) {
	d := &r.disk
	step := func() bool {
		steps--
		return steps >= 0
	}
	for _, w := range writes {
		if w.HardState != nil && step() {
			d.hardState = *w.HardState
		}
		if w.Adopt && step() {
			d.state, r.checkpoints, r.fetched = r.fetched.disk, r.fetched.Store, nil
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
			r.judge.stored(r, raftlog.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
	}
}

func (r *replica) read(index uint64) (*pb.Entry, error) {
	if d := &r.disk; d.first <= index && index < d.next() {
		return d.entries[index-d.first], nil
	}
	return nil, fmt.Errorf("entry %d of %s: %w", index, r.Name, disk.ErrNoRecord)
}

func (r *replica) entry(index uint64) (term uint64, data []byte, err error) {
	entry, err := r.read(index)
	return entry.GetTerm(), entry.GetData(), err
}

func (r *replica) ReadEntries(first, last uint64, maxBytes int, done func([]*pb.Entry)) {
	r.afterDisk(r.diskDelay(), func() {
		var entries []*pb.Entry
		maxBytes = min(maxBytes, 4<<10) // so that catching up takes several rounds
		for index := first; index <= last && maxBytes > 0; index++ {
			entry, err := r.read(index)
			if err != nil {
				break
			}
			entries = append(entries, entry)
			maxBytes -= len(entry.Data)
		}
		if len(entries) > 0 {
			r.counts["entries read for a follower"]++
		}
		done(entries)
	})
}

func (r *replica) SaveCheckpoint(at raftlog.EntryID, save checkpoint.Saver) {
	d := &r.disk
	r.saving = func() error {
		logFirst := max(d.first, min(at.Index, d.next()-min(d.next(), r.keptEntries)))
		if err := r.checkpoints.Save(at, logFirst, save); err != nil {
			return err
		}
		d.first, d.entries = logFirst, d.entries[logFirst-d.first:]
		return nil
	}
	r.afterDisk(between(r.random, 1, 80)+r.slowness, func() {
		if err := r.saving(); errors.Is(err, errWouldBlock) {
			r.SaveCheckpoint(at, save)
			return
		} else if err != nil {
			panic(err)
		}
		r.saving = nil
		r.counts["checkpoint saved"]++
		r.after(1, func() { r.log.Saved(d.first) })
	})
}

func (r *replica) FetchCheckpoint(from string) {
	peer := r.replicas(r.Role)[slices.Index(r.log.Members, from)]
	var sent []byte
	r.fetch(peer.node, func() bool {
		sent = written(peer.checkpoints.Send)
		return true
	}, func(ok bool) {
		var at raftlog.EntryID
		var install func()
		if ok {
			at, install = r.receive(sent)
		}
		r.after(1, func() { r.log.Fetched(r.clock(), at, install) })
	})
}

// receive stores a peer's checkpoint. install is nil if the machine cannot take it yet.
func (r *replica) receive(sent []byte) (at raftlog.EntryID, install func()) {
	state := memlog.NewDisk(r.streams)
	var replaceState func()
	store, err := checkpoint.Receive(reader(sent), state.Logs(), r.entry, func(in *checkpoint.Reader) (err error) {
		at = in.At
		replaceState, err = r.machine.Restore(in)
		return err
	})
	if errors.Is(err, errWouldBlock) {
		return at, nil
	}
	r.fetched = &fetchedState{state, must(store, err)}
	r.counts["checkpoint fetched"]++
	return at, func() {
		replaceState()
		r.counts["checkpoint installed"]++
		r.judge.applied(r) // now, before an override in this same millisecond changes the replica's term
	}
}

func (r *replica) DiscardFetched() {
	r.fetched = nil
	r.counts["fetched checkpoint discarded"]++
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
	if r.saving != nil {
		r.disk.state.SetFuse(&memlog.Fuse{ChangesLeft: r.random.IntN(16)})
		if errors.Is(r.saving(), memlog.ErrPowerCut) {
			r.counts["power cut during a checkpoint"]++
		}
		r.disk.state.Crash(r.random)
	}
	r.persist(r.queue, r.random.IntN(3*len(r.queue)+1))
	r.queue, r.saving, r.fetched = nil, nil, nil
}

func (r *replica) copyDisk() func() {
	d := r.disk
	d.entries, d.state = slices.Clip(d.entries), d.state.Clone()
	return func() {
		r.disk = d
		r.disk.state = d.state.Clone()
	}
}

func (r *replica) damage() {
	d, parts := &r.disk, 1+r.random.IntN(7)
	if parts&1 != 0 {
		d.entries = slices.Clip(d.entries[:r.random.IntN(len(d.entries)+1)])
	}
	if parts&2 != 0 {
		d.hardState = raftlog.HardState{}
	}
	if parts&4 != 0 {
		d.state.Damage(r.random)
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
