// Package verdictstore keeps the settlement record and the state that follows from it up to date on a disk. Oracles and
// settlement members each have one Store. The package query answers questions from it.
//
// The files are:
//   - store.go: the Store and its phases. It applies blocks.
//   - checkpoint.go: when the state is saved, and the blocks behind it pruned.
//   - repair.go: how a Store fills its holes, and regains its state.
//   - roots.go and bridges.go: how the excerpts of old blocks cross a hole that stays. keptroots.go has backups and
//     recoveries keep the roots.
//   - stream.go and http.go: the record stream, through which one Store catches up with another.
//   - read.go: lookups that need both the state and the blocks.
//   - offline.go: directories that no Store has open. migrate.go removes what only the first release needed.
//
// Invariants:
//   - While the Store is Whole, it has had every block of the state's look-back. Older blocks may have holes.
//   - A block is never replaced by another. A Store that meets another stops, and stays stopped.
//   - A Head is published only after its block is stored, and its height never falls.
package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// A Store uses these names in a node's data directory.
const (
	RecordDir      = "record"
	CheckpointsDir = "record-checkpoints"
	// forkFile marks a record that another has contradicted. Once the others have pruned, no comparison would show that.
	forkFile = "record-forked"
)

// MaxLag is how many blocks a node may be behind and still answer.
const MaxLag = 8

// ErrFatal is wrapped by every error after which a Store cannot go on: its disk has failed, or it has met a fork.
var ErrFatal = errors.New("the record cannot be kept")

// ErrFork is recordstore.ErrFork.
var ErrFork = recordstore.ErrFork

// A Phase says whether a Store has a state.
type Phase int32

const (
	// Repairing means that the Store lacks a checkpoint, or a block that its checkpoint needs. It still passes on the
	// blocks that it has. Repair or Pull ends the phase.
	Repairing Phase = iota
	// Whole means that the Store has the state at its Head, and can take the next block.
	Whole
)

func (p Phase) String() string { return [...]string{Repairing: "repairing", Whole: "whole"}[p] }

// A Store holds the record's blocks, and the rules.State that follows from them. Only one goroutine, the writer, may
// call Add, Pull and Repair. Any goroutine may call the other methods.
type Store struct {
	// BeforePublish, if set, is called by the writer with each stored block, before anybody can learn of it from Head.
	BeforePublish func(height uint64, hash common.Hash) error
	// OnFarBehind, if set, is called by Pull when its source turns out to be more than MaxLag ahead.
	OnFarBehind func()

	genesis     *genesis.Genesis
	learnChains func(*genesis.Registry)
	dir         string
	log         *slog.Logger
	blocks      *recordstore.Store
	jury        *jury
	rootSources func() []rootSource
	checkpoints *checkpointer // Only the writer uses it, apart from its roots.

	// mu guards state. It is held from the moment a block is applied until that block can be read, and never
	// during a write to the disk.
	mu    sync.RWMutex
	state *rules.State // state is nil unless the phase is Whole.

	phase atomic.Int32 // phase follows state, for those who must not wait for mu.
	head  atomic.Pointer[Head]
	// isStuck is set while the Store is Repairing although it has tried a Pull.
	isStuck atomic.Bool
}

// A Head describes a Store after one block. A Head never changes, and reading it takes no lock.
type Head struct {
	*protocol.SettlementStatus
	Rules        *genesis.Genesis // with the chains after this block
	Hash, Digest common.Hash
	rules.Tally
	Collateral ledger.Totals
	Superseded chan struct{} // closed when the Store has a newer Head
	Published  time.Time
	// UnaccountedWei is that of rules.State.
	UnaccountedWei *big.Int
	// EtherAtCap is that of rules.State.
	EtherAtCap map[string]float64
}

func headOf(s *rules.State) *Head {
	return &Head{s.SettlementStatus(), s.Rules(), s.Hash, s.Digest, s.Tally, s.Ledger.Totals, make(chan struct{}), time.Now(),
		s.UnaccountedWei(), s.EtherAtCap()}
}

