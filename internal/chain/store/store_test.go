package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// finalBlocks is how many blocks the chain of a new diskRig has. Block n holds alice's transfer with nonce n-1.
const finalBlocks = 4

// A diskRig is a rig with a data directory.
type diskRig struct {
	*machinetest.Rig // the chain as settlement knows it
	dir              string
	// segmentBytes is the size of the files that store writes. At first each has one log record.
	segmentBytes int64
	tuning       config.Tuning
	dataState    manifest.State
}

func newDiskRig(t *testing.T) *diskRig {
	r := &diskRig{Rig: machinetest.NewReadyRig(t), dir: t.TempDir(), segmentBytes: 1, tuning: config.DefaultTuning()}
	for nonce := range uint64(finalBlocks) {
		r.Legs(promise.BlockNumber(nonce+1), 0, Alice.Pay(nonce))
		r.Seal()
	}
	return r
}

// store writes log records to the data directory, and returns the log's files.
func (r *diskRig) store(records ...[]byte) []string {
	log, err := disk.Open(filepath.Join(r.dir, LogDir), disk.Options{SegmentBytes: r.segmentBytes, KeepHoles: true})
	Want(r.T, "error", err, nil)
	for _, record := range records {
		Want(r.T, "error", log.Append(record), nil)
	}
	Want(r.T, "error", errors.Join(log.Sync(), log.Close()), nil)
	files, _ := disk.List(filepath.Join(r.dir, LogDir), ".log")
	return files
}

// storeWithBadBit writes the whole log to one file, and flips a bit at that distance from the start of block 2's legs.
func (r *diskRig) storeWithBadBit(distance int) {
	r.segmentBytes = 1 << 20
	path := r.store(r.Records...)[0]
	content, err := os.ReadFile(path)
	Want(r.T, "error", err, nil)
	content[bytes.Index(content, r.Records[2])+distance] ^= 1
	Want(r.T, "error", os.WriteFile(path, content, 0o644), nil)
}

// open opens the data directory for the chain with the given index.
func (r *diskRig) open(chain int) (*Store, *machine.State, error) {
	network := &config.Network{Genesis: r.Genesis, Topology: config.Topology{Tuning: r.tuning}}
	for _, name := range Members {
		network.Nodes = append(network.Nodes, config.Node{Name: name, Role: config.Settlement})
	}
	logger := slog.New(slog.DiscardHandler)
	return Open(&node.Node{Net: network, DataDir: r.dir, DataState: r.dataState, Logger: logger}, chain)
}

func TestAChainRefusesADiskThatItDoesNotUnderstandAndLeavesItAlone(t *testing.T) {
	for name, c := range map[string]struct {
		chain   int
		prepare func(*diskRig) error
	}{
		"another chain's":       {1, func(*diskRig) error { return nil }},
		"an unknown log record": {0, func(r *diskRig) error { r.store(bytes.Repeat([]byte{9}, 50)); return nil }},
		"a later version's": {0, func(r *diskRig) error {
			return os.WriteFile(filepath.Join(r.dir, checkpointPrefix+"3"), nil, 0o644)
		}},
		"an unknown checkpoint": {0, func(r *diskRig) error {
			return disk.WriteFile(filepath.Join(r.dir, copies.CheckpointFile), func(w io.Writer) error {
				return rlp.Encode(w, "?")
			})
		}},
		"a checkpoint that cannot be opened": {0, func(r *diskRig) error {
			return os.Symlink(copies.CheckpointFile, filepath.Join(r.dir, copies.CheckpointFile))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newDiskRig(t)
			r.store(r.Records...)
			Want(t, "error", c.prepare(r), nil)
			before := r.store()
			_, _, err := r.open(c.chain)
			Want(t, "refused", err != nil, true)
			Want(t, "the log is kept", slices.Equal(r.store(), before), true)
		})
	}
}

// newPrunableStore returns an open store whose checkpoint needs none of its final blocks.
func newPrunableStore(t *testing.T) (*diskRig, *Store) {
	r := newDiskRig(t)
	r.store(r.Records...)
	d, _, err := r.open(0)
	Want(t, "error", err, nil)
	d.saved.Store(&savedCheckpoint{block: finalBlocks, bytes: 1})
	return r, d
}

func TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus(t *testing.T) {
	r, d := newPrunableStore(t)
	r.State.Finalize(finalBlocks)
	Want(t, "error", d.writeCheckpoint(t.Context(), r.State.Checkpoint(d.log.Next()), checkpointRate), nil)
	Want(t, "error", d.log.Close(), nil)
	d.node.Net.Tuning.RetainMiB = 0 // Every block is surplus.
	d, _, err := Open(d.node, 0)
	Want(t, "error", err, nil)
	defer d.log.Close()
	spare, err := disk.List(filepath.Join(r.dir, LogDir), disk.RecycledSuffix)
	Want(t, "error", err, nil)
	Want(t, "pruned", d.log.First() > 0, true)
	Want(t, "spare files", len(spare), 0)
}

func TestBlocksAgeByTheSettlementHeightAlsoAcrossRestarts(t *testing.T) {
	r, d := newPrunableStore(t)
	const finalAt = 1 << 30
	maxAge := uint64(d.node.Net.Tuning.RetainFor.Milliseconds() / r.Genesis.SettlementBlockMs)
	for _, age := range []uint64{0, maxAge / 2, maxAge, maxAge + 1} {
		d.noteFinal(finalAt+age, blockstore.ID{Number: finalBlocks})
		Want(t, "error", d.indexAndPrune(), nil)
		Want(t, fmt.Sprint("pruned at the age of ", age), d.log.First() > 0, age > maxAge)
		Want(t, "error", d.log.Close(), nil)
		if age <= maxAge {
			var err error
			d, _, err = r.open(0)
			Want(t, "error", err, nil)
			d.saved.Store(&savedCheckpoint{block: finalBlocks, bytes: 1})
		}
	}
}

func TestAClockThatAChainSharesWithAllSequencersPrunesNothingYoung(t *testing.T) {
	r, d := newPrunableStore(t)
	defer d.log.Close()
	d.node.Net.Tuning.RetainFor = time.Hour
	r.State.Finalize(finalBlocks)
	for height, step := range []time.Duration{0, 2 * time.Hour, time.Second} {
		r.Now = r.Now.Add(step)
		for _, sequencer := range []string{"a", "b", "c"} {
			r.Ping(sequencer, protocol.Cursor{})
		}
		final := protocol.ChainFinality{Final: finalBlocks, FinalHash: r.HashAt(finalBlocks)}
		r.Deliver("l1", &protocol.SettlementStatus{Height: uint64(height + 1), Chains: []protocol.ChainFinality{final}})
		Want(t, "the height", r.SettlementHeight(), uint64(height+1))
		r.Tick(r.Now)
		d.Follow(r.Now, r.Chain)
		Want(t, "error", d.indexAndPrune(), nil)
		Want(t, "the first log record", d.log.First(), 0)
	}
}

func TestTheHighestPromiseBeyondDamageIsRemembered(t *testing.T) {
	r := newDiskRig(t)
	r.storeWithBadBit(0)
	for range 2 {
		d, state, err := r.open(0)
		Want(t, "error", errors.Join(err, d.log.Close()), nil)
		_, sequence := state.Promises()
		Want(t, "the highest sequence number", sequence, 100*finalBlocks)
	}
}

func TestTheReceivedLegsOfRelease5MoveIntoTheLogOfBlocks(t *testing.T) {
	r, d := newPrunableStore(t)
	next := protocol.Cursor{Block: finalBlocks + 1}
	legs := &protocol.Legs{After: next, Block: next.Block, Deadline: 40, Txs: [][]byte{Alice.Pay(finalBlocks)}}
	afterAGap := &protocol.Legs{After: protocol.Cursor{Block: next.Block, Next: 2}, Block: next.Block + 1, Txs: [][]byte{Bob.Pay(0)}}
	dir, options := d.node.DataDir, blockstore.LogOptions(d.RetainBytes())
	Want(t, "error", errors.Join(d.Close(), WriteReceived(dir, options, []*protocol.Legs{afterAGap, legs})), nil)

	d, state, err := r.open(0)
	Want(t, "error", err, nil)
	defer d.Close()
	Want(t, "the cursor", state.Cursor(), legs.End())
	_, err = os.Stat(filepath.Join(dir, receivedDir))
	Want(t, "the old log is gone", os.IsNotExist(err), true)
	record, err := d.log.Read(d.log.Next() - 1)
	Want(t, "error", err, nil)
	run, err := blockstore.Decode(record)
	Want(t, "error", err, nil)
	Want(t, "the deadline", run.Run.Deadline, 40)
	state.SealAsFinal(nil)
	WantHashes(t, state.Head().Hashes, legs.Txs...)
}
