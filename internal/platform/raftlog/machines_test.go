package raftlog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// This file has a site: real replicas with real files and anchors, on disks that lose unsynced writes, and on a simulated
// network. It checks Raft's safety at every step.

const (
	dataDir      = "/data"
	anchorFile   = "/anchors/a"
	siteElection = 100 * time.Millisecond
	siteTick     = 5 * time.Millisecond
)

type site struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Time
	names    []string
	joiners  []string // joiners are in the configuration, and are no founders.
	machines []*machine
	events   map[time.Time][]func() // by the tick in which they are due

	carryBytes int
	loss       float64
	isIdle     bool // isIdle keeps leaders from proposing.
	// advise stands in for the state machine's part in elections.
	advise func(*Replica) Advice

	committed []uint64          // committed has the term of each entry, from index 1 on.
	states    map[uint64]uint64 // states has the state after each applied proposal.
	leaders   map[uint64]uint64 // leaders has the incarnation that has led each term.
	story     bytes.Buffer
}

// A volume is a disk.FS of a data directory and of anchors, which fail separately.
type volume struct {
	*memfs.FS
	anchors *memfs.FS
}

func (v volume) of(path string) disk.FS {
	if strings.HasPrefix(path, "/anchors") {
		return v.anchors
	}
	return v.FS
}

func (v volume) OpenFile(path string, flags int) (disk.File, error) {
	return v.of(path).OpenFile(path, flags)
}
func (v volume) Mkdir(dir string) error { return v.of(dir).Mkdir(dir) }
func (v volume) SyncDir(dir string) error {
	if dir == "/" {
		return errors.Join(v.FS.SyncDir(dir), v.anchors.SyncDir(dir))
	}
	return v.of(dir).SyncDir(dir)
}

// A machine runs one process at a time.
type machine struct {
	volume
	name string
	side int // Only machines on the same side hear each other.
	// slowTicks is the most that a slow disk adds to a write.
	slowTicks int
	// stallTicks is what a sick disk adds to every write, and isDeaf loses every message for the machine.
	stallTicks int
	isDeaf     bool
	*process
	// acknowledged is the last committed entry that has been durable here.
	acknowledged uint64
	// failure is why the last process has stopped itself.
	failure error
	// isDamaged and hasLostAnchor hold until a process is trusted.
	isDamaged, hasLostAnchor bool
}

// A process is the Host and the StateMachine of a replica.
type process struct {
	*Replica
	s     *site
	m     *machine
	files *storage.Files
	queue []storage.Write
	state uint64
}

func newSite(t *testing.T, seed uint64, voters int) *site {
	s := &site{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(0, 0), names: []string{"a", "b", "c", "d", "e"}[:voters],
		events: map[time.Time][]func(){}, carryBytes: storage.MaxCarryBytes, states: map[uint64]uint64{}, leaders: map[uint64]uint64{},
		advise: func(r *Replica) Advice { return Advice{Ticket: r.Trust().Incarnations, IsUpgraded: true} },
	}
	t.Cleanup(func() {
		s.cutPower(s.machines...)
		if t.Failed() {
			t.Log(s.story.String())
		}
	})
	for _, name := range s.names {
		s.start(s.addMachine(name))
	}
	return s
}

func (s *site) addMachine(name string) *machine {
	s.machines = append(s.machines, &machine{name: name, volume: volume{memfs.New(), memfs.New()}})
	return s.machines[len(s.machines)-1]
}

