package settlement

import (
	"bufio"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

const (
	// recordTransfer names the transfer through which members send each other the record stream.
	recordTransfer = "record"
	// spanTransfer names the transfer in which a member sends another the blocks of a verdictstore.Span.
	spanTransfer = "record-span"
	// fetchTimeout limits the wait for one chunk of a peer's record stream.
	fetchTimeout = 3 * time.Second
	// noProgressTimeout limits the wait of FetchDurable for a new head. It is long, because a rebuild shows no new head
	// until it has received the whole look-back.
	noProgressTimeout = time.Minute
	// fetchInterval is how often the writer checks whether it lacks blocks.
	fetchInterval = 200 * time.Millisecond
	// maxFruitless is how many fetches in a row the peers may answer while no member's record grows, before the writer
	// gives up a damaged block. That takes at least 20 s.
	maxFruitless = 100
)

// A blockWriter is the BlockWriter of a real member. It encodes, applies and stores pending blocks on its own
// goroutine. If its disk lacks blocks that the log no longer has, it fetches them from the other members.
type blockWriter struct {
	*verdictstore.Store
	node  *node.Node
	log   *raftlog.Files
	peers []string

	blocks   chan *PendingBlock // the queue from the event loop to run
	early    earlyBlocks
	height   atomic.Uint64 // the last block that the Machine has ended; see SkipTo
	wanted   atomic.Uint64 // the height of a peer's checkpoint that is being installed, or of a voter's record
	running  atomic.Bool   // set once run has started
	fetching atomic.Bool   // set during a fetch from a peer
	stopped  chan struct{} // closed when run has returned

	stall stall

	leadersHead atomic.Pointer[protocol.RecordHead] // nil unless a head waits for compareWithLeader
}

func newBlockWriter(n *node.Node, store *verdictstore.Store, log *raftlog.Files, peers []string) *blockWriter {
	return &blockWriter{
		Store:   store,
		node:    n,
		log:     log,
		peers:   peers,
		blocks:  make(chan *PendingBlock, verdictstore.MaxLag),
		stopped: make(chan struct{}),
	}
}

// WriteBlock queues a block. It holds up the event loop only when the queue is full, as it is while the log is
// replayed. Dropping the block would be unsafe then, because after a power loss the log may be the only place that has
// it. During a fetch, a block that does not fit in the queue joins the early blocks.
func (w *blockWriter) WriteBlock(block *PendingBlock) {
	// The height rises whether the block is queued or not, so that run fetches a block that is forgotten. It rises last,
	// or else run could fetch a block that is about to be queued.
	defer w.SkipTo(block.Number)
	if block.Number <= w.Head().Height {
		return
	}
	if w.fetching.Load() && len(w.blocks) == cap(w.blocks) {
		w.early.keep(block)
		return
	}
	select {
	case w.blocks <- block:
	case <-w.stopped:
	}
}

// SkipTo implements BlockWriter. It notes that the blocks up to height exist. run fetches those of them that are
// neither stored nor queued.
func (w *blockWriter) SkipTo(height uint64) { w.height.Store(height) }

// SettlementStatus implements BlockWriter.
func (w *blockWriter) SettlementStatus() *protocol.SettlementStatus { return w.Head().SettlementStatus }

// WaitDurable implements BlockWriter. It fails if run returns first.
func (w *blockWriter) WaitDurable(height uint64) error {
	for head := w.Head(); head.Height < height; head = w.Head() {
		select {
		case <-head.Superseded:
		case <-w.stopped:
			return node.ErrStopped
		}
	}
	return w.Sync()
}

// FetchDurable implements BlockWriter. Until run has started, the member is still starting, and the checkpoint comes
// from its own disk. FetchDurable then has nothing to do, because a checkpoint is kept only once its blocks are durable
// (see WaitDurable). If the disk has lost blocks since, run fetches them.
func (w *blockWriter) FetchDurable(height uint64) error {
	if !w.running.Load() {
		return nil
	}
	w.wanted.Store(height)
	for head := w.Head(); head.Height < height; head = w.Head() {
		select {
		case <-head.Superseded:
		case <-time.After(noProgressTimeout):
			return errors.New("the blocks behind the checkpoint do not arrive")
		}
	}
	return w.Sync()
}

// run writes the queued blocks, and fetches missing blocks from the peers in turn, until ctx ends, a write fails or
// the record turns out to differ from the leader's.
func (w *blockWriter) run(ctx context.Context) (err error) {
	w.running.Store(true)
	defer close(w.stopped)
	retry := time.NewTicker(fetchInterval)
	defer retry.Stop()
	for attempt := 0; err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case block := <-w.blocks:
			w.early.keep(block)
		case <-retry.C:
			if w.Head().Height < max(w.height.Load(), w.wanted.Load(), w.Reached()) && len(w.peers) > 0 {
				attempt++
				err = w.fetch(ctx, w.peers[attempt%len(w.peers)])
			}
			err = errors.Join(err, w.compareWithLeader())
		}
		if err == nil {
			err = w.addEarly()
		}
	}
	return err
}

