package raftlog

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
)

// An EntryID identifies an entry of the log by its index and term.
type EntryID = checkpoint.EntryID

// A HardState is the replica's term, and the raft ID that the replica voted for in that term.
type HardState struct{ Term, Vote uint64 }

// Stored is what a disk holds when a replica starts. After a crash or damage, the parts may be inconsistent with each
// other.
type Stored struct {
	HardState   HardState
	Checkpoint  EntryID
	List        *protocol.ReplicaList // List is the checkpoint's list of replicas, or nil if it has none.
	First, Next uint64                // First and Next bound the log: it holds the entries First to Next-1.
	// Read returns one of the log's entries. New calls Read, and does not keep it.
	Read func(index uint64) (*pb.Entry, error)
}

// A Write is one change to the disk. Its fields take effect in order, and a zero field does nothing.
type Write struct {
	HardState *HardState  // HardState replaces the stored hard state.
	Adopt     bool        // Adopt replaces the replica's own checkpoint with the fetched one.
	Reset     uint64      // Reset drops every entry, and is the index of the next one.
	Entries   []*pb.Entry // Entries replace the log from the first one's index on.
}

// entryOverhead is added to the size of each entry, so that tiny entries count toward the limits too.
const entryOverhead = 64

func sizeOf(entry *pb.Entry) int { return len(entry.Data) + entryOverhead }

// A store implements raft.Storage in memory. It holds every entry that is not yet both durable and applied, and the
// newest of the other entries. To raft, the log begins at the first of these. Older entries are only on the disk, and
// catchup.go sends them.
type store struct {
	members   *pb.ConfState // members is raft's present configuration.
	hardState HardState
	// lists holds the founders, the list as of the last checkpoint and those of all later entries, oldest first.
	lists []*protocol.ReplicaList

	first   uint64 // first is the index of entries[0].
	entries []*pb.Entry
	bytes   int // bytes is the sum of sizeOf over entries.

	// diskFirst is the oldest entry on the disk that can be sent to a follower.
	diskFirst uint64
	// terms holds the first known entry of each term. It reaches back to before both first and diskFirst, because a
	// message with entries must name the term of the entry that precedes them.
	terms []EntryID
}

// openStore loads the entries that follow the stored checkpoint. continues reports whether the stored log continues
// that checkpoint. If the log does not, the store leaves out all of its entries.
func openStore(founders []string, stored Stored) (s *store, continues bool, err error) {
	s = &store{members: new(pb.ConfState), hardState: stored.HardState}
	s.lists = []*protocol.ReplicaList{{Voters: founders}}
	s.replaceListsThrough(stored.Checkpoint.Index, stored.List)
	for id := range uint64(len(founders)) {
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
	continues = stored.First == c.Index+1
	holdsCheckpoint := stored.First > 0 && stored.First <= c.Index && c.Index < stored.Next
	if holdsCheckpoint && read(c.Index).GetTerm() == c.Term {
		continues = true
		// The term of the entry before the first stored one is unknown, so the first stored one cannot be sent.
		s.diskFirst = stored.First + 1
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
			s.append([]*pb.Entry{entry})
		}
	}
	// A hard state that was lost or is out of date must not put the replica in a term before that of its own log.
	if last := s.entryID(s.last()); last.Term > s.hardState.Term {
		s.hardState = HardState{Term: last.Term}
	}
	return s, continues, err
}

// last returns the index of the last entry of the log.
func (s *store) last() uint64 { return s.first + uint64(len(s.entries)) - 1 }

// entryID returns the ID of the entry at index. The term is 0 if the store does not know it.
func (s *store) entryID(index uint64) EntryID {
	after := sort.Search(len(s.terms), func(i int) bool { return s.terms[i].Index > index })
	if after == 0 || index > s.last() {
		return EntryID{Index: index}
	}
	return EntryID{Index: index, Term: s.terms[after-1].Term}
}

// holds reports whether the log has the entry with that index and term, and therefore the same history before it.
func (s *store) holds(p EntryID) bool { return p.Term > 0 && s.entryID(p.Index) == p }

// reset drops every entry, and makes the log continue after at.
func (s *store) reset(at EntryID) {
	s.first = at.Index + 1
	s.entries = nil
	s.bytes = 0
	s.diskFirst = at.Index + 1
	s.terms = []EntryID{at}
	s.lists = s.lists[:s.listsThrough(at.Index)]
}

// lastList returns the list of replicas as of the last entry.
func (s *store) lastList() *protocol.ReplicaList { return s.lists[len(s.lists)-1] }

// listsThrough returns how many of the lists were set at or before index. That is at least one.
func (s *store) listsThrough(index uint64) int {
	return sort.Search(len(s.lists), func(i int) bool { return s.lists[i].Since.Index > index })
}

// replaceListsThrough takes the list of a checkpoint that ends at index, which is nil if that has the founders.
func (s *store) replaceListsThrough(index uint64, list *protocol.ReplicaList) {
	s.lists = slices.Delete(s.lists, 1, s.listsThrough(index))
	if list != nil {
		s.lists = slices.Insert(s.lists, 1, list)
	}
}

// keepListAt returns the list for a checkpoint that ends at index, and forgets the earlier lists.
func (s *store) keepListAt(index uint64) *protocol.ReplicaList {
	i := s.listsThrough(index) - 1
	list := s.lists[i]
	s.lists = slices.Delete(s.lists, 1, max(i, 1))
	return list
}

// append replaces the log from the index of the first given entry on.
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
		s.bytes += sizeOf(entry)
	}
}

// evict drops the oldest entries from memory, but none after index, until the rest take at most maxBytes.
func (s *store) evict(index uint64, maxBytes int) {
	for s.bytes > maxBytes && s.first <= index {
		s.bytes -= sizeOf(s.entries[0])
		s.entries[0] = nil
		s.entries = s.entries[1:]
		s.first++
	}
}

// snapshot returns a raft snapshot that names an entry and has no data.
func (s *store) snapshot(at EntryID) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: s.members, Index: &at.Index, Term: &at.Term}}
}

// snapshotID returns the entry that a snapshot names.
func snapshotID(snapshot *pb.Snapshot) EntryID {
	return EntryID{Index: snapshot.GetMetadata().GetIndex(), Term: snapshot.GetMetadata().GetTerm()}
}

// InitialState implements raft.Storage. It treats nothing after the checkpoint as committed, since a leader will send
// the commit index.
func (s *store) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hardState := &pb.HardState{Term: new(s.hardState.Term), Vote: new(s.hardState.Vote), Commit: new(s.first - 1)}
	return hardState, s.members, nil
}

// FirstIndex implements raft.Storage.
func (s *store) FirstIndex() (uint64, error) { return s.first, nil }

// LastIndex implements raft.Storage.
func (s *store) LastIndex() (uint64, error) { return s.last(), nil }

// Snapshot implements raft.Storage. The snapshot names the entry before the first one in memory, and has no data. See
// Replica.tryStartCatchUp for what a follower receives instead.
func (s *store) Snapshot() (*pb.Snapshot, error) { return s.snapshot(s.entryID(s.first - 1)), nil }

// Term implements raft.Storage.
func (s *store) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < s.first:
		return 0, raft.ErrCompacted
	case index > s.last():
		return 0, raft.ErrUnavailable
	}
	return s.entryID(index).Term, nil
}

// Entries implements raft.Storage. It returns at least one entry of a range that is not empty, whatever maxBytes is.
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
