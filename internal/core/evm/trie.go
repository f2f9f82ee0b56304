package evm

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

// This file computes the root of a Merkle Patricia trie, by appendix D of Ethereum's yellow paper. go-ethereum's
// package trie would link its databases, and eleven more modules, into every node.

// TransactionsRoot returns the transactionsRoot of a block with these signed transactions.
func TransactionsRoot(txs [][]byte) common.Hash {
	entries := make([]trieEntry, len(txs))
	for i, tx := range txs {
		entries[i] = newTrieEntry(rlp.AppendUint64(nil, uint64(i)), tx)
	}
	return trieRoot(entries)
}

// A trieEntry is a value and its key, which has one nibble in each byte.
type trieEntry struct{ nibbles, value []byte }

func newTrieEntry(key, value []byte) trieEntry {
	nibbles := make([]byte, 0, 2*len(key))
	for _, b := range key {
		nibbles = append(nibbles, b>>4, b&0xf)
	}
	return trieEntry{nibbles, value}
}

// trieRoot sorts the entries, and returns the root of their trie. No key may be a prefix of another.
func trieRoot(entries []trieEntry) common.Hash {
	slices.SortFunc(entries, func(a, b trieEntry) int { return bytes.Compare(a.nibbles, b.nibbles) })
	return crypto.Keccak256Hash(trieNode(entries, 0))
}

// trieNode returns the RLP of the node for sorted entries whose keys agree in their first depth nibbles.
func trieNode(entries []trieEntry, depth int) []byte {
	if len(entries) == 0 {
		return rlp.EmptyString
	}
	first, last := entries[0].nibbles, entries[len(entries)-1].nibbles
	if len(entries) == 1 {
		return encode([][]byte{hexPrefix(first[depth:], leafFlag), entries[0].value})
	}
	fork := depth
	for first[fork] == last[fork] {
		fork++
	}
	if fork > depth {
		return encode([]any{hexPrefix(first[depth:fork], 0), reference(trieNode(entries, fork))})
	}
	var branch [17]rlp.RawValue // The last item would hold the value of a key that ends here.
	for nibble := range branch {
		count := 0
		for count < len(entries) && int(entries[count].nibbles[depth]) == nibble {
			count++
		}
		branch[nibble], entries = reference(trieNode(entries[:count], depth+1)), entries[count:]
	}
	return encode(branch[:])
}

// reference returns what a parent holds of a node: the node itself if it is short, or else its hash.
func reference(node []byte) rlp.RawValue {
	if len(node) < common.HashLength {
		return node
	}
	return encode(crypto.Keccak256(node))
}

// These are the flags of the hex-prefix encoding.
const (
	oddFlag  = 0x10
	leafFlag = 0x20
)

// hexPrefix packs the nibbles of a path.
func hexPrefix(nibbles []byte, flags byte) []byte {
	if len(nibbles)%2 == 1 {
		flags, nibbles = flags|oddFlag|nibbles[0], nibbles[1:]
	}
	packed := []byte{flags}
	for pair := range slices.Chunk(nibbles, 2) {
		packed = append(packed, pair[0]<<4|pair[1])
	}
	return packed
}
