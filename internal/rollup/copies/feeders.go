package copies

import (
	"bufio"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// leadLimit is how long the other node of a chain may have a block that the feeder has not reported. Nodes report
	// every 100 ms.
	leadLimit = 150 * time.Millisecond
	// basePatience is about how long the copy may lack a block that both nodes have. The feeder's link may be narrow, or
	// it may have sealed another block. But this keeper may be what is slow, and each change of the feeder starts the
	// open block again. So the patience doubles until a block arrives.
	basePatience = 2 * time.Second
	// offerLifetime is how long after its last report a node counts as running.
	offerLifetime = 2 * time.Second
)

// feeders chooses the node of a chain from which a keeper copies. Both nodes of a chain with a standby have the same
// blocks, so the keeper stays with one until the other is ahead.
type feeders struct {
	mu             sync.Mutex
	current, other offer
	session        context.Context // ends when the current node stops being the feeder
	endSession     context.CancelFunc

	copied       []blockstore.ID // the last blocks that any feeder has sent
	awaited      blockstore.ID   // a block of the other node that the copy lacked at awaitedSince
	awaitedSince time.Time
	patience     time.Duration
}

// An offer is a node's last report of its newest block.
type offer struct {
	node   string
	sealed blockstore.ID
	at     time.Time
}

func newFeeders(chain string) *feeders {
	f := &feeders{current: offer{node: chain}}
	f.session, f.endSession = context.WithCancel(context.Background())
	return f
}

// note takes a node's offer. No block up to final is waited for.
func (f *feeders) note(o offer, final promise.BlockNumber) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if o.node == f.current.node {
		f.current = o
		return
	}
	f.other = o
	waited := o.at.Sub(f.awaitedSince)
	switch {
	case f.awaited.Number <= final || slices.Contains(f.copied, f.awaited):
		// Keepers that are split between two different blocks must not all change sides together.
		f.awaited, f.awaitedSince, f.patience = o.sealed, o.at, basePatience+rand.N(basePatience/2)
	case waited > f.patience:
		f.patience *= 2
		f.swap(o.at)
	case waited > leadLimit && (f.current.sealed.Number < f.awaited.Number || f.current.at.Before(f.awaitedSince)):
		f.swap(o.at)
	}
}

// noteCopied notes a block that has come with the feed.
func (f *feeders) noteCopied(id blockstore.ID) {
	const remembered = 256
	f.mu.Lock()
	defer f.mu.Unlock()
	f.copied = append(f.copied[max(0, len(f.copied)-remembered):], id)
}

// noteFailure is called when the feed of a node has broken off. The chain's own node may not report at all.
func (f *feeders) noteFailure(now time.Time, node, chain string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if node != f.current.node {
		return
	}
	if node != chain {
		f.other.node = chain
	}
	if node != chain || now.Sub(f.other.at) < offerLifetime {
		f.swap(now)
	}
}

func (f *feeders) swap(now time.Time) {
	f.endSession()
	f.session, f.endSession = context.WithCancel(context.Background())
	f.current, f.other = f.other, f.current
	f.awaited, f.awaitedSince = f.other.sealed, now
}

// use returns the feeder, and a context that also ends when another node becomes the feeder.
func (f *feeders) use(ctx context.Context) (node string, session context.Context, release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	session, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(f.session, cancel)
	return f.current.node, session, func() {
		stop()
		cancel()
	}
}

// running returns the feeder, and the other node if that has reported lately.
func (f *feeders) running(now time.Time) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.other.at) < offerLifetime {
		return []string{f.current.node, f.other.node}
	}
	return []string{f.current.node}
}

// hear is the keeper's Listener. It does not wait for the disk.
func (k *Keeper) hear(now time.Time, node string, progress *protocol.NodeProgress) {
	k.isHeard.Store(true)
	k.outages.noteMessage(now, node)
	if progress == nil {
		return
	}
	sealed := blockstore.ID{Number: progress.Sealed, Hash: progress.Hash}
	k.feeders.note(offer{node, sealed, now}, k.manifest.Load().Final.Number)
}

// fetchFromFeeder is a Fetch that asks the feeder, whichever node it is given.
func (k *Keeper) fetchFromFeeder(ctx context.Context, _, name string, argument []byte, read func(*bufio.Reader) error) error {
	node, ctx, release := k.feeders.use(ctx)
	defer release()
	return k.Fetch(ctx, node, name, argument, read)
}
