package raftlog

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
)

// responseBytes is about the memory that one response takes while it waits for a write.
const responseBytes = 256

// A pendingWrite is a write that is not yet durable, with the responses that must wait for it.
type pendingWrite struct {
	since     time.Time   // since is when the write was queued.
	first     uint64      // first is the lowest index that the write changes, or 0 if it changes no entry.
	resets    bool        // resets says that the write drops the whole log.
	bytes     int         // bytes is about the memory that the write's entries and responses take.
	responses []addressed // responses are the votes and acknowledgements to send after the fsync.
}

// persist handles raft's request to store entries, a hard state or a snapshot. It puts entries in the store at once, so
// that they can be applied as soon as any majority has them, with or without this replica's disk. Only votes and
// acknowledgements wait for the fsync.
func (r *Replica) persist(m *pb.Message) {
	w := storage.Write{Entries: m.Entries}
	hardState := storage.HardState{Term: m.GetTerm(), Vote: m.GetVote()}
	if m.Term != nil && hardState != r.store.HardState {
		r.store.HardState = hardState
		w.HardState = &hardState
	}
	if m.Snapshot != nil {
		r.applied = storage.SnapshotID(m.Snapshot)
		r.store.Reset(r.applied)
		w.Adopt = true
		w.Reset = r.applied.Index + 1
		if !r.trusted {
			r.barrierIndex = 0
		}
	}
	if w.Base = r.lastEntry(); len(m.Entries) > 0 {
		w.Base = r.store.EntryID(m.Entries[0].GetIndex() - 1)
	}
	r.store.Append(m.Entries)
	r.obey(r.store.LastList())
	r.findOwnBarrier(m.Entries)
	r.noteAwaitedBarriers(m.Entries)
	var responses, preVotes []addressed
	for _, response := range m.Responses {
		switch response.GetType() {
		case pb.MsgStorageAppendResp:
			r.stepRaft(response)
		case pb.MsgPreVoteResp:
			// A pre-vote binds nobody. If it waited for a slow disk, two campaigns would overlap and split the vote.
			preVotes = append(preVotes, r.address(response))
		default:
			responses = append(responses, r.address(response))
		}
	}
	r.write(w, responses)
	r.respond(preVotes)
}

// write queues w at the host, and holds back responses until w and all earlier writes are durable. An empty w is not
// queued, but its responses still wait for the earlier writes.
func (r *Replica) write(w storage.Write, responses []addressed) {
	changesDisk := w.HardState != nil || w.Reset > 0 || len(w.Entries) > 0 || r.notedAt > r.notes.Life.Writes
	if !changesDisk && len(r.writes) == 0 {
		r.respond(responses)
		return
	}
	if changesDisk {
		pending := pendingWrite{since: r.now, first: w.Reset, resets: w.Reset > 0}
		if len(w.Entries) > 0 {
			pending.first = w.Entries[0].GetIndex()
		}
		r.writes = append(r.writes, pending)
		w.Notes = r.nextNotes()
		r.host.Write(w)
	}
	bytes := len(responses) * responseBytes
	for _, entry := range w.Entries {
		bytes += storage.SizeOf(entry)
	}
	last := &r.writes[len(r.writes)-1]
	last.responses = append(last.responses, responses...)
	last.bytes += bytes
	r.unsyncedBytes += bytes
	r.unsyncedVotes += countVotes(responses)
}

// countVotes returns how many of the responses grant a vote.
func countVotes(responses []addressed) (count int) {
	for _, response := range responses {
		if isVote(response.Message) && !response.GetReject() {
			count++
		}
	}
	return count
}

// isBacklogged reports whether so much waits for the replica's disk that the replica should take no more entries.
func (r *Replica) isBacklogged() bool { return r.unsyncedBytes >= maxUnsyncedBytes }

// Synced reports to the replica that its oldest count writes are durable.
func (r *Replica) Synced(now time.Time, count int) {
	r.now = now
	done := r.writes[:count]
	r.writes = r.writes[count:]
	r.durableWrites += uint64(count)
	if count > 0 {
		r.links.NoteWrite(done[0].since, done[count-1].since, now)
	}
	for _, w := range done {
		r.unsyncedBytes -= w.bytes
		r.unsyncedVotes -= countVotes(w.responses)
		r.respond(w.responses)
	}
}

func (r *Replica) durableEntry() EntryID { return r.store.EntryID(r.durableIndex()) }

// durableIndex returns the index up to which the disk agrees with the store.
func (r *Replica) durableIndex() uint64 {
	index := r.store.Last()
	for _, w := range r.writes {
		if w.first > 0 {
			index = min(index, w.first-1)
		}
	}
	return index
}

// respond delivers votes and acknowledgements whose writes are durable, including those addressed to this replica.
func (r *Replica) respond(responses []addressed) {
	for _, response := range responses {
		if isVote(response.Message) && !response.GetReject() {
			r.timer.NoteVote(r.now, r.Members[response.GetTo()-1])
		}
		if response.GetTo() == r.id {
			r.step(response.Message, r.standing())
			continue
		}
		r.send(response)
	}
}
