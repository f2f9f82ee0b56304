// Package replog is a replicated log on etcd's raft, for sequencers and for settlement. It adds what Raft leaves
// to its user, and one thing that Raft assumes away: a disk may come back empty, old or damaged.
//
// Invariants:
//   - A Machine sees an entry only after a majority has fsynced it.
//   - Every start is suspect. A suspect replica's vote and acknowledgements count for nothing until it holds an
//     entry that the others committed after it started. The exception is an election that every replica joins,
//     which can only be won by the best log. See trust.go.
//   - Clocks decide when to hold an election, and nothing else.
//
// A Replica is pure: time, randomness, the disk and the network are its inputs. Open gives it real ones.
package replog

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/protocol"
)

// A Machine is the state that a log replicates.
type Machine interface {
	// Apply takes each committed proposal once, in order, with the term of the leader that proposed it. It may
	// keep data, but not change it.
	Apply(term uint64, data []byte)
	// Checkpoint captures the state at once. The result is called once, on another goroutine, while Apply goes on.
	Checkpoint() func(io.Writer) error
	// Restore decodes a checkpoint, on another goroutine and without touching the state. If install is then
	// called, it replaces the state, between two calls of Apply.
	Restore(*bufio.Reader) (install func(), err error)
}

// Config describes one replica.
type Config struct {
	Members         []string // an odd number, in the same order on every replica
	Self            string
	Election        time.Duration // of silence before a follower looks for a new leader
	CheckpointBytes int64
	Seed            uint64 // different at every start
	Log             *slog.Logger
}

const (
	messageBytes  = 256 << 10
	inflightBytes = 2 << 20   // to one follower, which bounds what a slow one buffers and what one response causes
	applyBytes    = 128 << 10 // in one Flush, so that a replica with a backlog still answers its peers
)

// A Replica is one member of the log. Its methods must run on one goroutine.
type Replica struct {
	Config
	id      uint64
	host    Host
	machine Machine
	raft    *raft.RawNode
	store   *store
	random  *rand.Rand
	now     time.Time

	trust
	timers
	checkpoints

	writes    []pendingWrite
	toApply   []*pb.Message
	applied   Point
	appliedAt time.Time
}

// A pendingWrite holds back what may be said only once the write is durable.
type pendingWrite struct {
	since     time.Time
	first     uint64 // the lowest entry that it changes, or 0
	responses []addressed
}

// An addressed message is bound to the start of the peer that it was made for.
type addressed struct {
	*pb.Message
	toBoot uint64
}

// New starts a replica on what its disk holds. The machine is already at stored.Checkpoint.
func New(now time.Time, c Config, stored Stored, host Host, machine Machine) (*Replica, error) {
	r := &Replica{Config: c, id: uint64(slices.Index(c.Members, c.Self) + 1), host: host, machine: machine, now: now, applied: stored.Checkpoint}
	r.random = rand.New(rand.NewPCG(c.Seed, r.id))
	r.trust = trust{boot: r.random.Uint64() | 1, peers: make([]peer, len(c.Members))}
	r.lastTick = now
	r.hearLeader(0)
	r.planCheckpoint()

	var fits bool
	var err error
	if r.store, fits, err = openStore(host, len(c.Members), stored); err != nil {
		return nil, err
	}
	if !fits {
		r.write(Write{Reset: stored.Checkpoint.Index + 1}, nil)
	}
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: r.id, Storage: r.store, Applied: stored.Checkpoint.Index,
		HeartbeatTick: 1, ElectionTick: 2 * beatsPerElection, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: messageBytes, MaxInflightMsgs: 256, MaxInflightBytes: inflightBytes, MaxCommittedSizePerReady: applyBytes,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	return r, err
}

// Leading reports whether this replica leads and has applied all that earlier leaders committed. The answer may be
// out of date: only a commit proves that it still leads.
func (r *Replica) Leading() bool {
	s := r.raft.BasicStatus()
	return s.RaftState == raft.StateLeader && s.LeadTransferee == raft.None && r.applied.Term == s.GetTerm() && r.trusted
}

// Term returns the newest term that this replica knows.
func (r *Replica) Term() uint64 { return r.raft.BasicStatus().GetTerm() }

// Leader returns the name of the leader, or "".
func (r *Replica) Leader() string {
	if id := r.raft.BasicStatus().Lead; id != raft.None {
		return r.Members[id-1]
	}
	return ""
}

