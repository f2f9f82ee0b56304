package raftlog

import (
	"cmp"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/leadership"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// An EntryID identifies an entry of the log by its index and term.
type EntryID = storage.EntryID

// A StateMachine is the state that a log replicates.
type StateMachine interface {
	// Apply receives each committed proposal once, in order. Apply may keep data, but must not change it.
	Apply(at EntryID, data []byte)
	// Checkpoint captures the state without blocking. A state machine that defers some entries returns the last entry
	// that its state includes, and receives the later ones again after a restart. save is nil if nothing has changed.
	// Otherwise save is called once, on another goroutine, while calls of Apply continue.
	Checkpoint() (at EntryID, save checkpoint.Saver)
	// Restore decodes a checkpoint, on another goroutine and without touching the state. The replica may then call
	// install, between two calls of Apply, to replace the state with the decoded one.
	Restore(*checkpoint.Reader) (install func(), err error)
}

// A Host gives a Replica its disk and its network. No method may block, or call the replica before it returns.
type Host interface {
	protocol.Sender
	// Write queues w behind earlier writes, and calls Replica.Synced when w is durable.
	Write(w storage.Write)
	// ReadEntries reads about maxBytes of the durable entries from first to last, and passes them to done on the
	// replica's goroutine. It passes no entries if the first has been pruned, or cannot be read.
	ReadEntries(first, last uint64, maxBytes int, done func([]*pb.Entry))
	// SaveCheckpoint stores a checkpoint, prunes the log behind it, and passes the first entry that remains to done on the
	// replica's goroutine. With keepMore it keeps more of the log than usual, for a follower that is catching up.
	SaveCheckpoint(at EntryID, save checkpoint.Saver, keepMore bool, done func(logFirst uint64))
	// FetchCheckpoint stores another replica's checkpoint beside the replica's own.
	FetchCheckpoint(Fetch)
	// CancelStalledFetch makes the running FetchCheckpoint fail, unless data has arrived within the given time.
	CancelStalledFetch(within time.Duration)
	// DiscardFetched removes the fetched checkpoint. A fetched checkpoint is either discarded, or adopted by a Write.
	DiscardFetched()
	// Wake asks the host to call Replica.Flush again soon.
	Wake()
	// Fail stops the replica permanently.
	Fail(err error)
}

// A Fetch is a replica's request for another replica's checkpoint.
type Fetch struct {
	From string
	// Restore decodes the checkpoint. Any goroutine may call it.
	Restore func(*checkpoint.Reader) (install func(), err error)
	// Done takes the result of Restore on the replica's goroutine, once the checkpoint is durable. install is nil if the
	// transfer has failed.
	Done func(now time.Time, at EntryID, install func())
}

// Config describes one replica.
type Config struct {
	// Members names the replicas with which the log began, in the same order on every replica. In a Replica it goes on
	// with every other replica that has been heard of, and so gives the name for each raft ID (members.go).
	Members []string
	// Self is this replica's name.
	Self string
	// LogID tells a log from the earlier and later ones of the same members. Replicas of different logs ignore each
	// other.
	LogID uint64
	// Founder makes the replica trusted from its start. It may be set only in a process that has run since before the
	// log existed, and so cannot have forgotten any of it.
	Founder bool
	// KnownCommit is an entry that is known to be committed, from elsewhere than the anchor.
	KnownCommit protocol.Basis
	// ElectionTimeout is the least time that a follower goes without a message from the leader before it campaigns.
	ElectionTimeout time.Duration
	// TolerableDelay is how slow a leader's commits may be before it makes way for a replica that would do clearly
	// better. It is zero for a log that receipts wait for. See leadership.Judge.
	TolerableDelay time.Duration

	// CheckpointEvery and CheckpointBytes say when a checkpoint is due: at this replica's turn in each CheckpointEvery, or
	// when CheckpointBytes of entries have been applied since.
	CheckpointEvery time.Duration
	CheckpointBytes int64

	// MemoryBytes is the size of the newest entries that stay in memory, for followers that are a little behind.
	MemoryBytes int
	// ApplyBytes bounds the entries that one Flush applies, so that a replica with a backlog still responds to its
	// peers. The default is 128 KiB.
	ApplyBytes uint64
	// Stamp, if it is set, adds the state machine's fields to each envelope.
	Stamp func(now time.Time, envelope *protocol.Raft)
	// Seed determines the incarnation and the random election delays. It must be different at every start.
	Seed uint64
	// Log receives the replica's log lines, and raft's.
	Log *slog.Logger
}

const (
	// messageBytes bounds the entries in one message that raft makes.
	messageBytes = 256 << 10
	// inflightBytes bounds the entries that a follower receives in one round trip, which includes the follower's fsync.
	// See journal/catching-up.md.
	inflightBytes = 32 << 20
	// maxUnsyncedBytes bounds the writes that wait for a slow disk, all of which stay in memory.
	maxUnsyncedBytes = inflightBytes
)

// A Replica is one of the nodes that keep the log. Its methods must run on one goroutine.
type Replica struct {
	Config
	id      uint64 // id is the replica's raft ID: its index in Members, plus one.
	host    Host
	machine StateMachine
	raft    *raft.RawNode
	store   *storage.Memory
	now     time.Time // now is the latest time that the caller has passed in.

	advice Advice // advice is the last that Advise was given.

	membership
	trust
	anchoring
	timers
	checkpoints

	unsyncedBytes int // unsyncedBytes is the sum of the bytes of writes.
	unsyncedVotes int // unsyncedVotes counts the granted votes among the responses of writes.

	writes  []pendingWrite // writes are queued at the host and not yet durable, oldest first.
	toApply []*pb.Message  // toApply holds the committed entries that wait for the next Flush.
	applied EntryID        // applied is the last entry that was applied.
	growth  growth         // growth has the sizes of the applied entries.
}

// New starts a replica from what its disk holds. The caller must already have restored machine to stored.Checkpoint.
func New(now time.Time, c Config, stored storage.Stored, host Host, machine StateMachine) (*Replica, error) {
	r := &Replica{
		Config:  c,
		host:    host,
		machine: machine,
		now:     now,
		applied: stored.Checkpoint,
	}
	if !slices.Contains(r.Members, c.Self) {
		r.Members = append(slices.Clip(r.Members), c.Self)
	}
	r.id = uint64(slices.Index(r.Members, c.Self) + 1)
	random := rand.New(rand.NewPCG(c.Seed, r.id))
	// The incarnation is made odd so that it is never 0, which stands for an unknown incarnation.
	r.trust = trust{incarnation: random.Uint64() | 1, trusted: c.Founder, peers: make([]peer, 0, maxKnownReplicas)}
	r.links = leadership.NewLinks(now, leadership.Limits{ElectionTimeout: c.ElectionTimeout, TolerableDelay: c.TolerableDelay}, r.id)
	r.timer, r.judge = leadership.NewTimer(r.links, random, c.Self), leadership.NewJudge(r.links)
	for range r.Members {
		r.peers = append(r.peers, peer{Link: r.links.Add()})
	}
	r.capturedAt = now

	var continues bool
	var err error
	if r.store, continues, err = storage.Load(c.Members, stored); err != nil {
		return nil, err
	}
	r.readAnchor(stored.Anchor)
	first := storage.Write{Base: r.lastEntry()}
	if !continues {
		first.Reset = stored.Checkpoint.Index + 1
	}
	r.write(first, nil)
	config := raftConfig(r.id, r.store)
	config.Applied = stored.Checkpoint.Index
	config.MaxCommittedSizePerReady = cmp.Or(c.ApplyBytes, 128<<10)
	config.Logger = &raftLogger{replica: r}
	if r.raft, err = raft.NewRawNode(config); err != nil {
		return nil, err
	}
	r.configured = c.Members
	r.obey(r.store.LastList())
	r.timer.HearLeader("")
	return r, nil
}

// raftConfig returns raft's settings. contract_test.go tests the departures in doc.go with these same settings.
func raftConfig(id uint64, store raft.Storage) *raft.Config {
	return &raft.Config{
		ID: id, Storage: store,
		HeartbeatTick: 1, ElectionTick: leadership.HeartbeatsPerElection, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: messageBytes, MaxInflightMsgs: 256, MaxInflightBytes: inflightBytes,
	}
}

// Leading reports whether this replica is a trusted leader that has applied everything that earlier leaders committed,
// hears a majority, and is not transferring leadership. The result may be out of date: only a commit proves that the
// replica still leads.
func (r *Replica) Leading() bool {
	s := r.raft.BasicStatus()
	staysLeader := s.RaftState == raft.StateLeader && s.LeadTransferee == raft.None && !r.isCutOff
	appliedEarlierTerms := r.applied.Term == s.GetTerm()
	return staysLeader && appliedEarlierTerms && r.trusted
}

// LeadsIn reports whether this replica believes that it is the leader of the given term. Unlike Leading, LeadsIn stays
// true during a transfer of leadership. Once it has turned false for a term, it is never true for that term again.
func (r *Replica) LeadsIn(term uint64) bool {
	s := r.raft.BasicStatus()
	return s.RaftState == raft.StateLeader && s.GetTerm() == term
}

// Term returns the newest term that this replica knows.
func (r *Replica) Term() uint64 { return r.raft.BasicStatus().GetTerm() }

// Leader returns the name of the leader, or "" if this replica knows of none.
func (r *Replica) Leader() string {
	if id := r.raft.BasicStatus().Lead; id != raft.None {
		return r.Members[id-1]
	}
	return ""
}

// CaughtUp reports whether the state machine has applied an entry that was committed after this replica started.
//
// A replica that starts goes through three stages, each of which implies the ones before it:
//
//  1. It is trusted once its disk holds its committed recovery barrier (trust.go). Its votes then count.
//  2. It is CaughtUp once it has also applied that barrier. Its state then has all that was committed before the start.
//  3. It is Current while it also keeps up with a leader. Only this stage can be lost again without a restart.
func (r *Replica) CaughtUp() bool { return r.trusted && r.applied.Index >= r.barrierIndex }

// A Position says how far a replica's log, disk and state machine have come. Of two logs, the better one ends in the later
// term or, if the terms are equal, at the higher index.
type Position struct {
	// Applied is the last entry that was applied or, within StateMachine.Apply, the entry that is being applied.
	Applied EntryID
	// Durable is the last entry that is on the disk. The replica has acknowledged no later one.
	Durable EntryID
	// Last is the last entry of the log.
	Last EntryID
	// Pending counts the entries of the log that the state machine has not seen.
	Pending int
	// Backlogged says that so much waits for the disk that the replica should take no more entries.
	Backlogged bool
}

// Position returns the replica's present Position.
func (r *Replica) Position() Position {
	last := r.lastEntry()
	return Position{
		Applied: r.applied, Durable: r.durableEntry(), Last: last,
		Pending: int(last.Index - r.applied.Index), Backlogged: r.isBacklogged(),
	}
}

func (r *Replica) lastEntry() EntryID { return r.store.EntryID(r.store.Last()) }

// Unapplied yields the proposals in the log that the state machine has not seen, whether or not they are committed.
func (r *Replica) Unapplied() iter.Seq2[EntryID, []byte] {
	return func(yield func(EntryID, []byte) bool) {
		for _, entry := range r.store.From(r.applied.Index + 1) {
			at := EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
			if storage.IsProposal(entry) && !yield(at, storage.ProposalOf(entry.Data)) {
				return
			}
		}
	}
}

// Abort stops the replica permanently. It is for a state machine that finds that its state is wrong.
func (r *Replica) Abort(err error) { r.host.Fail(err) }

// Propose appends a copy of data to the log if this replica leads, and reports whether it did. If the replica remains
// the leader in this term, the state machine will see the entry; otherwise the entry may or may not be committed. The
// caller must keep Position.Pending bounded, and should wait while Backlogged is set. Propose may overwrite one byte of the
// spare capacity of data.
func (r *Replica) Propose(data []byte) bool {
	ok := r.Leading() && r.raft.Propose(storage.EncodeProposal(data)) == nil
	r.processReady()
	return ok
}

// Flush sends, writes and applies whatever earlier calls have made ready.
func (r *Replica) Flush(now time.Time) {
	r.now = now
	r.processReady()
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
		r.processReady()
	}
	if len(r.toApply) > 0 {
		r.host.Wake()
	}
	r.store.Evict(min(r.applied.Index, r.durableIndex()), r.MemoryBytes)
	r.advanceCheckpoints()
}

