// Package recordstore keeps the settlement record on a disk. A Store holds consecutive blocks, each with the verdicts
// that were reached at its end. It implements rules.History.
//
// store.go appends and prunes, lookup.go reads, and copy.go lets a block refer to bytes that are on the disk already.
//
// Invariants:
//   - The blocks have no gaps: only the next block can be appended, and only the oldest are pruned.
//   - A lookup of something that has been pruned returns refusal.Pruned, and never "not found".
package recordstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// recentBlocks is how many of the newest blocks stay in memory. The rules read them again, because a bundle's earlier
// legs are judged a few blocks after they became final.
const recentBlocks = 6

// A Store keeps block n as log record n of a disk.Log. The log record holds the length of the block's index in four
// bytes, the index, the block and its verdicts. All indexes stay in memory, at about 3 kB for a busy block, so any
// lookup takes one read. One goroutine may change a Store while others read it.
type Store struct {
	log *disk.Log

	mu        sync.RWMutex
	first     uint64                         // the number of the oldest retained block
	indexes   []index                        // of blocks first, first+1…
	rollups   map[uint64][]rollup            // each chain's retained blocks, consecutive, by chain ID
	forgotten map[common.Hash]record.Verdict // the retained blocks' BlockVerdicts.Forgotten, by promise hash
	recent    []*record.Block                // the blocks that were appended or revisited last, consecutive
	// newestVerdicts are the encoded verdicts of the last block of recent, which may not be in the log yet. They
	// are nil if that block was read from the log.
	newestVerdicts []byte
}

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

	// start is the offset of the block within its log record.
	start uint32
}

// A rollup says where the hashes of one rollup block are.
type rollup struct {
	ChainID uint64
	Number  promise.BlockNumber
	// FinalAt is the settlement block that holds the rollup block.
	FinalAt       uint64
	Offset, Count uint32 // where its hashes start in the settlement block's bytes, and how many there are
}

// Open opens or creates the store in dir. If a block is damaged, that block and all later ones are dropped, or go to
// options.SetAside. If a block is of another version, Open fails and changes nothing.
func Open(dir string, options disk.Options) (*Store, error) {
	s := new(Store)
	s.clear(1)
	options.Check = s.loadIndexes
	log, err := disk.Open(dir, options)
	if err != nil {
		return nil, err
	}
	s.log = log
	if log.First() == 0 && !options.ReadOnly {
		if err := log.Reset(1); err != nil {
			return nil, errors.Join(err, log.Close())
		}
	}
	return s, nil
}

