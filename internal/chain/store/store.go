// Package store is a chain's data directory: the log of blocks, the checkpoint and the proofs. It
// prunes and repairs them, rebuilds a lost disk, and lets settlement's members copy it.
package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// A checkpoint is due when the log has grown by checkpointRatio times the size of the last checkpoint, which counts as at
// least minCheckpointBytes. Checkpoints thus add a tenth to the bytes written, and a restart replays at most about two legs
// for every three accounts that it loads.
const (
	checkpointRatio    = 10
	minCheckpointBytes = 4 << 20
	checkpointRate     = 10 << 20 // the speed at which a checkpoint is written, in bytes a second
)

// A chain's data directory holds these names.
const (
	LogDir   = "blocks"
	agesFile = "ages"
)

// pruneInterval is how often the history is indexed, pruned and repaired in the background.
const pruneInterval = 250 * time.Millisecond

// Store is the Store of a real node. The event loop only appends to the log. One goroutine fsyncs, a second indexes
// and prunes, a third runs the long jobs, which are checkpoints and rebuilds, a fourth repairs the history, a fifth
// keeps the pages of the cashbook, and a sixth saves attestations.
type Store struct {
	node    *node.Node
	chain   int
	log     *disk.Log // the main log of blocks
	Blocks  *blockstore.Store
	History *history.History
	Pages   *pagestore.Store
	feed    *copies.Feed
	fetch   copies.Fetch
	saved   atomic.Pointer[savedCheckpoint]
	final   atomic.Pointer[blockstore.ID] // the last block that is known to be final
	// isBeyondRepair is set if the last rebuild failed with errBeyondRepair.
	isBeyondRepair atomic.Bool
	// newestMark is nil until the chain has been checked against settlement.
	newestMark  atomic.Pointer[ageMark]
	ages        *blockAges // Only the goroutine that prunes uses it.
	attestation *proofFile[protocol.Attestation]
	voucher     *proofFile[protocol.Voucher]
	statuses    heldStatuses

	// state.go and archive.go have what these do for an EVM chain.
	state        *copies.StateFile
	isArchive    atomic.Bool
	firstStates  firstStates
	fetchedAt    atomic.Pointer[uint64] // the value of the Blocks' Losses at which the last repair of blocks began, or nil
	copiesStates atomic.Bool            // whether release 6 is in force
	wantedFloor  atomic.Uint64          // the first block that the tuning would keep

	waiting atomic.Pointer[func()] // the callback for the next fsync
	wake    chan struct{}          // wakes the goroutine that fsyncs
	// jobs has room for one checkpoint and one rebuild. There are never more, so a send never blocks.
	jobs chan func(context.Context) error

	// Only the event loop uses the fields below.
	failed        bool // whether an Append has failed, after which nothing may count as durable
	checkpointing bool // whether a checkpoint is being written
	compresses    bool // whether release 6 is in force, so that every node can read a compressed record
	compressor    blockstore.Compressor
	grownBytes    int64 // how much the log has grown since the last checkpoint
}

// A savedCheckpoint describes the checkpoint on disk.
type savedCheckpoint struct {
	block promise.BlockNumber // only earlier blocks may be pruned
	bytes int64               // 0 unless the file is intact and of this version, so that the keepers can use it
	// serial is that of copies.Manifest.
	serial uint64
}

// Open opens a chain's disk and returns the state that the disk holds. If a part of the disk is lost, the first
// settlement status causes a rebuild. A disk that cannot be read, or is of another version or chain, is refused.
func Open(n *node.Node, chain int) (*Store, *machine.State, error) {
	if err := checkFirstCopy(n); err != nil {
		return nil, nil, err
	}
	d := &Store{
		node:  n,
		chain: chain,
		fetch: n.Transport.Fetch,
		ages:  loadBlockAges(filepath.Join(n.DataDir, agesFile)),
		wake:  make(chan struct{}, 1),
		jobs:  make(chan func(context.Context) error, 2),
	}
	d.statuses.wake = make(chan struct{}, 1)
	d.Pages = d.newPages()
	d.state = copies.NewStateFile(disk.OS, n.DataDir)
	d.isArchive.Store(IsKeptForGood(n.DataDir))
	if err := d.state.Load(); err != nil {
		return nil, nil, err
	}
	d.attestation = loadProof[protocol.Attestation](n.DataDir, "attestation")
	d.voucher = loadProof[protocol.Voucher](n.DataDir, "voucher")
	var state *machine.State
	restore := func(log *disk.Log) (err error) {
		state, err = d.restore(log)
		return err
	}
	options := blockstore.LogOptions(d.RetainBytes())
	d.Blocks = blockstore.New(n.Net.Current(), filepath.Join(n.DataDir, copies.BlocksDir), options)
	options.Check = restore
	log, err := disk.Open(filepath.Join(n.DataDir, LogDir), options)
	if err != nil {
		return nil, nil, err
	}
	if state == nil { // The log is new.
		if err := restore(log); err != nil {
			return nil, nil, errors.Join(fmt.Errorf("open %s: %w", n.DataDir, err), log.Close())
		}
	}
	pruned, err := prunedindex.Open(disk.OS, n.DataDir, n.Net.Tuning.IndexBytes())
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	d.log, d.History, d.feed = log, history.New(d.Blocks, pruned, n.Net.Current(), chain), copies.NewFeed(d.Blocks)
	d.History.Kept.Load(n.DataDir)
	d.History.Written.Note(state.HeldAfter(state.LastFinal())...)
	sinceRebuild, needed := state.FirstRecords()
	d.Blocks.Follow(log, sinceRebuild)
	d.final.Store(new(state.FinalID()))
	for number := max(needed, log.First()); number < log.Next(); number++ {
		d.grownBytes += int64(log.Len(number))
	}
	if err = d.Blocks.Load(); err == nil {
		err = errors.Join(d.migrateIndex(), d.shrink(options.SegmentBytes))
	}
	if err == nil {
		err = d.moveReceived(state)
	}
	if err != nil {
		return nil, nil, errors.Join(err, d.Close())
	}
	if sinceRebuild > log.First() {
		d.confirmAncestors(state.FinalID())
	}
	return d, state, nil
}

