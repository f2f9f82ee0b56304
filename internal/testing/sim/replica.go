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
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
)

// A replica implements raftlog.Host for a sequencer or a settlement member.
type replica struct {
	*node
	disk logDisk
	// anchor is nil in a world without anchors. No copy of the disk includes it.
	anchor *storage.Anchor
	log    *raftlog.Replica
	// queue holds the writes that are not durable yet. While there are any, an fsync is under way.
	queue []storage.Write
	// failsOnce makes the next fsync fail. full counts the faults that make every fsync fail.
	failsOnce bool
	full      int
	// checkpoints is the store of checkpoints on disk.state.
	checkpoints *checkpoint.Store
	// fetched is a peer's checkpoint that no write has adopted yet, or nil.
	fetched *fetchedState
	// streams is the number of logs in a checkpoint store.
	streams int
	// saving finishes the checkpoint that is being written. It is nil if there is none.
	saving func() error
	// keptEntries is how many entries a checkpoint leaves at the log's end, for followers that are behind.
	keptEntries uint64
	wiring
	// lastChecked is the last applied entry that the judge saw.
	lastChecked raftlog.EntryID
	// plantBug, if a test sets it, changes the wiring at every start.
	plantBug func(*replica)

	// applyBytes limits the bytes that are applied in a millisecond. With zero, any backlog here is applied at once.
	applyBytes uint64
}

// wiring connects a raftlog.Replica to the world. A test plants a bug by replacing a part of the wiring.
type wiring struct {
	host    raftlog.Host
	machine raftlog.StateMachine
	synced  func(count int)
}

// A logDisk is what would survive a power cut.
type logDisk struct {
	hardState storage.HardState
	// first is the index of entries[0].
	first   uint64
	entries []*pb.Entry
	state   memlog.Disk
	// log says which of the sequencers' logs this is.
	log epochs.Log
}

// A fetchedState is a peer's checkpoint, on a disk of its own.
type fetchedState struct {
	disk memlog.Disk
	*checkpoint.Store
}

func newReplica(n *node, streams int) *replica {
	return &replica{node: n, streams: streams, disk: logDisk{state: memlog.NewDisk(streams)}}
}

func (d *logDisk) next() uint64 { return d.first + uint64(len(d.entries)) }

// open restores machine from the disk, and starts the raftlog.Replica. Its random limits are small, so that
// checkpoints, pruning and reads from the disk are common.
func (r *replica) open(election, tolerableDelay time.Duration, machine raftlog.StateMachine) {
	r.wiring = wiring{r, observedMachine{machine, r}, func(count int) { r.log.Synced(r.clock(), count) }}
	if r.plantBug != nil {
		r.plantBug(r)
	}
	d := &r.disk
	r.checkpoints = must(checkpoint.Open(d.state.Logs(), r.entry, d.first))
	saved := r.checkpoints.Reader()
	must(r.machine.Restore(saved))()
	r.keptEntries = pick[uint64](r.random, 60, 20, 200)
	c := raftlog.Config{
		Members:         r.Names(r.Role),
		Self:            r.Name,
		LogID:           uint64(d.log.Era),
		Founder:         d.log.IsFounder,
		ElectionTimeout: election,
		TolerableDelay:  tolerableDelay,
		Seed:            r.random.Uint64(),
		Log:             r.logger.With("node", r.Name),
		CheckpointEvery: time.Second,
		CheckpointBytes: pick[int64](r.random, 60, 3<<10, 24<<10),
		MemoryBytes:     pick(r.random, 60, 1<<10, 16<<10),
		ApplyBytes:      r.applyBytes,
	}
	stored := storage.Stored{HardState: d.hardState, Checkpoint: saved.At, First: d.first, Next: d.next(), Read: r.read}
	if r.hasAnchors {
		stored = r.readAnchor(stored)
	}
	r.log = must(raftlog.New(r.clock(), c, stored, r.host, r.machine))
	r.lastChecked = saved.At
}

// An observedMachine shows the judge every entry that a state machine is given.
type observedMachine struct {
	raftlog.StateMachine
	replica *replica
}

func (m observedMachine) Apply(at raftlog.EntryID, data []byte) {
	m.replica.judge.applied(m.replica)
	m.StateMachine.Apply(at, data)
}

func (r *replica) Write(w storage.Write) {
	r.queue = append(r.queue, w)
	if len(r.queue) == 1 {
		r.sync()
	}
}

// sync starts one fsync for all queued writes. The writes that arrive meanwhile wait for the next fsync.
func (r *replica) sync() {
	count := len(r.queue)
	r.afterDisk(r.diskDelay(), func() {
		if r.stopIfWriteFails() {
			return
		}
		r.persistBesideAnchor(r.queue[:count], math.MaxInt)
		r.queue = r.queue[count:]
		if len(r.queue) > 0 {
			r.sync()
		}
		r.synced(count)
	})
}