// Open opens the Store of the named node in dir. After damage the Store may be Repairing, with its Head at the genesis.
// Whatever it does not understand makes Open fail, and is kept.
func Open(ctx context.Context, network *config.Network, name, dir string, log *slog.Logger) (s *Store, err error) {
	if marks, err := disk.List(dir, forkFile); err != nil {
		return nil, err
	} else if len(marks) > 0 {
		return nil, fmt.Errorf("%s: %w", dir, ErrFork)
	}
	s = &Store{genesis: network.Genesis, learnChains: network.LearnChains, dir: dir, log: log}
	s.rootSources = func() []rootSource { return nil }
	s.head.Store(headOf(rules.NewState(s.genesis)))
	if _, err := readCheckpoint(disk.OS, s.genesis, dir); err != nil { // Nothing is changed before both parts are understood.
		return nil, err
	}
	s.blocks, err = recordstore.Open(filepath.Join(dir, RecordDir), disk.Options{
		SegmentBytes: segmentBytes(network.Tuning),
		KnownStart:   archiveStart(dir),
		// The writeback of a block is paced to end a little before the next block comes.
		Spread: time.Duration(s.genesis.SettlementBlockMs) * time.Millisecond * 7 / 8,
	})
	if err != nil {
		return nil, err
	}
	if s.checkpoints, err = openCheckpointer(network, name, dir, s.blocks); err != nil {
		return nil, errors.Join(err, s.blocks.Close())
	}
	first, _ := s.blocks.Range()
	if err = errors.Join(removeOldFiles(dir), noteArchiveStart(dir, first), s.regainState(ctx)); err == nil && s.Phase() == Whole {
		err = s.checkpoints.shrink(s.state)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if holes := s.blocks.Holes(); len(holes) > 0 || s.Phase() == Repairing {
		log.Warn("the record is incomplete; asking the members for the rest", "phase", s.Phase(), "holes", holes)
	}
	return s, nil
}

// segmentBytes is a sixteenth of what is retained, because pruning deletes whole files.
func segmentBytes(tuning config.Tuning) int64 { return min(tuning.RetainMiB<<20/16, 64<<20) }

// Close syncs and releases the store.
func (s *Store) Close() error {
	return errors.Join(s.checkpoints.close(), s.blocks.Sync(), s.blocks.Close())
}

// Sync makes every block up to the current Head durable.
func (s *Store) Sync() error { return s.blocks.Sync() }

// Head returns the newest Head.
func (s *Store) Head() *Head { return s.head.Load() }

// Phase returns the Store's phase.
func (s *Store) Phase() Phase { return Phase(s.phase.Load()) }

// Dir returns the data directory.
func (s *Store) Dir() string { return s.dir }

// Blocks returns the stored blocks, for reading.
func (s *Store) Blocks() *recordstore.Store { return s.blocks }

// setState changes the state, and with it the phase. The caller holds mu.
func (s *Store) setState(state *rules.State) {
	phase := Whole
	if state == nil {
		phase = Repairing
	}
	s.state = state
	s.isStuck.Store(false)
	s.phase.Store(int32(phase))
}

// install makes the Store Whole with a state whose blocks are stored.
func (s *Store) install(state *rules.State) error {
	s.mu.Lock()
	s.setState(state)
	s.mu.Unlock()
	return s.publishHead()
}

// publishHead replaces the Head with one of the current state, and wakes the goroutines that wait for a new Head.
func (s *Store) publishHead() error {
	if s.BeforePublish != nil {
		if err := s.BeforePublish(s.state.Height, s.state.Hash); err != nil {
			return err
		}
	}
	s.learnChains(s.state.Registry)
	close(s.head.Swap(headOf(s.state)).Superseded)
	return nil
}

// ErrRepairing is the error of Add if the Store is not Whole, or has found a hole that ends its state.
var ErrRepairing = errors.New("the record must be repaired first")

// Add applies the next block to the state, and stores it with its verdicts. An error other than ErrFatal and
// ErrRepairing means that b is not the next block.
func (s *Store) Add(b *record.Block) error {
	if s.state == nil {
		return ErrRepairing
	}
	if err := s.blocks.CheckFits(b); err != nil {
		return s.fatal(err)
	}
	if err := s.state.CheckNextBlock(b); err != nil {
		return err
	}
	write, err := s.applyAndStage(b)
	if _, isHole := errors.AsType[*recordstore.HoleError](err); isHole {
		s.log.Warn("the disk has changed a stored block; judging no more until it is repaired", "error", err)
		return ErrRepairing
	}
	// The write follows the lock's release, since a query that waits for the lock holds a turn of the HTTP port.
	if err == nil {
		err = write()
	}
	if err == nil {
		err = s.publishHead()
	}
	if err == nil {
		err = s.checkpoints.takeIfDue(s.state, b)
	}
	return s.fatal(err)
}

// applyAndStage advances the state and the readable blocks under one lock, so that no query sees them differ.
func (s *Store) applyAndStage(b *record.Block) (write func() error, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	verdicts, err := s.state.ApplyBlock(b, historyFor(s.state, s.blocks))
	if err != nil {
		s.setState(nil) // It is half changed.
		return nil, err
	}
	return s.blocks.Stage(b, verdicts), nil
}

func historyFor(state *rules.State, blocks *recordstore.Store) rules.History {
	return recordstore.Window{Store: blocks, First: state.OldestNeeded(), Last: state.Height}
}

// CheckAgrees calls NoteFork if the Store is known to have another block than a final one of settlement's.
func (s *Store) CheckAgrees(height uint64, hash common.Hash) error {
	if own, isKnown := s.blocks.HashOf(height); isKnown && own != hash {
		return s.NoteFork(fmt.Sprintf("this disk has another block %d than settlement", height))
	}
	return nil
}

// NoteFork keeps the Store from being opened again. It returns the ErrFatal with which the node must stop.
func (s *Store) NoteFork(evidence string) error {
	return s.fatal(fmt.Errorf("%s: %w", evidence, ErrFork))
}

// fatal wraps ErrFatal around an error, unless the error is nil. It notes a fork on the disk.
func (s *Store) fatal(err error) error {
	if err == nil || errors.Is(err, ErrFatal) {
		return err
	}
	if errors.Is(err, ErrFork) {
		err = errors.Join(err, disk.WriteFile(filepath.Join(s.dir, forkFile), func(io.Writer) error { return nil }))
	}
	return fmt.Errorf("%w: %w", ErrFatal, err)
}