// RetainBytes returns how many bytes of blocks the disk keeps.
func (d *Store) RetainBytes() int64 { return d.node.Net.Tuning.RetainMiB << 20 }

// shrink frees the space that a lowered RetainMiB makes surplus, before anything is written to a disk that may be full.
// It has to index the history, so it leaves a log of the usual size alone, and does not slow that start.
func (d *Store) shrink(segmentBytes int64) error {
	if d.Blocks.Size() <= d.RetainBytes()+segmentBytes || d.IsArchive() {
		return nil
	}
	if d.state.Block().Number > 0 { // Only a node that may prune has a copy of a later state.
		d.copiesStates.Store(true)
	} else if d.isEVM() {
		return nil
	}
	err := d.indexAndPrune()
	if errors.Is(err, syscall.ENOSPC) { // The keepers will fill the gap that this leaves in the index of pruned blocks.
		err = d.History.Prune(d.floorForEngine(d.floorAfter(0)))
	}
	if err != nil {
		return err
	}
	return d.log.FreeRecycled()
}

// restore returns the state that follows from the checkpoint and the log. It does without a checkpoint that is missing
// or damaged, since a whole log gives the same state.
func (d *Store) restore(log machine.Log) (state *machine.State, err error) {
	if err := checkVersion(d.node.DataDir); err != nil {
		return nil, err
	}
	read := func(in *bufio.Reader) (err error) {
		state, err = machine.Restore(d.node.Net.Current(), d.chain, in, log)
		return err
	}
	bytes := d.checkpointBytes()
	if err = disk.ReadFile(d.CheckpointPath(), read); state == nil && copies.IsLost(err) {
		bytes, err = 0, disk.ReadFile(filepath.Join(d.node.DataDir, Version1CheckpointFile), read)
	}
	if state == nil && copies.IsLost(err) {
		err = d.readFirstCheckpoint(read)
	}
	switch {
	case state == nil:
		return nil, err
	case err != nil && d.node.DataState == manifest.Marked:
		return nil, fmt.Errorf("%w: %w", err, errIncompleteVersion1)
	case err != nil:
		d.node.Logger.Warn("the disk is incomplete", "error", err)
	}
	d.saved.Store(&savedCheckpoint{block: state.LastFinal(), bytes: bytes})
	return state, nil
}

// CheckpointPath returns where the checkpoint's file is.
func (d *Store) CheckpointPath() string {
	return filepath.Join(d.node.DataDir, copies.CheckpointFile)
}

// checkpointBytes returns the size of the checkpoint's file, or 0.
func (d *Store) checkpointBytes() int64 {
	info, err := os.Stat(d.CheckpointPath())
	if err != nil {
		return 0
	}
	return info.Size()
}

// Start starts the store's goroutines. The returned function stops them and closes the log.
func (d *Store) Start() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	ticker := time.NewTicker(pruneInterval)
	workers.Go(func() { d.failOnError(handleEach(ctx, d.wake, func(struct{}) error { return d.fsync() })) })
	workers.Go(func() {
		d.failOnError(handleEach(ctx, d.statuses.wake, func(struct{}) error { return d.releaseStatuses() }))
	})
	workers.Go(func() { d.failOnError(d.Pages.Run(ctx)) })
	workers.Go(func() {
		tick := func(time.Time) error {
			return errors.Join(d.voucher.save(), d.indexAndPrune())
		}
		d.failOnError(handleEach(ctx, ticker.C, tick))
	})
	workers.Go(func() {
		d.failOnError(handleEach(ctx, d.jobs, func(job func(context.Context) error) error { return job(ctx) }))
	})
	workers.Go(func() {
		network := d.node.Net
		repairer := d.NewRepairer(d.Blocks, machine.KeepersOf(&network.Topology))
		repair := func(ctx context.Context) error {
			repairer.SetPeers(machine.KeepersOf(network.CurrentTopology()))
			return d.repairHistory(ctx, repairer)
		}
		d.failOnError(copies.Repeat(ctx, pruneInterval, repair))
	})
	return func() error {
		cancel()
		workers.Wait()
		return errors.Join(d.voucher.save(), d.Close())
	}
}

