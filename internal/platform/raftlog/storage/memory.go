package storage

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A Memory implements raft.Storage. It holds every entry that is not yet both durable and applied, and the
// newest of the other entries. To raft, the log begins at the first of these. Older entries are only on the disk, and
// the replica sends them from there.
type Memory struct {
	Members *pb.ConfState // Members is raft's present configuration.
	// HardState is the newest that raft has asked to store.
	HardState HardState
	// lists holds the founders, the list as of the last checkpoint and those of all later entries, oldest first.
	lists []*protocol.ReplicaList

	first   uint64 // first is the index of entries[0].
	entries []*pb.Entry
	bytes   int // bytes is the sum of SizeOf over entries.

	// DiskFirst is the oldest entry on the disk that can be sent to a follower.
	DiskFirst uint64
	// terms holds the first known entry of each term. It reaches back to before both first and diskFirst, because a
	// message with entries must name the term of the entry that precedes them.
	terms []EntryID
	// earlierTerms is Stored.TermStarts. Unlike terms, it may leave terms out.
	earlierTerms []EntryID
}

// Load loads the entries that follow the stored checkpoint. continues reports whether the stored log continues
// that checkpoint. If the log does not, the store leaves out all of its entries.
func Load(founders []string, stored Stored) (s *Memory, continues bool, err error) {
	s = &Memory{Members: new(pb.ConfState), HardState: stored.HardState, earlierTerms: stored.TermStarts}
	s.lists = []*protocol.ReplicaList{{Voters: founders}}
	s.ReplaceListsThrough(stored.Checkpoint.Index, stored.List)
	for id := range uint64(len(founders)) {
		s.Members.Voters = append(s.Members.Voters, id+1)
	}
	read := func(index uint64) *pb.Entry {
		entry, readErr := stored.Read(index)
		if readErr != nil {
			err = readErr
		}
		return entry
	}
	c := stored.Checkpoint
	s.Reset(c)
	continues, err = stored.continues()
	if continues && stored.First <= c.Index {
		// The term of the entry before the first stored one is unknown, so the first stored one cannot be sent.
		s.DiskFirst = stored.First + 1
		s.terms = nil
		// A binary search finds where each term ends, so that few of the old entries are read.
		for index := stored.First; index <= c.Index && err == nil; {
			term := read(index).GetTerm()
			s.terms = append(s.terms, EntryID{Index: index, Term: term})
			inLaterTerm := func(i int) bool { return read(index+uint64(i)).GetTerm() != term }
			index += uint64(sort.Search(int(c.Index+1-index), inLaterTerm))
		}
	}
	for index := c.Index + 1; continues && index < stored.Next && err == nil; index++ {
		if entry := read(index); err == nil {
			s.Append([]*pb.Entry{entry})
		}
	}
	// A hard state that was lost or is out of date must not put the replica in a term before that of its own log.
	if last := s.EntryID(s.Last()); last.Term > s.HardState.Term {
		s.HardState = HardState{Term: last.Term}
	}
	return s, continues, err
}

// First returns the index of the first entry in memory.
func (s *Memory) First() uint64 { return s.first }

// From returns the entries from index on, which must not lie before First. The caller must not change or keep the slice.
func (s *Memory) From(index uint64) []*pb.Entry { return s.entries[index-s.first:] }

// Last returns the index of the last entry of the log.
func (s *Memory) Last() uint64 { return s.first + uint64(len(s.entries)) - 1 }

// EntryID returns the ID of the entry at index. The term is 0 if the store does not know it.
func (s *Memory) EntryID(index uint64) EntryID {
	after := sort.Search(len(s.terms), func(i int) bool { return s.terms[i].Index > index })
	if after == 0 || index > s.Last() {
		return EntryID{Index: index}
	}
	return EntryID{Index: index, Term: s.terms[after-1].Term}
}

// TermsOf returns the least and the greatest term that a committed entry can have. They differ only if it has been pruned.
func (s *Memory) TermsOf(index uint64) (least, greatest uint64) {
	if term := s.EntryID(index).Term; term > 0 {
		return term, term
	}
	greatest = s.terms[0].Term
	for _, start := range s.earlierTerms {
		if start.Index <= index {
			least = start.Term
		}
	}
	return least, greatest
}

// Holds reports whether the log has the entry with that index and term, and therefore the same history before it.
func (s *Memory) Holds(p EntryID) bool { return p.Term > 0 && s.EntryID(p.Index) == p }

