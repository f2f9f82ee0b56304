package recordstore

import (
	"cmp"
	"errors"
	"fmt"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// Block returns a retained block, from memory if it is recent.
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

// A client reads a busy block in dozens of pages, so the last few such blocks stay decoded.
const largeBlockBytes, keptLargeBlocks = 256 << 10, 2

// SharedBlock is Block for a query, which need not read the disk again for each page. The caller must not change the block.
func (s *Store) SharedBlock(number uint64) (*record.Block, error) {
	var kept *record.Block
	s.mu.RLock()
	if idx, err := s.index(number); err == nil {
		kept, _ = s.largeBlocks.Get(idx.hash)
	}
	s.mu.RUnlock()
	if kept != nil {
		return kept, nil
	}
	b, err := s.Block(number)
	if err == nil && len(b.Bytes) >= largeBlockBytes {
		s.largeBlocks.Add(b.Hash, b)
	}
	return b, err
}

// Encoded returns a block's bytes without checking them. record.Decode checks them.
func (s *Store) Encoded(number uint64) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	idx, err := s.index(number)
	if err != nil {
		return nil, err
	}
	return s.read(number, 0, idx.Size)
}

// Statement returns the recorded promise with that sequence number, or nil, and the block that holds it.
func (s *Store) Statement(sequence promise.Sequence) (p *promise.Promise, recordedAt uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	i := sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].First > sequence }) - 1
	if i < 0 && s.first > 1 && (len(s.indexes) == 0 || s.indexes[0].number == s.first) {
		return nil, 0, refusal.Pruned
	}
	if i < 0 || sequence >= s.indexes[i].end() {
		return nil, 0, s.checkNoGapBefore(i + 1)
	}
	nth, recordedAt := uint64(sequence-s.indexes[i].First), s.indexes[i].number
	offsets := s.indexes[i].StatementOffsets[nth/record.StatementsPerOffset:]
	run, err := s.read(recordedAt, offsets[0], offsets[1]-offsets[0])
	if err != nil {
		return nil, 0, err
	}
	if p = record.StatementAfter(run, nth%record.StatementsPerOffset, sequence); p == nil {
		return nil, 0, fmt.Errorf("%w: a statement of block %d; restart this node", record.ErrDamaged, recordedAt)
	}
	return p, recordedAt, nil
}

// PromiseLog returns that many consecutive statements, whichever blocks have them. It ends early at a skipped number.
func (s *Store) PromiseLog(first promise.Sequence, count uint64) (statements []byte, err error) {
	for count > 0 {
		body, _, err := s.Statements(first, count)
		if err != nil || body.First != first {
			return statements, err
		}
		statements, first, count = append(statements, body.Statements...), first+promise.Sequence(body.Count), count-body.Count
	}
	return statements, nil
}

// SkippedAt returns the block that has skipped a sequence number, for which Statement has found nothing and no error.
func (s *Store) SkippedAt(sequence promise.Sequence) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i := sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].First > sequence }); i < len(s.indexes) {
		return s.indexes[i].number
	}
	return 0
}

// Statements returns a body with at most limit consecutive statements of one block, and that block's number. The first
// statement is the one with that sequence number or, if the record skipped the number, the next one.
func (s *Store) Statements(sequence promise.Sequence, limit uint64) (body *record.Body, recordedAt uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.first > 1 && (len(s.indexes) == 0 || sequence < s.indexes[0].First) {
		return nil, 0, refusal.Pruned.Because("promise %d is older than settlement block %d", sequence, s.first)
	}
	i := sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].end() > sequence })
	for ; ; i++ {
		if err := s.checkNoGapBefore(i); err != nil && (i == len(s.indexes) || sequence < s.indexes[i].First) {
			return nil, 0, err
		}
		if i == len(s.indexes) || s.indexes[i].Count > 0 {
			break
		}
	}
	if i == len(s.indexes) {
		return nil, 0, refusal.Unavailable.Because("promise %d is not here yet", sequence)
	}
	idx, recordedAt := &s.indexes[i], s.indexes[i].number
	start := uint64(max(sequence, idx.First) - idx.First)
	end := min(start+limit, idx.Count)
	// Read whole groups of StatementsPerOffset statements, and then trim both ends.
	from := idx.StatementOffsets[start/record.StatementsPerOffset]
	to := idx.StatementOffsets[(end+record.StatementsPerOffset-1)/record.StatementsPerOffset]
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
	return &record.Body{
		First:      idx.First + promise.Sequence(start),
		Count:      end - start,
		Statements: run[:len(run)-len(in.Rest)],
	}, recordedAt, nil
}

// Position returns the hash at a position of a final rollup block, and the settlement block that holds it. The hash is
// zero if the position is void or past the end.
func (s *Store) Position(
	chainID uint64,
	block promise.BlockNumber,
	position promise.Position,
) (hash common.Hash, finalAt uint64, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	r, err := s.rollup(chainID, block)
	if err != nil || uint32(position) >= r.Count {
		return hash, r.FinalAt, err
	}
	found, err := s.read(r.FinalAt, r.Offset+uint32(position)*common.HashLength, common.HashLength)
	return common.BytesToHash(found), r.FinalAt, err
}

// Forgotten returns a verdict from the BlockVerdicts.Forgotten of a retained block.
func (s *Store) Forgotten(promiseHash common.Hash) (record.Verdict, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	verdict, ok := s.forgotten[promiseHash]
	return verdict, ok
}

// The callers of the methods below hold mu.

func (s *Store) index(number uint64) (*index, error) {
	if number < s.first {
		return nil, refusal.Pruned.Because("its oldest settlement block is %d", s.first)
	}
	if number > s.last {
		return nil, refusal.Unavailable.Because("settlement block %d is not here yet", number)
	}
	if i, found := s.search(number); found {
		return &s.indexes[i], nil
	}
	return nil, s.errHole(number, number)
}

// checkNoGapBefore fails if a block is missing between s.indexes[i-1] and s.indexes[i], either of which may not exist.
func (s *Store) checkNoGapBefore(i int) error {
	first, last := s.first, s.last
	if i > 0 {
		first = s.indexes[i-1].number
	}
	if i < len(s.indexes) {
		last = s.indexes[i].number
	}
	return s.checkNoGap(first, last)
}

func (s *Store) rollup(chainID uint64, block promise.BlockNumber) (rollup, error) {
	list := s.rollups[chainID]
	i, found := searchRollup(list, block)
	if found {
		return list[i], nil
	}
	first, last := s.first, s.last
	if i > 0 {
		first = list[i-1].FinalAt
	}
	if i < len(list) {
		last = list[i].FinalAt
	}
	return rollup{}, cmp.Or[error](s.checkNoGap(first, last), refusal.Pruned)
}

// cached returns a block if it is in memory, or else nil.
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
	i, _ := s.search(number)
	return p, s.readAt(number, p, s.indexes[i].start+offset)
}

// readAt fills p from an offset in a block's log record, and translates the disk's errors.
func (s *Store) readAt(number uint64, p []byte, offset uint32) error {
	err := s.log.ReadAt(number, p, int64(offset))
	if err != nil && number < s.log.First() { // Prune drops the files before the index.
		return refusal.Pruned
	}
	if errors.Is(err, disk.ErrCorrupt) {
		return s.errHole(number, number)
	}
	return err
}
