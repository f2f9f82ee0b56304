package chain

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
	*rig // the chain as settlement knows it
	dir  string
	// segmentBytes is the size of the files that store writes. At first each has one log record.
	segmentBytes int64
	tuning       config.Tuning
	dataState    manifest.State
}

func newDiskRig(t *testing.T) *diskRig {
	r := &diskRig{rig: newReadyRig(t), dir: t.TempDir(), segmentBytes: 1, tuning: config.DefaultTuning()}
	for nonce := range uint64(finalBlocks) {
		r.legs(promise.BlockNumber(nonce+1), 0, alice.pay(nonce))
		r.seal()
	}
	return r
}

// store writes log records to the data directory, and returns the log's files.
func (r *diskRig) store(records ...[]byte) []string {
	log, err := disk.Open(filepath.Join(r.dir, logDir), disk.Options{SegmentBytes: r.segmentBytes, KeepHoles: true})
	want(r.t, "error", err, nil)
	for _, record := range records {
		want(r.t, "error", log.Append(record), nil)
	}
	want(r.t, "error", errors.Join(log.Sync(), log.Close()), nil)
	files, _ := disk.List(filepath.Join(r.dir, logDir), ".log")
	return files
}

// storeWithBadBit writes the whole log to one file, and flips a bit at that distance from the start of block 2's legs.
func (r *diskRig) storeWithBadBit(distance int) {
	r.segmentBytes = 1 << 20
	path := r.store(r.records...)[0]
	content, err := os.ReadFile(path)
	want(r.t, "error", err, nil)
	content[bytes.Index(content, r.records[2])+distance] ^= 1
	want(r.t, "error", os.WriteFile(path, content, 0o644), nil)
}

var members = []string{"l1", "l2", "l3"}

// open opens the data directory for the chain with the given index.
func (r *diskRig) open(chain int) (*diskStore, *State, error) {
	network := &config.Network{Genesis: r.genesis, Topology: config.Topology{Tuning: r.tuning}}
	for _, name := range members {
		network.Nodes = append(network.Nodes, config.Node{Name: name, Role: config.Settlement})
	}
	logger := slog.New(slog.DiscardHandler)
	return openStore(&node.Node{Net: network, DataDir: r.dir, DataState: r.dataState, Logger: logger}, chain)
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
			r.store(r.records...)
			want(t, "error", c.prepare(r), nil)
			before := r.store()
			_, _, err := r.open(c.chain)
			want(t, "refused", err != nil, true)
			want(t, "the log is kept", slices.Equal(r.store(), before), true)
		})
	}
}

// newPrunableStore returns an open store whose checkpoint needs none of its final blocks.
func newPrunableStore(t *testing.T) (*diskRig, *diskStore) {
	r := newDiskRig(t)
	r.store(r.records...)
	d, _, err := r.open(0)
	want(t, "error", err, nil)
	d.saved.Store(&savedCheckpoint{finalBlocks, 1})
	return r, d
}

func TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus(t *testing.T) {
	r, d := newPrunableStore(t)
	r.state.finalize(finalBlocks)
	want(t, "error", d.writeCheckpoint(t.Context(), r.state.Checkpoint(d.log.Next()), checkpointRate), nil)
	want(t, "error", d.log.Close(), nil)
	d.node.Net.Tuning.RetainMiB = 0 // Every block is surplus.
	d, _, err := openStore(d.node, 0)
	want(t, "error", err, nil)
	defer d.log.Close()
	spare, err := disk.List(filepath.Join(r.dir, logDir), disk.RecycledSuffix)
	want(t, "error", err, nil)
	want(t, "pruned", d.log.First() > 0, true)
	want(t, "spare files", len(spare), 0)
}

func TestBlocksAgeByTheSettlementHeightAlsoAcrossRestarts(t *testing.T) {
	r, d := newPrunableStore(t)
	const finalAt = 1 << 30
	maxAge := uint64(d.node.Net.Tuning.RetainFor.Milliseconds() / r.genesis.SettlementBlockMs)
	for _, age := range []uint64{0, maxAge / 2, maxAge, maxAge + 1} {
		d.noteFinal(finalAt+age, blockstore.ID{Number: finalBlocks})
		want(t, "error", d.indexAndPrune(), nil)
		want(t, fmt.Sprint("pruned at the age of ", age), d.log.First() > 0, age > maxAge)
		want(t, "error", d.log.Close(), nil)
		if age <= maxAge {
			var err error
			d, _, err = r.open(0)
			want(t, "error", err, nil)
			d.saved.Store(&savedCheckpoint{finalBlocks, 1})
		}
	}
}

func TestAClockThatAChainSharesWithAllSequencersPrunesNothingYoung(t *testing.T) {
	r, d := newPrunableStore(t)
	defer d.log.Close()
	d.node.Net.Tuning.RetainFor = time.Hour
	r.state.finalize(finalBlocks)
	p := &process{Chain: r.Chain, disk: d}
	for _, step := range []time.Duration{0, 2 * time.Hour, time.Second} {
		r.now = r.now.Add(step)
		for _, sequencer := range []string{"a", "b", "c"} {
			r.ping(sequencer, protocol.Cursor{})
		}
		r.finality.height++
		p.Tick(r.now)
		want(t, "error", d.indexAndPrune(), nil)
		want(t, "the first log record", d.log.First(), 0)
	}
}

func TestTheHighestPromiseBeyondDamageIsRemembered(t *testing.T) {
	r := newDiskRig(t)
	r.storeWithBadBit(0)
	for range 2 {
		d, state, err := r.open(0)
		want(t, "error", errors.Join(err, d.log.Close()), nil)
		want(t, "the highest sequence number", state.sequence, 100*finalBlocks)
	}
}

func TestAcknowledgedLegsOutlastTheLossOfTheLogsUnsyncedEnd(t *testing.T) {
	r, d := newPrunableStore(t)
	next := protocol.Cursor{Block: finalBlocks + 1}
	legs := &protocol.Legs{After: next, Block: next.Block, Deadline: 40, Txs: [][]byte{alice.pay(finalBlocks)}}
	afterAGap := &protocol.Legs{After: protocol.Cursor{Block: next.Block, Next: 2}, Block: next.Block + 1, Txs: [][]byte{bob.pay(0)}}
	want(t, "saved", d.saveLegs([]*protocol.Legs{legs, afterAGap}), true)
	want(t, "error", errors.Join(d.received.prune(finalBlocks), d.close()), nil)

	d, state, err := r.open(0)
	want(t, "error", err, nil)
	defer d.close()
	want(t, "the cursor", state.Cursor(), legs.End())
	want(t, "the deadline", state.unsealed[0].deadline, 40)
	wantHashes(t, state.unsealed[0].Hashes, legs.Txs...)
}
