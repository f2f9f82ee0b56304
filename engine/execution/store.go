package execution

import (
	"errors"
	"fmt"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb"
	"golang.org/x/sync/errgroup"
)

// A seal writes its state straight to the database. The library would first put each node into its set of unwritten ones, and then
// decode it to find its children, all on one core. See journal/evm-5000.md.

const (
	nodeCacheBytes = 256 << 20
	// nodeWriters leaves the executor one of four cores.
	nodeWriters = 3
)

// cachedNodes is a database for tries to read, which keeps the nodes that were last written or read.
type cachedNodes struct {
	ethdb.Database
	cache *fastcache.Cache
}

func (c cachedNodes) Get(hash []byte) ([]byte, error) {
	if node := c.cache.Get(nil, hash); node != nil {
		return node, nil
	}
	node, err := c.Database.Get(hash)
	if err == nil {
		c.cache.Set(hash, node)
	}
	return node, err
}

// Tries returns the tries that the seals use. They are the quickest way to a recent state.
func Tries(e *Engine) *triedb.Database { return e.tries }

// requiredNodes is a database for the tries of a state that the engine must have. It tells of a missing node before the library
// learns of that, whose workers note their errors without a lock.
type requiredNodes struct {
	ethdb.Database
	engine *Engine
}

var errLacksNode = errors.New("a trie lacks a node")

func (r requiredNodes) Get(hash []byte) ([]byte, error) {
	node, err := r.Database.Get(hash)
	if err != nil {
		return nil, r.engine.damaged(fmt.Errorf("%w, %x: %w", errLacksNode, hash, err))
	}
	return node, nil
}

// A sealStore is the database of a seal's state.
type sealStore struct {
	state.Database
	engine *Engine
}

// stateAfter returns a sealed block's state. Only a seal may commit it.
func (e *Engine) stateAfter(parent *types.Header, tries *triedb.Database) (*state.StateDB, error) {
	return state.New(parent.Root, sealStore{state.NewMPTDatabase(tries, e.code).WithSnapshot(e.chain.Snapshots()), e})
}

// Commit writes the changes of a state, in no order. No block names that state yet.
func (s sealStore) Commit(update *state.StateUpdate) error {
	e := s.engine
	e.pruner.Protect(update.Nodes)
	var writers errgroup.Group
	for share := range byte(nodeWriters) {
		writers.Go(func() error { return e.writeNodes(update.Nodes, share) })
	}
	writers.Go(func() error { return e.checkOldAccounts(update) })
	writers.Go(func() error { return e.checkOldSlots(update) })
	for _, code := range update.Codes {
		rawdb.WriteCode(e.db, code.Hash, code.Blob)
	}
	accounts, _, slots, _ := update.EncodeMPTState()
	flat := e.chain.Snapshots()
	if err := writers.Wait(); err != nil || flat == nil {
		return err
	}
	// The library would keep 128 layers above its flat copy of the state. Under load a read would pass them all, and wait whenever the
	// lowest is written. So the copy has only the newest state, and a reader of any other turns to the tries.
	if flat.Update(update.Root, update.OriginRoot, accounts, slots) != nil || flat.Cap(update.Root, 0) != nil {
		flat.Rebuild(update.Root, true) // The chain has gone back.
	}
	return nil
}

// writeNodes writes one of nodeWriters shares of some nodes.
func (e *Engine) writeNodes(nodes *trienode.MergedNodeSet, share byte) error {
	batch := e.db.NewBatch()
	defer batch.Close()
	for _, set := range nodes.Sets {
		for _, node := range set.Nodes {
			if node.Hash == (common.Hash{}) || node.Hash[0]%nodeWriters != share {
				continue
			}
			e.nodes.cache.Set(node.Hash[:], node.Blob)
			if rawdb.WriteLegacyTrieNode(batch, node.Hash, node.Blob); batch.ValueSize() < ethdb.IdealBatchSize {
				continue
			}
			if err := batch.Write(); err != nil {
				return err
			}
			batch.Reset()
		}
	}
	return batch.Write()
}