func (s *site) tell(m *machine, format string, args ...any) {
	fmt.Fprintf(&s.story, "%6d %s%d: %s\n", s.now.UnixMilli(), m.name, slices.Index(s.machines, m), fmt.Sprintf(format, args...))
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// start starts a process on each machine that has none. It may meet a crash that memfs.FS.CrashAt has set.
func (s *site) start(machines ...*machine) {
	for _, m := range machines {
		if m.process != nil {
			continue
		}
		p := &process{s: s, m: m}
		options := storage.Options{LogBytes: 16 << 10, Anchor: anchorFile, CarryBytes: s.carryBytes}
		files, stored, err := storage.OpenFiles(m.volume, dataDir, options)
		if errors.Is(err, memfs.ErrCrashed) {
			s.tell(m, "the power is cut as it starts")
			s.loseUnsynced(m)
			continue
		}
		s.check(err)
		install, list, err := storage.Restore(p, files.Checkpoint())
		s.check(err)
		install()
		stored.List = list
		p.files, m.process, m.failure = files, p, nil
		p.Replica, err = New(s.now, Config{
			Members: s.names, Self: m.name, ElectionTimeout: siteElection, TolerableDelay: siteElection, Seed: s.random.Uint64(),
			CheckpointEvery: time.Second, CheckpointBytes: 8 << 10, MemoryBytes: 4 << 10, Log: slog.New(slog.DiscardHandler),
		}, stored, p, p)
		s.check(err)
		p.setConfigured(slices.Concat(s.names, s.joiners))
		s.tell(m, "starts with the standing %d, in term %d, at %v", p.standing(), p.Term(), p.lastEntry())
		if p.isIntact && p.lastEntry().Index < m.acknowledged {
			s.t.Fatalf("%s is intact, and has forgotten entry %d", m.name, m.acknowledged)
		}
	}
}

// cutPower stops machines, each at a random step of the writes that it has queued.
func (s *site) cutPower(machines ...*machine) {
	for _, m := range machines {
		if p := m.process; p != nil {
			m.FS.CrashAt(1 + s.random.IntN(5))
			m.anchors.CrashAt(1 + s.random.IntN(5))
			if len(p.queue) > 0 {
				_ = p.files.Write(p.queue) // It fails where the power is cut.
			}
			m.process = nil
			s.tell(m, "is down")
			s.loseUnsynced(m)
			_ = p.files.Close()
		}
	}
}

// loseUnsynced leaves a machine what a power cut does or, at times, what the death of its process does.
func (s *site) loseUnsynced(m *machine) {
	if s.random.IntN(4) == 0 {
		m.volume = volume{m.FS.Restart(), m.anchors.Restart()}
		return
	}
	m.volume = volume{m.FS.PowerCut(s.random.Float64(), s.random.Uint64()), m.anchors.PowerCut(s.random.Float64(), s.random.Uint64())}
}

// copy returns a copy of what is durable on a volume.
func (v volume) copy() volume { return volume{v.FS.PowerCut(0, 0), v.anchors.PowerCut(0, 0)} }

// cutLog takes the last entries, and the hard state, from a stopped machine's directory.
func (s *site) cutLog(m *machine, entries uint64) {
	log, err := disk.Open(dataDir+"/log", disk.Options{FS: m.FS, Urgent: true})
	s.check(err)
	s.check(errors.Join(log.TruncateFrom(log.Next()-min(entries, log.Next()-log.First())), log.Close()))
	if err := m.FS.Remove(dataDir + "/hardstate"); !errors.Is(err, os.ErrNotExist) {
		s.check(err)
	}
	m.isDamaged = true
}

// after calls do within so many ticks, unless the process has ended by then.
func (p *process) after(ticks int, do func()) { p.afterAtLeast(0, ticks, do) }

func (p *process) afterAtLeast(least, ticks int, do func()) {
	s := p.s
	at := s.now.Add(siteTick * time.Duration(least+1+s.random.IntN(ticks)))
	s.events[at] = append(s.events[at], func() {
		if p.m.process == p {
			do()
		}
	})
}

// run lets time pass until a condition holds, and reports whether it has. Leaders keep proposing.
func (s *site) run(limit time.Duration, holds func() bool) bool {
	for end := s.now.Add(limit); holds == nil || !holds(); {
		if !s.now.Before(end) {
			return false
		}
		s.now = s.now.Add(siteTick)
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		for _, m := range s.machines {
			if m.process != nil && m.failure == nil {
				m.step()
			}
			if m.failure != nil {
				s.cutPower(m)
			}
		}
	}
	return true
}

func (p *process) step() {
	s, m := p.s, p.m
	p.Advise(s.advise(p.Replica))
	p.Tick(s.now)
	if !s.isIdle && p.Position().Pending < 20 && s.random.IntN(3) == 0 {
		p.Propose(binary.BigEndian.AppendUint64(make([]byte, s.random.IntN(600)), s.random.Uint64()))
	}
	p.Flush(s.now)
	if p.trusted && len(s.rivalsOf(m)) == 0 {
		m.isDamaged, m.hasLostAnchor = false, false
	}
	for index := uint64(len(s.committed)) + 1; index <= p.applied.Index; index++ {
		s.committed = append(s.committed, p.store.EntryID(index).Term)
	}
	if at := p.applied; at.Index > 0 && s.committed[at.Index-1] != at.Term {
		s.t.Fatalf("%s has applied %v, where another had term %d", m.name, at, s.committed[at.Index-1])
	}
	// A fetched checkpoint counts as durable before the write that adopts it.
	if at := p.store.EntryID(min(p.durableIndex(), uint64(len(s.committed)))); at.Index > p.installed && s.committed[at.Index-1] == at.Term {
		m.acknowledged = max(m.acknowledged, at.Index)
	}
	if term := p.Term(); p.LeadsIn(term) && s.leaders[term] != p.incarnation {
		s.tell(m, "leads term %d with the standing %d, at %v", term, p.standing(), p.lastEntry())
		if s.leaders[term] != 0 {
			s.t.Fatalf("term %d has two leaders", term)
		}
		s.leaders[term] = p.incarnation
	}
}

func (s *site) rivalsOf(m *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other == m || other.name != m.name })
}

// leader returns a machine that serves, or nil.
func (s *site) leader() *machine {
	i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.process != nil && m.Leading() })
	if i < 0 {
		return nil
	}
	return s.machines[i]
}

