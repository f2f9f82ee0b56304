package recordstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A log record holds the length of the block's index in lengthBytes, the index, the block and its verdicts.
const lengthBytes = 4

// An index says where things are within one block. Its exported fields are stored as RLP, in this order.
type index struct {
	TimeMs uint64
	First  promise.Sequence
	Count  uint64
	// Size is the length of the block's encoding.
	Size             uint32
	StatementOffsets []uint32
	Rollups          []rollup
	Forgotten        []record.Verdict

	number           uint64
	hash, parentHash common.Hash
	start            uint32 // the offset of the block within its log record
}

// end returns the sequence number that follows the block's statements.
func (idx *index) end() promise.Sequence { return idx.First + promise.Sequence(idx.Count) }

// A rollup says where the hashes of one rollup block are.
type rollup struct {
	ChainID uint64
	Number  promise.BlockNumber
	// FinalAt is the settlement block that holds the rollup block.
	FinalAt       uint64
	Offset, Count uint32 // where its hashes start in the settlement block's bytes, and how many there are
}

// encode returns a block's index, and the parts of its log record, of which the verdicts are the last.
func encode(b *record.Block, verdicts *record.BlockVerdicts) (idx index, parts [][]byte) {
	idx = index{
		TimeMs: b.TimeMs, First: b.First, Count: b.Count, Size: uint32(len(b.Bytes)),
		StatementOffsets: b.StatementOffsets, Forgotten: verdicts.Forgotten,
		number: b.Number, hash: b.Hash, parentHash: b.ParentHash,
	}
	for i := range b.Rollups {
		r := &b.Rollups[i]
		idx.Rollups = append(idx.Rollups, rollup{r.Header.ChainID, r.Header.Number, b.Number, b.HashOffsets[i], r.Count()})
	}
	encoded := record.Encode(&idx)
	idx.start = uint32(lengthBytes + len(encoded))
	length := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	return idx, [][]byte{length, encoded, b.Bytes, record.Encode(verdicts)}
}

// decode returns the block and the verdicts of a log record.
func decode(stored []byte) (*record.Block, *record.BlockVerdicts, error) {
	var idx index
	in := bytes.NewBuffer(stored)
	in.Next(lengthBytes) // The index's RLP has its length too.
	if err := rlp.Decode(in, &idx); err != nil {
		return nil, nil, err
	}
	b, err := record.Decode(in.Next(int(idx.Size)))
	if err != nil {
		return nil, nil, err
	}
	verdicts := new(record.BlockVerdicts)
	return b, verdicts, rlp.DecodeBytes(in.Bytes(), verdicts)
}

// A logReader is a disk.Log or a store.Log.
type logReader interface {
	Len(number uint64) int
	ReadAt(number uint64, p []byte, offset int64) error
}

// readIndex reads a block's index. It checks the block's version first, since another version may have another kind of
// index.
func readIndex(log logReader, number uint64) (idx index, err error) {
	var length [lengthBytes]byte
	if err := log.ReadAt(number, length[:], 0); err != nil {
		return idx, err
	}
	size := min(int(binary.BigEndian.Uint32(length[:])), log.Len(number))
	withHeader := make([]byte, size+record.HeaderSize)
	if err := log.ReadAt(number, withHeader, lengthBytes); err != nil {
		return idx, err
	}
	if err := record.CheckVersion(withHeader[size]); err != nil {
		return idx, err
	}
	idx = index{number: number, start: uint32(lengthBytes + size)}
	idx.hash, idx.parentHash = record.HashesOf(withHeader[size:])
	if err := rlp.DecodeBytes(withHeader[:size], &idx); err != nil {
		return idx, fmt.Errorf("%w: the index of block %d: %w", record.ErrForeign, number, err)
	}
	return idx, nil
}

// checkVersion fails if a log begins or ends with a block of another version.
func checkVersion(log *disk.Log) error {
	for _, number := range []uint64{log.First(), log.Next() - 1} {
		if _, err := readIndex(log, number); err != nil && log.Len(number) > 0 {
			return err
		}
	}
	return nil
}

// loadIndexes reads the index of every intact block into memory.
func (s *Store) loadIndexes() error {
	holes := s.log.Holes()
	for number := s.first; number <= s.last; number++ {
		if len(holes) > 0 && number == holes[0].First {
			number, holes = holes[0].Last, holes[1:]
		} else if idx, err := readIndex(s.log, number); err == nil {
			s.insert(idx)
		} else if !errors.Is(err, disk.ErrCorrupt) {
			return err
		}
	}
	return nil
}

// search returns where a block's index is in s.indexes, or where it belongs. The caller holds mu.
func (s *Store) search(number uint64) (i int, found bool) {
	i = sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].number >= number })
	return i, i < len(s.indexes) && s.indexes[i].number == number
}

// searchRollup is search for a list of one chain's blocks.
func searchRollup(list []rollup, number promise.BlockNumber) (i int, found bool) {
	// The rules ask for each leg. Without a hole, the block's distance from the end gives its place.
	if n := len(list); n > 0 {
		if back := uint64(list[n-1].Number - number); back < uint64(n) && list[n-1-int(back)].Number == number {
			return n - 1 - int(back), true
		}
	}
	return slices.BinarySearchFunc(list, number, func(r rollup, n promise.BlockNumber) int { return cmp.Compare(r.Number, n) })
}

// insert enters a block's index into the tables in memory, unless it is there. The caller holds mu.
func (s *Store) insert(idx index) {
	at, found := s.search(idx.number)
	if found {
		return
	}
	for _, r := range idx.Rollups {
		i, _ := searchRollup(s.rollups[r.ChainID], r.Number)
		s.rollups[r.ChainID] = slices.Insert(s.rollups[r.ChainID], i, r)
	}
	for _, verdict := range idx.Forgotten {
		s.forgotten[verdict.PromiseHash] = verdict
	}
	idx.Rollups = nil
	s.indexes = slices.Insert(s.indexes, at, idx)
}
