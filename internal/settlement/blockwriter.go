package settlement

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

const (
	// recordTransfer names the transfer through which members send each other the record stream.
	recordTransfer = "record"
	// repairTransfer names the transfer in which a member sends another the stored blocks of a store.Span.
	repairTransfer = "record-repair"
	// fetchTimeout limits the wait for one chunk of a peer's record stream.
	fetchTimeout = 3 * time.Second
	// noProgressTimeout limits the wait of FetchDurable for a new head. It is long, because a rebuild shows no new head
	// until it has received the whole look-back.
	noProgressTimeout = time.Minute
	// fetchInterval is the pause after a fetch that has not brought all missing blocks.
	fetchInterval = 200 * time.Millisecond
)

// A blockWriter is the BlockWriter of a real member. It encodes, applies and stores pending blocks on its own
// goroutine. If its record lacks blocks that the log does not give, it fetches them from the other members.
type blockWriter struct {
	store *verdictstore.Store
	log   *slog.Logger
	// sources and peers return the ways to fetch new blocks, and to repair old ones, from each other member.
	sources func() []verdictstore.Source
	peers   func() []store.Peer
	// afterStep is called whenever the record may have a new Head.
	afterStep func() error

	blocks  chan *PendingBlock // the queue from the event loop to run
	skipped atomic.Uint64      // the last block that the queue will not bring; only the event loop raises it
	wanted  atomic.Uint64      // the height of a peer's checkpoint that is being installed, or 0
	running atomic.Bool        // set once run has started
	stopped chan struct{}      // closed when run has returned
}

func newBlockWriter(s *verdictstore.Store, log *slog.Logger) *blockWriter {
	return &blockWriter{
		store:   s,
		log:     log,
		sources: func() []verdictstore.Source { return nil },
		peers:   func() []store.Peer { return nil },
		blocks:  make(chan *PendingBlock, verdictstore.MaxLag),
		stopped: make(chan struct{}),

		afterStep: func() error { return nil },
	}
}

// otherMembers returns the other members that network.toml has now.
func otherMembers(n *node.Node) []string {
	return slices.DeleteFunc(n.Net.CurrentTopology().Names(n.Role), func(name string) bool { return name == n.Name })
}

// fetchFromPeers lets the writer fetch from the other members.
func (w *blockWriter) fetchFromPeers(n *node.Node) {
	w.sources = func() (sources []verdictstore.Source) {
		for _, peer := range otherMembers(n) {
			sources = append(sources, func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
				return n.Transport.Fetch(ctx, peer, recordTransfer, record.Encode(from), read)
			})
		}
		return sources
	}
	w.peers = func() (peers []store.Peer) {
		for _, peer := range otherMembers(n) {
			peers = append(peers, func(ctx context.Context, want store.Span, read func(*bufio.Reader) error) error {
				return n.Transport.Fetch(ctx, peer, repairTransfer, protobuf.Encode(new(protocol.WantStoredBlocks(want))), read)
			})
		}
		return peers
	}
}

// lacksBlocks reports whether the record needs blocks from other members.
func (w *blockWriter) lacksBlocks() bool {
	return w.store.Phase() != verdictstore.Whole || w.store.Head().Height < max(w.skipped.Load(), w.wanted.Load())
}

// WriteBlock queues a block. A full queue, as during a replay of the log, holds up the event loop: after a power cut the
// logs may be the only place that has the block. But while the record lacks earlier blocks, the oldest queued one makes
// room instead. A leader's record lacks none, and so supplies it.
func (w *blockWriter) WriteBlock(block *PendingBlock) {
	for block.Number > w.store.Head().Height {
		var dropped <-chan *PendingBlock
		if len(w.blocks) == cap(w.blocks) && w.lacksBlocks() {
			dropped = w.blocks
		}
		select {
		case w.blocks <- block:
			return
		case oldest := <-dropped:
			w.SkipTo(oldest.Number)
		case <-time.After(fetchInterval): // The record may have found a hole meanwhile.
		case <-w.stopped:
			return
		}
	}
}

