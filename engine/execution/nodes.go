package execution

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

// A directDatabase writes the new nodes of a state's tries straight to the disk, in one batch. The library would first put
// them into a cache that counts their references, which an archive has no use for.
type directDatabase struct {
	state.Database
	disk ethdb.Batcher
}

func (d directDatabase) Commit(update *state.StateUpdate) error {
	if update.Empty() {
		return nil
	}
	var nodes []*trienode.Node
	var bytes int
	for _, set := range update.Nodes.Sets {
		for _, n := range set.Nodes {
			if !n.IsDeleted() {
				nodes, bytes = append(nodes, n), bytes+n.Size()+8
			}
		}
	}
	slices.SortFunc(nodes, func(a, b *trienode.Node) int { return common.Hash.Cmp(a.Hash, b.Hash) }) // The store takes them faster so.
	// The library takes a state for whole once it finds the root, so the code goes first.
	rest := *update
	rest.Nodes = trienode.NewMergedNodeSet()
	if err := d.Database.Commit(&rest); err != nil {
		return err
	}
	batch := d.disk.NewBatchWithSize(bytes)
	defer batch.Close()
	for _, n := range nodes {
		rawdb.WriteLegacyTrieNode(batch, n.Hash, n.Blob)
	}
	return batch.Write()
}
