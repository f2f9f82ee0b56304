package raftlog

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// A StateMachine is the state that a log replicates.
type StateMachine interface {
	// Apply takes each committed proposal once, in order. It may keep data, but not change it.
	Apply(at EntryID, data []byte)
	// Checkpoint captures the state at once. A machine that holds entries back names the last one that its state includes;
	// after a restart it gets the later ones again. save is nil if there is nothing new. Otherwise it is called once, on
	// another goroutine, while Apply goes on.
	Checkpoint() (at EntryID, save checkpoint.Saver)
	// Restore decodes a checkpoint, on another goroutine and without touching the state. If install is then
	// called, it replaces the state, between two calls of Apply.
	Restore(*checkpoint.Reader) (install func(), err error)
}

// A Host is the world around a Replica. No method blocks, or calls the replica before it returns.
type Host interface {
	protocol.Sender
	// Write queues w behind earlier writes, and calls Synced when it is durable.
	Write(w Write)
	// ReadEntries reads about maxBytes of the durable entries from first to last, and passes them to done on the
	// replica's goroutine. It passes none if the first has been pruned.
	ReadEntries(first, last uint64, maxBytes int, done func([]*pb.Entry))
	// SaveCheckpoint stores a checkpoint, prunes the log behind it, and calls Saved.
	SaveCheckpoint(at EntryID, save checkpoint.Saver)
	// FetchCheckpoint stores a member's checkpoint beside the replica's own, passes it to Machine.Restore, and calls Fetched.
	FetchCheckpoint(from string)
	// DiscardFetched removes that checkpoint. Otherwise a Write adopts it.
	DiscardFetched()
	// Wake asks for another Flush.
	Wake()
	// Fail stops the replica for good.
	Fail(err error)
}

// Config describes one replica.
type Config struct {
	Members         []string // an odd number, in the same order on every replica
	Self            string
	ElectionTimeout time.Duration // of silence before a follower looks for a new leader

	// A checkpoint is taken when the last is CheckpointEvery old, or the log has grown by CheckpointBytes since.
	CheckpointEvery time.Duration
	CheckpointBytes int64

	MemoryBytes int    // of the newest entries stay in memory, for followers that are a little behind
	ApplyBytes  uint64 // in one Flush, so that a replica with a backlog still answers its peers; 128 KiB by default
	Seed        uint64 // different at every start
	Log         *slog.Logger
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
	machine StateMachine
	raft    *raft.RawNode
	store   *store
	random  *rand.Rand
	now     time.Time

	trust
	timers
	checkpoints

	writes  []pendingWrite
	toApply []*pb.Message
	applied EntryID
}

// New starts a replica on what its disk holds. The machine is already at stored.Checkpoint.
func New(now time.Time, c Config, stored Stored, host Host, machine StateMachine) (*Replica, error) {
	r := &Replica{Config: c, id: uint64(slices.Index(c.Members, c.Self) + 1), host: host, machine: machine, now: now, applied: stored.Checkpoint}
	r.random = rand.New(rand.NewPCG(c.Seed, r.id))
	r.trust = trust{boot: r.random.Uint64() | 1, peers: make([]peer, len(c.Members))}
	r.lastTick = now
	r.hearLeader(0)
	r.capturedAt = now

	var fits bool
	var err error
	if r.store, fits, err = openStore(len(c.Members), stored); err != nil {
		return nil, err
	}
	if !fits {
		r.write(Write{Reset: stored.Checkpoint.Index + 1}, nil)
	}
	config := raftConfig(r.id, r.store)
	config.Applied = stored.Checkpoint.Index
	config.MaxCommittedSizePerReady = cmp.Or(c.ApplyBytes, 128<<10)
	config.Logger = &raftLogger{replica: r}
	r.raft, err = raft.NewRawNode(config)
	return r, err
}

// raftConfig has the settings that the departures in doc.go are tested with.
func raftConfig(id uint64, storage raft.Storage) *raft.Config {
	return &raft.Config{
		ID: id, Storage: storage,
		HeartbeatTick: 1, ElectionTick: 2 * beatsPerElection, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: messageBytes, MaxInflightMsgs: 256, MaxInflightBytes: inflightBytes,
	}
}

// Leading reports whether this replica leads and has applied all that earlier leaders committed. The answer may be
// out of date: only a commit proves that it still leads.
func (r *Replica) Leading() bool {
	s := r.raft.BasicStatus()
	return s.RaftState == raft.StateLeader && s.LeadTransferee == raft.None && r.applied.Term == s.GetTerm() && r.trusted
}

// LeadsIn reports whether this replica is the leader of that term, as far as it knows. Unlike Leading, it stays true
// during a hand-over. Once it has been true and then false for a term, it is never true for that term again.
func (r *Replica) LeadsIn(term uint64) bool {
	s := r.raft.BasicStatus()
	return s.RaftState == raft.StateLeader && s.GetTerm() == term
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
func (r *Replica) Applied() EntryID { return r.applied }

// Last returns the end of the log. Of two logs, the one that ends in the later term, or else further on, is better.
func (r *Replica) Last() EntryID { return r.store.point(r.store.last()) }

// Pending returns how many entries the log holds that the machine has not seen.
func (r *Replica) Pending() int { return int(r.store.last() - r.applied.Index) }

// Propose appends a copy of data, if this replica leads. If the replica goes on leading in this term, the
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
	batches := r.toApply
	r.toApply = nil
	for _, batch := range batches {
		for _, entry := range batch.Entries {
			r.apply(entry)
		}
		for _, response := range batch.Responses {
			r.stepRaft(response)
		}
	}
	if len(batches) > 0 {
		r.drain()
	}
	if len(r.toApply) > 0 {
		r.host.Wake()
	}
	r.store.evict(min(r.applied.Index, r.durable()), r.MemoryBytes)
	r.tendCheckpoints()
}

// stepRaft gives raft a message. Raft refuses only what a peer should not send.
func (r *Replica) stepRaft(m *pb.Message) {
	if err := r.raft.Step(m); err != nil {
		r.Log.Debug("raft refused a message", "type", m.GetType(), "from", m.GetFrom(), "error", err)
	}
}

// The last byte of an entry says whose it is. Raft's own entries are empty.
const (
	proposalEntry byte = iota
	markerEntry
)

// ProposalOf returns what was proposed in an entry, from the data that the log stores for it.
func ProposalOf(stored []byte) []byte { return slices.Clip(stored[:len(stored)-1]) }

func (r *Replica) apply(entry *pb.Entry) {
	if entry.GetIndex() <= r.applied.Index { // overtaken by a fetched checkpoint
		return
	}
	r.applied = EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
	r.grown += int64(sizeOf(entry))
	if boot, ok := markerOf(entry); ok {
		r.markerCommitted(boot, entry.GetTerm())
	} else if len(entry.Data) > 0 {
		r.machine.Apply(r.applied, ProposalOf(entry.Data))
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
