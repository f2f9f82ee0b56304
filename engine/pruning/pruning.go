// Package pruning deletes an engine's old states and blocks while it runs.
//
// A trie's node is stored under its hash, and many states share it. So a cycle (states.go) takes the head as its base, and notes
// in a filter every node of that state, and every node that is written from then on. No later state has any other. Once the base
// is engineapi.KeptStates blocks old, the cycle deletes each node that the filter lacks. blocks.go deletes the blocks.
//
// # Invariants
//
//   - engineapi.Kept is stored before anything is deleted, and the database's log keeps that order. A kill only ends the cycle.
//   - While a cycle runs, only seals write states. A node orders pruning only once no node of release 5, which used the Engine API
//     for that, can run any more.
//   - The headers that BLOCKHASH can see from a kept state stay.
package pruning

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/log"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie/trienode"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// VisibleHashes is how far back BLOCKHASH can see.
const VisibleHashes = 256

// progressKey is the key of a progress in the database.
var progressKey = []byte("KeelhaulPruning")

type progress struct {
	engineapi.Kept
	// Deleted is the first block of which anything may be left.
	Deleted uint64
	// Written counts the bytes of nodes and blocks since the last cycle began, and Live those of that cycle's base.
	Written, Live uint64
}

func (p *progress) write(w ethdb.KeyValueWriter) error {
	encoded, _ := rlp.EncodeToBytes(p) // Numbers cannot fail to encode.
	return w.Put(progressKey, encoded)
}

// WriteKept notes in a new database what it lacks from the start.
func WriteKept(w ethdb.KeyValueWriter, kept engineapi.Kept) {
	// The library's own functions take a failed write in the same way.
	if err := (&progress{Kept: kept, Deleted: kept.Blocks - min(kept.Blocks, VisibleHashes)}).write(w); err != nil {
		log.Crit("Cannot write to the database", "err", err)
	}
}

// A Pruner prunes one database. Only one seal at a time may call Protect and Advance.
type Pruner struct {
	chain   *core.BlockChain
	db      ethdb.Database
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu sync.Mutex // guards the fields below, and is held while nodes are deleted
	progress
	cycle            *cycle // or nil
	isDeletingBlocks bool
}

// Open returns the Pruner of a chain that is stored in db.
func Open(chain *core.BlockChain, db ethdb.Database) (*Pruner, error) {
	p := &Pruner{chain: chain, db: db}
	isStored, err := db.Has(progressKey)
	if isStored {
		var encoded []byte
		if encoded, err = db.Get(progressKey); err == nil {
			err = rlp.DecodeBytes(encoded, &p.progress)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read what has been pruned: %w", err)
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p, nil
}

// Close ends the work that is under way.
func (p *Pruner) Close() {
	p.cancel()
	p.workers.Wait()
}

// Kept returns what has not been pruned.
func (p *Pruner) Kept() engineapi.Kept {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.progress.Kept
}

// Protect must be given the nodes of a new state before they are written, since some may be old ones that a cycle would delete.
func (p *Pruner) Protect(nodes *trienode.MergedNodeSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, set := range nodes.Sets {
		for _, node := range set.Nodes {
			if p.Written += uint64(len(node.Blob)); p.cycle != nil {
				p.cycle.needed.add(node.Hash)
			}
		}
	}
}

// Advance follows each seal, and starts whatever is due in the background.
func (p *Pruner) Advance(head *types.Block, keep engineapi.Retention) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Written += head.Size()
	if keep == (engineapi.Retention{}) {
		return nil
	}
	sweeps := p.advanceCycle(head.Header(), keep)
	first := min(keep.FirstBlock, p.States)
	p.Blocks = max(p.Blocks, first)
	if err := p.write(p.db); err != nil {
		p.endCycle(p.cycle)
		return err
	}
	if c := p.cycle; sweeps {
		p.start("states", func() error { return p.sweep(c) }, func() { p.endCycle(c) })
	}
	if from, end := p.Deleted, p.Blocks-min(p.Blocks, VisibleHashes); from < end && !p.isDeletingBlocks {
		p.isDeletingBlocks = true
		p.start("blocks", func() error { return p.deleteBlocks(from, end) }, func() { p.isDeletingBlocks = false })
	}
	return nil
}

// start does some work in the background, and then calls end with the lock held. What has failed is tried again later.
func (p *Pruner) start(what string, work func() error, end func()) {
	p.workers.Go(func() {
		if err := work(); err != nil && p.ctx.Err() == nil {
			log.Error("Cannot prune old "+what, "err", err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		end()
	})
}

// rest pauses for as long as a step of the work has taken, so that pruning takes at most half of a core.
func rest(began time.Time) { time.Sleep(min(time.Since(began), 100*time.Millisecond)) }
