package promise

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
)

// A Tree is a Merkle tree of sorted pairs, stored level by level: the leaves first and the root last.
// An odd node at the end of a level moves up unchanged.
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

// Root returns the hash that a batch signs.
func (t Tree) Root() common.Hash { return t[len(t)-1] }

// Proof returns the path of leaf i, in a tree that has that many leaves.
func (t Tree) Proof(i, leaves int) []common.Hash {
	proof := make([]common.Hash, 0, 8)
	for ; leaves > 1; i, leaves, t = i/2, (leaves+1)/2, t[leaves:] {
		if i^1 < leaves {
			proof = append(proof, t[i^1])
		}
	}
	return proof
}

// Fold returns the root that proof leads to from leaf, as OpenZeppelin's MerkleProof.processProof does.
func Fold(leaf common.Hash, proof []common.Hash) common.Hash {
	h := newHasher()
	defer h.release()
	for _, sibling := range proof {
		leaf = h.pair(leaf, sibling).sum(0)
	}
	return leaf
}

func (h *hasher) pair(a, b common.Hash) *hasher {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return h.word(a).word(b)
}
