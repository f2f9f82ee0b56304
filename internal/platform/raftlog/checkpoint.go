package raftlog

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// checkpoints is the state of saving the replica's own checkpoints, and of fetching a peer's. At most one save or fetch
// is in progress at a time.
type checkpoints struct {
	// bytesSinceCapture is the size of the entries applied since capturedAt.
	bytesSinceCapture int64
	capturedAt        time.Time           // capturedAt is when the state machine was last asked for a checkpoint.
	captured          *capturedCheckpoint // captured is the checkpoint that waits to be saved, or nil.
	saving            bool                // saving is set while the host saves a checkpoint.

	fetching   bool               // fetching is set while the host fetches a checkpoint.
	fetches    int                // fetches counts the fetches since this start.
	source     string             // source is the replica that the last fetch went to.
	sourceTerm uint64             // sourceTerm is the term of the MsgSnap that started the last fetch.
	sourceRun  stateRun           // sourceRun is the source's when the last fetch began, or zero unless it hasOwnCheckpoint.
	fetched    *fetchedCheckpoint // fetched is the checkpoint that waits for raft to accept it, or nil.
	installed  uint64             // installed is the index of the last checkpoint installed since this start.
}

// A capturedCheckpoint is the replica's own state, waiting for the entries up to at to become durable.
type capturedCheckpoint struct {
	at   EntryID
	save checkpoint.Saver
}

// A fetchedCheckpoint is a peer's state that is stored and decoded, but not yet installed.
type fetchedCheckpoint struct {
	at      EntryID
	install func()
	since   time.Time
}

// A stateRun names a time in which a replica's state changes only by the entries of its own log. A restart ends it, and so
// does the installation of a peer's checkpoint.
type stateRun struct{ incarnation, installed uint64 }

func (p *peer) stateRun() stateRun { return stateRun{p.incarnation, p.installed} }

// hasOwnCheckpoint reports whether the checkpoint on a peer's disk is a part of the peer's present state. That is not so
// between the installation of another one and the write that adopts it.
func (p *peer) hasOwnCheckpoint() bool {
	return p.canLead && !p.suspect && (p.installed == 0 || p.durable.Index > p.installed)
}

// checkpointsBusy reports whether the checkpoints on the disk are in use. They are also in use while a write that
// resets the log is pending, because that write adopts the fetched checkpoint and removes the replica's own.
func (r *Replica) checkpointsBusy() bool {
	resetting := slices.ContainsFunc(r.writes, func(w pendingWrite) bool { return w.resets })
	savingOwn := r.captured != nil || r.saving
	return savingOwn || r.awaitsPeerState() || resetting
}

// awaitsPeerState reports whether the replica is about to replace its state with a peer's.
func (c *checkpoints) awaitsPeerState() bool { return c.fetching || c.fetched != nil }

// advanceCheckpoints captures a checkpoint if one is due, saves a captured one whose entries are durable, and discards
// a fetched one that is no longer useful.
func (r *Replica) advanceCheckpoints() {
	dueByAge := r.bytesSinceCapture > 0 && r.now.Sub(r.capturedAt) >= r.checkpointInterval()
	due := r.bytesSinceCapture >= r.CheckpointBytes || dueByAge
	if due && !r.checkpointsBusy() {
		r.bytesSinceCapture = 0
		r.capturedAt = r.now
		if at, save := r.machine.Checkpoint(); save != nil {
			r.captured = &capturedCheckpoint{at, storage.WithList(r.store.KeepListAt(at.Index), save)}
		}
	}
	// The state machine applies entries as soon as any majority has them, but its checkpoint refers to this replica's
	// own copies. So the save waits until those copies are durable.
	if c := r.captured; c != nil && r.durableIndex() >= c.at.Index {
		r.captured = nil
		r.saving = true
		r.host.SaveCheckpoint(c.at, c.save, r.someFollowerCatchesUp(), r.checkpointSaved)
	}
	if f := r.fetched; f != nil {
		overtaken := f.at.Index <= r.raft.BasicStatus().GetCommit()
		expired := r.now.Sub(f.since) > r.catchUpTimeout()
		if overtaken || expired {
			r.discardFetched()
		}
	}
}

// checkpointInterval returns the age at which the last checkpoint is replaced: at most CheckpointEvery, and at least half of
// that. The voters take turns by their clocks, since a commit would find no quick majority if all saved at once
// (journal/spells.md). A wrong clock only moves a turn.
func (r *Replica) checkpointInterval() time.Duration {
	every, voters := r.CheckpointEvery, r.store.LastList().Voters
	turn := every / time.Duration(len(voters)) * time.Duration(slices.Index(voters, r.Self))
	shifted := r.capturedAt.Add(-turn)
	sinceTurn := shifted.Sub(shifted.Truncate(every))
	return max(every-sinceTurn, every/2)
}