// addEarly stores the early blocks that continue the record.
func (w *blockWriter) addEarly() error {
	for {
		block := w.early.take(w.Head().Height + 1)
		if block == nil {
			return nil
		}
		if err := w.add(block); err != nil {
			return err
		}
	}
}

// add encodes and stores the next block.
func (w *blockWriter) add(block *PendingBlock) error {
	b, err := record.BuildBlock(block.Number, block.TimeMs, w.Head().Hash, &block.Body)
	if err != nil {
		return err
	}
	// Most of the block's bytes are already on this disk, in the Raft log. Each origin names one such range of the
	// block and the entry that carried it. Locate finds the range in the log's files, so that the store can refer to
	// the bytes there, through a hard link, instead of writing them again.
	copies := make([]recordstore.Copy, len(block.origins))
	for i, o := range block.origins {
		copies[i] = o.Copy
		copies[i].Location = w.log.Locate(o.entry, o.BytesIn(b))
	}
	return w.Add(b, copies...)
}

// fetch asks a peer for blocks, unless the queue may still have them.
func (w *blockWriter) fetch(ctx context.Context, peer string) error {
	w.fetching.Store(true)
	defer w.fetching.Store(false)
	if len(w.blocks) > 0 {
		return nil
	}
	var others []verdictstore.Source
	for _, other := range w.peers {
		if other != peer {
			others = append(others, w.source(other))
		}
	}
	header, err := w.Pull(ctx, w.source(peer), fetchTimeout, others...)
	isAnswered := err == nil || errors.Is(err, verdictstore.ErrShorterRecord)
	if errors.Is(err, verdictstore.ErrShorterRecord) {
		err = w.Mend(ctx, w.spanSource(peer), fetchTimeout)
	}
	if !isAnswered || errors.Is(err, verdictstore.ErrDisk) {
		w.stall = stall{}
	} else if w.stall.isLong(peer, max(header.Height, header.Stored), w.Head().Height) {
		err = w.SkipDamage(ctx)
	}
	if errors.Is(err, verdictstore.ErrDisk) {
		return err
	}
	if err != nil && ctx.Err() == nil {
		w.node.Logger.Warn("could not fetch the record; will try again", "member", peer, "error", err)
	}
	// The log cannot supply these blocks again after a power loss, and the peer's disk may be the next to fail.
	return w.Sync()
}

// A stall is a series of fetches during which no member's record has grown.
type stall struct {
	fetches  int
	ownEnd   uint64
	peerEnds map[string]uint64
}

// isLong notes where two records end after a fetch, and reports whether another maxFruitless fetches have passed.
func (s *stall) isLong(peer string, peerEnd, ownEnd uint64) bool {
	if before, isKnown := s.peerEnds[peer]; s.peerEnds == nil || ownEnd != s.ownEnd || (isKnown && peerEnd != before) {
		*s = stall{ownEnd: ownEnd, peerEnds: map[string]uint64{}}
	}
	s.peerEnds[peer] = peerEnd
	s.fetches++
	return s.fetches%maxFruitless == 0
}

// spanSource returns the source of a peer's stored blocks.
func (w *blockWriter) spanSource(peer string) verdictstore.SpanSource {
	return func(ctx context.Context, span verdictstore.Span, read func(*bufio.Reader) error) error {
		return w.node.Transport.Fetch(ctx, peer, spanTransfer, record.Encode(&span), read)
	}
}

// source returns a peer's record stream.
func (w *blockWriter) source(peer string) verdictstore.Source {
	return func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
		return w.node.Transport.Fetch(ctx, peer, recordTransfer, record.Encode(from), read)
	}
}
