package raftlog

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A pendingWrite holds back what may be said only once the write is durable.
type pendingWrite struct {
	since     time.Time
	first     uint64 // the lowest entry that it changes, or 0
	resets    bool   // it drops the whole log
	responses []addressed
}

// persist puts entries in the store at once, so that they can be applied as soon as any majority has them, with
// or without this disk. Only the votes and acknowledgements wait for the fsync.
func (r *Replica) persist(m *pb.Message) {
	w := Write{Entries: m.Entries}
	if hardState := (HardState{m.GetTerm(), m.GetVote()}); m.Term != nil && hardState != r.store.hardState {
		r.store.hardState, w.HardState = hardState, &hardState
	}
	if m.Snapshot != nil {
		r.applied = pointOf(m.Snapshot)
		r.store.reset(r.applied)
		w.Adopt, w.Reset = true, r.applied.Index+1
		if !r.trusted {
			r.marker = 0
		}
	}
	r.store.append(m.Entries)
	r.findMarker(m.Entries)
	var responses []addressed
	for _, response := range m.Responses {
		if response.GetType() == pb.MsgStorageAppendResp {
			r.stepRaft(response)
		} else {
			responses = append(responses, r.address(response))
		}
	}
	r.write(w, responses)
}

func (r *Replica) write(w Write, responses []addressed) {
	switch {
	case w.HardState != nil || w.Reset > 0 || len(w.Entries) > 0:
		pending := pendingWrite{since: r.now, first: w.Reset, resets: w.Reset > 0, responses: responses}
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