// persist carries out writes, but stops after the given number of steps, because a crash can fall between any two.
func (r *replica) persist(writes []storage.Write, steps int) (isComplete bool) {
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
			d.state = r.fetched.disk
			r.checkpoints = r.fetched.Store
			r.fetched = nil
		}
		if w.Reset > 0 && step() {
			d.first = w.Reset
			d.entries = nil
		}
		overwrites := len(w.Entries) > 0 && w.Entries[0].GetIndex() < d.next()
		if overwrites && step() {
			d.first = min(d.first, w.Entries[0].GetIndex())
			d.entries = slices.Clip(d.entries[:w.Entries[0].GetIndex()-d.first])
		}
		for _, entry := range w.Entries {
			if !step() {
				return false
			}
			if entry.GetIndex() != d.next() {
				panic(fmt.Sprintf("%s writes entry %d as log record %d", r.Name, entry.GetIndex(), d.next()))
			}
			d.entries = append(d.entries, entry)
			r.judge.stored(r, raftlog.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
	}
	return steps >= 0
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
		// The reads are small, so that catching up takes several rounds.
		maxBytes = min(maxBytes, 4<<10)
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

// SaveCheckpoint writes a checkpoint after a random delay, and prunes the log behind it.
func (r *replica) SaveCheckpoint(at raftlog.EntryID, save checkpoint.Saver, keepMore bool, done func(uint64)) {
	d := &r.disk
	keptEntries := r.keptEntries
	if keepMore {
		keptEntries *= 2
	}
	r.saving = func() error {
		firstKept := d.next() - min(d.next(), keptEntries)
		logFirst := max(d.first, min(at.Index, firstKept))
		if err := r.checkpoints.Save(at, logFirst, save); err != nil {
			return err
		}
		d.entries = d.entries[logFirst-d.first:]
		d.first = logFirst
		return nil
	}
	r.afterDisk(between(r.random, 1, 80)+r.diskLatency, func() {
		err := r.saving()
		if errors.Is(err, errWouldBlock) {
			r.SaveCheckpoint(at, save, keepMore, done)
			return
		}
		if err != nil {
			panic(err)
		}
		r.saving = nil
		r.counts["checkpoint saved"]++
		r.after(1, func() { done(d.first) })
	})
}

func (r *replica) FetchCheckpoint(request raftlog.Fetch) {
	peer := r.replicas(r.Role)[slices.Index(r.log.Members, request.From)]
	var sent []byte
	r.fetch(peer.node, func() bool {
		sent = written(peer.checkpoints.Send)
		return true
	}, func(ok bool) {
		var at raftlog.EntryID
		var install func()
		if ok {
			at, install = r.receive(request, sent)
		}
		r.after(1, func() { request.Done(r.clock(), at, install) })
	})
}

// receive stores a peer's checkpoint. It returns a nil install if the state machine cannot take the checkpoint yet.
func (r *replica) receive(request raftlog.Fetch, sent []byte) (at raftlog.EntryID, install func()) {
	state := memlog.NewDisk(r.streams)
	var replaceState func()
	store, err := checkpoint.Receive(reader(sent), state.Logs(), r.entry, func(in *checkpoint.Reader) (err error) {
		at = in.At
		replaceState, err = request.Restore(in)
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
		r.judge.applied(r)
	}
}

// CancelStalledFetch does nothing, because a simulated fetch from a silent peer fails soon by itself.
func (r *replica) CancelStalledFetch(time.Duration) {}

func (r *replica) DiscardFetched() {
	r.fetched = nil
	r.counts["fetched checkpoint discarded"]++
}

func (r *replica) Wake() { r.dirty = true }

const emptiedNote = "a disk of a lost history is emptied"

// Fail handles a replica that stops itself. That is allowed only in a disaster, for a disk of a lost history,
// which the operator then empties.
func (r *replica) Fail(err error) {
	if r.scenario != disaster {
		panic(fmt.Sprintf("%s stopped: %v", r.Name, err))
	}
	r.after(1, func() {
		r.note(emptiedNote, "node", r.Name, "error", err)
		r.outage(r.node, true, 200)
		r.diskCopies[0]()
	})
}

// crash cuts off the checkpoint that is being written, and the queued writes, each at a random step.
func (r *replica) crash() {
	if r.saving != nil {
		r.disk.state.SetFuse(&memlog.Fuse{ChangesLeft: r.random.IntN(16)})
		if errors.Is(r.saving(), memlog.ErrPowerCut) {
			r.counts["power cut during a checkpoint"]++
		}
		r.disk.state.Crash(r.random)
	}
	r.persistBesideAnchor(r.queue, r.random.IntN(3*len(r.queue)+1))
	r.queue = nil
	r.saving = nil
	r.fetched = nil
}

func (r *replica) copyDisk() func() {
	d := r.disk
	d.entries = slices.Clip(d.entries)
	d.state = d.state.Clone()
	return func() {
		r.disk = d
		r.disk.state = d.state.Clone()
	}
}

// damage loses the log's end, the hard state or part of the checkpoints, or several of these.
func (r *replica) damage() {
	const logEnd, hardState, checkpoints = 1, 2, 4
	d := &r.disk
	parts := 1 + r.random.IntN(logEnd|hardState|checkpoints)
	if parts&logEnd != 0 {
		d.entries = slices.Clip(d.entries[:r.random.IntN(len(d.entries)+1)])
	}
	if parts&hardState != 0 {
		d.hardState = storage.HardState{}
	}
	if parts&checkpoints != 0 {
		d.state.Damage(r.random)
	}
}

func reader(b []byte) *bufio.Reader { return bufio.NewReaderSize(bytes.NewReader(b), 256) }

// written returns the bytes that write produces.
func written(write func(io.Writer) error) []byte {
	var b bytes.Buffer
	return must(&b, write(&b)).Bytes()
}

// must panics on an error that no fault can cause. The run reports the panic as a violation of NoCrash.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
