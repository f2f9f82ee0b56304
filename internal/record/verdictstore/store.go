// Package verdictstore keeps the settlement record and its verdicts up to date on a disk, answers questions about them,
// and passes them on to other nodes. It is a library that oracles and settlement members share.
//
// The files are:
//   - store.go, checkpoint.go and node.go: the Store, which applies blocks, saves checkpoints and recovers.
//   - aside.go and marks.go: the blocks that a Store has given up, and the marks that say whose record a disk holds and
//     where it ends.
//   - salvage.go and mend.go: the blocks that lay beyond damage, and how they rejoin the record.
//   - fingerprints.go and ring.go: what a Store remembers of its pruned blocks.
//   - stream.go and http.go: the record stream, through which one Store catches up with another.
//   - current.go: the proof that a Store has every block that any node has.
//   - rpc.go, pages.go, events.go and status.go: the methods of "Reading the record" in docs/record.md, and the
//     metrics.
//   - archive.go and replay.go: the offline commands of "Pruning and archives" in docs/record.md. members.go opens the
//     members' disks for them.
//
// Invariants:
//   - The stored blocks reach back a whole look-back from the saved checkpoint, or to block 1.
//   - Apart from pruning, blocks are dropped only in favor of those of the peer whose record starts earliest, or
//     of those beyond damage. They are then set aside, unless the peers confirm that they are of the same history.
//   - A query sees the state and the stored blocks at the same height.
//   - A Store that has not caught up answers no query. An answer that can still change needs proof that the Store is
//     current.
package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// A Store keeps its blocks and its checkpoint under these names in a node's data directory.
const (
	recordDir      = "record"
	checkpointFile = "fold.checkpoint"
)

// MaxLag is how many blocks a node may be behind and still answer.
const MaxLag = 8

// ErrDisk is wrapped by every error after which a Store cannot go on. A restart recovers or rebuilds the Store.
var ErrDisk = errors.New("the record cannot be kept on this disk")

// ErrOtherRecord says that settlement went back to older disks, and that a Store holds the history that was lost.
var ErrOtherRecord = errors.New(
	"this disk and settlement hold two different records; keep a copy of each, and see Disaster in docs/operating.md",
)

// A Store holds the record's blocks, and the rules.State that follows from them. Each oracle and each settlement member
// has one. Only one goroutine may call Add and Pull, and any goroutine may call the other methods.
type Store struct {
	genesis *genesis.Genesis
	tuning  config.Tuning
	dir     string
	blocks  *recordstore.Store
	log     *slog.Logger

	// mu guards state. It is held from the moment a block is applied until that block can be read, and never
	// during a write to the disk.
	mu sync.RWMutex
	// state is nil during a rebuild, and after a failure has left it half changed.
	state *rules.State

	head  atomic.Pointer[Head]
	ready atomic.Bool
	// unreadable is the last block that a record stream found damaged, or 0.
	unreadable atomic.Uint64
	// offered is the height of the source of the latest Pull.
	offered atomic.Uint64
	// contradicted is the last Head that was found to be of another history than settlement's; see MarkContradicted.
	contradicted atomic.Pointer[Head]
	// prover is set by ProveWith.
	prover   *prover
	isOracle bool
	// lastAtOpen is the last block that the disk had at the start, in the record or beyond damage. It is 0 once
	// the salvaged blocks have turned out to be of another history.
	lastAtOpen atomic.Uint64

	// The remaining fields belong to the goroutine that calls Add and Pull.

	// salvaged has, by number, the hashes of the salvaged blocks that may still be of use.
	salvaged map[uint64]common.Hash

	unsaved   func() []byte // encodes the checkpoint that was taken last, and is the next to be written
	unsavedAt uint64        // the height of unsaved
	savedAt   uint64        // the height of the checkpoint that is on the disk, or is being written
	saving    chan error    // gets the result of the save that checkpointIfDue started; nil if there is none
	// firstCheckpointAt is the height of the first checkpoint. It differs from node to node, so that the nodes do not
	// all write their checkpoints at once.
	firstCheckpointAt uint64
}

// A Head describes a Store after one block. A Head never changes, and reading it takes no lock.
type Head struct {
	*protocol.SettlementStatus
	Hash, Digest common.Hash
	rules.Tally
	Collateral ledger.Totals
	Superseded chan struct{} // closed when the Store has a newer Head
	published  time.Time
}

