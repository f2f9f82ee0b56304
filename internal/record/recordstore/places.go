package recordstore

import (
	"sort"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// Group returns a body with the nth group of record.StatementsPerOffset statements of a block.
func (s *Store) Group(number, nth uint64) (*record.Body, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	idx, err := s.index(number)
	skipped := nth * record.StatementsPerOffset
	if err != nil || skipped >= idx.Count {
		return new(record.Body), err
	}
	offsets := idx.StatementOffsets[nth:]
	body := &record.Body{First: idx.First + promise.Sequence(skipped), Count: min(idx.Count-skipped, record.StatementsPerOffset)}
	body.Statements, err = s.read(number, offsets[0], offsets[1]-offsets[0])
	return body, err
}

// TimeOf returns a block's time. It does not read the disk.
func (s *Store) TimeOf(number uint64) (timeMs uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	idx, err := s.index(number)
	if err != nil {
		return 0, err
	}
	return idx.TimeMs, nil
}

// FirstSince returns the block after the last one that is known to be from before a time. That may be a hole, or have yet
// to come.
func (s *Store) FirstSince(timeMs uint64) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i := sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].TimeMs >= timeMs }); i > 0 {
		return s.indexes[i-1].number + 1
	}
	return s.first
}
