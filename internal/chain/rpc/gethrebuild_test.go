package rpc

import (
	"bufio"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// A fakeDisk is a geth.Disk without keepers.
type fakeDisk struct {
	state                  *copies.StateFile
	first                  []*copies.StateFile
	final                  blockstore.ID
	isArchive, isRepairing bool
	// firstKept is the first block of the retention.
	firstKept atomic.Uint64
	// kept takes what KeepAsFirstState gets, unless it is nil.
	kept *copies.StateFile
}

func (d *fakeDisk) State() *copies.StateFile                                 { return d.state }
func (d *fakeDisk) FirstStates() []*copies.StateFile                         { return d.first }
func (d *fakeDisk) HasFetchedBlocks() bool                                   { return !d.isRepairing }
func (d *fakeDisk) StateWanted() (blockstore.ID, bool)                       { return d.final, false }
func (*fakeDisk) FetchState(context.Context, func(blockstore.ID) bool) error { return nil }
func (d *fakeDisk) IsArchive() bool                                          { return d.isArchive }

func (d *fakeDisk) KeepAsFirstState(_ blockstore.ID, in *bufio.Reader) error {
	if d.kept == nil {
		return nil
	}
	return d.kept.Save(in, func(blockstore.ID) bool { return d.kept.Block() == blockstore.ID{} })
}

func (d *fakeDisk) Retention() engineapi.Retention {
	return engineapi.Retention{FirstBlock: d.firstKept.Load()}
}

func (r *gethReadsRig) idAt(number promise.BlockNumber) blockstore.ID {
	return blockstore.ID{Number: number, Hash: r.HashAt(number)}
}

func (r *gethReadsRig) copyAfter(number promise.BlockNumber) *copies.StateFile {
	state := copies.NewStateFile(disk.OS, r.T.TempDir())
	save := func(in *bufio.Reader) error { return state.Save(in, state.IsOlderThan) }
	Want(r.T, "error", r.geth.ExportState(r.T.Context(), r.idAt(number), save), nil)
	return state
}

// keepOnlyFrom leaves the node with the blocks from one on, as a rebuild from a checkpoint does until the repair.
func (r *gethReadsRig) keepOnlyFrom(first promise.BlockNumber) {
	r.api.history.Withdraw()
	for number := first; number <= r.Sealed(); number++ {
		r.api.history.Blocks.Confirm(r.idAt(number))
	}
	r.api.history.NoteRepaired(r.api.history.Blocks.Losses())
}

func (r *gethReadsRig) hasAside() bool {
	_, err := os.Stat(filepath.Join(r.dir, engineapi.AsideDir))
	return err == nil
}

// A rebuildCase is a chain of six slow blocks, with a copy after the fourth. stale is the directory of an engine that has only two.
type rebuildCase struct {
	*gethReadsRig
	disk  *fakeDisk
	txs   []common.Hash // by block
	stale string
}

func newRebuildCase(t *testing.T, isArchive bool) *rebuildCase {
	r := &rebuildCase{gethReadsRig: newGethReadsRig(t), txs: make([]common.Hash, 1)}
	seal := func() common.Hash { // The slowest contracts take 5 s for the gas that these burn.
		r.sealCreations("5f5fa0", "fe", "fe", "fe", "fe")
		return r.hashesIn("latest")[0]
	}
	r.txs = append(r.txs, seal(), seal())
	Want(t, "error", r.geth.Stop(), nil)
	r.stale = r.dir
	r.startEngine(t.TempDir())
	r.txs = append(r.txs, seal(), seal(), seal(), seal())
	r.disk = &fakeDisk{state: r.copyAfter(4), isArchive: isArchive}
	r.engine.Disk = r.disk
	return r
}

// Guarantees: G56.
func TestAnEngineGivesUpNoBlocksWhileItsNodeFetchesTheMissingOnes(t *testing.T) {
	for name, c := range map[string]struct{ isArchive, isEmpty bool }{
		"an archive that was away": {true, false}, "a node that was away": {false, false}, "a new archive": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRebuildCase(t, c.isArchive)
			if c.isEmpty {
				r.stale = t.TempDir()
			}
			r.startEngine(r.stale)
			r.keepOnlyFrom(4)
			r.disk.isRepairing = true
			Want(t, "whether the engine waits", r.sealLastAgain() != nil, true)
			r.keepOnlyFrom(1)
			r.disk.isRepairing = false
			Want(t, "error", r.sealLastAgain(), nil)
			for number := range promise.BlockNumber(6) {
				r.wantPruned(number+1, r.txs[number+1], false)
			}
		})
	}
}

func TestADatabaseThatACopyReplacesIsSetAside(t *testing.T) {
	r := newRebuildCase(t, true)
	r.startEngine(r.stale)
	r.keepOnlyFrom(4)
	Want(t, "error", r.sealLastAgain(), nil)
	Want(t, "the engine's condition", r.condition(), engineapi.Condition{Kept: engineapi.Kept{Blocks: 4, States: 4}, HasAside: true})
}

func TestADatabaseStaysAsideWhileItHasRetainedBlocks(t *testing.T) {
	r := newRebuildCase(t, false)
	r.startEngine(r.stale)
	r.keepOnlyFrom(4)
	Want(t, "error", r.sealLastAgain(), nil)
	r.disk.final = r.idAt(6)
	r.engine.Follow(&engine.Outlook{Blocks: []engine.Order{{Header: protocol.Header{Number: 5}}}}) // The rebuild was before the final block.
	var running sync.WaitGroup
	running.Go(func() { r.engine.Run(t.Context()) })
	t.Cleanup(running.Wait)
	r.disk.firstKept.Store(3)
	time.Sleep(2 * time.Second)
	Want(t, "whether the database with block 3 is kept", r.hasAside(), true)
	r.disk.firstKept.Store(4)
	eventually(t, "it is deleted", func() error {
		if r.hasAside() {
			return errors.New("it is there")
		}
		return nil
	})
}

