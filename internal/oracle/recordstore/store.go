// Package recordstore keeps the settlement record on a disk. A Store holds consecutive blocks, each with the verdicts
// that were reached at its end.
package recordstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// recentBlocks stay in memory: a bundle's earlier legs are judged a few blocks after they became final.
const recentBlocks = 6

// A Store keeps block n as record n of a disk.Log: the length of its index in four bytes, the index, the block and
// its ruling. All indexes stay in memory, at about 3 kB for a busy block, so any lookup is one read.
// What is no longer retained is refusal.Pruned. One goroutine may change a Store while others read.
type Store struct {
	log *disk.Log

	mu      sync.RWMutex
	first   uint64
	indexes []index             // of blocks first, first+1…
	rollups map[uint64][]rollup // by chain id; consecutive
	retired map[common.Hash]record.Verdict
	recent  []*record.Block
}

type index struct {
	TimeMs           uint64
	First            promise.Sequence
	Count            uint64
	Size             uint32 // of the block
	StatementOffsets []uint32
	Rollups          []rollup
	Retired          []record.Verdict

	start uint32 // of the block within the log's record
}

type rollup struct {
	ChainID       uint64
	Number        promise.BlockNumber
	FinalAt       uint64
	Offset, Count uint32 // of its hashes
}

// Open opens or creates the store in dir. Damage costs it the blocks from there on.
func Open(dir string, options disk.Options) (*Store, error) {
	log, err := disk.Open(dir, options)
	if err != nil {
		return nil, err
	}
	s := &Store{log: log}
	s.clear(max(1, log.First()))
	if log.First() == 0 && !options.ReadOnly {
		err = log.Reset(1)
	}
	for number := s.first; number < log.Next() && err == nil; number++ {
		err = s.loadIndex(number)
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return s, nil
}

func (s *Store) loadIndex(number uint64) error {
	var length [4]byte
	if err := s.readAt(number, length[:], 0); err != nil {
		return err
	}
	encoded := make([]byte, min(int(binary.BigEndian.Uint32(length[:])), s.log.Len(number)))
	x := index{start: uint32(len(length) + len(encoded))}
	if err := errors.Join(s.log.ReadAt(number, encoded, int64(len(length))), rlp.DecodeBytes(encoded, &x)); err != nil {
		return fmt.Errorf("%w: the index of block %d: %w", record.ErrDamaged, number, err)
	}
	s.add(x)
	return nil
}

func (s *Store) clear(first uint64) {
	s.first, s.indexes, s.recent = first, nil, nil
	s.rollups, s.retired = map[uint64][]rollup{}, map[common.Hash]record.Verdict{}
}

func (s *Store) add(x index) {
	for _, r := range x.Rollups {
		s.rollups[r.ChainID] = append(s.rollups[r.ChainID], r)
	}
	for _, verdict := range x.Retired {
		s.retired[verdict.PromiseHash] = verdict
	}
	x.Rollups = nil
	s.indexes = append(s.indexes, x)
}

// Range returns the numbers of the oldest and the newest block. If there is none, last is first-1.
func (s *Store) Range() (first, last uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.first, s.first + uint64(len(s.indexes)) - 1
}

// Append adds the next block. It survives the process at once, and the machine after the next Sync.
// The bytes of the copies are borrowed, and not written again.
func (s *Store) Append(b *record.Block, ruling *record.BlockVerdicts, copies ...Copy) error {
	if b.Number != s.log.Next() {
		return fmt.Errorf("store block %d: block %d is next", b.Number, s.log.Next())
	}
	x := index{TimeMs: b.TimeMs, First: b.First, Count: b.Count, Size: uint32(len(b.Bytes)), StatementOffsets: b.StatementOffsets, Retired: ruling.Retired}
	for i := range b.Rollups {
		r := &b.Rollups[i]
		x.Rollups = append(x.Rollups, rollup{r.Header.ChainID, r.Header.Number, b.Number, b.HashOffsets[i], r.Count()})
	}
	encoded := record.Encode(&x)
	length := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	x.start = uint32(len(length) + len(encoded))
	parts := slices.Concat([]disk.Part{{Bytes: length}, {Bytes: encoded}}, splitAtCopies(b, copies), []disk.Part{{Bytes: record.Encode(ruling)}})
	if err := s.log.AppendWithReferences(parts); err != nil {
		return fmt.Errorf("store block %d: %w", b.Number, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(x)
	s.recent = append(slices.Delete(s.recent, 0, max(0, len(s.recent)+1-recentBlocks)), b)
	return nil
}

// Sync makes every block durable.
func (s *Store) Sync() error { return s.log.Sync() }

// Close releases the files.
func (s *Store) Close() error { return s.log.Close() }

// Reset drops every block, and makes first the next.
func (s *Store) Reset(first uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clear(first)
	return s.log.Reset(first)
}

// Prune drops old blocks while the store exceeds maxBytes or they are more than maxAgeMs older than the newest.
// It keeps every block from keep on. It may run beside Append.
func (s *Store) Prune(keep uint64, maxBytes int64, maxAgeMs uint64) error {
	if err := s.log.Prune(s.firstToKeep(keep, maxBytes, maxAgeMs)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for first := s.log.First(); s.first < first; s.first, s.indexes = s.first+1, s.indexes[1:] {
		for _, verdict := range s.indexes[0].Retired {
			delete(s.retired, verdict.PromiseHash)
		}
	}
	for id, list := range s.rollups {
		s.rollups[id] = list[sort.Search(len(list), func(i int) bool { return list[i].FinalAt >= s.first }):]
	}
	return nil
}

func (s *Store) firstToKeep(keep uint64, maxBytes int64, maxAgeMs uint64) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first, size := s.first, s.log.Size()
	for _, x := range s.indexes {
		isRecent := x.TimeMs+maxAgeMs >= s.indexes[len(s.indexes)-1].TimeMs
		if first >= keep || size <= maxBytes && isRecent {
			break
		}
		first, size = first+1, size-int64(s.log.Len(first))
	}
	return first
}