// ReadSetAside yields the intact blocks that Open has put in the directory disk.Options.SetAside, with their verdicts.
func ReadSetAside(dir string, yield func(*record.Block, *record.BlockVerdicts) error) error {
	log, err := disk.Open(dir, disk.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer log.Close()
	for number := log.First(); number < log.Next(); number++ {
		stored, err := log.Read(number)
		if err != nil {
			return err
		}
		b, verdicts, err := decodeLogRecord(stored)
		if err != nil {
			continue // The block is damaged in bytes that it only referred to, which Open does not always check.
		}
		if err := yield(b, verdicts); err != nil {
			return err
		}
	}
	return nil
}

func decodeLogRecord(stored []byte) (*record.Block, *record.BlockVerdicts, error) {
	var idx index
	in := bytes.NewBuffer(stored)
	in.Next(4) // The index's RLP has its length too.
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

// loadIndexes reads the index of every block in log into memory.
func (s *Store) loadIndexes(log *disk.Log) (err error) {
	s.log = log
	s.clear(max(1, log.First()))
	for number := s.first; number < log.Next() && err == nil; number++ {
		err = s.loadIndex(number)
	}
	return err
}

// loadIndex reads a block's index from the disk into memory. It checks the block's version first, since another version
// may have another kind of index.
func (s *Store) loadIndex(number uint64) error {
	var length [4]byte
	if err := s.readAt(number, length[:], 0); err != nil {
		return err
	}
	size := min(int(binary.BigEndian.Uint32(length[:])), s.log.Len(number))
	withVersion := make([]byte, size+1)
	if err := s.readAt(number, withVersion, uint32(len(length))); err != nil {
		return err
	}
	if err := record.CheckVersion(withVersion[size]); err != nil {
		return err
	}
	idx := index{start: uint32(len(length) + size)}
	if err := rlp.DecodeBytes(withVersion[:size], &idx); err != nil {
		return fmt.Errorf("%w: the index of block %d: %w", record.ErrForeign, number, err)
	}
	s.add(idx)
	return nil
}

// clear forgets every block, and makes first the next one.
func (s *Store) clear(first uint64) {
	s.first = first
	s.indexes = nil
	s.recent = nil
	s.rollups = map[uint64][]rollup{}
	s.forgotten = map[common.Hash]record.Verdict{}
}

// add enters the next block's index into the tables in memory.
func (s *Store) add(idx index) {
	for _, r := range idx.Rollups {
		s.rollups[r.ChainID] = append(s.rollups[r.ChainID], r)
	}
	for _, verdict := range idx.Forgotten {
		s.forgotten[verdict.PromiseHash] = verdict
	}
	idx.Rollups = nil
	s.indexes = append(s.indexes, idx)
}

// Range returns the numbers of the oldest and the newest block. If there is none, last is first-1.
func (s *Store) Range() (first, last uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.first, s.first + uint64(len(s.indexes)) - 1
}

// Append adds the next block. The block survives a crash of the process at once, and a power loss after the next Sync.
// The store refers to the bytes of the copies, and does not write them again.
func (s *Store) Append(b *record.Block, verdicts *record.BlockVerdicts, copies ...Copy) error {
	return s.Stage(b, verdicts, copies...)()
}

// Stage is Append in two steps, for a caller that holds a lock. Stage makes the block readable from memory, and never
// waits for the disk. The caller must then call write, before any other change. If that fails, the Store is unusable.
func (s *Store) Stage(b *record.Block, verdicts *record.BlockVerdicts, copies ...Copy) (write func() error) {
	if next := s.log.Next(); b.Number != next {
		return func() error { return fmt.Errorf("store block %d: block %d is next", b.Number, next) }
	}
	idx := index{
		TimeMs:           b.TimeMs,
		First:            b.First,
		Count:            b.Count,
		Size:             uint32(len(b.Bytes)),
		StatementOffsets: b.StatementOffsets,
		Forgotten:        verdicts.Forgotten,
	}
	for i := range b.Rollups {
		r := &b.Rollups[i]
		idx.Rollups = append(
			idx.Rollups,
			rollup{r.Header.ChainID, r.Header.Number, b.Number, b.HashOffsets[i], r.Count()},
		)
	}
	encoded := record.Encode(&idx)
	length := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	idx.start = uint32(len(length) + len(encoded))
	encodedVerdicts := record.Encode(verdicts)
	parts := slices.Concat(
		[]disk.Part{{Bytes: length}, {Bytes: encoded}},
		splitAtCopies(b, copies),
		[]disk.Part{{Bytes: encodedVerdicts}},
	)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(idx)
	s.keepRecent(b, encodedVerdicts)
	return func() error {
		if err := s.log.AppendWithReferences(parts); err != nil {
			return fmt.Errorf("store block %d: %w", b.Number, err)
		}
		return nil
	}
}

// Revisit is Block for a caller that judges stored blocks again, in order. It keeps the block in memory as Append does,
// because the rules would otherwise read a page of the disk for each earlier leg of a bundle.
func (s *Store) Revisit(number uint64) (*record.Block, error) {
	b, err := s.Block(number)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepRecent(b, nil)
	return b, nil
}

// keepRecent makes b the last of the blocks in memory. The caller holds mu.
func (s *Store) keepRecent(b *record.Block, encodedVerdicts []byte) {
	if len(s.recent) > 0 && s.recent[len(s.recent)-1].Number+1 != b.Number {
		s.recent = nil
	}
	s.recent = append(slices.Delete(s.recent, 0, max(0, len(s.recent)+1-recentBlocks)), b)
	s.newestVerdicts = encodedVerdicts
}

// Sync makes every block durable.
func (s *Store) Sync() error { return s.log.Sync() }

// RefersTo is disk.Log.RefersTo for the Store's log.
func (s *Store) RefersTo(source *disk.Log, number uint64) (bool, error) {
	return s.log.RefersTo(source, number)
}

// Damage is disk.Log.Damage for the Store's log.
func (s *Store) Damage() error { return s.log.Damage() }

// Close releases the files.
func (s *Store) Close() error { return s.log.Close() }

// Reset drops every block, and makes first the next.
func (s *Store) Reset(first uint64) error {
	s.mu.Lock()
	s.clear(first)
	s.mu.Unlock()
	return s.log.Reset(first)
}

// Prune drops old blocks while the store exceeds maxBytes, or they are more than maxAge blocks before the newest.
// It never drops block keep or a later one. It may run concurrently with Append.
func (s *Store) Prune(keep uint64, maxBytes int64, maxAge uint64) error {
	if err := s.log.Prune(s.firstToKeep(keep, maxBytes, maxAge)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for first := s.log.First(); s.first < first; s.first++ {
		for _, verdict := range s.indexes[0].Forgotten {
			delete(s.forgotten, verdict.PromiseHash)
		}
		s.indexes = s.indexes[1:]
	}
	for id, list := range s.rollups {
		s.rollups[id] = list[sort.Search(len(list), func(i int) bool { return list[i].FinalAt >= s.first }):]
	}
	return nil
}

// Shrink is Prune by size alone, and gives the space back to the file system at once.
func (s *Store) Shrink(keep uint64, maxBytes int64) error {
	first, last := s.Range()
	if err := s.Prune(keep, maxBytes, last); err != nil || s.log.First() == first {
		return err
	}
	return s.log.FreeRecycled()
}

// firstToKeep returns the oldest block that Prune must keep.
func (s *Store) firstToKeep(keep uint64, maxBytes int64, maxAge uint64) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	count := uint64(len(s.indexes))
	tooOld := count - min(count, maxAge+1)
	return min(keep, max(s.first+tooOld, s.log.FirstWithin(maxBytes)))
}
