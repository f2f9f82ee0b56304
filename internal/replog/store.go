package replog

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A Point names an entry of the log.
type Point struct{ Index, Term uint64 }

// A Ballot is the replica's term, and whom it voted for in it.
type Ballot struct{ Term, Vote uint64 }

// Stored is what a disk holds at a start. The parts need not fit each other.
type Stored struct {
	Ballot      Ballot
	Checkpoint  Point
	First, Next uint64 // the entries First to Next-1
}

// A Write is one step for the disk, in the order of its fields. Zero fields do nothing.
type Write struct {
	Ballot  *Ballot
	Reset   uint64      // drop every entry; the next will have this index
	Entries []*pb.Entry // replace the log from the first one's index on
	Prune   uint64      // entries before this index may go
}

// cacheBytes of durable entries stay in memory, about a second's worth, for followers that are a little behind.
const cacheBytes = 32 << 20

// A store is raft's view of the log: every term, the newest entries, and the disk for the rest.
type store struct {
	host       Host
	members    *pb.ConfState
	ballot     Ballot
	checkpoint Point
	base       Point   // the entry before the first that can be read
	terms      []Point // the first entry of each term after base
	cachedFrom uint64
	cache      []*pb.Entry
	cached     int // bytes
	ration     ration
}

// openStore also reports whether the stored entries continue the stored checkpoint. If not, they are left out.
func openStore(host Host, members int, stored Stored) (s *store, fits bool, err error) {
	s = &store{host: host, members: new(pb.ConfState), ballot: stored.Ballot, ration: ration{spent: map[uint64]int{}}}
	for id := range uint64(members) {
		s.members.Voters = append(s.members.Voters, id+1)
	}
	termAt := func(index uint64) uint64 {
		entry, readErr := host.Read(index)
		if readErr != nil {
			err = readErr
		}
		return entry.GetTerm()
	}
	c := stored.Checkpoint
	s.reset(c)
	if fits = stored.First == c.Index+1; stored.First > 0 && stored.First <= c.Index && c.Index < stored.Next && termAt(c.Index) == c.Term {
		fits, s.base = true, Point{stored.First, termAt(stored.First)}
	}
	if fits {
		s.cachedFrom = stored.Next
		for index := s.base.Index + 1; index < stored.Next && err == nil; {
			term := termAt(index)
			s.terms = append(s.terms, Point{index, term})
			index += uint64(sort.Search(int(stored.Next-index), func(i int) bool { return termAt(index+uint64(i)) != term }))
		}
	}
	if last, _ := s.Term(s.last()); last > s.ballot.Term {
		s.ballot = Ballot{Term: last}
	}
	return s, fits, err
}

func (s *store) last() uint64 { return s.cachedFrom + uint64(len(s.cache)) - 1 }

func (s *store) reset(at Point) {
	s.checkpoint, s.base, s.terms = at, at, nil
	s.cachedFrom, s.cache, s.cached = at.Index+1, nil, 0
}

func (s *store) append(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].GetIndex(); first <= s.last() {
		s.cachedFrom = min(s.cachedFrom, first)
		for _, dropped := range s.cache[first-s.cachedFrom:] {
			s.cached -= len(dropped.Data) + entryOverhead
		}
		s.cache = s.cache[:first-s.cachedFrom]
		s.terms = slices.DeleteFunc(s.terms, func(p Point) bool { return p.Index >= first })
	}
	for _, entry := range entries {
		if len(s.terms) == 0 || s.terms[len(s.terms)-1].Term != entry.GetTerm() {
			s.terms = append(s.terms, Point{entry.GetIndex(), entry.GetTerm()})
		}
		s.cache, s.cached = append(s.cache, entry), s.cached+len(entry.Data)+entryOverhead
	}
}

// evict frees memory, from among the entries up to index.
func (s *store) evict(index uint64) {
	for s.cached > cacheBytes && s.cachedFrom <= index {
		s.cached -= len(s.cache[0].Data) + entryOverhead
		s.cache[0] = nil
		s.cache, s.cachedFrom = s.cache[1:], s.cachedFrom+1
	}
}

// compact notes a new checkpoint, and gives up the entries up to index.
func (s *store) compact(checkpoint Point, index uint64) {
	s.checkpoint = checkpoint
	if term, err := s.Term(index); err == nil {
		s.base = Point{index, term}
	}
}

func (s *store) snapshot(at Point) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: s.members, Index: &at.Index, Term: &at.Term}}
}

// InitialState takes nothing after the checkpoint as committed: a leader will say what is.
func (s *store) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.ballot.Term), Vote: new(s.ballot.Vote), Commit: new(s.checkpoint.Index)}, s.members, nil
}

func (s *store) FirstIndex() (uint64, error)     { return s.base.Index + 1, nil }
func (s *store) LastIndex() (uint64, error)      { return s.last(), nil }
func (s *store) Snapshot() (*pb.Snapshot, error) { return s.snapshot(s.checkpoint), nil }

func (s *store) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index == s.base.Index:
		return s.base.Term, nil
	case index > s.last():
		return 0, raft.ErrUnavailable
	}
	return s.terms[sort.Search(len(s.terms), func(i int) bool { return s.terms[i].Index > index })-1].Term, nil
}

// Entries returns none if they are to be sent, which raft shows by their limit, and the ration is used up. Raft takes
// that as having nothing to send, and asks again with the next proposal or response.
func (s *store) Entries(from, to, maxBytes uint64) (entries []*pb.Entry, err error) {
	if from <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	sending := maxBytes == messageBytes
	if sending && !s.ration.allows(from) {
		return nil, nil
	}
	for index, bytes := from, uint64(0); index < to; index++ {
		var entry *pb.Entry
		if index >= s.cachedFrom {
			entry = s.cache[index-s.cachedFrom]
		} else if entry, err = s.host.Read(index); err != nil {
			return nil, err // Raft panics, and the next start cuts the log at the damage.
		}
		if bytes += uint64(len(entry.Data)) + entryOverhead; bytes > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	if sending {
		s.ration.charge(from, entries)
	}
	return entries, nil
}
