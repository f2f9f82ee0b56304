package pruning

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/engine/triewalk"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A cycle deletes the states before its base.
type cycle struct {
	base   *types.Header
	needed filter
	phase  phase
	ctx    context.Context
	cancel context.CancelFunc
}

type phase int

const (
	marking  phase = iota // the base's nodes are being added to the filter
	waiting               // for the base to grow old
	sweeping              // all other nodes are being deleted
)

// advanceCycle begins a cycle, or moves it on. It reports whether the sweep may begin, once Kept has been stored.
func (p *Pruner) advanceCycle(head *types.Header, keep engineapi.Retention) (sweeps bool) {
	switch c := p.cycle; {
	case c == nil:
		if p.Written >= max(keep.SpareBytes, p.Live) {
			p.beginCycle(head)
		}
	case p.chain.GetCanonicalHash(c.base.Number.Uint64()) != c.base.Hash():
		p.endCycle(c)
	case keep.FinalEnd > 0 && keep.FinalEnd <= c.base.Number.Uint64(): // Settlement is away, and clients still read the states before.
	case c.phase == waiting && head.Number.Uint64() >= c.base.Number.Uint64()+engineapi.KeptStates:
		c.phase, p.States = sweeping, c.base.Number.Uint64()
		return true
	}
	return false
}

func (p *Pruner) beginCycle(base *types.Header) {
	c := &cycle{base: base, needed: filter{maphash.MakeSeed(), make([]atomic.Uint64, filterWords)}}
	c.ctx, c.cancel = context.WithCancel(p.ctx)
	p.cycle, p.Written = c, 0
	var live uint64
	var err error
	mark := func() error {
		visitor := triewalk.Visitor{Node: func(hash common.Hash, encoded []byte) {
			c.needed.add(hash)
			live += uint64(len(encoded))
		}}
		c.needed.add(p.chain.Genesis().Root()) // By that node, stock geth tells which scheme a database has.
		err = triewalk.State(c.ctx, p.chain.TrieDB(), base.Root, visitor)
		return err
	}
	p.start("states", mark, func() {
		if err != nil {
			p.endCycle(c)
			return
		}
		c.phase, p.Live = waiting, live
	})
}

// endCycle ends a cycle, which may be nil or over. The caller holds the lock.
func (p *Pruner) endCycle(c *cycle) {
	if c != nil && c == p.cycle {
		c.cancel()
		p.cycle = nil
	}
}

// sweep deletes each node that a cycle does not need.
func (p *Pruner) sweep(c *cycle) (err error) {
	for from := []byte{}; from != nil && err == nil; {
		began := time.Now()
		var unneeded []common.Hash
		if unneeded, from, err = p.findUnneeded(c, from); err == nil {
			err = p.deleteNodes(c, unneeded)
		}
		rest(began)
	}
	return err
}

// findUnneeded looks at some keys from one on, and returns the next, or nil after the last.
func (p *Pruner) findUnneeded(c *cycle, from []byte) (unneeded []common.Hash, next []byte, err error) {
	const keysPerStep = 2048
	keys := p.db.NewIterator(nil, from)
	defer keys.Release()
	for seen := 0; keys.Next(); seen++ {
		key := keys.Key()
		if seen == keysPerStep {
			return unneeded, common.CopyBytes(key), nil
		}
		if len(key) == common.HashLength && !c.needed.mayHave(common.Hash(key)) && rawdb.IsLegacyTrieNode(key, keys.Value()) {
			unneeded = append(unneeded, common.Hash(key))
		}
	}
	return unneeded, nil, keys.Error()
}

// deleteNodes asks the filter again with the lock held. So a seal protects a node either before that, or writes it afterwards.
func (p *Pruner) deleteNodes(c *cycle, hashes []common.Hash) error {
	batch := p.db.NewBatch()
	defer batch.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := c.ctx.Err(); err != nil {
		return err
	}
	for _, hash := range hashes {
		if !c.needed.mayHave(hash) {
			rawdb.DeleteLegacyTrieNode(batch, hash)
		}
	}
	return batch.Write()
}

// filterWords makes a filter of 64 MiB. With 20 million nodes, it spares one in 200 of the others, and with 200 million half of them.
const filterWords = 8 << 20

// A filter is a Bloom filter of hashes, which has all bits of a hash in one word. Each has its own seed, so a node that one cycle
// spares in error is deleted by a later one.
type filter struct {
	seed  maphash.Seed
	words []atomic.Uint64
}

func (f filter) locate(hash common.Hash) (word *atomic.Uint64, bits uint64) {
	h := maphash.Comparable(f.seed, hash)
	return &f.words[h%filterWords], 1<<(h>>58) | 1<<(h>>52&63) | 1<<(h>>46&63)
}

func (f filter) add(hash common.Hash) {
	word, bits := f.locate(hash)
	word.Or(bits)
}

func (f filter) mayHave(hash common.Hash) bool {
	word, bits := f.locate(hash)
	return word.Load()&bits == bits
}