// Open opens the Store of the named node in dir. If damage has left no checkpoint that fits the blocks, the Store
// keeps them, and is at the genesis until Pull brings a checkpoint. Whatever else it cannot read or does not understand
// makes Open fail, and is kept too.
func Open(ctx context.Context, network *config.Network, name, dir string, log *slog.Logger) (*Store, error) {
	if _, err := checkNetworkMark(network.Genesis, dir); err != nil {
		return nil, err
	}
	saved, err := readCheckpoint(network.Genesis, dir)
	if err != nil {
		return nil, err
	}
	blocks, err := recordstore.Open(filepath.Join(dir, recordDir), disk.Options{
		// Pruning deletes whole files, so a file holds at most a sixteenth of what is retained.
		SegmentBytes: min(network.Tuning.RetainMiB<<20/16, 64<<20),
		// The writeback of a block is paced to end a little before the next block comes.
		Spread:   time.Duration(network.Genesis.SettlementBlockMs) * time.Millisecond * 7 / 8,
		SetAside: salvagedBlocksIn(dir),
	})
	if err != nil {
		return nil, err
	}
	store := &Store{genesis: network.Genesis, tuning: network.Tuning, dir: dir, blocks: blocks, log: log}
	_, last := blocks.Range()
	store.lastAtOpen.Store(last)
	store.isOracle = slices.Contains(network.Names(config.Oracle), name)
	names := append(network.Names(config.Settlement), network.Names(config.Oracle)...)
	if i := slices.Index(names, name); i >= 0 {
		store.firstCheckpointAt = uint64(i * checkpointEvery / len(names))
	}
	if err = store.recover(ctx, saved); errors.Is(err, errNoCheckpoint) {
		log.Warn("keeping the blocks, and fetching their state from settlement", "reason", err)
		store.state, err = rules.NewState(store.genesis), nil
	}
	if err == nil {
		err = store.shrink()
	}
	if err == nil {
		err = store.useSalvage(saved)
	}
	if err != nil {
		return nil, errors.Join(err, store.awaitSave(), blocks.Close())
	}
	store.publishHead()
	return store, nil
}

// Close syncs and releases the store.
func (store *Store) Close() error {
	err := errors.Join(store.awaitSave(), store.blocks.Sync())
	if err == nil {
		err = store.markEnd()
	}
	return errors.Join(err, store.blocks.Close())
}

// Sync makes every block up to the current Head durable.
func (store *Store) Sync() error { return store.blocks.Sync() }

// RefersTo is disk.Log.RefersTo for the Store's blocks.
func (store *Store) RefersTo(source *disk.Log, number uint64) (bool, error) {
	return store.blocks.RefersTo(source, number)
}

// Head returns the newest Head.
func (store *Store) Head() *Head { return store.head.Load() }

// Reached returns the last block that the Store has, or that its disk had at the start beyond damage or without a state.
func (store *Store) Reached() uint64 { return max(store.Head().Height, store.lastAtOpen.Load()) }

// Offered returns how far the source of the latest Pull goes. It does so before that Pull adds a block.
func (store *Store) Offered() uint64 { return store.offered.Load() }

// HashOf returns the hash of a block, if that block is retained and can be read.
func (store *Store) HashOf(number uint64) (hash common.Hash, isRetained bool) {
	b, err := store.blocks.Block(number)
	if err != nil {
		return hash, false
	}
	return b.Hash, true
}

// Ready reports whether the Store has caught up, and so answers queries.
func (store *Store) Ready() bool { return store.ready.Load() }

// SetReady sets what Ready reports. A member calls it as its log says. An oracle becomes ready with a proof.
func (store *Store) SetReady(ready bool) { store.ready.Store(ready) }

// MarkContradicted notes that settlement's record does not have the block of head. The disk may then hold the only copy
// of a lost history, so Pull takes no checkpoint, and waits for the operator. The mark ends if a source continues it.
func (store *Store) MarkContradicted(head *Head) { store.contradicted.Store(head) }

// publishHead replaces the Head with one of the current state, and wakes the goroutines that wait for a new Head.
func (store *Store) publishHead() {
	s := store.state
	head := &Head{s.SettlementStatus(), s.Hash, s.Digest, s.Tally, s.Ledger.Totals, make(chan struct{}), time.Now()}
	if old := store.head.Swap(head); old != nil {
		close(old.Superseded)
	}
}