// stepRaft gives raft a message. An error is only logged, since raft refuses only messages that no peer should send.
func (r *Replica) stepRaft(m *pb.Message) {
	if err := r.raft.Step(m); err != nil {
		r.Log.Debug("raft refused a message", "type", m.GetType(), "from", m.GetFrom(), "error", err)
	}
}

// apply passes one committed entry to the state machine or, if the entry is a recovery barrier, to the trust logic.
func (r *Replica) apply(entry *pb.Entry) {
	if entry.GetIndex() <= r.applied.Index { // A fetched checkpoint already includes the entry.
		return
	}
	r.applied = EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
	r.noteGrowth(storage.SizeOf(entry))
	if incarnation, ok := storage.DecodeBarrier(entry); ok {
		r.barrierCommitted(incarnation, entry.GetTerm())
	} else if storage.IsProposal(entry) {
		r.machine.Apply(r.applied, storage.ProposalOf(entry.Data))
	}
}

// processReady takes all of raft's pending output. It sends the messages, starts the writes, and queues the committed
// entries for Flush.
func (r *Replica) processReady() {
	for {
		r.proposeBarriers()
		if !r.raft.HasReady() {
			break
		}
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
			case placeholderID:
			default:
				r.send(r.address(m))
			}
		}
	}
	r.checkTrust()
}
