package raftlog

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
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
// With too few trusted replicas, nothing can be committed. The votes of suspect replicas then count, but only if the
// vote is unanimous. Such an election is won by the best surviving log, in a term above every surviving term.
//
// Even the best log may lack committed entries. Its winner would write entries of a new term, and so make that log
// better than a newer disk that turns up later. The state machine can therefore hold up such an election, with
// Advice.LogInDoubt, for as long as it has reason to fear a loss.
//
// An old disk also has an old list of voters. So a unanimous election needs, beside the votes of the candidate's list,
// word from every other configured replica that it knows no later list in which it votes (nonvoters.go).
type trust struct {
	incarnation  uint64    // incarnation identifies this start of the replica, and is never 0.
	trusted      bool      // trusted is set once the steps above are done, and is never cleared.
	barrierIndex uint64    // barrierIndex is the index of this incarnation's barrier, or 0 if the log lacks it.
	watermark    uint64    // watermark is described at Trust.Watermark.
	peers        []peer    // peers is indexed by raft ID minus one, and includes this replica.
	tally        voteTally // tally collects the votes of this replica's current campaign.
}

// A peer is what this replica knows about one incarnation of a replica.
type peer struct {
	incarnation uint64 // incarnation is 0 until the peer's first message arrives.
	suspect     bool   // suspect stays set until the peer reports that it is trusted.

	// These fields hold the status in the peer's latest envelope. An envelope (protocol.Raft) is the wrapper in which
	// raft's messages travel, together with the status of the replica that sends them.
	isFit        bool    // isFit says that the peer would be ready to lead if it were a voter.
	canLead      bool    // canLead says that the peer is a voter, and ready to lead. A disconnection clears it.
	voting       bool    // voting says that a vote of the peer waits for the peer's disk.
	term, commit uint64  // term and commit are the peer's term and commit index.
	durable      EntryID // durable is the last entry on the peer's disk.
	installed    uint64  // installed is the index of the last fetched checkpoint that the peer installed.

	listDigest     uint64 // listDigest is the digest of the peer's list of voters.
	votesByOwnList bool   // votesByOwnList says that the peer is among them.
	seenTerm       uint64 // seenTerm is the term that the peer last knew this incarnation to have.
	holdersDigest  uint64 // holdersDigest stands for the holders that the peer knows.
	succeeds       uint64 // succeeds is the holder of its own name among those.

	silence time.Duration // silence is the time since the peer's latest envelope, by Replica.clock.
	link
	bid

	// These fields are used while this replica leads.
	catchUp       *catchUp  // catchUp is nil unless the peer is being sent entries from the disk.
	needsOld      bool      // needsOld is set once the peer needs entries that have left memory, until it has them.
	entriesSentAt time.Time // entriesSentAt is when the peer was last sent entries.
	// barrier locates the barrier that this replica proposed for the peer. The index is too low if raft had entries
	// that the store had not yet received. That is safe: the index only decides whether a checkpoint may have covered
	// the barrier, so a low index can at worst cause a second barrier.
	barrier EntryID
	// mayReplicateIn is the term in which the peer's barrier was committed, or in which the vote was unanimous. The
	// leader of that term may replicate to the peer even while the peer is suspect.
	mayReplicateIn uint64
}

// mayReplicate reports whether the leader of term may replicate to the peer, and count the peer's acknowledgements.
func (r *Replica) mayReplicate(p *peer, term uint64) bool {
	if p.incarnation == 0 {
		return false
	}
	return !p.suspect || p.mayReplicateIn == term
}

// A voteTally collects the votes that were granted in one round, pre-vote or vote, of this replica's campaign.
type voteTally struct {
	kind   pb.MessageType
	term   uint64
	grants []*pb.Message // grants is indexed by raft ID minus one, and is nil where no vote has arrived.
	// delayed is set while the vote is unanimous, and does not count because the log is in doubt.
	delayed bool
}

func (r *Replica) peer(id uint64) *peer { return &r.peers[id-1] }

