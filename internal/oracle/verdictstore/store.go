// Package verdictstore keeps the settlement record and its verdicts up to date on a disk, answers questions about
// them, and passes them on to other nodes. It is a library that oracles and settlement members share.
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
	"github.com/keelhaul/keelhaul/internal/oracle/ledger"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/oracle/rules"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// A follower's part of a data directory.
const (
	recordDir      = "record"
	checkpointFile = "fold.checkpoint"
)

// MaxLag is how many blocks a node may be behind and still answer.
const MaxLag = 8

// ErrDisk is wrapped by every error after which a Follower cannot go on. A restart recovers or rebuilds it.
var ErrDisk = errors.New("the record cannot be kept on this disk")

// A Store is a store with the fold of its blocks. Oracles and settlement members each have one.
// One goroutine calls Add and Pull; any may call the rest.
//
// Its store always reaches a horizon back from its checkpoint, or to block 1.
type Store struct {
	genesis *genesis.Genesis
	tuning  config.Tuning
	dir     string
	store   *recordstore.Store

	mu    sync.RWMutex // held from a block's fold until it is stored
	state *rules.State // nil while it is rebuilt or spoilt

	head  atomic.Pointer[Head]
	ready atomic.Bool
	// staleAt is when an oracle stops trusting that its head is the record's end. It is nil in a settlement member.
	staleAt atomic.Pointer[time.Time]

	taken            []byte // the next checkpoint to be written
	takenAt, savedAt uint64
	saving           chan error // gets the result of the save that tidy started; nil if there is none
	turn             uint64     // the block of the first checkpoint, so that followers do not all write theirs at once
}

// A Head describes the follower after one block. It never changes, and reading it waits for nothing.
type Head struct {
	*protocol.SettlementStatus
	Hash, Digest common.Hash
	rules.Tally
	Collateral ledger.Totals
	Superseded chan struct{} // closed when there is another Head
}

// Open opens a node's follower in dir. If what it finds there does not add up, it starts again from nothing.
func Open(ctx context.Context, network *config.Network, name, dir string, log *slog.Logger) (*Store, error) {
	store, err := recordstore.Open(filepath.Join(dir, recordDir), disk.Options{
		SegmentBytes: min(network.Tuning.RetainMiB<<20/16, 64<<20),
		Spread:       time.Duration(network.Genesis.SettlementBlockMs) * time.Millisecond * 7 / 8,
	})
	if err != nil {
		return nil, fmt.Errorf("%w; to rebuild the record from settlement, empty %s", err, dir)
	}
	f := &Store{genesis: network.Genesis, tuning: network.Tuning, dir: dir, store: store}
	followers := append(network.Names(config.Settlement), network.Names(config.Oracle)...)
	if i := slices.Index(followers, name); i >= 0 {
		f.turn = uint64(i * checkpointEvery / len(followers))
	}
	if err = f.recover(ctx); errors.Is(err, record.ErrDamaged) {
		log.Warn("rebuilding the record", "reason", err)
		f.state, err = rules.NewState(f.genesis), f.reset(1)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	f.publish()
	return f, nil
}

// Close syncs and releases the store.
func (f *Store) Close() error { return errors.Join(f.awaitSave(), f.store.Sync(), f.store.Close()) }

// Sync makes every block up to the current Head durable.
func (f *Store) Sync() error { return f.store.Sync() }

// Head returns the newest Head.
func (f *Store) Head() *Head { return f.head.Load() }

// Ready reports whether the follower answers questions.
func (f *Store) Ready() bool { return f.ready.Load() }

// SetReady is for the follower's owner, who knows how long the record is.
func (f *Store) SetReady(ready bool) { f.ready.Store(ready) }

// Stale reports whether an oracle has had no news for so long that the record may have gone on without it. It
// cannot tell whether it is cut off or settlement has stopped. So it still gives the answers that can never change,
// and refuses the others with errStale, which sends a gateway on to the next oracle.
func (f *Store) Stale() bool {
	staleAt := f.staleAt.Load()
	return staleAt != nil && time.Now().After(*staleAt)
}

// ConfirmHead notes that the head was near the record's end at the given time. That holds for MaxLag more blocks.
func (f *Store) ConfirmHead(at time.Time) {
	staleAt := at.Add(MaxLag * time.Duration(f.genesis.SettlementBlockMs) * time.Millisecond)
	f.staleAt.Store(&staleAt)
}

func (f *Store) publish() {
	s := f.state
	head := &Head{s.SettlementStatus(), s.Hash, s.Digest, s.Tally, s.Ledger.Totals, make(chan struct{})}
	if old := f.head.Swap(head); old != nil {
		close(old.Superseded)
	}
}

// Add folds and stores the next block, as recordstore.Store.Append does.
func (f *Store) Add(b *record.Block, copies ...recordstore.Copy) error {
	if err := f.state.CheckNextBlock(b); err != nil {
		return err
	}
	err := f.fold(b, copies)
	if err == nil {
		f.publish()
		err = f.tidy()
	}
	return onDisk(err)
}

func onDisk(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}

func (f *Store) fold(b *record.Block, copies []recordstore.Copy) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	ruling, err := f.state.ApplyBlock(b, f.store)
	if err == nil {
		err = f.store.Append(b, ruling, copies...)
	}
	if err != nil {
		f.state = nil
	}
	return err
}

// inspect runs look on the state, which matches the store meanwhile.
func (f *Store) inspect(look func(*rules.State) error) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.state == nil {
		return refusal.Unavailable.Because("this node is rebuilding its record")
	}
	return look(f.state)
}

// answer is inspect for a question from outside, which only a node that has caught up may answer.
func (f *Store) answer(look func(*rules.State) (any, error)) (result any, err error) {
	if !f.Ready() {
		return nil, errCatchingUp
	}
	err = f.inspect(func(s *rules.State) (err error) {
		result, err = look(s)
		return err
	})
	return result, err
}

// answerIfFresh is answer for a question whose answer a later block may change.
func (f *Store) answerIfFresh(look func(*rules.State) (any, error)) (any, error) {
	if f.Stale() {
		return nil, errStale
	}
	return f.answer(look)
}

// Check is State.Check on the newest state.
func (f *Store) Check(a *record.Action) (done bool, err error) {
	_, err = f.answer(func(s *rules.State) (_ any, err error) {
		done, err = s.Check(a, f.store)
		return nil, err
	})
	return done, err
}

// Rollups yields a chain's blocks from one number to another, as far as they are final and retained.
// The newest final block is always retained.
func (f *Store) Rollups(chain int, from, to promise.BlockNumber, yield func(*record.Rollup) error) error {
	var newest record.Rollup
	if _, err := f.answer(func(s *rules.State) (any, error) { newest = s.Chains[chain].Final; return nil, nil }); err != nil {
		return err
	}
	id, last := newest.Header.ChainID, newest.Header.Number
	oldest, retained := f.store.FirstRollup(id)
	for number := max(from, oldest); retained && number < last && number <= to; number++ {
		r, err := f.store.Rollup(id, number)
		if err == nil {
			err = yield(r)
		}
		if err != nil {
			return err
		}
	}
	if from <= last && last <= to {
		return yield(&newest)
	}
	return nil
}