// CaughtUp reports whether the machine has applied an entry that was committed after this replica started.
func (r *Replica) CaughtUp() bool { return r.trusted && r.applied.Index >= r.marker }

// Applied returns the last entry that was applied or, within Machine.Apply, the one that is being applied.
func (r *Replica) Applied() Point { return r.applied }

// Last returns the end of the log. Of two logs, the one that ends in the later term, or else further on, is better.
func (r *Replica) Last() Point {
	term, _ := r.store.Term(r.store.last()) // The last entry always has one.
	return Point{r.store.last(), term}
}

// Pending returns how many entries the log holds that the machine has not seen.
func (r *Replica) Pending() int { return int(r.store.last() - r.applied.Index) }

// Propose appends data, which it keeps, if this replica leads. If the replica goes on leading in this term, the
// machine will see it; otherwise it may or may not. The caller bounds Pending.
func (r *Replica) Propose(data []byte) bool {
	ok := r.Leading() && r.raft.Propose(append(data, proposalEntry)) == nil
	r.drain()
	return ok
}

// Receive takes a message from a peer. It ignores all but protocol.Raft and protocol.Hangup.
func (r *Replica) Receive(now time.Time, from string, message any) {
	id := uint64(slices.Index(r.Members, from) + 1)
	if id == 0 || id == r.id {
		return
	}
	r.now = now
	switch message := message.(type) {
	case *protocol.Hangup:
		r.peer(id).fit, r.peer(id).saving = false, false
		r.leaderGone(id)
	case *protocol.Raft:
		r.meet(id, message)
		m := new(pb.Message)
		if len(message.Message) > 0 && message.ToBoot == r.boot && proto.Unmarshal(message.Message, m) == nil && m.GetFrom() == id {
			for i, e := range message.Entries {
				m.Entries = append(m.Entries, &pb.Entry{Index: new(m.GetIndex() + 1 + uint64(i)), Term: new(e.Term), Data: e.Data})
			}
			r.step(m, message.Suspect && !message.Vouched)
		}
		if !message.Leading {
			r.leaderGone(id)
		}
	}
}

func (r *Replica) step(m *pb.Message, suspect bool) {
	for _, m := range r.screen(m, suspect) {
		if m.GetType() == pb.MsgSnap && r.fetchCheckpoint(m) {
			m = &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: m.Term}
		}
		_ = r.raft.Step(m) // refuses only what a peer should not send
		if s := r.raft.BasicStatus(); s.Lead == m.GetFrom() && s.GetTerm() == m.GetTerm() && m.GetType() != pb.MsgPreVote {
			r.hearLeader(s.Lead)
		}
	}
}

// Flush sends, writes and applies whatever the calls before it have made ready.
func (r *Replica) Flush(now time.Time) {
	r.now = now
	r.drain()
	if len(r.toApply) == 0 {
		return
	}
	batches := r.toApply
	r.toApply, r.appliedAt = nil, now
	for _, batch := range batches {
		for _, entry := range batch.Entries {
			r.apply(entry)
		}
		for _, response := range batch.Responses {
			_ = r.raft.Step(response)
		}
	}
	r.checkpointIfDue()
	r.drain()
	if len(r.toApply) > 0 {
		r.host.Wake()
	}
}

// The last byte of an entry says whose it is. Raft's own entries are empty.
const (
	proposalEntry byte = iota
	markerEntry
)

func (r *Replica) apply(entry *pb.Entry) {
	if entry.GetIndex() <= r.applied.Index { // overtaken by a fetched checkpoint
		return
	}
	r.applied = Point{entry.GetIndex(), entry.GetTerm()}
	r.countTowardCheckpoint(entry)
	if boot, ok := markerOf(entry); ok {
		r.markerCommitted(boot, entry.GetTerm())
	} else if n := len(entry.Data); n > 0 {
		r.machine.Apply(entry.GetTerm(), entry.Data[:n-1:n-1])
	}
}

func (r *Replica) drain() {
	for r.proposeMarkers(); r.raft.HasReady(); r.proposeMarkers() {
		ready := r.raft.Ready()
		if ready.SoftState != nil && ready.Lead != raft.None {
			r.Log.Info("new leader", "leader", r.Leader(), "term", r.Term())
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.persist(m)
			case raft.LocalApplyThread:
				r.toApply = append(r.toApply, m)
			default:
				r.send(r.address(m))
			}
		}
	}
	r.checkTrust()
}

