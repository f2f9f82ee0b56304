// Package recordstore keeps the settlement record on a disk. A Store holds blocks, each with the verdicts that were
// reached at its end. It implements rules.History.
//
// store.go adds and prunes blocks, and index.go has their form on the disk. lookup.go and verdicts.go read. holes.go has the blocks
// that are missing or damaged, and their repair. excerpts.go shows parts of old blocks, and bridges.go lets it cross holes.
//
// Invariants:
//   - A block is stored only if it fits the hashes of its neighbors, and is never replaced by another.
//   - A lookup that needs a pruned block or a hole fails, and never says "not found".
package recordstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/singleflight"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
)

// recentBlocks is how many of the newest blocks stay in memory. The rules read them again, because a bundle's earlier
// legs are judged a few blocks after they became final.
const recentBlocks = 6

// ErrFork is wrapped by every error about two different final blocks of one number.
var ErrFork = errors.New("two different records exist under this genesis; stop the network, keep every disk, " +
	"and run keelhaul recover plan (docs/recovery.md)")

// A Store keeps block n as log record n of a store.Log. All indexes stay in memory, at about 3 kB for a busy block, so
// any lookup takes one read. One goroutine may add blocks, while another prunes, a third repairs, and others read.
type Store struct {
	// Confirm, if set, is asked before Repair stores a peer's verdicts, which no hash covers.
	Confirm func(context.Context, *record.Block, *record.BlockVerdicts) error

	log *store.Log
	// bridges has some places within holes, by block number, and bridged has the store.Span of each such hole.
	bridges, bridged sync.Map
	// largeVerdicts has the verdicts of the last few large blocks that were asked for, by their hashes.
	largeVerdicts *lru.Cache[common.Hash, *record.BlockVerdicts]
	decoding      singleflight.Group
	// largeBlocks is the same for SharedBlock.
	largeBlocks *lru.Cache[common.Hash, *record.Block]

	mu          sync.RWMutex
	first, last uint64                         // the range of the retained blocks, holes included
	indexes     []index                        // in order; a hole has none, unless it was found after the start
	rollups     map[uint64][]rollup            // the rollup blocks of those indexes, in order, by chain ID
	forgotten   map[common.Hash]record.Verdict // their BlockVerdicts.Forgotten, by promise hash
	lost        []store.Span                   // the holes that no peer could fill
	denied      []store.Span                   // the parts of those of which every peer has said that it lacks them
	recent      []*record.Block                // the blocks that were added or revisited last, consecutive
	// newestVerdicts are the encoded verdicts of the last block of recent, which may not be in the log yet. They
	// are nil if that block was read from the log.
	newestVerdicts []byte
}

// Open opens or creates the store in dir. If its blocks are of another version, Open fails and changes nothing.
func Open(dir string, options disk.Options) (*Store, error) {
	options.Check, options.MarkStart = checkVersion, true
	log, err := store.Open(dir, options)
	if err != nil {
		return nil, err
	}
	s := &Store{log: log, largeVerdicts: lru.NewCache[common.Hash, *record.BlockVerdicts](keptLargeVerdicts)}
	s.largeBlocks = lru.NewCache[common.Hash, *record.Block](keptLargeBlocks)
	if log.First() == 0 && !options.ReadOnly {
		err = log.Reset(1)
	}
	s.clear(max(1, log.First()))
	s.last = max(s.first, log.Next()) - 1
	if err == nil {
		err = s.loadIndexes()
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return s, nil
}

// clear forgets every block, and makes first the next one.
func (s *Store) clear(first uint64) {
	s.first, s.last = first, first-1
	s.indexes, s.recent, s.lost, s.denied = nil, nil, nil, nil
	s.rollups = map[uint64][]rollup{}
	s.forgotten = map[common.Hash]record.Verdict{}
}

// Range returns the numbers of the oldest and the newest block, which may be holes. If there is none, last is first-1.
func (s *Store) Range() (first, last uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.first, s.last
}

// HashOf returns the hash of a block, if the Store knows it from that block or the next. It does not read the disk.
func (s *Store) HashOf(number uint64) (hash common.Hash, isKnown bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.hashOf(number)
}

func (s *Store) hashOf(number uint64) (hash common.Hash, isKnown bool) {
	if i, found := s.search(number); found {
		return s.indexes[i].hash, true
	}
	if i, found := s.search(number + 1); found {
		return s.indexes[i].parentHash, true
	}
	return hash, false
}

// CheckFits fails with ErrFork if the Store knows another hash for b or for its parent.
func (s *Store) CheckFits(b *record.Block) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i, hash := range []common.Hash{b.ParentHash, b.Hash} {
		number := b.Number - 1 + uint64(i)
		if own, isKnown := s.hashOf(number); isKnown && own != hash {
			return fmt.Errorf("this disk has another block %d: %w", number, ErrFork)
		}
	}
	return nil
}

// Append stores a block, unless the Store has it already. The block may fill a hole, or leave one before it. It
// survives a crash of the process at once, and a power loss after the next Sync.
func (s *Store) Append(b *record.Block, verdicts *record.BlockVerdicts) error {
	return s.Stage(b, verdicts)()
}

// Stage is Append in two steps, for a caller that holds a lock. Stage makes the block readable from memory, and never
// waits for the disk. The caller must then call write, before it adds another. If that fails, the Store is unusable.
func (s *Store) Stage(b *record.Block, verdicts *record.BlockVerdicts) (write func() error) {
	if err := s.CheckFits(b); err != nil {
		return func() error { return err }
	}
	idx, parts := encode(b, verdicts)
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.Number < s.first {
		return func() error { return nil }
	}
	s.insert(idx)
	s.last = max(s.last, b.Number)
	s.keepRecent(b, parts[len(parts)-1])
	return func() (err error) {
		if b.Number >= s.log.Next() {
			if err = s.log.SkipTo(b.Number); err == nil {
				err = s.log.Append(parts...)
			}
		} else if s.log.Len(b.Number) == 0 {
			err = s.log.Fill(b.Number, parts...)
		}
		if err != nil {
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

// Size returns how many bytes the blocks take on the disk.
func (s *Store) Size() int64 { return s.log.Size() }

// Sync makes every block durable.
func (s *Store) Sync() error { return s.log.Sync() }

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
// It never drops block keep or a later one.
func (s *Store) Prune(keep uint64, maxBytes int64, maxAge uint64) error {
	_, last := s.Range()
	if err := s.log.Prune(min(keep, max(last-min(last, maxAge), s.log.FirstWithin(maxBytes)))); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.first = s.log.First()
	for ; len(s.indexes) > 0 && s.indexes[0].number < s.first; s.indexes = s.indexes[1:] {
		for _, verdict := range s.indexes[0].Forgotten {
			delete(s.forgotten, verdict.PromiseHash)
		}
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