// Add applies the next block to the state, and stores it with its verdicts. The copies are those of
// recordstore.Store.Append. An error that does not wrap ErrDisk means that b is not the next block.
func (store *Store) Add(b *record.Block, copies ...recordstore.Copy) error {
	if err := store.state.CheckNextBlock(b); err != nil {
		return err
	}
	err := store.applyAndAppend(b, copies)
	if err == nil {
		store.publishHead()
		err = store.checkpointIfDue()
	}
	return asDiskError(err)
}

// asDiskError wraps ErrDisk around an error, unless the error is nil.
func asDiskError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}

// applyAndAppend advances the state and the stored blocks. It writes to the disk only after it has released the lock,
// since a query that waits for the lock holds one of the few turns of the node's HTTP port.
func (store *Store) applyAndAppend(b *record.Block, copies []recordstore.Copy) error {
	if _, last := store.blocks.Range(); last != store.state.Height {
		// These blocks lost their checkpoint, and the whole record is arriving again from block 1.
		if err := store.reset(1, false); err != nil {
			return err
		}
	}
	write, err := store.applyAndStage(b, copies)
	if err == nil {
		store.remember(b)
		err = write()
	}
	if err != nil {
		store.setState(nil)
	}
	return err
}

// applyAndStage advances the state and the readable blocks under one lock, so that no query sees them differ.
func (store *Store) applyAndStage(b *record.Block, copies []recordstore.Copy) (write func() error, err error) {
	store.mu.Lock()
	defer store.mu.Unlock()
	verdicts, err := store.state.ApplyBlock(b, store.blocks)
	if err != nil {
		store.state = nil
		return nil, err
	}
	return store.blocks.Stage(b, verdicts, copies...), nil
}

// withState calls read with the state, and keeps the state at the height of the stored blocks until read returns.
func (store *Store) withState(read func(*rules.State) error) error {
	store.mu.RLock()
	defer store.mu.RUnlock()
	if store.state == nil {
		return refusal.Unavailable.Because("this node is rebuilding its record")
	}
	return read(store.state)
}

// answer is withState for a query from outside, which only a node that has caught up may answer.
func (store *Store) answer(read func(*rules.State) (any, error)) (result any, err error) {
	if !store.Ready() {
		return nil, errCatchingUp
	}
	err = store.withState(func(s *rules.State) (err error) {
		result, err = read(s)
		return err
	})
	return result, err
}

// answerIfCurrent is answer for a question whose answer a later block may change.
func (store *Store) answerIfCurrent(ctx context.Context, read func(*rules.State) (any, error)) (any, error) {
	if err := store.awaitProof(ctx, time.Now()); err != nil {
		return nil, err
	}
	return store.answer(read)
}

// Check calls rules.State.Check on the newest state. It refuses an action only if the Store is current, because a block
// that the Store lacks may have registered the signer, or used the nonce before, or hold this very action. A stale
// Store says only that an action is done, so that the caller takes any other action to another member.
func (store *Store) Check(ctx context.Context, a *record.Action) (done bool, err error) {
	_, err = store.current(ctx, func() (_ any, mayChange bool, err error) {
		_, err = store.answer(func(s *rules.State) (_ any, err error) {
			done, err = s.Check(a, store.blocks)
			mayChange = !done && (err != nil || store.Stale())
			return nil, err
		})
		return nil, mayChange, err
	})
	return done, err
}

// newestRollup returns a chain's last final block, if the Store has caught up.
func (store *Store) newestRollup(chain int) (newest record.Rollup, err error) {
	_, err = store.answer(func(s *rules.State) (any, error) {
		newest = s.Chains[chain].Final
		return nil, nil
	})
	return newest, err
}

// Rollups yields a chain's blocks from one number to another, as far as they are final and retained. The newest final
// block is always retained.
func (store *Store) Rollups(chain int, from, to promise.BlockNumber, yield func(*record.Rollup) error) error {
	newest, err := store.newestRollup(chain)
	if err != nil {
		return err
	}
	id, last := newest.Header.ChainID, newest.Header.Number
	oldest, retained := store.blocks.FirstRollup(id)
	var unsent []record.Rollup // the rest of the settlement block that was read last
	for number := max(from, oldest); retained && number < last && number <= to; number++ {
		if len(unsent) == 0 {
			if unsent, err = store.blocks.RollupsFrom(id, number); err != nil {
				return err
			}
		}
		if err := yield(&unsent[0]); err != nil {
			return err
		}
		unsent = unsent[1:]
	}
	if from <= last && last <= to {
		return yield(&newest)
	}
	return nil
}