// Reset drops every entry, and makes the log continue after at.
func (s *Memory) Reset(at EntryID) {
	s.first = at.Index + 1
	s.entries = nil
	s.bytes = 0
	s.DiskFirst = at.Index + 1
	s.terms = []EntryID{at}
	s.lists = s.lists[:s.listsThrough(at.Index)]
}

// LastList returns the list of replicas as of the last entry.
func (s *Memory) LastList() *protocol.ReplicaList { return s.lists[len(s.lists)-1] }

// listsThrough returns how many of the lists were set at or before index. That is at least one.
func (s *Memory) listsThrough(index uint64) int {
	return sort.Search(len(s.lists), func(i int) bool { return s.lists[i].Since.Index > index })
}

// ReplaceListsThrough takes the list of a checkpoint that ends at index, which is nil if that has the founders.
func (s *Memory) ReplaceListsThrough(index uint64, list *protocol.ReplicaList) {
	s.lists = slices.Delete(s.lists, 1, s.listsThrough(index))
	if list != nil {
		s.lists = slices.Insert(s.lists, 1, list)
	}
}

// KeepListAt returns the list for a checkpoint that ends at index, and forgets the earlier lists.
func (s *Memory) KeepListAt(index uint64) *protocol.ReplicaList {
	i := s.listsThrough(index) - 1
	list := s.lists[i]
	s.lists = slices.Delete(s.lists, 1, max(i, 1))
	return list
}

// Append replaces the log from the index of the first given entry on.
func (s *Memory) Append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	if from := entries[0].GetIndex(); from <= s.Last() {
		for _, replaced := range s.entries[from-s.first:] {
			s.bytes -= SizeOf(replaced)
		}
		s.entries = s.entries[:from-s.first]
		s.terms = slices.DeleteFunc(s.terms, func(p EntryID) bool { return p.Index >= from })
		s.lists = s.lists[:s.listsThrough(from-1)]
	}
	for _, entry := range entries {
		if s.terms[len(s.terms)-1].Term != entry.GetTerm() {
			s.terms = append(s.terms, EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
		if list := decodeList(entry); list != nil {
			s.lists = append(s.lists, list)
		}
		s.entries = append(s.entries, entry)
		s.bytes += SizeOf(entry)
	}
}

// Evict drops the oldest entries from memory, but none after index, until the rest take at most maxBytes.
func (s *Memory) Evict(index uint64, maxBytes int) {
	for s.bytes > maxBytes && s.first <= index {
		s.bytes -= SizeOf(s.entries[0])
		s.entries[0] = nil
		s.entries = s.entries[1:]
		s.first++
	}
}

// SnapshotAt returns a raft snapshot that names an entry and has no data.
func (s *Memory) SnapshotAt(at EntryID) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: s.Members, Index: &at.Index, Term: &at.Term}}
}

// SnapshotID returns the entry that a snapshot names.
func SnapshotID(snapshot *pb.Snapshot) EntryID {
	return EntryID{Index: snapshot.GetMetadata().GetIndex(), Term: snapshot.GetMetadata().GetTerm()}
}

// InitialState implements raft.Storage. It treats nothing after the checkpoint as committed, since a leader will send
// the commit index.
func (s *Memory) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hardState := &pb.HardState{Term: new(s.HardState.Term), Vote: new(s.HardState.Vote), Commit: new(s.first - 1)}
	return hardState, s.Members, nil
}

// FirstIndex implements raft.Storage.
func (s *Memory) FirstIndex() (uint64, error) { return s.first, nil }

// LastIndex implements raft.Storage.
func (s *Memory) LastIndex() (uint64, error) { return s.Last(), nil }

// Snapshot implements raft.Storage. The snapshot names the entry before the first one in memory, and has no data. The
// replica sends a follower old entries or a checkpoint instead.
func (s *Memory) Snapshot() (*pb.Snapshot, error) { return s.SnapshotAt(s.EntryID(s.first - 1)), nil }

// Term implements raft.Storage.
func (s *Memory) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < s.first:
		return 0, raft.ErrCompacted
	case index > s.Last():
		return 0, raft.ErrUnavailable
	}
	return s.EntryID(index).Term, nil
}

// Entries implements raft.Storage. It returns at least one entry of a range that is not empty, whatever maxBytes is.
func (s *Memory) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from < s.first {
		return nil, raft.ErrCompacted
	}
	entries := s.entries[from-s.first : to-s.first]
	var bytes uint64
	for i, entry := range entries {
		bytes += uint64(SizeOf(entry))
		if bytes > maxBytes && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}