// Follow notes what may be pruned, and starts a checkpoint if one is due. The event loop calls it at each tick.
func (d *Store) Follow(now time.Time, c *machine.Chain) {
	d.voucher.newest.Store(c.NewestVoucher())
	d.compresses = c.Release() >= genesis.Release6
	d.copiesStates.Store(c.Release() >= genesis.Release6)
	if s := c.State(); s != nil {
		if c.Release() < genesis.Release6 {
			d.keepOldHistory()
		}
		d.noteFinal(c.SettlementHeight(), s.FinalID())
		d.checkpointIfDue(now, s)
	}
}

// Problem returns why the disk cannot be rebuilt, or takes no payouts, or nil.
func (d *Store) Problem() error {
	if d.isBeyondRepair.Load() {
		return errBeyondRepair
	}
	return d.Pages.Problem()
}

// noteFinal notes that the blocks up to final were final at a settlement height.
func (d *Store) noteFinal(height uint64, final blockstore.ID) {
	if last := d.newestMark.Load(); last == nil || last.Height != height {
		d.newestMark.Store(&ageMark{height, final.Number})
		d.final.Store(new(final))
	}
}

// Publish tells the keepers' feed of the chain's progress, and of the checkpoint.
func (d *Store) Publish(p copies.Progress) {
	if saved := d.saved.Load(); saved.bytes > 0 {
		p.Checkpoint, p.Serial = saved.block, saved.serial
	}
	p.FirstKept, p.State = d.History.Kept.Block(), d.state.Block().Number
	d.feed.Publish(p)
}

// indexAndPrune indexes the history, and prunes what is beyond RetainMiB or RetainFor. It never prunes what a
// restart needs.
func (d *Store) indexAndPrune() (err error) {
	network := d.node.Net
	defer func() { err = errors.Join(err, d.History.Kept.Update(d.Blocks)) }()
	var expired promise.BlockNumber
	if mark := d.newestMark.Load(); mark != nil {
		maxAge := uint64(network.Tuning.RetainFor.Milliseconds() / network.Genesis.SettlementBlockMs)
		expired, err = d.ages.advance(*mark, maxAge)
	}
	floor := d.floorAfter(expired)
	d.wantedFloor.Store(uint64(floor))
	keepsAll := d.keepsAllBlocks()
	if floor = d.floorForEngine(floor); keepsAll { // The blocks stay, and only their hashes move from memory to the disk.
		floor = min(expired+1, d.saved.Load().block)
	}
	final := prunedindex.Span{End: max(floor, d.saved.Load().block)}
	if err := errors.Join(err, d.History.Pruned.Cover(d.Blocks, final, floor)); err != nil {
		return err
	}
	if keepsAll {
		return d.History.IndexFrom(floor)
	}
	return d.History.Prune(floor)
}

// floorAfter returns the first block to keep, if those up to expired are too old.
func (d *Store) floorAfter(expired promise.BlockNumber) promise.BlockNumber {
	return min(max(expired+1, d.Blocks.FirstWithin(d.RetainBytes())), d.saved.Load().block)
}

// handleEach calls handle for each event, until ctx ends or handle fails.
func handleEach[T any](ctx context.Context, events <-chan T, handle func(T) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case event := <-events:
			if err := handle(event); err != nil {
				return err
			}
		}
	}
}

// fsync makes the log durable if a Sync is waiting, and then runs that Sync's callback on the event loop.
func (d *Store) fsync() error {
	done := d.waiting.Swap(nil)
	if done == nil {
		return nil
	}
	if err := d.log.Sync(); err != nil {
		return err
	}
	d.node.Post(func(time.Time) { (*done)() })
	return nil
}

// failOnError stops the node if err is not nil. It reports whether err is nil.
func (d *Store) failOnError(err error) (ok bool) {
	if err != nil {
		d.node.Fail(err)
	}
	return err == nil
}

// Fail implements Store.
func (d *Store) Fail(err error) { d.node.Fail(err) }

// Append implements Store. After one failure it writes nothing more.
func (d *Store) Append(record []byte) uint64 {
	number := d.log.Next()
	if !d.failed {
		stored := record
		if d.compresses {
			stored = d.compressor.Compress(record)
		}
		err := d.log.Append(stored)
		d.failed = !d.failOnError(err)
		d.History.Written.Note(blockstore.EndOf(record))
	}
	d.grownBytes += int64(len(record))
	return number
}

// Sync implements Store. It never calls done after an Append has failed.
func (d *Store) Sync(done func()) {
	if d.failed {
		return
	}
	d.waiting.Store(&done)
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// NoteAwaited says that a client waits for the fsync of legs that have just arrived. Any goroutine may call it.
func (d *Store) NoteAwaited() { d.log.NoteAwaited() }

// Close closes the files.
func (d *Store) Close() error { return errors.Join(d.Blocks.Close(), d.History.Pruned.Close()) }

// NextRecord returns the number that Append will give next.
func (d *Store) NextRecord() uint64 { return d.log.Next() }