// watchFetch cancels a fetch whose source has fallen silent, because the new leader may need this replica at once. The
// host also checks the transfer itself, since a transfer that fills the link can delay the source's other messages.
func (r *Replica) watchFetch() {
	limit := 2 * r.ElectionTimeout
	if r.fetching && r.peers[slices.Index(r.Members, r.source)].Silence > limit {
		r.host.CancelStalledFetch(limit)
	}
}

// checkpointSaved reports to the replica that its checkpoint is durable, and that the disk may have dropped the entries before
// logFirst.
func (r *Replica) checkpointSaved(logFirst uint64) {
	r.saving = false
	r.store.DiskFirst = max(r.store.DiskFirst, logFirst)
}

// needsCheckpoint reports whether a leader's MsgSnap names an entry that this replica's own log does not reach.
func (r *Replica) needsCheckpoint(m *pb.Message) bool {
	r.processReady() // Raft may have replaced entries that the store still holds.
	s := r.raft.BasicStatus()
	at := storage.SnapshotID(m.Snapshot)
	return m.GetTerm() >= s.GetTerm() && at.Index > s.GetCommit() && !r.store.Holds(at)
}

// handleMsgSnap handles a MsgSnap for which needsCheckpoint is true. The message carries no state, and the leader
// repeats it until the replica has installed a checkpoint. The first MsgSnap starts the fetch. The first one after the
// fetch is given to raft, rewritten to name the entry of the fetched checkpoint.
func (r *Replica) handleMsgSnap(m *pb.Message) {
	if !r.checkpointsBusy() {
		r.fetching = true
		r.fetches++
		r.source = r.chooseSource(m)
		r.sourceTerm, r.sourceRun = m.GetTerm(), stateRun{}
		if p := r.peer(r.idOf(r.source)); p.hasOwnCheckpoint() {
			r.sourceRun = p.stateRun()
		}
		r.host.FetchCheckpoint(Fetch{From: r.source, Restore: r.restoreFetched, Done: r.checkpointFetched})
		return
	}
	f := r.fetched
	if f == nil || f.at.Term > m.GetTerm() {
		return
	}
	if !r.isInLeadersHistory(f.at, m) {
		r.discardFetched()
		return
	}
	r.processReady()
	before := r.applied
	m.Snapshot = r.store.SnapshotAt(f.at)
	for _, m := range r.filterMessage(m, voting.Trusted) {
		r.stepFiltered(m)
	}
	r.processReady()
	if r.applied == before { // Raft ignored the snapshot, because the log has come far enough without it.
		r.discardFetched()
		return
	}
	r.Log.Info("installed a peer's checkpoint", "index", f.at.Index)
	f.install()
	r.fetched = nil
	r.installed = f.at.Index
	r.bytesSinceCapture = 0
}

// isInLeadersHistory reports whether the fetched checkpoint is known to be in the history of the sender of a MsgSnap. Another
// follower's disk may still hold a history that the others gave up. So the checkpoint must end in the leader's term, or come
// from the leader itself. If that was elected only during the fetch, it must still be in the same stateRun.
func (r *Replica) isInLeadersHistory(at EntryID, msgSnap *pb.Message) bool {
	isFromLeader := r.source == r.Members[msgSnap.GetFrom()-1]
	hasKeptState := r.sourceTerm == msgSnap.GetTerm() || r.sourceRun == r.peer(msgSnap.GetFrom()).stateRun()
	return at.Term == msgSnap.GetTerm() || (isFromLeader && hasKeptState)
}

// chooseSource returns the replica to fetch a checkpoint from. It prefers a follower that is up to date, to keep the
// load off the leader. Every second fetch goes to the leader, in case that follower cannot deliver.
func (r *Replica) chooseSource(msgSnap *pb.Message) string {
	for i, p := range r.peers {
		follows := p.canLead && p.term == msgSnap.GetTerm() && uint64(i+1) != msgSnap.GetFrom()
		if follows && p.Silence < r.ElectionTimeout && r.fetches%2 == 1 {
			return r.Members[i]
		}
	}
	return r.Members[msgSnap.GetFrom()-1]
}

// checkpointFetched reports to the replica that a peer's checkpoint is durable in a directory next to its own or, if install is
// nil, that the transfer failed.
func (r *Replica) checkpointFetched(now time.Time, at EntryID, install func()) {
	r.now = now
	r.fetching = false
	if install != nil {
		r.fetched = &fetchedCheckpoint{at, install, now}
	}
}

func (r *Replica) discardFetched() {
	r.fetched = nil
	r.host.DiscardFetched()
}