// SkipTo implements BlockWriter.
func (w *blockWriter) SkipTo(height uint64) { w.skipped.Store(max(height, w.skipped.Load())) }

// SettlementStatus implements BlockWriter.
func (w *blockWriter) SettlementStatus() *protocol.SettlementStatus {
	return w.store.Head().SettlementStatus
}

// WaitDurable implements BlockWriter. It fails if run returns first.
func (w *blockWriter) WaitDurable(height uint64) error {
	for head := w.store.Head(); head.Height < height; head = w.store.Head() {
		select {
		case <-head.Superseded:
		case <-w.stopped:
			return node.ErrStopped
		}
	}
	return w.store.Sync()
}

// FetchDurable implements BlockWriter. Until run has started, the member is still starting, and the checkpoint comes
// from its own disk. FetchDurable then has nothing to do, because a checkpoint is kept only once its blocks are durable
// (see WaitDurable). If the disk has lost blocks since, run fetches them.
func (w *blockWriter) FetchDurable(height uint64) error {
	if !w.running.Load() {
		return nil
	}
	w.wanted.Store(height)
	defer w.wanted.Store(0)
	for head := w.store.Head(); head.Height < height; head = w.store.Head() {
		select {
		case <-head.Superseded:
		case <-w.stopped:
			return node.ErrStopped
		case <-time.After(noProgressTimeout):
			return errors.New("the blocks behind the checkpoint do not arrive")
		}
	}
	return w.store.Sync()
}

// run writes the queued blocks, and fetches missing blocks from the peers in turn, until ctx ends or the Store fails.
func (w *blockWriter) run(ctx context.Context) (err error) {
	w.running.Store(true)
	defer close(w.stopped)
	retry := time.NewTicker(fetchInterval)
	defer retry.Stop()
	var next *PendingBlock // a block from the queue that the record cannot take yet
	for attempt := 0; err == nil; {
		if err := w.afterStep(); err != nil {
			return err
		}
		queue := w.blocks
		if next != nil {
			queue = nil
		}
		select {
		case <-ctx.Done():
			return nil
		case next = <-queue:
		case <-retry.C:
			if w.lacksBlocks() {
				attempt++
				err = w.fetch(ctx, attempt)
			}
		}
		if next != nil && next.Number == w.store.Head().Height+1 && err == nil {
			err = w.add(next)
		}
		if next != nil && next.Number <= w.store.Head().Height {
			next = nil
		}
	}
	return err
}

// add encodes and stores the next block, unless the record must be repaired first.
func (w *blockWriter) add(block *PendingBlock) error {
	if w.store.Phase() != verdictstore.Whole {
		return nil
	}
	b, err := record.BuildBlock(block.Number, block.TimeMs, w.store.Head().Hash, &block.Body)
	if err == nil {
		err = w.store.Add(b)
	}
	if errors.Is(err, verdictstore.ErrRepairing) {
		return nil
	}
	return err
}

// fetch fills the record's holes, and if that is not enough, pulls from the source whose turn it is.
func (w *blockWriter) fetch(ctx context.Context, attempt int) error {
	sources := w.sources()
	if len(sources) == 0 {
		return nil
	}
	if err := w.store.Repair(ctx, w.peers()); err != nil || !w.lacksBlocks() {
		return err
	}
	source := attempt % len(sources)
	others := slices.Delete(slices.Clone(sources), source, source+1)
	if _, err := w.store.Pull(ctx, sources[source], fetchTimeout, others...); errors.Is(err, verdictstore.ErrFatal) {
		return err
	} else if err != nil && ctx.Err() == nil {
		w.log.Warn("could not fetch the record; will try another member", "error", err)
	}
	// The log cannot supply these blocks again after a power loss, and the peer's disk may be the next to fail.
	return w.store.Sync()
}
