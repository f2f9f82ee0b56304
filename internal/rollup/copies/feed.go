package copies

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// feedInterval is how often the legs of the open block are sent. They reach the keepers' disks little by little, so
	// a seal leaves only its own record to copy.
	feedInterval = 100 * time.Millisecond
	// quietFeedInterval replaces it after a batch of under smallBatchBytes, so that a chain with few legs costs little.
	quietFeedInterval = 500 * time.Millisecond
	smallBatchBytes   = 128 << 10
	// maxBatchBytes ends a batch at the next seal, so that a keeper which is catching up reports its progress.
	maxBatchBytes = 4 << 20
	// maxLagBlocks is how many final blocks a keeper may have yet to get. Beyond that the feed skips to the blocks that
	// wait for a quorum, and leaves the others to the keeper's repair.
	maxLagBlocks = 4
)

// A Manifest says what a copy should hold. It ends each batch of the feed, after an empty item.
type Manifest struct {
	Final      blockstore.ID       `pb:"1"`   // the last final block
	Oldest     promise.BlockNumber `pb:"2"`   // the first block that the chain has
	Floor      promise.BlockNumber `pb:"3"`   // the chain has pruned the blocks before it, as opposed to lost them
	Checkpoint promise.BlockNumber `pb:"4"`   // the block of the chain's checkpoint, or 0
	State      promise.BlockNumber `pb:"650"` // the block of its StateFile, or 0
	// Serial counts the checkpoints that the chain's node has written since its start. With 0, every keeper takes the checkpoint.
	Serial uint64 `pb:"6"`
}

// Progress is what a Feed must know of its chain.
type Progress struct {
	// Generation is 0 while the chain's blocks are not known to agree with settlement. It differs after each rebuild.
	Generation uint64
	Final      blockstore.ID
	Sealed     promise.BlockNumber
	Checkpoint promise.BlockNumber // as in Manifest
	Serial     uint64              // as in Manifest
	State      promise.BlockNumber // as in Manifest
	FirstKept  promise.BlockNumber // as in blockstore.FirstKept
}

// A Feed sends a chain's new log records to its keepers, block after block.
type Feed struct {
	store *blockstore.Store

	mu       sync.Mutex
	progress Progress
	changed  chan struct{} // closed and replaced when progress changes
}

// NewFeed returns the Feed of the chain whose blocks are in store.
func NewFeed(store *blockstore.Store) *Feed { return &Feed{store: store, changed: make(chan struct{})} }

// Publish tells the Feed of the chain's progress. It does not block.
func (f *Feed) Publish(p Progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p != f.progress {
		close(f.changed)
		f.progress, f.changed = p, make(chan struct{})
	}
}

func (f *Feed) published() (Progress, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.progress, f.changed
}

// Serve serves the transfer protocol.NewBlocks, until ctx ends or w fails. It returns a DiskError if a block that is
// not final cannot be read, since that block may have no copy.
func (f *Feed) Serve(ctx context.Context, argument []byte, w io.Writer) error {
	s := &subscriber{feed: f, out: w}
	if err := protobuf.Decode(argument, &s.copied); err != nil {
		return err
	}
	for ctx.Err() == nil {
		p, changed := f.published()
		hasMore, err := s.sendBatch(p)
		if err != nil {
			return err
		}
		if !hasMore {
			select {
			case <-changed:
			case <-time.After(s.interval()):
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// A subscriber is one keeper's place in the feed.
type subscriber struct {
	feed       *Feed
	out        io.Writer
	copied     protocol.Copied     // what the keeper had when it asked
	generation uint64              // the Progress.Generation to which the fields below belong
	block      promise.BlockNumber // the block that is being sent
	sent       int                 // how many of its parts have been sent
	batchBytes int                 // the size of the records in the last batch
	buffer     []byte
}

func (s *subscriber) interval() time.Duration {
	if s.batchBytes < smallBatchBytes {
		return quietFeedInterval
	}
	return feedInterval
}

// sendBatch sends some log records and a Manifest. It reports whether more records are waiting.
func (s *subscriber) sendBatch(p Progress) (hasMore bool, err error) {
	var manifest Manifest
	if store := s.feed.store; p.Generation > 0 {
		manifest = Manifest{p.Final, store.Oldest(), max(store.Floor(), min(p.FirstKept, store.Oldest())), p.Checkpoint, p.State, p.Serial}
		s.seek(p)
		if hasMore, err = s.sendRecords(p); err != nil {
			return false, err
		}
	}
	if err := errors.Join(writeItem(s.out, nil), protobuf.Write(s.out, &manifest)); err != nil {
		return false, err
	}
	if buffered, ok := s.out.(interface{ Flush() error }); ok {
		err = buffered.Flush()
	}
	return hasMore, err
}

// seek chooses the block to send, at the start, after a rebuild, and for a keeper that lags.
func (s *subscriber) seek(p Progress) {
	if s.generation != p.Generation {
		s.generation, s.block, s.sent = p.Generation, p.Final.Number+1, 0
		last := s.feed.store.Current(s.copied.Last)
		if last != nil && last.Hash == s.copied.Hash && s.copied.First <= s.block {
			s.block = s.copied.Last + 1
		}
		s.copied = protocol.Copied{}
	}
	if s.block+maxLagBlocks <= p.Final.Number {
		s.block, s.sent = p.Final.Number+1, 0
	}
}

// sendRecords sends the records that are waiting, or about maxBatchBytes of them.
func (s *subscriber) sendRecords(p Progress) (hasMore bool, err error) {
	for s.batchBytes = 0; s.batchBytes < maxBatchBytes; s.block, s.sent = s.block+1, 0 {
		parts := s.feed.store.Parts(s.block)
		if now, _ := s.feed.published(); now.Generation != p.Generation {
			return false, nil
		}
		isSealed := len(parts) > 0 && parts[len(parts)-1].Kind == blockstore.SealRecord
		if len(parts) < s.sent || (!isSealed && s.block <= p.Sealed) {
			return true, s.skipUnreadable(p, blockstore.ErrDamaged)
		}
		for _, part := range parts[s.sent:] {
			if s.buffer, err = s.feed.store.Read(part, s.buffer); err != nil {
				return true, s.skipUnreadable(p, err)
			}
			if err := writeItem(s.out, s.buffer); err != nil {
				return false, err
			}
			s.sent++
			s.batchBytes += len(s.buffer)
		}
		if !isSealed {
			return false, nil
		}
	}
	return true, nil
}

// skipUnreadable passes over the block that is being sent, if it is final.
func (s *subscriber) skipUnreadable(p Progress, cause error) error {
	now, _ := s.feed.published()
	if now.Generation == p.Generation && s.block > now.Final.Number {
		return OwnDisk(fmt.Errorf("block %d cannot be copied: %w; check the disk, and restart this node", s.block, cause))
	}
	s.generation = 0 // The next seek starts after the final block.
	return nil
}
