package raftlog

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// errOtherHistory stops a replica whose leader would replace entries that the replica knows to be committed.
var errOtherHistory = errors.New("this disk holds a history that the other replicas gave up; keep a copy and, if the others serve, empty the data directory and start again; if not, see docs/recovery.md")

// trust is the state with which a replica decides whose votes and acknowledgements count, its own included.
//
// A replica that starts may have forgotten entries that it acknowledged and votes that it gave, and cannot detect the
// loss. So each start draws a random number, the incarnation, and the replica is suspect until these steps are done:
//
//  1. The leader learns of the new incarnation. The leader forgets what the replica acknowledged, stops replicating to
//     it, and proposes a recovery barrier: an entry that holds the incarnation.
//  2. The other replicas commit the barrier. The commit proves that the leader still led at some time after the
//     start. It also makes a forgotten vote harmless. A candidate that got such a vote campaigned before the start,
//     with a log that lacked the barrier. Every majority now includes a replica that holds the barrier, and such a
//     replica refuses that log.
//  3. The leader brings the replica up to date. The replica's acknowledgements below the barrier concern entries that
//     are committed already, and those above show that it holds the barrier. Once the committed barrier is on its disk,
//     the replica is trusted.
//
// With too few trusted replicas, nothing can be committed. voting.Decide says when the votes of the others then count, and
// anchor.go which of them are intact.
type trust struct {
	incarnation  uint64       // incarnation identifies this start of the replica, and is never 0.
	trusted      bool         // trusted is set once the steps above are done, and is never cleared.
	barrierIndex uint64       // barrierIndex is the index of this incarnation's barrier, or 0 if the log lacks it.
	watermark    uint64       // watermark is described at Trust.Watermark.
	peers        []peer       // peers is indexed by raft ID minus one, and includes this replica.
	tally        voteTally    // tally collects the votes of this replica's current campaign.
	firstCommit  *firstCommit // firstCommit is nil unless this replica has won unanimously, and has yet to commit.

	holders   voting.Holders
	heldSince protocol.Basis // heldSince is the barrier with which this process last took its name.
}

// mayReplicate reports whether the leader of term may replicate to the peer, and count the peer's acknowledgements.
func (r *Replica) mayReplicate(p *peer, term uint64) bool {
	if p.incarnation == 0 {
		return false
	}
	return !p.suspect || p.mayReplicateIn == term
}

// A Trust says whether a replica counts toward a majority, and what holds up an election.
type Trust struct {
	// Incarnation is the random number that identifies this start of the replica.
	Incarnation uint64
	// IsTrusted says that the replica counts. Barrier is then the index of its recovery barrier, and every entry that was
	// committed before the replica started has a lower index.
	IsTrusted bool
	Barrier   uint64

	// IsIntact says that the replica is not trusted yet, and that its anchor shows that it has forgotten nothing.
	// HasLostAnchor says that the anchor was missing, unreadable or disowned since the replica was last trusted.
	IsIntact, HasLostAnchor bool
	// KnownCommit is the last entry that the replica has known to be committed, in any process. Owed is the last that it may
	// have acknowledged, if its log has since been found to lack that.
	KnownCommit, Owed protocol.Basis

	// TooFewTrusted says that the trusted voters cannot elect a leader by themselves.
	TooFewTrusted bool
	// HasIntactMajority says that most voters are heard, and are intact or trusted. Without that, an election needs all.
	HasIntactMajority bool
	// DelayedByDoubt says that such a majority, or every replica, has voted for this one, which so has the best of their
	// logs. Only the Advice or an anchor keeps it from winning. HeldByAnchor names the replica with that anchor.
	DelayedByDoubt bool
	HeldByAnchor   string
	// Incarnations stands for the incarnations of the voters that are heard. It is 0 unless this replica is one of them, and
	// they could win. For as long as it stays the same, none of them has forgotten anything.
	Incarnations uint64
	// MissingVoter is a voter that no election can do without, and that the configuration no longer has, or "". There is
	// one if every disk has gone back to before that voter's removal.
	MissingVoter string
	// Objector is a peer whose KnownCommit Contradicts the log of this trusted replica, or "".
	Objector string

	// Watermark is the highest number that any replica is known to have given to RaiseWatermark. Every envelope carries
	// the number, so a restarted replica has the leader's before it is trusted. The number is on no disk, and is
	// forgotten when all replicas are down at once.
	Watermark uint64
}

// Trust returns the replica's present Trust.
func (r *Replica) Trust() Trust {
	c := r.takeCensus()
	return Trust{
		Incarnation: r.incarnation, IsTrusted: r.trusted, Barrier: r.barrierIndex,
		IsIntact: r.standing() == voting.Intact, HasLostAnchor: r.notes.WasLost, KnownCommit: r.knownCommit(), Owed: r.notes.Owed,
		TooFewTrusted: c.tooFewTrusted, HasIntactMajority: c.hasIntactMajority,
		DelayedByDoubt: r.tally.delayed, HeldByAnchor: r.heldByAnchor(),
		Incarnations: c.ticket, MissingVoter: r.missingVoter(), Objector: r.objector(),
		Watermark: r.watermark,
	}
}

// RaiseWatermark lets the state machine keep what it has learned from outside the log across restarts of a minority.
func (r *Replica) RaiseWatermark(to uint64) { r.watermark = max(r.watermark, to) }

