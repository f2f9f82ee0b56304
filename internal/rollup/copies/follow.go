package copies

import (
	"bufio"
	"context"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// A follower appends a chain's feed to the main log of its copy, and reports the blocks that are durable.
type follower struct {
	*Keeper
	log        *disk.Log
	appended   protocol.Copied // the last series of consecutive blocks in the log
	durable    protocol.Copied // what appended was at the last fsync
	reported   protocol.Copied // the last report on this feed
	hasSkipped bool            // whether records of this feed were dropped because the copy was full
	// withheld is nil, or a block of this feed that was dropped with all later records, because the cashbook lacked its payouts.
	withheld *protocol.Header
	buffer   []byte

	endedAt time.Time     // when the last feed ended
	backoff time.Duration // how long after that the next is asked for, unless the chain is heard
}

// followIfDue is follow, unless the chain seems to be away. Each try may cost both nodes a handshake, and a chain that is back
// asks every member for its status at once.
func (f *follower) followIfDue(ctx context.Context) error {
	if !f.isHeard.Swap(false) && time.Since(f.endedAt) < f.backoff {
		return nil
	}
	f.backoff = min(max(2*f.backoff, redialDelay), maxRedialDelay)
	defer func() { f.endedAt = time.Now() }()
	return f.follow(ctx)
}

// follow reads the feed until it breaks off.
func (f *follower) follow(ctx context.Context) error {
	f.reported, f.hasSkipped, f.withheld = protocol.Copied{}, false, nil
	defer f.isFed.Store(false)
	argument := protobuf.Encode(&f.appended)
	node, ctx, release := f.feeders.use(ctx)
	defer release()
	ctx, endFeed := f.outages.watch(ctx, node, func(ctx context.Context) bool {
		return f.Fetch(ctx, node, "nothing", nil, func(*bufio.Reader) error { return nil }) == nil
	})
	defer endFeed()
	defer func() { f.feeders.noteFailure(time.Now(), node, f.Chain) }()
	return onlyDiskError(f.Fetch(ctx, node, protocol.NewBlocks, argument, func(in *bufio.Reader) (err error) {
		for err == nil {
			if f.buffer, err = readItem(in, f.buffer); err != nil {
				break
			}
			f.outages.noteItem(time.Now())
			f.backoff = 0
			if len(f.buffer) == 0 {
				err = f.endBatch(in)
			} else {
				err = f.append(f.buffer)
			}
		}
		return err
	}))
}

func (f *follower) append(encoded []byte) error {
	if f.hasSkipped || f.isFull.Load() {
		f.hasSkipped = true
		return nil // The feed goes on, since its manifests tell of the checkpoint that makes room.
	}
	record, err := blockstore.DecodeWithoutRun(encoded)
	if err != nil {
		return err
	}
	if f.withholds(&record) {
		return nil
	}
	if err := f.log.Append(encoded); err != nil || record.Kind != blockstore.SealRecord {
		return OwnDisk(err)
	}
	b := f.store.Find(blockstore.ID{Number: record.Header.Number, Hash: record.Header.Hash(f.Genesis)})
	if b == nil && record.Header.Number < f.store.Floor() {
		return nil
	}
	if b == nil {
		return errors.Join(errors.New("a block lacks some of its records"), OwnDisk(f.store.Err()))
	}
	if b.Parent() != (blockstore.ID{Number: f.appended.Last, Hash: f.appended.Hash}) {
		f.appended.First = b.Header.Number
	}
	f.appended.Last, f.appended.Hash = b.Header.Number, b.Hash
	f.feeders.noteCopied(b.ID())
	return nil
}

// withholds reports whether a record must be dropped for now. A feed that goes back, after a rebuild, has another block.
func (f *follower) withholds(record *blockstore.Record) bool {
	if f.withheld != nil && record.Start.Block > f.withheld.Number {
		return true
	}
	f.withheld = nil
	if record.Kind == blockstore.SealRecord && f.checkBlock(&record.Header) != nil {
		f.withheld = &record.Header
	}
	return f.withheld != nil
}

// endBatch reads the Manifest, and reports the copied blocks. It does so even if none is new, as a report may be lost.
func (f *follower) endBatch(in *bufio.Reader) error {
	manifest := new(Manifest)
	if err := protobuf.Read(in, manifest); err != nil {
		return err
	}
	f.manifest.Store(manifest)
	if f.durable != f.appended {
		if err := f.log.Sync(); err != nil {
			return OwnDisk(err)
		}
		f.durable = f.appended
	}
	f.isFed.Store(*manifest != Manifest{})
	report := f.durable
	report.IsWhole = f.holding.reaches(0)
	report.LacksSpace = disk.IsNearlyFull(f.Dir)
	if report != f.reported || report.Last > manifest.Final.Number {
		f.reported = report
		for _, node := range f.feeders.running(time.Now()) {
			f.Net.Send(node, &report)
		}
	}
	if f.hasSkipped && !f.isFull.Load() {
		return errors.New("the copy has room again for what it has skipped")
	}
	if f.withheld != nil && f.checkBlock(f.withheld) == nil {
		return errors.New("the cashbook has caught up with a block that was dropped")
	}
	return nil
}

// onlyDiskError drops the error of a peer or of the network, after which the work is simply tried again.
func onlyDiskError(err error) error {
	if IsDiskError(err) {
		return err
	}
	return nil
}