// A Trust says whether a replica counts toward a majority, and what holds up an election.
type Trust struct {
	// Incarnation is the random number that identifies this start of the replica.
	Incarnation uint64
	// IsTrusted says that the replica counts. Barrier is then the index of its recovery barrier, and every entry that was
	// committed before the replica started has a lower index.
	IsTrusted bool
	Barrier   uint64

	// TooFewTrusted says that so many voters are known to be suspect that only a unanimous election can succeed.
	TooFewTrusted bool
	// DelayedByDoubt says that every replica has voted for this one, so that only Advice.LogInDoubt keeps it from winning.
	// This replica then has the best log.
	DelayedByDoubt bool
	// Incarnations stands for the incarnations of all voters, and is 0 unless this replica is one of them and has heard
	// from all lately. For as long as it stays the same, no voter has forgotten anything.
	Incarnations uint64
	// MissingVoter is a voter that no election can do without, and that the configuration no longer has, or "". There is
	// one if every disk has gone back to before that voter's removal.
	MissingVoter string

	// Watermark is the highest number that any replica is known to have given to RaiseWatermark. Every envelope carries
	// the number, so a restarted replica has the leader's before it is trusted. The number is on no disk, and is
	// forgotten when all replicas are down at once.
	Watermark uint64
}

// Trust returns the replica's present Trust.
func (r *Replica) Trust() Trust {
	return Trust{
		Incarnation: r.incarnation, IsTrusted: r.trusted, Barrier: r.barrierIndex,
		TooFewTrusted: r.tooFewTrusted(), DelayedByDoubt: r.tally.delayed,
		Incarnations: r.allIncarnations(), MissingVoter: r.missingVoter(),
		Watermark: r.watermark,
	}
}

// tooFewTrusted reports whether so many voters are known to be suspect that only a unanimous election can succeed.
func (r *Replica) tooFewTrusted() bool {
	suspects := 0
	for i := range r.peers {
		isSelf := uint64(i+1) == r.id
		isSuspect := (isSelf && !r.trusted) || (!isSelf && r.peers[i].suspect)
		if isSuspect && r.isVoter(uint64(i+1)) {
			suspects++
		}
	}
	return len(r.list.Voters)-suspects < r.list.Majority()
}

// hearsTrustedMajority reports whether this replica is trusted, and forms a majority with the trusted peers that it
// has heard from lately.
func (r *Replica) hearsTrustedMajority() bool {
	heard := 1
	for i := range r.peers {
		p := &r.peers[i]
		if id := uint64(i + 1); id != r.id && r.isVoter(id) && p.incarnation != 0 && !p.suspect && p.silence < r.ElectionTimeout {
			heard++
		}
	}
	return r.trusted && r.isVoter(r.id) && heard >= r.list.Majority()
}

// allIncarnations returns a number that stands for the incarnations of all voters, or 0 unless this replica is one of them
// and has heard from all lately. For as long as it stays the same, no voter has forgotten anything.
func (r *Replica) allIncarnations() uint64 {
	if !r.isVoter(r.id) || r.hasOutdatedList() {
		return 0
	}
	all := r.incarnation
	for i := range r.peers {
		p := &r.peers[i]
		if id := uint64(i + 1); id == r.id || !r.isVoter(id) {
			continue
		}
		if p.incarnation == 0 || r.isLost(p.silence) {
			return 0
		}
		all ^= p.incarnation
	}
	return all | 1
}

// advanceTerm raises the replica's term to at least term. A candidate gives up its campaign, and begins another.
func (r *Replica) advanceTerm(term uint64) {
	if term <= r.Term() {
		return
	}
	if r.tally.delayed {
		r.campaignAt = r.silence
	}
	r.tally = voteTally{}
	// Raft has no call that sets the term, but adopts the higher term of a message. So the replica forges an
	// acknowledgement from itself. Raft becomes a follower in that term, and a follower ignores a MsgAppResp. This is
	// departure 5 in doc.go.
	r.stepRaft(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &r.id, To: &r.id, Term: &term})
}

// RaiseWatermark lets the state machine keep what it has learned from outside the log across restarts of a minority.
func (r *Replica) RaiseWatermark(to uint64) { r.watermark = max(r.watermark, to) }

