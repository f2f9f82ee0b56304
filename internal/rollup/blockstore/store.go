// Package blockstore keeps the blocks of one chain on disk, with their transactions. A chain keeps its own blocks in a
// Store, and so does each keeper of a copy.
//
// A Store consists of append-only logs. The main log gets a block's records as the chain writes them. Blocks that are
// copied later, in any order, go to side logs. The index is in memory, and is built by reading the logs back.
//
// # Invariants
//
//   - A block is in the index only if all of its records are. One that turns out to be damaged leaves the index, and is
//     then a hole, which harms no other block.
//   - No block replaces another. A chain that has lost a block may seal a second one with that number, and either may
//     become final. Both can be found by their hash until they are pruned.
//   - At most one block of each number is current, and only that one can be found by its number.
//
// record.go and compress.go have the format, log.go indexes one log, read.go reads blocks, add.go takes copied ones, mend.go joins
// damaged ones, and prune.go frees old ones.
package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// An ID names a block.
type ID struct {
	Number promise.BlockNumber `pb:"1"`
	Hash   common.Hash         `pb:"2"`
}

// A Block says where a sealed block lies. Its exported fields never change.
type Block struct {
	Header protocol.Header
	Hash   common.Hash
	Parts  []Part // in order; the last is the seal

	bytes     int64  // the total size of the block's log records
	resume    uint64 // the first record that the later blocks of the same log need
	rival     *Block // the next block with the same number
	withdrawn bool   // set while the block may not be one of the chain's; see Store.Withdraw
}

// A Part is one of a block's log records.
type Part struct {
	Prefix
	log    *disk.Log
	record uint64
}

// ID returns the block's name.
func (b *Block) ID() ID { return ID{b.Header.Number, b.Hash} }

// Parent returns the name of the block before b.
func (b *Block) Parent() ID { return ID{b.Header.Number - 1, b.Header.ParentHash} }

// Positions returns how many positions a block with these parts has, void ones included.
func Positions(parts []Part) promise.Position {
	if len(parts) == 0 {
		return 0
	}
	return parts[len(parts)-1].End()
}

// LogOptions returns the options for the logs of a Store that retains that many bytes.
func LogOptions(retainBytes int64) disk.Options {
	return disk.Options{SegmentBytes: min(retainBytes/8, 32<<20), KeepHoles: true}
}

// A Store holds the blocks of one chain. Its methods may be called from any goroutine.
type Store struct {
	genesis *genesis.Genesis
	dir     string // has a numbered directory for each side log
	options disk.Options

	// changing admits one change of the set of logs at a time. It is taken before mu, and may be held while waiting for
	// the disk.
	changing sync.Mutex
	sides    []*blockLog
	filling  *blockLog // the side log that Add appends to, or nil

	mu     sync.Mutex // guards the fields below, and the indexes of the logs
	main   *blockLog  // nil if nothing appends
	blocks map[promise.BlockNumber]*Block
	oldest promise.BlockNumber // no block has a lower number; see lowest
	floor  promise.BlockNumber // the blocks before it have been pruned since the start
	bytes  int64               // the total size of the blocks
	losses atomic.Uint64       // see Losses
	// onCurrent is optional, and is called with mu held whenever a block becomes current.
	onCurrent func(*Block)
}

// New returns a Store without blocks, whose side logs are in dir. It does not touch the disk.
func New(g *genesis.Genesis, dir string, options disk.Options) *Store {
	options.FS = cmp.Or(options.FS, disk.OS)
	return &Store{genesis: g, dir: dir, options: options, blocks: map[promise.BlockNumber]*Block{}}
}

// OnCurrent has f called whenever a block becomes current. f must not call the Store. Call OnCurrent first.
func (s *Store) OnCurrent(f func(*Block)) { s.onCurrent = f }

// Follow makes log the main log. The caller appends to it and syncs it, and the Store prunes and closes it. The blocks
// that begin before the record withdrawnBefore are withdrawn.
func (s *Store) Follow(log *disk.Log, withdrawnBefore uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.main = newBlockLog(log, "")
	s.main.withdrawnBefore = withdrawnBefore
}

// FollowNew starts an empty main log, which will be a side log after a restart. So new blocks need not wait for Load.
func (s *Store) FollowNew() (*disk.Log, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	l, err := s.createLog(s.options)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.main = l
	return l.Log, nil
}

// createLog opens a log whose directory has a higher number than all others.
func (s *Store) createLog(options disk.Options) (*blockLog, error) {
	dirs, err := disk.ListDirs(options.FS, s.dir)
	if err != nil {
		return nil, err
	}
	var last uint64
	for _, dir := range dirs {
		number, _ := strconv.ParseUint(filepath.Base(dir), 10, 64) // Another name cannot collide.
		last = max(last, number)
	}
	dir := filepath.Join(s.dir, fmt.Sprintf("%010d", last+1))
	log, err := disk.Open(dir, options)
	if err != nil {
		return nil, err
	}
	return newBlockLog(log, dir), nil
}

// Load reads the side logs that are on disk. It must have returned before the first Add.
func (s *Store) Load() error {
	dirs, err := disk.ListDirs(s.options.FS, s.dir)
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		if s.main != nil && dir == s.main.dir {
			continue
		}
		log, err := disk.Open(dir, s.options)
		if s.options.ReadOnly && errors.Is(err, disk.ErrNoRecord) {
			continue
		}
		if err != nil {
			return err
		}
		if err := s.addSide(newBlockLog(log, dir)); err != nil {
			return errors.Join(err, log.Close())
		}
	}
	return nil
}

