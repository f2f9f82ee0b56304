package chain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// fetchedDir holds the fetched blocks until they are in the log. They arrive newest first.
const fetchedDir = "fetched"

// maxFetchedInMemory is the most blocks that are fetched into memory. A node has about as many that are not final there anyway.
const maxFetchedInMemory = 4

// fetchedOptions returns the options of the store for an order's blocks. The twin goes on meanwhile, and the node catches up only
// if it has the last of them before the next is final. So that store never yields to other writers, and a short one needs no disk.
func fetchedOptions(order machine.FetchOrder, retainBytes int64) disk.Options {
	options := blockstore.LogOptions(retainBytes)
	options.FS = disk.OS
	if order.Goal.Number <= order.After+maxFetchedInMemory {
		options.FS = memfs.New()
	}
	options.FS = disk.Hurried(options.FS)
	return options
}

// watchForTwin lets the node work with a standby whenever network.toml lists one, until stop is called.
func (p *process) watchForTwin() (stop func()) {
	n := p.node
	p.FindTwin(&n.Net.Topology, n.Name)
	n.FollowTopology(func(topology *config.Topology) { p.FindTwin(topology, n.Name) })
	ctx, cancel := context.WithCancel(context.Background())
	p.fetchOrders = make(chan machine.FetchOrder)
	var worker sync.WaitGroup
	worker.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case order := <-p.fetchOrders:
				if err := p.followTwin(ctx, order); err != nil {
					n.Fail(err)
					return
				}
			}
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// fetchIfTrailing passes an order to followTwin, unless that is at work.
func (p *process) fetchIfTrailing(now time.Time) {
	order, isNeeded := p.BlocksToFetch(now)
	if !isNeeded {
		return
	}
	select {
	case p.fetchOrders <- order:
	default:
	}
}

// followTwin fetches the blocks of an order, and adds them to the state. It returns only a failure of the disk.
func (p *process) followTwin(ctx context.Context, order machine.FetchOrder) error {
	n := p.node
	dir := filepath.Join(n.DataDir, fetchedDir)
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	blocks := blockstore.New(n.Net.Current(), dir, fetchedOptions(order, p.disk.RetainBytes()))
	err := p.adoptAll(ctx, order, blocks)
	switch {
	case copies.IsDiskError(err):
		return errors.Join(err, blocks.Close())
	case errors.Is(err, store.ErrNoCopy) || errors.Is(err, machine.ErrOtherBlocks):
		n.Logger.Warn("cannot continue with the twin's blocks, and will rebuild", "error", err)
		_ = n.Call(ctx, func() { p.Discard(time.Now(), order.State) }) // It fails only if the node stops.
	case err != nil:
		time.Sleep(store.RebuildBackoff)
	}
	return errors.Join(blocks.Close(), os.RemoveAll(dir))
}

func (p *process) adoptAll(ctx context.Context, order machine.FetchOrder, blocks *blockstore.Store) error {
	hole, err := p.disk.NewRepairer(blocks, order.Keepers).Fill(ctx, order.After+1, order.Goal)
	if hole != nil && len(order.Keepers)-len(hole.Failures) >= copies.Quorum(len(order.Keepers)) {
		return fmt.Errorf("fetch block %d: %w", hole.Number, store.ErrNoCopy)
	} else if hole != nil {
		return errors.Join(hole.Failures...)
	}
	for number := order.After + 1; number <= order.Goal.Number && err == nil; number++ {
		err = p.adoptBlock(ctx, order.State, blocks, blocks.Current(number))
	}
	return err
}

// adoptBlock reads a fetched block, and has the event loop add it to the state.
func (p *process) adoptBlock(ctx context.Context, s *machine.State, blocks *blockstore.Store, b *blockstore.Block) error {
	records := make([]blockstore.Record, len(b.Parts))
	var encoded []byte // in the end, the seal
	for i, part := range b.Parts {
		var err error
		if encoded, err = blocks.Read(part, nil); err == nil {
			records[i], err = blockstore.Decode(encoded)
		}
		if err != nil {
			return err
		}
	}
	result := make(chan error, 1)
	err := p.node.Call(ctx, func() {
		if p.State() != s {
			result <- errors.New("the state is no longer in use")
			return
		}
		err := s.Adopt(records, encoded, p.disk, p.disk.NextRecord)
		if err != nil {
			p.Discard(time.Now(), s)
		}
		result <- err
	})
	if err != nil {
		return err
	}
	return <-result
}
