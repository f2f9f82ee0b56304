package recordstore

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// Block returns a block.
func (s *Store) Block(number uint64) (*record.Block, error) {
	s.mu.RLock()
	b := s.cached(number)
	s.mu.RUnlock()
	if b != nil {
		return b, nil
	}
	encoded, err := s.Encoded(number)
	if err != nil {
		return nil, err
	}
	return record.Decode(encoded)
}

// Encoded returns a block's bytes, which Decode checks.
func (s *Store) Encoded(number uint64) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	x, err := s.index(number)
	if err != nil {
		return nil, err
	}
	return s.read(number, 0, x.Size)
}

// BlockVerdicts returns what was decided at the end of a block, and the block's time.
func (s *Store) BlockVerdicts(number uint64) (ruling *record.BlockVerdicts, timeMs uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	x, err := s.index(number)
	if err != nil {
		return nil, 0, err
	}
	encoded := make([]byte, max(0, s.log.Len(number)-int(x.start+x.Size)))
	if err := s.readAt(number, encoded, x.start+x.Size); err != nil {
		return nil, 0, err
	}
	ruling = new(record.BlockVerdicts)
	return ruling, x.TimeMs, rlp.DecodeBytes(encoded, ruling)
}

// Statement returns the promise log's entry with that sequence number, and the block that holds it; or nil.
func (s *Store) Statement(sequence promise.Sequence) (p *promise.Promise, recordedAt uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i := sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].First > sequence }) - 1
	if i < 0 && s.first > 1 {
		return nil, 0, refusal.Pruned
	}
	if i < 0 || uint64(sequence-s.indexes[i].First) >= s.indexes[i].Count {
		return nil, 0, nil
	}
	place, recordedAt := uint64(sequence-s.indexes[i].First), s.first+uint64(i)
	marks := s.indexes[i].StatementOffsets[place/record.StatementsPerOffset:]
	run, err := s.read(recordedAt, marks[0], marks[1]-marks[0])
	if err != nil {
		return nil, 0, err
	}
	if p = record.StatementAfter(run, place%record.StatementsPerOffset, sequence); p == nil {
		return nil, 0, fmt.Errorf("%w: a statement of block %d; restart this node", record.ErrDamaged, recordedAt)
	}
	return p, recordedAt, nil
}

// Statements returns a body with up to most of one block's statements, the first being that with the sequence
// number or else the next that there is, and the block's number.
func (s *Store) Statements(sequence promise.Sequence, most uint64) (body *record.Body, recordedAt uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.first > 1 && (len(s.indexes) == 0 || sequence < s.indexes[0].First) {
		return nil, 0, refusal.Pruned.Because("promise %d is older than settlement block %d", sequence, s.first)
	}
	i := sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].First+promise.Sequence(s.indexes[i].Count) > sequence })
	for i < len(s.indexes) && s.indexes[i].Count == 0 {
		i++
	}
	if i == len(s.indexes) {
		return nil, 0, refusal.Unavailable.Because("promise %d is not here yet", sequence)
	}
	x, recordedAt := &s.indexes[i], s.first+uint64(i)
	start := uint64(max(sequence, x.First) - x.First)
	end := min(start+most, x.Count)
	from, to := x.StatementOffsets[start/record.StatementsPerOffset], x.StatementOffsets[(end+record.StatementsPerOffset-1)/record.StatementsPerOffset]
	run, err := s.read(recordedAt, from, to-from)
	if err != nil {
		return nil, 0, err
	}
	in, p := wire.Reader{Rest: run}, new(promise.Promise)
	for range start % record.StatementsPerOffset {
		in.Statement(p, 0)
	}
	run = in.Rest
	for range end - start {
		in.Statement(p, 0)
	}
	if in.Err != nil {
		return nil, 0, fmt.Errorf("%w: a statement of block %d; restart this node", record.ErrDamaged, recordedAt)
	}
	return &record.Body{First: x.First + promise.Sequence(start), Count: end - start, Statements: run[:len(run)-len(in.Rest)]}, recordedAt, nil
}

// Position returns what a final rollup block holds at a position, or the zero hash, and the block that holds it.
func (s *Store) Position(chainID uint64, block promise.BlockNumber, position promise.Position) (hash common.Hash, finalAt uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r, err := s.rollup(chainID, block)
	if err != nil || uint32(position) >= r.Count {
		return hash, r.FinalAt, err
	}
	found, err := s.read(r.FinalAt, r.Offset+uint32(position)*common.HashLength, common.HashLength)
	return common.BytesToHash(found), r.FinalAt, err
}

// Rollup returns a final rollup block.
func (s *Store) Rollup(chainID uint64, block promise.BlockNumber) (*record.Rollup, error) {
	s.mu.RLock()
	r, err := s.rollup(chainID, block)
	s.mu.RUnlock()
	if err != nil {
		return nil, err
	}
	b, err := s.Block(r.FinalAt)
	if err != nil {
		return nil, err
	}
	return &b.Rollups[slices.Index(b.HashOffsets, r.Offset)], nil
}

// FirstRollup returns the number of a chain's oldest retained block, if it has any.
func (s *Store) FirstRollup(chainID uint64) (block promise.BlockNumber, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if list := s.rollups[chainID]; len(list) > 0 {
		return list[0].Number, true
	}
	return 0, false
}

// Retired returns a verdict that the Ruling of a retained block retired.
func (s *Store) Retired(promiseHash common.Hash) (record.Verdict, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	verdict, ok := s.retired[promiseHash]
	return verdict, ok
}

// The methods below need mu.

func (s *Store) index(number uint64) (*index, error) {
	if number < s.first {
		return nil, refusal.Pruned.Because("its oldest settlement block is %d", s.first)
	}
	if number-s.first >= uint64(len(s.indexes)) {
		return nil, refusal.Unavailable.Because("settlement block %d is not here yet", number)
	}
	return &s.indexes[number-s.first], nil
}

func (s *Store) rollup(chainID uint64, block promise.BlockNumber) (rollup, error) {
	list := s.rollups[chainID]
	if len(list) == 0 || uint64(block-list[0].Number) >= uint64(len(list)) {
		return rollup{}, refusal.Pruned
	}
	return list[block-list[0].Number], nil
}

func (s *Store) cached(number uint64) *record.Block {
	if len(s.recent) == 0 || number-s.recent[0].Number >= uint64(len(s.recent)) {
		return nil
	}
	return s.recent[number-s.recent[0].Number]
}

// read returns part of a retained block's bytes.
func (s *Store) read(number uint64, offset, length uint32) ([]byte, error) {
	if b := s.cached(number); b != nil {
		return b.Bytes[offset : offset+length], nil
	}
	p := make([]byte, length)
	return p, s.readAt(number, p, s.indexes[number-s.first].start+offset)
}

func (s *Store) readAt(number uint64, p []byte, offset uint32) error {
	err := s.log.ReadAt(number, p, int64(offset))
	if err != nil && number < s.log.First() { // Prune drops the files before the index.
		return refusal.Pruned
	}
	if errors.Is(err, disk.ErrCorrupt) {
		return fmt.Errorf("%w: %w; restart this node", record.ErrDamaged, err)
	}
	return err
}