// persist puts entries in the store at once, so that they can be applied as soon as any majority has them, with
// or without this disk. Only the votes and acknowledgements wait for the fsync.
func (r *Replica) persist(m *pb.Message) {
	w := Write{Entries: m.Entries}
	if ballot := (Ballot{m.GetTerm(), m.GetVote()}); m.Term != nil && ballot != r.store.ballot {
		r.store.ballot, w.Ballot = ballot, &ballot
	}
	if m.Snapshot != nil {
		r.applied = Point{m.Snapshot.Metadata.GetIndex(), m.Snapshot.Metadata.GetTerm()}
		r.store.reset(r.applied)
		w.Reset = r.applied.Index + 1
		if !r.trusted {
			r.marker = 0
		}
	}
	r.store.append(m.Entries)
	r.findMarker(m.Entries)
	var responses []addressed
	for _, response := range m.Responses {
		if response.GetType() == pb.MsgStorageAppendResp {
			_ = r.raft.Step(response)
		} else {
			responses = append(responses, r.address(response))
		}
	}
	r.write(w, responses)
}

func (r *Replica) write(w Write, responses []addressed) {
	switch {
	case w.Ballot != nil || w.Reset > 0 || w.Prune > 0 || len(w.Entries) > 0:
		pending := pendingWrite{since: r.now, first: w.Reset, responses: responses}
		if len(w.Entries) > 0 {
			pending.first = w.Entries[0].GetIndex()
		}
		r.writes = append(r.writes, pending)
		r.host.Write(w)
	case len(r.writes) > 0:
		last := &r.writes[len(r.writes)-1]
		last.responses = append(last.responses, responses...)
	default:
		r.respond(responses)
	}
}

// Synced tells the replica that its oldest count writes are durable.
func (r *Replica) Synced(now time.Time, count int) {
	r.now = now
	done := r.writes[:count]
	r.writes = r.writes[count:]
	for _, w := range done {
		r.respond(w.responses)
	}
	r.store.evict(r.durable())
}

// durable returns the index up to which the disk agrees with the store.
func (r *Replica) durable() uint64 {
	index := r.store.last()
	for _, w := range r.writes {
		if w.first > 0 {
			index = min(index, w.first-1)
		}
	}
	return index
}

func (r *Replica) respond(responses []addressed) {
	for _, response := range responses {
		if response.GetTo() == r.id {
			r.step(response.Message, !r.votes())
			continue
		}
		if isVote(response.Message) && !response.GetReject() {
			r.yield()
		}
		r.send(response)
	}
}

func (r *Replica) address(m *pb.Message) addressed { return addressed{m, r.peer(m.GetTo()).boot} }

func (r *Replica) send(m addressed) {
	if m.GetType() == pb.MsgSnap { // It is only an invitation to fetch one, and is repeated until that is done.
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
	if isReplication(m.Message) && !r.peer(m.GetTo()).cleared(m.GetTerm()) {
		return
	}
	if p := r.peer(m.GetTo()); m.GetType() == pb.MsgApp && len(m.Entries) > 0 {
		p.fedAt = r.now
	} else if m.GetType() == pb.MsgApp && r.now.Sub(p.fedAt) < r.Election/beatsPerElection/2 {
		return // News of a commit can go with the next entry or heartbeat, which halves the messages under load.
	}
	entries := make([]protocol.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = protocol.Entry{Term: e.GetTerm(), Data: e.Data}
	}
	m.Entries = nil
	encoded, err := proto.Marshal(m.Message)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", m.GetType(), err))
	}
	r.sendEnvelope(m.GetTo(), m.toBoot, encoded, entries...)
}

func (r *Replica) sendEnvelope(to, toBoot uint64, message []byte, entries ...protocol.Entry) {
	leading := r.raft.BasicStatus().RaftState == raft.StateLeader
	r.host.Send(r.Members[to-1], &protocol.Raft{Boot: r.boot, ToBoot: toBoot, Suspect: !r.trusted, Vouched: r.vouched, Fit: r.fit(), Saving: r.busy && r.invitation == nil, Leading: leading, Message: message, Entries: entries})
}