func TestAnArchiveStartsFromItsFirstStateAndNotFromTheLatest(t *testing.T) {
	for isArchive, wanted := range map[bool]uint64{true: 2, false: 4} {
		r := newRebuildCase(t, isArchive)
		r.disk.first = []*copies.StateFile{r.copyAfter(2)}
		r.startEngine(t.TempDir())
		r.keepOnlyFrom(2)
		Want(t, "error", r.sealLastAgain(), nil)
		Want(t, "the engine's first block", r.condition().Blocks, wanted)
		Want(t, "whether an empty database has been kept", r.hasAside(), false)
	}
}

// Guarantees: G56.
func TestAnEngineGetsPastAFalseBlock(t *testing.T) {
	for name, isAside := range map[string]bool{"by a copy": false, "by its old database": true} {
		t.Run(name, func(t *testing.T) {
			r := newGethReadsRig(t)
			r.sealLog()
			r.falsify = func(order engine.Order) *engine.Order {
				order.Legs = slices.Clone(order.Legs)
				order.Legs[0].Raw = r.creation(r.nonce-1, "60015f55")
				return &order
			}
			r.sealLog()
			r.falsify = nil
			r.sealLog()
			last := r.sealLog()
			later, old := r.copyAfter(3), r.dir
			d := &fakeDisk{state: copies.NewStateFile(disk.OS, t.TempDir()), final: r.idAt(3)}
			r.engine.Disk = d
			Want(t, "error", r.geth.Stop(), nil)
			r.startEngine(t.TempDir())
			if err := r.sealLastAgain(); err == nil || !strings.Contains(err.Error(), "execute block 2 again") {
				t.Fatalf("without the false block's state: %v", err)
			}
			if !isAside {
				d.state = later
			} else {
				aside := filepath.Join(r.dir, engineapi.AsideDir)
				Want(t, "error", errors.Join(os.Mkdir(aside, 0o700), os.Rename(filepath.Join(old, "geth/chaindata"), filepath.Join(aside, "1"))), nil)
				var running sync.WaitGroup
				running.Go(func() { r.engine.Run(t.Context()) })
				t.Cleanup(running.Wait)
			}
			eventually(t, "the engine catches up", r.sealLastAgain)
			r.wantPruned(4, last, false)
		})
	}
}

// Guarantees: G56.
func TestEarliestIsTheFirstBlockOfEitherNode(t *testing.T) {
	r := newRebuildCase(t, false)
	r.startEngine(t.TempDir())
	Want(t, "error", r.sealLastAgain(), nil)
	for name, c := range map[string]struct {
		twin    *Twin
		hasTwin bool
		isOwn   bool
	}{
		"no twin": {isOwn: true}, "a twin with all blocks": {&Twin{}, true, false}, "a silent twin": {nil, true, false},
		"a twin with fewer": {&Twin{First: 5}, true, true},
	} {
		r.api.askTwin = func(context.Context) (*Twin, bool) { return c.twin, c.hasTwin }
		var logs []any
		err := r.call(&logs, "eth_getLogs", jsonObject{"fromBlock": "earliest"})
		if c.isOwn && len(logs) != 3 || !c.isOwn && !errors.Is(err, refusal.Pruned) {
			t.Errorf("with %s, it finds %d logs, and the error is %v", name, len(logs), err)
		}
	}
}

func TestAnArchivesEngineAnswersForTheBlocksThatItsNodeHasLost(t *testing.T) {
	r := newRebuildCase(t, true)
	r.api.published = func() *machine.Progress {
		return &machine.Progress{CaughtUp: true, Shown: 6, Final: 6, ProvenAt: time.Now().Add(time.Hour)}
	}
	Want(t, "error", r.api.history.Prune(4), nil)
	r.wantPruned(2, r.txs[2], false)
	var logs []any
	Want(t, "error", r.call(&logs, "eth_getLogs", jsonObject{"fromBlock": "earliest"}), nil)
	Want(t, "the logs since the earliest block", len(logs), 6)
}

// Release 6 kept no first state, and replaced the copy with which the archive had begun.
// Guarantees: G56.
func TestAnArchiveWithoutItsFirstStateTakesThatFromItsEngine(t *testing.T) {
	r := newRebuildCase(t, true)
	r.keepOnlyFrom(2)
	r.disk.final, r.disk.kept = r.idAt(6), copies.NewStateFile(disk.OS, t.TempDir())
	var running sync.WaitGroup
	running.Go(func() { r.engine.Run(t.Context()) })
	t.Cleanup(running.Wait)
	eventually(t, "a first state is kept", func() error {
		if r.disk.kept.Block() == (blockstore.ID{}) {
			return errors.New("there is none")
		}
		return nil
	})
	Want(t, "its block", r.disk.kept.Block(), r.idAt(2))
	inEngine, err := r.engine.Client.Kept(t.Context())
	Want(t, "the engine's error", err, nil)
	knownbug.Expect(t, 5204, func() error {
		if inEngine.States < uint64(r.disk.kept.Block().Number) {
			return errors.New("the archive serves older states from its engine, which it could not make again")
		}
		return nil
	})
}