// serves reports whether those machines are trusted, and apply new proposals, within ten simulated seconds.
func (s *site) serves(machines ...*machine) bool {
	target := uint64(len(s.committed)) + 30
	return s.run(10*time.Second, func() bool {
		lags := func(m *machine) bool { return m.process == nil || !m.trusted || m.applied.Index < target }
		return !slices.ContainsFunc(machines, lags)
	})
}

func (s *site) mustServe(machines ...*machine) {
	s.t.Helper()
	if !s.serves(machines...) {
		for _, m := range machines {
			if m.process != nil {
				s.tell(m, "%+v %+v", m.Trust(), m.Position())
			}
		}
		s.t.Fatal("the replicas do not serve")
	}
}

// mustStayDown runs for a hundred election timeouts, in which nothing may be committed.
func (s *site) mustStayDown() {
	s.t.Helper()
	before := len(s.committed)
	if s.run(100*siteElection, func() bool { return len(s.committed) > before || s.leader() != nil }) {
		s.t.Fatal("the replicas serve")
	}
}

// reached returns a process with that name which p can reach, or nil.
func (p *process) reached(name string) *process {
	machines := p.s.machines
	for _, i := range p.s.random.Perm(len(machines)) {
		if m := machines[i]; m.name == name && m.side == p.m.side && m.process != nil {
			return m.process
		}
	}
	return nil
}

func (p *process) Send(to string, message any) {
	if peer := p.reached(to); peer != nil && !peer.m.isDeaf && p.m.failure == nil && p.s.random.Float64() >= p.s.loss {
		peer.after(1+int(p.s.loss*40), func() { peer.Receive(p.s.now, p.m.name, message) })
	}
}

func (p *process) Write(w storage.Write) {
	if p.queue = append(p.queue, w); len(p.queue) == 1 {
		p.afterAtLeast(p.m.stallTicks, 3+p.m.slowTicks, func() {
			writes := p.queue
			p.queue = nil
			if p.survives(p.files.Write(writes)) {
				p.Synced(p.s.now, len(writes))
			}
		})
	}
}

// survives reports whether a write has met no crash.
func (p *process) survives(err error) bool {
	if errors.Is(err, memfs.ErrCrashed) {
		p.s.cutPower(p.m)
		return false
	}
	p.s.check(err)
	return true
}

func (p *process) ReadEntries(first, last uint64, _ int, done func([]*pb.Entry)) {
	p.after(2, func() {
		var entries []*pb.Entry
		for index := first; index <= min(last, first+20); index++ {
			entry, err := p.files.Read(index)
			if err != nil {
				break
			}
			entries = append(entries, entry)
		}
		done(entries)
	})
}

func (p *process) SaveCheckpoint(at EntryID, save checkpoint.Saver, keepMore bool, done func(uint64)) {
	p.after(10, func() {
		if first, err := p.files.Save(at, save, keepMore); p.survives(err) {
			done(first)
		}
	})
}

func (p *process) FetchCheckpoint(f Fetch) {
	p.after(10, func() {
		var at EntryID
		var install func()
		if peer := p.reached(f.From); peer != nil {
			var sent bytes.Buffer
			p.s.check(peer.files.Send(&sent))
			if !p.survives(p.files.Receive(bufio.NewReader(&sent), func(in *checkpoint.Reader) (err error) {
				at = in.At
				install, err = f.Restore(in)
				return err
			})) {
				return
			}
		}
		f.Done(p.s.now, at, install)
	})
}

func (p *process) DiscardFetched() {
	if err := p.files.Discard(); err != nil {
		p.m.failure = err
	}
}

func (*process) CancelStalledFetch(time.Duration) {}
func (*process) Wake()                            {}

func (p *process) Fail(err error) {
	p.s.tell(p.m, "stops: %v", err)
	p.m.failure = err
	if errors.Is(err, errOtherHistory) || len(p.s.rivalsOf(p.m)) == 0 {
		p.s.t.Fatalf("%s stops: %v", p.m.name, err)
	}
}

func (p *process) Apply(at EntryID, data []byte) {
	p.state = p.state*31 + binary.BigEndian.Uint64(data[len(data)-8:])
	if first, isKnown := p.s.states[at.Index]; isKnown && first != p.state {
		p.s.t.Fatalf("%s has another state after %v", p.m.name, at)
	}
	p.s.states[at.Index] = p.state
}

func (p *process) Checkpoint() (EntryID, checkpoint.Saver) {
	state := binary.BigEndian.AppendUint64(nil, p.state)
	return p.applied, func([]*checkpoint.Appender) ([]byte, []uint64, error) { return state, nil, nil }
}

func (p *process) Restore(in *checkpoint.Reader) (func(), error) {
	data := append(make([]byte, 8), in.Data...)
	return func() { p.state = binary.BigEndian.Uint64(data[len(data)-8:]) }, nil
}
