package promise

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// A Tree is a Merkle tree in which the two children of a node are sorted before they are hashed. The nodes are stored
// level by level, with the leaves first and the root last. If a level has an odd number of nodes, its last node moves
// up to the next level unchanged.
type Tree []common.Hash

// NewTree builds the tree over one or more leaves.
func NewTree(leaves []common.Hash) Tree {
	t := append(make(Tree, 0, TreeSize(len(leaves))), leaves...)
	for level := t; len(level) > 1; {
		start := len(t)
		t = t[:start+len(level)/2]
		sumAll(t[start:], func(i int, h *hasher) { h.pair(level[2*i], level[2*i+1]) })
		if len(level)%2 == 1 {
			t = append(t, level[len(level)-1])
		}
		level = t[start:]
	}
	return t
}

// TreeSize returns the length of a Tree with that many leaves.
func TreeSize(leaves int) int {
	size := 1
	for ; leaves > 1; leaves = (leaves + 1) / 2 {
		size += leaves
	}
	return size
}

// Root returns the root of the tree, which is the hash that a Batch carries.
func (t Tree) Root() common.Hash { return t[len(t)-1] }

// Proof returns the siblings on the path from leaf i to the root. The argument leaves is the number of leaves in t.
func (t Tree) Proof(i, leaves int) []common.Hash {
	return t.AppendProof(make([]common.Hash, 0, 8), i, leaves)
}

// AppendProof appends to proof what Proof returns.
func (t Tree) AppendProof(proof []common.Hash, i, leaves int) []common.Hash {
	for width := leaves; width > 1; width = (width + 1) / 2 {
		if sibling := i ^ 1; sibling < width {
			proof = append(proof, t[sibling])
		}
		t = t[width:]
		i /= 2
	}
	return proof
}

// ProcessProof returns the root that proof leads to from leaf, as OpenZeppelin's MerkleProof.processProof does.
func ProcessProof(leaf common.Hash, proof []common.Hash) common.Hash {
	h := newHasher()
	defer h.release()
	for _, sibling := range proof {
		leaf = h.pair(leaf, sibling).sum(0)
	}
	return leaf
}

// pair pushes two nodes in ascending order.
func (h *hasher) pair(a, b common.Hash) *hasher {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return h.word(a).word(b)
}

// A pairSet hashes pairs of nodes, and nearly always hashes equal pairs only once.
type pairSet struct {
	distinct [][2]*common.Hash
	parents  []common.Hash
	// places has the index in distinct of each pair that was added.
	places []int
	// latest is a hash table. It has the index in distinct of the last pair that fell into each slot.
	latest []int32
}

func (s *pairSet) reset(pairs int) {
	s.distinct, s.places = slices.Grow(s.distinct[:0], pairs), slices.Grow(s.places[:0], pairs)
	s.latest = slices.Grow(s.latest[:0], 4*pairs)[:4*pairs] // What it still holds is harmless, since pairs are compared.
}

// add adds two nodes, which must not change before hash is called.
func (s *pairSet) add(a, b *common.Hash) {
	slot := &s.latest[(binary.LittleEndian.Uint64(a[:])^binary.LittleEndian.Uint64(b[:]))%uint64(len(s.latest))]
	isSame := func(pair [2]*common.Hash) bool {
		return *pair[0] == *a && *pair[1] == *b || *pair[0] == *b && *pair[1] == *a
	}
	if int(*slot) >= len(s.distinct) || !isSame(s.distinct[*slot]) {
		*slot, s.distinct = int32(len(s.distinct)), append(s.distinct, [2]*common.Hash{a, b})
	}
	s.places = append(s.places, int(*slot))
}

// hash gives take the parent of each pair, in the order in which they were added.
func (s *pairSet) hash(take func(i int, parent *common.Hash)) {
	s.parents = slices.Grow(s.parents[:0], len(s.distinct))[:len(s.distinct)]
	sumAll(s.parents, func(i int, h *hasher) { h.pair(*s.distinct[i][0], *s.distinct[i][1]) })
	for i, place := range s.places {
		take(i, &s.parents[place])
	}
}