// filterMessage returns the messages that raft may see in place of m: none, m alone, or m with votes that were held
// back. standing is the sender's.
func (r *Replica) filterMessage(m *pb.Message, standing voting.Standing) []*pb.Message {
	term := r.Term()
	kind := m.GetType()
	requestsVote := kind == pb.MsgVote || kind == pb.MsgPreVote
	extendsLog := kind == pb.MsgApp || kind == pb.MsgSnap
	switch {
	case isVote(m) && !m.GetReject():
		return r.countVote(m, standing)
	case requestsVote && voting.MayHaveWon(standing, m.GetTerm(), term):
		refusal := &pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: &r.id, To: m.From, Term: &term, Reject: new(true)}
		r.send(r.address(refusal))
		return nil
	case requestsVote && standing != voting.Trusted && r.canDoWithout(standing):
		// Those replicas hold every committed entry, and can elect one of themselves. The candidate's log may only look
		// better, because it is from a history that they gave up.
		return nil
	case kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp:
		if m.GetFrom() != r.id && !r.mayReplicate(r.peer(m.GetFrom()), term) {
			return nil
		}
		if kind == pb.MsgAppResp && r.awaitsAllVoters() {
			return r.holdAcknowledgement(m)
		}
	case extendsLog && m.GetTerm() >= term && r.contradictsApplied(m):
		r.host.Fail(errOtherHistory)
		return nil
	}
	return []*pb.Message{m}
}

// contradictsApplied reports whether a leader's message shows a log that differs from what this replica has applied.
// Raft does not compare entries below its commit index, and would acknowledge the leader's entries as its own. A
// contradiction arises only after a majority of the disks went back to an earlier state.
func (r *Replica) contradictsApplied(m *pb.Message) bool {
	differs := func(index, term uint64) bool {
		if index == r.applied.Index {
			return term != r.applied.Term
		}
		return index < r.applied.Index && term > r.applied.Term // Terms never fall along a log.
	}
	if at := m.GetSnapshot().GetMetadata(); at != nil {
		return differs(at.GetIndex(), at.GetTerm())
	}
	entryDiffers := func(e *pb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) }
	return differs(m.GetIndex(), m.GetLogTerm()) || slices.ContainsFunc(m.Entries, entryDiffers)
}

// proposeBarriers makes a leader propose a recovery barrier for each suspect replica, itself included, that has none in
// this term. It runs whenever anything may have changed, and usually does nothing.
func (r *Replica) proposeBarriers() {
	s := r.raft.BasicStatus()
	if s.RaftState != raft.StateLeader {
		return
	}
	self := r.peer(r.id)
	self.incarnation = r.incarnation
	self.suspect = !r.trusted
	for i := range r.peers {
		p := &r.peers[i]
		// A replica that installs a checkpoint never sees a barrier inside that checkpoint, and needs a new one.
		hasBarrier := p.barrier.Term == s.GetTerm() && p.barrier.Index > p.installed
		next := EntryID{Index: r.store.Last() + 1, Term: s.GetTerm()}
		if p.incarnation == 0 || !p.suspect || hasBarrier || !r.giveName(uint64(i+1), next) {
			continue
		}
		data := storage.EncodeBarrier(p.incarnation)
		if err := r.raft.Propose(data); err == nil {
			p.barrier = next
		}
	}
}

// barrierCommitted lets the leader of term replicate to the peer with the given incarnation.
func (r *Replica) barrierCommitted(incarnation, term uint64) {
	for i := range r.peers {
		if r.peers[i].incarnation == incarnation {
			r.peers[i].mayReplicateIn = max(r.peers[i].mayReplicateIn, term)
		}
	}
}

// findOwnBarrier looks for this incarnation's barrier among entries that are being appended. Looking at this stage lets
// the replica become trusted before it has applied all the entries in front of the barrier.
func (r *Replica) findOwnBarrier(entries []*pb.Entry) {
	if r.trusted || len(entries) == 0 {
		return
	}
	if entries[0].GetIndex() <= r.barrierIndex {
		r.barrierIndex = 0 // The new entries overwrite the barrier.
	}
	for _, entry := range entries {
		incarnation, ok := storage.DecodeBarrier(entry)
		at := protocol.Basis{Index: entry.GetIndex(), Term: entry.GetTerm()}
		if ok && incarnation == r.incarnation && r.barrierIndex == 0 && r.holdsNameAt(at) {
			r.barrierIndex = entry.GetIndex()
		}
	}
}

// checkTrust makes the replica trusted once its barrier is both committed and on its own disk, and its anchor says so.
func (r *Replica) checkTrust() {
	if !r.trusted {
		isCommitted := r.barrierIndex != 0 && r.raft.BasicStatus().GetCommit() >= r.barrierIndex
		if !isCommitted || r.durableIndex() < r.barrierIndex || r.advice.StateInDoubt {
			return
		}
	}
	if r.clearAnchor(); !r.trusted && r.areNotesDurable() {
		r.trusted = true
		// The message speaks of the log on the disk. The entries may not be applied yet, so CaughtUp may still be
		// false.
		r.Log.Info("caught up, and trusted from here on", "index", r.barrierIndex)
	}
}

// isReplication reports whether m is one of the messages with which a leader replicates its log.
func isReplication(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgSnap
}
