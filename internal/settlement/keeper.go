package settlement

import (
	"bufio"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
)

const (
	feedTransfer   = "record"
	fetchPatience  = 3 * time.Second
	obtainPatience = time.Minute // without a new block; a rebuild takes a whole window before it shows one
	fetchRetry     = 200 * time.Millisecond
)

// A keeper seals, folds and stores cuts on its own goroutine. What its disk lacks and the log no longer gives it,
// it fetches from the other members.
type keeper struct {
	*verdictstore.Store
	node  *node.Node
	log   *raftlog.Files
	peers []string

	cuts     chan *PendingBlock
	height   atomic.Uint64 // the machine's; raised after the cut is queued
	wanted   atomic.Uint64 // the height of a peer's checkpoint
	running  atomic.Bool
	fetching atomic.Bool
	stopped  chan struct{}
}

func newKeeper(n *node.Node, follower *verdictstore.Store, log *raftlog.Files, peers []string) *keeper {
	return &keeper{Store: follower, node: n, log: log, peers: peers, cuts: make(chan *PendingBlock, verdictstore.MaxLag), stopped: make(chan struct{})}
}

// WriteBlock holds up the loop only when the queue is full, as while the log is replayed: after a power cut, the log
// may be the only place that has those blocks. During a fetch, a cut that is dropped is fetched too.
func (k *keeper) WriteBlock(cut *PendingBlock) {
	defer k.SkipTo(cut.Number)
	if cut.Number <= k.Head().Height || k.fetching.Load() && len(k.cuts) == cap(k.cuts) {
		return
	}
	select {
	case k.cuts <- cut:
	case <-k.stopped:
	}
}

func (k *keeper) SkipTo(height uint64) { k.height.Store(height) }

func (k *keeper) SettlementStatus() *protocol.SettlementStatus { return k.Head().SettlementStatus }

func (k *keeper) WaitDurable(height uint64) error {
	for head := k.Head(); head.Height < height; head = k.Head() {
		select {
		case <-head.Superseded:
		case <-k.stopped:
			return node.ErrStopped
		}
	}
	return k.Sync()
}

func (k *keeper) FetchDurable(height uint64) error {
	if !k.running.Load() {
		return nil
	}
	k.wanted.Store(height)
	for head := k.Head(); head.Height < height; head = k.Head() {
		select {
		case <-head.Superseded:
		case <-time.After(obtainPatience):
			return errors.New("the blocks behind the checkpoint do not arrive")
		}
	}
	return k.Sync()
}

func (k *keeper) run(ctx context.Context) (err error) {
	k.running.Store(true)
	defer close(k.stopped)
	retry := time.NewTicker(fetchRetry)
	defer retry.Stop()
	for turn := 0; err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case cut := <-k.cuts:
			err = k.add(cut)
		case <-retry.C:
			if k.Head().Height < max(k.height.Load(), k.wanted.Load()) && len(k.peers) > 0 {
				turn++
				err = k.fetch(ctx, k.peers[turn%len(k.peers)])
			}
		}
	}
	return err
}

func (k *keeper) add(cut *PendingBlock) error {
	head := k.Head()
	if cut.Number != head.Height+1 {
		return nil
	}
	b, err := record.Seal(cut.Number, cut.TimeMs, head.Hash, &cut.Body)
	if err != nil {
		return err
	}
	copies := make([]recordstore.Copy, len(cut.origins))
	for i, o := range cut.origins {
		copies[i] = o.Copy
		copies[i].Location = k.log.Locate(o.entry, o.BytesIn(b))
	}
	return k.Add(b, copies...)
}

// fetch asks a peer for blocks, unless the queue may still have them.
func (k *keeper) fetch(ctx context.Context, peer string) error {
	k.fetching.Store(true)
	defer k.fetching.Store(false)
	if len(k.cuts) > 0 {
		return nil
	}
	_, err := k.Pull(ctx, func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
		return k.node.Transport.Fetch(ctx, peer, feedTransfer, record.Encode(from), read)
	}, fetchPatience)
	if errors.Is(err, verdictstore.ErrDisk) {
		return err
	}
	if err != nil && ctx.Err() == nil {
		k.node.Logger.Warn("could not fetch the record; will try again", "member", peer, "error", err)
	}
	return k.Sync() // The log cannot give these blocks again after a power cut, and the peer's disk may be the next to go.
}
