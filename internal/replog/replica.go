// Package replog is a replicated log on etcd's raft, for sequencers and for settlement. It adds what Raft leaves
// to its user, and one thing that Raft assumes away: a disk may come back empty, old or damaged.
//
// Invariants:
//   - A Machine sees an entry only after a majority has fsynced it.
//   - Every start is suspect. A suspect replica's vote and acknowledgements count for nothing until it holds an
//     entry that the others committed after it started. The exception is an election that every replica joins,
//     which can only be won by the best log. See trust.go.
//   - Clocks decide when things happen, never what is committed.
//
// A Replica is pure: time, randomness, the disk and the network are its inputs. Open gives it real ones.
package replog

import (
	"bufio"
	"cmp"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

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

// A Host is the world around a Replica. Only Read may block, and no method calls the replica before it returns.
type Host interface {
	protocol.Sender
	// Write queues w behind earlier writes, and calls Synced when it is durable.
	Write(w Write)
	// Read returns a durable entry.
	Read(index uint64) (*pb.Entry, error)
	// SaveCheckpoint replaces the stored checkpoint, and calls Saved.
	SaveCheckpoint(at Point, write func(io.Writer) error)
	// FetchCheckpoint replaces the stored checkpoint with a member's Offer, passes it to Machine.Restore, and calls Fetched.
	// It must fail, and replace nothing, if the offer is older than atLeast: the log might not continue it.
	FetchCheckpoint(from string, atLeast uint64)
	// Wake asks for another Flush.
	Wake()
	// Fail stops the replica for good.
	Fail(err error)
}

// Config describes one replica.
type Config struct {
	Members         []string // an odd number, in the same order on every replica
	Self            string
	Election        time.Duration // of silence before a follower looks for a new leader
	CheckpointBytes int64
	ApplyBytes      uint64 // in one Flush, so that a replica with a backlog still answers its peers; 128 KiB by default
	Seed            uint64 // different at every start
	Log             *slog.Logger
}

const (
	messageBytes = 256 << 10
	// A follower gets at most this much in each round trip, its fsync included. See journal/catching-up.md.
	inflightBytes = 8 << 20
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
	electedAt time.Time // when the newest leader became known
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
		MaxSizePerMsg: messageBytes, MaxInflightMsgs: 256, MaxInflightBytes: inflightBytes,
		MaxCommittedSizePerReady: min(cmp.Or(c.ApplyBytes, 128<<10), messageBytes-1), // The store tells the two apart.
		Logger:                   &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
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
	r.store.ration.upTo = max(r.applied.Index, r.store.cachedFrom-1)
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
			r.electedAt = r.now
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
