package triewalk

import (
	"maps"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"
)

// TestEveryKindOfNodeIsWalked has keys that hashes give only in a very large state. They make extensions of odd and even length,
// and nodes that are stored within their parents.
func TestEveryKindOfNodeIsWalked(t *testing.T) {
	db, stored := rawdb.NewMemoryDatabase(), map[common.Hash]bool{}
	build := func(keys []common.Hash, value []byte) common.Hash {
		built := trie.NewStackTrie(func(_ []byte, hash common.Hash, node []byte) {
			rawdb.WriteLegacyTrieNode(db, hash, node)
			stored[hash] = true
		})
		for _, key := range keys {
			if err := built.Update(key[:], value); err != nil {
				t.Fatal(err)
			}
		}
		return built.Hash()
	}
	keys := []common.Hash{{31: 1}, {31: 2}, {31: 0x20}, {30: 1}, {4: 1}, {0x11, 0x10}, {0x11, 0x11}, {0xff}}
	account := types.NewEmptyStateAccount()
	account.Root = build(keys, []byte{7})
	encoded, _ := rlp.EncodeToBytes(account)
	root, nodes := build(keys[:2], encoded), triedb.NewDatabase(db, triedb.HashDefaults)

	slots, seen := 0, map[common.Hash]bool{}
	visitor := Visitor{
		Node: func(hash common.Hash, _ []byte) { seen[hash] = true },
		Slot: func(key common.Hash, value []byte) error {
			if wanted := keys[slots%len(keys)]; key != wanted || string(value) != "\x07" {
				t.Errorf("slot %d is %s = %x, and should be %s", slots, key, value, wanted)
			}
			slots++
			return nil
		},
	}
	if err := State(t.Context(), nodes, root, visitor); err != nil || slots != 2*len(keys) || !maps.Equal(seen, stored) {
		t.Errorf("the walk has seen %d slots, and %d of %d nodes: %v", slots, len(seen), len(stored), err)
	}
	rawdb.DeleteLegacyTrieNode(db, account.Root)
	if State(t.Context(), nodes, root, Visitor{}) == nil {
		t.Error("a missing node is no error")
	}
}