// updatePeer records the status that an envelope gives of its sender. If the sender has restarted, updatePeer first
// forgets everything about the earlier incarnation.
func (r *Replica) updatePeer(id uint64, envelope *protocol.Raft) {
	p := r.peer(id)
	if p.incarnation != envelope.Incarnation {
		r.processReady() // Messages that were made for the old incarnation must not reach the new one.
		*p = peer{incarnation: envelope.Incarnation, suspect: true, holdersDigest: envelope.HoldersDigest, succeeds: envelope.Succeeds}
		r.tally = voteTally{}
		if r.raft.BasicStatus().RaftState == raft.StateLeader {
			forgetProgress(r.raft, r.store.Members, id)
			r.processReady()
		}
	}
	p.suspect = p.suspect && envelope.Suspect
	p.isFit, p.canLead = envelope.CanLead, envelope.CanLead && !envelope.NonVoter && r.isVoter(id)
	p.listDigest, p.votesByOwnList = envelope.ListDigest, !envelope.NonVoter
	p.holdersDigest, p.succeeds = envelope.HoldersDigest, envelope.Succeeds
	p.voting = envelope.Voting
	p.silence = 0
	r.takeMeasurements(p, envelope)
	p.term = envelope.Term
	p.commit = envelope.Commit
	p.durable = EntryID{Index: envelope.DurableIndex, Term: envelope.DurableTerm}
	p.installed = max(p.installed, envelope.Installed)
	r.RaiseWatermark(envelope.Watermark)
	if envelope.ToIncarnation == r.incarnation {
		p.seenTerm = envelope.ToTerm
	}
	if !r.isVoter(id) {
		r.hearNonVoter(p)
	}
}

// filterMessage returns the messages that raft may see in place of m: none, m alone, or m with votes that were held
// back. suspect says whether the sender of m is suspect.
func (r *Replica) filterMessage(m *pb.Message, suspect bool) []*pb.Message {
	term := r.Term()
	kind := m.GetType()
	requestsVote := kind == pb.MsgVote || kind == pb.MsgPreVote
	extendsLog := kind == pb.MsgApp || kind == pb.MsgSnap
	switch {
	case isVote(m) && !m.GetReject():
		return r.countVote(m, suspect)
	case requestsVote && suspect && m.GetTerm() <= term:
		// The candidate may have won this very term and then forgotten. The refusal makes it try a later term.
		refusal := &pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: &r.id, To: m.From, Term: &term, Reject: new(true)}
		r.send(r.address(refusal))
		return nil
	case requestsVote && suspect && r.hearsTrustedMajority():
		// Those replicas hold every committed entry, and can elect one of themselves. The candidate's log may only look
		// better, because it is from a history that they gave up.
		return nil
	case kind == pb.MsgAppResp || kind == pb.MsgHeartbeatResp:
		if m.GetFrom() != r.id && !r.mayReplicate(r.peer(m.GetFrom()), term) {
			return nil
		}
	case extendsLog && m.GetTerm() >= term && r.contradictsApplied(m):
		r.host.Fail(errOtherHistory)
		return nil
	}
	return []*pb.Message{m}
}

// countVote records a granted vote, and returns the votes that raft may see now. A vote passes at once if both the
// voter and this replica are trusted. Any other vote is held back until every voter has granted its vote.
func (r *Replica) countVote(m *pb.Message, suspect bool) []*pb.Message {
	tally := &r.tally
	if tally.kind != m.GetType() || tally.term != m.GetTerm() {
		*tally = voteTally{kind: m.GetType(), term: m.GetTerm(), grants: make([]*pb.Message, len(r.peers))}
	}
	tally.grants[m.GetFrom()-1] = m
	granted := slices.DeleteFunc(slices.Clone(tally.grants), func(m *pb.Message) bool { return !r.isVoter(m.GetFrom()) })
	unanimous := len(granted) == len(r.list.Voters) && r.nonVotersConsent()
	tally.delayed = unanimous && r.advice.LogInDoubt && r.tooFewTrusted()
	if !unanimous || tally.delayed {
		voterCounts := m.GetFrom() == r.id || !r.peer(m.GetFrom()).suspect
		if suspect || !voterCounts || !r.trusted {
			return nil
		}
		return []*pb.Message{m}
	}
	if tally.kind == pb.MsgVoteResp {
		for _, grant := range granted {
			r.peer(grant.GetFrom()).mayReplicateIn = tally.term
		}
	}
	return granted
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

// checkTrust makes the replica trusted once its barrier is both committed and on its own disk.
func (r *Replica) checkTrust() {
	if r.trusted || r.barrierIndex == 0 || r.advice.StateInDoubt {
		return
	}
	committed := r.raft.BasicStatus().GetCommit() >= r.barrierIndex
	if committed && r.durableIndex() >= r.barrierIndex {
		r.trusted = true
		// The message speaks of the log on the disk. The entries may not be applied yet, so CaughtUp may still be
		// false.
		r.Log.Info("caught up, and trusted from here on", "index", r.barrierIndex)
	}
}

// isVote reports whether m grants or refuses a vote or a pre-vote.
func isVote(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
}

// isReplication reports whether m is one of the messages with which a leader replicates its log.
func isReplication(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgSnap
}