// addSide indexes a side log, and then adds its blocks to the Store.
func (s *Store) addSide(l *blockLog) error {
	if err := l.index(s.genesis, func(*Block) {}); err != nil {
		return err
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	s.sides = append(s.sides, l)
	defer s.lock()()
	for _, b := range l.sealed {
		s.insert(b)
	}
	return nil
}

// Close closes the logs. No other call may be in progress that changes the Store.
func (s *Store) Close() (err error) {
	for _, l := range s.logs() {
		err = errors.Join(err, l.Close())
	}
	return err
}

// logs returns the side logs, and then the main log.
func (s *Store) logs() []*blockLog {
	if s.main == nil {
		return slices.Clone(s.sides)
	}
	return append(slices.Clone(s.sides), s.main)
}

// lock takes mu, and indexes the records that have been appended to the main log.
func (s *Store) lock() (unlock func()) {
	s.mu.Lock()
	if l := s.main; l != nil && l.failed == nil {
		before := l.holes
		l.failed = l.index(s.genesis, s.insert)
		s.losses.Add(l.holes - before)
	}
	return s.mu.Unlock
}

// Err returns the error, other than damage, that keeps the Store from reading its main log any further.
func (s *Store) Err() error {
	defer s.lock()()
	if s.main == nil {
		return nil
	}
	return s.main.failed
}

// insert adds a block to the index. Unless the block is withdrawn, it becomes current. It goes before older withdrawn
// ones, since an EVM block that was sealed again with other parameters can have the hash of the one that it replaces.
func (s *Store) insert(b *Block) {
	number := b.Header.Number
	if number < s.floor {
		return
	}
	if len(s.blocks) == 0 || number < s.oldest {
		s.oldest = number
	}
	s.bytes += b.bytes
	if first := s.blocks[number]; b.withdrawn && first != nil && !first.withdrawn {
		b.rival, first.rival = first.rival, b
		return
	}
	b.rival, s.blocks[number] = s.blocks[number], b
	if !b.withdrawn && s.onCurrent != nil {
		s.onCurrent(b)
	}
}

// remove takes a block out of the index. None of its rivals becomes current by that.
func (s *Store) remove(b *Block) {
	number := b.Header.Number
	s.bytes -= b.bytes
	switch before := s.blocks[number]; {
	case before != b:
		for before.rival != b {
			before = before.rival
		}
		before.rival = b.rival
	case b.rival == nil:
		delete(s.blocks, number)
	default:
		b.rival.withdrawn = true
		s.blocks[number] = b.rival
	}
}

// Current returns the current block with that number, or nil.
func (s *Store) Current(number promise.BlockNumber) *Block {
	defer s.lock()()
	return s.current(number)
}

func (s *Store) current(number promise.BlockNumber) *Block {
	if b := s.blocks[number]; b != nil && !b.withdrawn {
		return b
	}
	return nil
}

// CurrentBefore returns the last current block before that number, or nil. It looks at every block.
func (s *Store) CurrentBefore(number promise.BlockNumber) (last *Block) {
	defer s.lock()()
	if number <= s.oldest {
		return nil
	}
	for n, b := range s.blocks {
		if n < number && !b.withdrawn && (last == nil || n > last.Header.Number) {
			last = b
		}
	}
	return last
}

// Find returns the block with that name, current or not, or nil.
func (s *Store) Find(id ID) *Block {
	defer s.lock()()
	return s.find(id)
}

func (s *Store) find(id ID) *Block {
	b := s.blocks[id.Number]
	for b != nil && b.Hash != id.Hash {
		b = b.rival
	}
	return b
}

// Children returns the blocks whose parent has that name, current or not.
func (s *Store) Children(id ID) (children []*Block) {
	defer s.lock()()
	for b := s.blocks[id.Number+1]; b != nil; b = b.rival {
		if b.Parent() == id {
			children = append(children, b)
		}
	}
	return children
}

// Confirm is Find for a block that is known to be one of the chain's. It makes the block current.
func (s *Store) Confirm(id ID) *Block {
	defer s.lock()()
	b := s.find(id)
	if b != nil && b != s.current(id.Number) {
		s.remove(b)
		b.withdrawn = false
		s.insert(b)
	}
	return b
}

// Withdraw leaves no block current until it is confirmed, and forgets the unsealed ones. It returns the number of the
// main log's next record, which Follow needs after a restart. Nothing may append meanwhile.
func (s *Store) Withdraw() (withdrawnBefore uint64) {
	defer s.lock()()
	s.losses.Add(1)
	s.main.withdraw(0)
	for _, b := range s.blocks {
		b.withdrawn = true
	}
	s.main.withdrawnBefore = s.main.Next()
	return s.main.withdrawnBefore
}

// Losses returns a number that rises whenever a block may have stopped being current, other than by pruning. It does
// not block.
func (s *Store) Losses() uint64 { return s.losses.Load() }

// Unsealed returns the parts of each block in the main log that has no seal yet.
func (s *Store) Unsealed() (blocks [][]Part) {
	defer s.lock()()
	for _, b := range s.main.unsealed {
		blocks = append(blocks, b.Parts)
	}
	return blocks
}

// Parts returns the parts that a block has so far, whether it is current or has no seal yet.
func (s *Store) Parts(number promise.BlockNumber) []Part {
	defer s.lock()()
	if b := s.current(number); b != nil {
		return b.Parts
	}
	if i := s.main.unsealedAt(number); i >= 0 {
		return s.main.unsealed[i].Parts
	}
	return nil
}
