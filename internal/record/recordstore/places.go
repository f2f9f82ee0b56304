package recordstore

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"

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

// hashesPerRead is how many positions of a rollup block a Scan reads at once. They fill a page of the disk.
const hashesPerRead = 128

// A Scan is a rules.History for one query that judges many neighboring promises. It saves most of the Store's reads.
type Scan struct {
	*Store
	// Current, if it is set, is a statement that the caller has read from block CurrentAt.
	Current   *promise.Promise
	CurrentAt uint64

	lastRead map[uint64]hashRange // by chain ID
}

// A hashRange holds consecutive positions of a rollup block.
type hashRange struct {
	rollup
	first  uint32
	hashes []byte
}

// NewScan returns a Scan of the Store.
func (s *Store) NewScan() *Scan { return &Scan{Store: s, lastRead: map[uint64]hashRange{}} }

// Statement implements rules.History.
func (s *Scan) Statement(sequence promise.Sequence) (*promise.Promise, uint64, error) {
	if s.Current != nil && s.Current.Sequence == sequence {
		return s.Current, s.CurrentAt, nil
	}
	return s.Store.Statement(sequence)
}

// Position implements rules.History.
func (s *Scan) Position(chainID uint64, block promise.BlockNumber, at promise.Position) (_ common.Hash, _ uint64, err error) {
	read, first := s.lastRead[chainID], uint32(at-at%hashesPerRead)
	if read.hashes == nil || read.Number != block || read.first != first {
		if read, err = s.readHashes(chainID, block, first); err != nil {
			return common.Hash{}, 0, err
		}
		s.lastRead[chainID] = read
	}
	return (&record.Rollup{Hashes: read.hashes}).At(at % hashesPerRead), read.FinalAt, nil
}

func (s *Store) readHashes(chainID uint64, block promise.BlockNumber, first uint32) (r hashRange, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r.first = first
	if r.rollup, err = s.rollup(chainID, block); err == nil && first < r.Count {
		r.hashes, err = s.read(r.FinalAt, r.Offset+first*common.HashLength, min(hashesPerRead, r.Count-first)*common.HashLength)
	}
	return r, err
}
