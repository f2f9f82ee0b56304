package execution

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb"
)

func TestTheReplacedNodesShowWhatEachChangedKeyHeld(t *testing.T) {
	for _, keys := range []int{2, 5, 40, 3000} {
		random := rand.New(rand.NewPCG(uint64(keys), 0))
		tries, root := triedb.NewDatabase(rawdb.NewMemoryDatabase(), triedb.HashDefaults), types.EmptyRootHash
		held := map[int][]byte{}
		for block := range uint64(30) {
			changing, values := must(trie.New(trie.TrieID(root), tries)), map[int][]byte{}
			for range keys/3 + 1 {
				values[random.IntN(keys)] = bytes.Repeat([]byte{byte(block + 1)}, random.IntN(3)*20) // An empty value deletes.
			}
			for key, value := range values {
				changing.MustUpdate(crypto.Keccak256(fmt.Append(nil, key)), value)
			}
			next, changed := changing.Commit(false)
			for key := range keys {
				value, isSet := values[key]
				old, isKnown := replacedLeaf(changed, fmt.Append(nil, key))
				mustBeKnown := isSet && !bytes.Equal(value, held[key]) && root != types.EmptyRootHash
				if isKnown && !bytes.Equal(old, held[key]) || mustBeKnown && !isKnown {
					t.Fatalf("key %d of %d held %x before block %d, but the look-up gives %x and %t", key, keys, held[key], block, old, isKnown)
				}
				if isSet {
					held[key] = value
				}
			}
			if changed != nil {
				want(t, "the error", tries.Update(next, root, block, trienode.NewWithNodeSet(changed), nil), nil)
			}
			root = next
		}
	}
}

// BenchmarkOldValues finds the old values of 10,000 changed keys among 200,000.
func BenchmarkOldValues(b *testing.B) {
	const keys, step = 200_000, 20
	tries := triedb.NewDatabase(rawdb.NewMemoryDatabase(), triedb.HashDefaults)
	change := func(root common.Hash, step int) (common.Hash, *trienode.NodeSet) {
		changing := must(trie.New(trie.TrieID(root), tries))
		for key := 0; key < keys; key += step {
			changing.MustUpdate(crypto.Keccak256(fmt.Append(nil, key)), bytes.Repeat([]byte{byte(step)}, 80))
		}
		return changing.Commit(false)
	}
	root, all := change(types.EmptyRootHash, 1)
	if err := tries.Update(root, types.EmptyRootHash, 0, trienode.NewWithNodeSet(all), nil); err != nil {
		b.Fatal(err)
	}
	_, changed := change(root, step)
	b.Run("in the replaced nodes", func(b *testing.B) {
		for b.Loop() {
			for key := 0; key < keys; key += step {
				replacedLeaf(changed, fmt.Append(nil, key))
			}
		}
	})
	b.Run("in the stored trie", func(b *testing.B) {
		for b.Loop() {
			stored := must(trie.New(trie.TrieID(root), tries))
			for key := 0; key < keys; key += step {
				stored.MustGet(crypto.Keccak256(fmt.Append(nil, key)))
			}
		}
	})
}
