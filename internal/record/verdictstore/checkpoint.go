package verdictstore

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// checkpointEvery is the number of blocks between two checkpoints of a small state. A checkpoint is written only that many
// blocks after it was taken. So the written one still has its blocks if the store loses its end, and a replay of a pruned
// record always has some blocks to judge afresh. Before it takes the next, the Store waits for the last write.
const checkpointEvery = 15

// The state grows with every payment, and a checkpoint holds all of it. So the next is taken only once the blocks since the
// last outweigh that, without its open promises. Checkpoints then cost a bounded amount for each block, and the blocks that a
// start judges again about as much as the checkpoint that it loads. A block weighs its bytes and blockWeight.
const blockWeight = 32 << 10

// A start judges up to two intervals again, at about 50 ms a block under full load, and after a power cut service waits
// for that (G22). So while no write is under way, a busy record does not wait for the interval's end. It writes the
// checkpoint once promisesBeforeWrite have followed, and takes the next after promisesBetween. A busy record's checkpoint
// holds about two seconds of promises, so it adds a fifth to the bytes written.
const (
	blocksBeforeWrite, promisesBeforeWrite = 2, 40_000
	blocksBetween, promisesBetween         = 8, 360_000
)

// A checkpointer saves a Store's state, and prunes the blocks that the saved state does not need.
type checkpointer struct {
	files  *store.Checkpoints
	blocks *recordstore.Store
	roots  *rootFiles

	maxBytes int64
	// spare is nil unless the store may keep more than maxBytes.
	spare *spareSpace
	// maxAge is counted in blocks, which come no faster than the genesis says. Their times rest on one leader's clock.
	maxAge uint64
	// firstAt is the height of the first checkpoint. It differs from node to node, so that the nodes do not all write
	// their checkpoints at once.
	firstAt uint64

	takenAt  uint64           // the height of the checkpoint that was taken last, or 0
	recorded promise.Sequence // its State.Recorded
	unsaved  func() [][]byte  // encodes it; nil once its write has begun
	savedAt  uint64           // the height of the checkpoint that is on the disk, or is being written
	saving   chan error       // gets the result of the save that takeIfDue started; nil if there is none

	openBytes   int64        // how much of the checkpoint that was taken last is open promises
	weightSince int64        // of the blocks after it
	savedWeight atomic.Int64 // the size of the last checkpoint that takeIfDue has written, without its open promises
}

func openCheckpointFiles(dir string, options disk.Options) (*store.Checkpoints, error) {
	return store.OpenCheckpoints(filepath.Join(dir, CheckpointsDir), filepath.Join(dir, oldCheckpointFile), options)
}

func openCheckpointer(network *config.Network, name, dir string, blocks *recordstore.Store) (*checkpointer, error) {
	isArchive, err := IsKeptForGood(disk.OS, dir)
	if err != nil {
		return nil, err
	}
	files, err := openCheckpointFiles(dir, disk.Options{SegmentBytes: segmentBytes(network.Tuning)})
	c := &checkpointer{files: files, blocks: blocks, roots: &rootFiles{disk.OS, filepath.Join(dir, rootsDir), isArchive}}
	c.maxBytes, c.maxAge = retentionOf(network, isArchive)
	if self, _ := network.Node(name); self.Role == config.Oracle && !isArchive && network.Tuning.OracleDiskPercent > 0 {
		c.spare = &spareSpace{network.Tuning.OracleDiskPercent, func() (uint64, uint64, error) { return disk.Space(dir) }}
	}
	names := append(network.Names(config.Settlement), network.Names(config.Oracle)...)
	if i := slices.Index(names, name); i >= 0 {
		c.firstAt = uint64(i * checkpointEvery / len(names))
	}
	return c, err
}

func (c *checkpointer) close() error { return errors.Join(c.awaitSave(), c.files.Close()) }

// take notes a checkpoint, which is written some blocks later.
func (c *checkpointer) take(state *rules.State) {
	c.unsaved, c.takenAt, c.recorded = state.Snapshot(), state.Height, state.Recorded
	c.openBytes, c.weightSince = int64(len(state.Open)), 0
}

// follows reports whether at least that many blocks and promises have followed the checkpoint that was taken last.
func (c *checkpointer) follows(state *rules.State, blocks uint64, promises promise.Sequence) bool {
	return state.Height >= c.takenAt+blocks && state.Recorded >= c.recorded+promises
}

