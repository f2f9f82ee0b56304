package raftlog

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// A EntryID names an entry of the log.
type EntryID = checkpoint.EntryID

// A HardState is the replica's term, and whom it voted for in it.
type HardState struct{ Term, Vote uint64 }

// Stored is what a disk holds at a start. The parts need not fit each other.
type Stored struct {
	HardState   HardState
	Checkpoint  EntryID
	First, Next uint64 // the entries First to Next-1
	// Read returns one of those entries. New calls it, and does not keep it.
	Read func(index uint64) (*pb.Entry, error)
}

// A Write is one step for the disk, in the order of its fields. Zero fields do nothing.
type Write struct {
	HardState *HardState
	Adopt     bool        // make the fetched checkpoint the replica's own
	Reset     uint64      // drop every entry; the next will have this index
	Entries   []*pb.Entry // replace the log from the first one's index on
}

// entryOverhead is added to the size of each entry, so that tiny ones count too.
const entryOverhead = 64

func sizeOf(entry *pb.Entry) int { return len(entry.Data) + entryOverhead }

// A store is raft's Storage. It is all in memory: every entry that is not yet both durable and applied, and the newest of
// the others. To raft, the log begins there. Older entries are on the disk alone, and catchup.go sends them.
type store struct {
	members   *pb.ConfState
	hardState HardState

	first   uint64 // the index of entries[0]
	entries []*pb.Entry
	bytes   int

	diskFirst uint64    // the oldest entry on the disk that can be sent to a follower
	terms     []EntryID // the first known entry of each term; it reaches back to before first and diskFirst
}

// openStore also reports whether the stored entries continue the stored checkpoint. If not, they are left out.
func openStore(members int, stored Stored) (s *store, fits bool, err error) {
	s = &store{members: new(pb.ConfState), hardState: stored.HardState}
	for id := range uint64(members) {
		s.members.Voters = append(s.members.Voters, id+1)
	}
	read := func(index uint64) *pb.Entry {
		entry, readErr := stored.Read(index)
		if readErr != nil {
			err = readErr
		}
		return entry
	}
	c := stored.Checkpoint
	s.reset(c)
	fits = stored.First == c.Index+1
	holdsCheckpoint := stored.First > 0 && stored.First <= c.Index && c.Index < stored.Next
	if holdsCheckpoint && read(c.Index).GetTerm() == c.Term {
		fits, s.diskFirst, s.terms = true, stored.First+1, nil
		for index := stored.First; index <= c.Index && err == nil; {
			term := read(index).GetTerm()
			s.terms = append(s.terms, EntryID{Index: index, Term: term})
			index += uint64(sort.Search(int(c.Index+1-index), func(i int) bool { return read(index+uint64(i)).GetTerm() != term }))
		}
	}
	for index := c.Index + 1; fits && index < stored.Next && err == nil; index++ {
		if entry := read(index); err == nil {
			s.append([]*pb.Entry{entry})
		}
	}
	if last := s.point(s.last()); last.Term > s.hardState.Term {
		s.hardState = HardState{Term: last.Term}
	}
	return s, fits, err
}

func (s *store) last() uint64 { return s.first + uint64(len(s.entries)) - 1 }

// point returns an entry's Point, whose term is zero if it is not known.
func (s *store) point(index uint64) EntryID {
	after := sort.Search(len(s.terms), func(i int) bool { return s.terms[i].Index > index })
	if after == 0 || index > s.last() {
		return EntryID{Index: index}
	}
	return EntryID{Index: index, Term: s.terms[after-1].Term}
}

// holds reports whether the log has that very entry, and so all before it.
func (s *store) holds(p EntryID) bool { return p.Term > 0 && s.point(p.Index) == p }

func (s *store) reset(at EntryID) {
	s.first, s.entries, s.bytes = at.Index+1, nil, 0
	s.diskFirst, s.terms = at.Index+1, []EntryID{at}
}

func (s *store) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	if from := entries[0].GetIndex(); from <= s.last() {
		for _, replaced := range s.entries[from-s.first:] {
			s.bytes -= sizeOf(replaced)
		}
		s.entries = s.entries[:from-s.first]
		s.terms = slices.DeleteFunc(s.terms, func(p EntryID) bool { return p.Index >= from })
	}
	for _, entry := range entries {
		if s.terms[len(s.terms)-1].Term != entry.GetTerm() {
			s.terms = append(s.terms, EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
		s.entries = append(s.entries, entry)
		s.bytes += sizeOf(entry)
	}
}

// evict drops entries up to index from memory, while they take more than maxBytes.
func (s *store) evict(index uint64, maxBytes int) {
	for s.bytes > maxBytes && s.first <= index {
		s.bytes -= sizeOf(s.entries[0])
		s.entries[0] = nil
		s.entries = s.entries[1:]
		s.first++
	}
}

func (s *store) snapshot(at EntryID) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: s.members, Index: &at.Index, Term: &at.Term}}
}

func pointOf(snapshot *pb.Snapshot) EntryID {
	return EntryID{Index: snapshot.GetMetadata().GetIndex(), Term: snapshot.GetMetadata().GetTerm()}
}

// InitialState takes nothing after the checkpoint as committed: a leader will say what is.
func (s *store) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.hardState.Term), Vote: new(s.hardState.Vote), Commit: new(s.first - 1)}, s.members, nil
}

func (s *store) FirstIndex() (uint64, error) { return s.first, nil }
func (s *store) LastIndex() (uint64, error)  { return s.last(), nil }

// Snapshot names the entry before the first in memory. It has no data: see Replica.needsOldEntries.
func (s *store) Snapshot() (*pb.Snapshot, error) { return s.snapshot(s.point(s.first - 1)), nil }

func (s *store) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < s.first:
		return 0, raft.ErrCompacted
	case index > s.last():
		return 0, raft.ErrUnavailable
	}
	return s.point(index).Term, nil
}

func (s *store) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from < s.first {
		return nil, raft.ErrCompacted
	}
	entries := s.entries[from-s.first : to-s.first]
	var bytes uint64
	for i, entry := range entries {
		bytes += uint64(sizeOf(entry))
		if bytes > maxBytes && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}