// takeIfDue follows block b, and takes a checkpoint when one is due. It starts to write the previous one and to prune behind it,
// then or earlier. Writing and pruning run on another goroutine, because they wait when the disk is slow, and verdicts should not.
// takeIfDue returns the error of an earlier write that has ended.
func (c *checkpointer) takeIfDue(state *rules.State, b *record.Block) error {
	c.weightSince += blockWeight + int64(len(b.Bytes))
	isIdle := c.saving == nil || len(c.saving) > 0
	isOld := c.follows(state, checkpointEvery, 0) || (isIdle && c.follows(state, blocksBetween, promisesBetween))
	isOutweighed := c.weightSince >= c.savedWeight.Load()
	isDue := state.Height >= c.firstAt && (c.takenAt == 0 || (isOld && isOutweighed))
	if !isDue && !isIdle {
		return nil
	}
	writes := isDue || (c.unsaved != nil && (isOld || c.follows(state, blocksBeforeWrite, promisesBeforeWrite)))
	if err := c.awaitSave(); err != nil || !writes {
		return err
	}
	previous, openBytes := c.unsaved, c.openBytes
	if previous != nil {
		c.unsaved, c.savedAt = nil, c.takenAt
	}
	if isDue {
		c.take(state)
	}

	savedAt, keep := c.savedAt, state.OldestNeededAt(c.savedAt)
	result := make(chan error, 1)
	c.saving = result
	go func() {
		var err error
		if previous != nil {
			parts := previous()
			c.savedWeight.Store(int64(wire.LengthOf(parts)) - openBytes)
			err = c.save(savedAt, parts...)
		}
		if err == nil {
			err = c.blocks.Prune(keep, c.allowedBytes(), c.maxAge)
		}
		result <- err
	}()
	return nil
}

// allowedBytes returns how much the blocks may take now.
func (c *checkpointer) allowedBytes() int64 {
	if c.spare == nil {
		return c.maxBytes
	}
	return max(c.maxBytes, c.spare.allows(c.blocks.Size()))
}

// awaitSave waits for what takeIfDue has started, if anything, and returns its error.
func (c *checkpointer) awaitSave() error {
	if c.saving == nil {
		return nil
	}
	err := <-c.saving
	c.saving = nil
	return err
}

// startFrom forgets the checkpoint that was taken last, in favour of one that is on the disk.
func (c *checkpointer) startFrom(savedAt uint64) { c.unsaved, c.takenAt, c.savedAt = nil, 0, savedAt }

// replace saves a peer's checkpoint in the place of the Store's own.
func (c *checkpointer) replace(height uint64, checkpoint []byte) error {
	c.startFrom(height)
	return c.save(height, checkpoint)
}

// save writes a checkpoint, and before it the roots of the blocks since the last.
func (c *checkpointer) save(height uint64, checkpoint ...[]byte) error {
	if err := c.roots.copyFrom(c.blocks, store.Span{First: c.files.At() + 1, Last: height}); err != nil {
		return err
	}
	return saveCheckpoint(c.files, c.blocks, height, checkpoint...)
}

// shrink frees the space of the blocks that RetainMiB does not allow and the saved checkpoint does not need. It is for
// a start with a lowered limit on a full disk, where takeIfDue would need space before it could free any.
func (c *checkpointer) shrink(state *rules.State) error {
	return c.blocks.Shrink(state.OldestNeededAt(c.savedAt), c.allowedBytes())
}

// saveCheckpoint writes a checkpoint, after it has made the blocks behind that checkpoint durable.
func saveCheckpoint(files *store.Checkpoints, blocks *recordstore.Store, height uint64, checkpoint ...[]byte) error {
	if err := blocks.Sync(); err != nil {
		return err
	}
	return files.Save(height, func(w io.Writer) error { return wire.WriteAll(w, checkpoint) })
}

// loadCheckpoint returns the saved state, or nil if it is missing or damaged.
func loadCheckpoint(g *genesis.Genesis, files *store.Checkpoints) (state *rules.State, err error) {
	err = files.Load(func(r *bufio.Reader) error {
		encoded, err := io.ReadAll(r)
		if err == nil {
			state, err = rules.Restore(g, encoded)
		}
		return err
	})
	if errors.Is(err, store.ErrNoCheckpoint) {
		return nil, nil
	}
	return state, err
}

// readCheckpoint is loadCheckpoint for a data directory, which it does not change.
func readCheckpoint(fsys disk.FS, g *genesis.Genesis, dir string) (state *rules.State, err error) {
	files, err := openCheckpointFiles(dir, disk.Options{FS: fsys, ReadOnly: true})
	if err == nil {
		defer files.Close()
		state, err = loadCheckpoint(g, files)
	}
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint in %s: %w", dir, err)
	}
	return state, nil
}
