package protocol

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// Under heavy load, a leader of release 5 omits each batch's tree, and the gateway builds it again from the promises.

// FlattenTree returns a tree in the form of SignedBatch.Tree.
func FlattenTree(tree promise.Tree) []byte {
	flat := make([]byte, 0, len(tree)*common.HashLength)
	for i := range tree {
		flat = append(flat, tree[i][:]...)
	}
	return flat
}

// statementsOf returns the statements of one of the answer's batches in order, with nil for those that it lacks.
func (a *Answer) statementsOf(index int) [][]byte {
	signed := &a.Batches[index]
	batch := &signed.Batch
	// A batch of requests that have waited may also hold the promises of other answers.
	most := len(a.Outcomes) + len(signed.Leaves) + len(signed.Tree)/common.HashLength
	statements := make([][]byte, min(int(batch.Count), most))
	for i := range a.Outcomes {
		o := &a.Outcomes[i]
		leaf := uint64(o.Sequence() - batch.FirstSequence)
		if len(o.Statement) > 0 && int(o.Batch) == index && leaf < uint64(len(statements)) {
			statements[leaf] = o.Statement
		}
	}
	return statements
}

// keptTreeBytes bounds one generation of a TreeBuilder's trees. It is two seconds of 30,000 requests a second.
const keptTreeBytes = 4 << 20

// A TreeBuilder restores the trees of a gateway's answers. It is safe for concurrent use.
type TreeBuilder struct {
	mu sync.Mutex
	// newer and older hold, by their roots, the trees that late answers may need.
	newer, older map[common.Hash][]byte
	newerBytes   int
}

// Restore adds the trees that an answer lacks. It must be given every answer. It reports false if the promises are not those that were
// signed, or if an earlier part of the answer was lost.
func (b *TreeBuilder) Restore(a *Answer) bool {
	for i := range a.Batches {
		signed := &a.Batches[i]
		lacksProof := func(o Outcome) bool { return len(o.Statement) > 0 && int(o.Batch) == i && len(o.Proof) == 0 }
		switch isNeeded := len(signed.Leaves) > 0 || slices.ContainsFunc(a.Outcomes, lacksProof); {
		case len(signed.Tree) > 0:
		case !isNeeded || signed.Batch.Count < 2:
			continue
		case a.Late:
			signed.Tree = b.find(signed.Batch.Root)
		default:
			signed.Tree, signed.Leaves = buildTree(signed, a.statementsOf(i)), nil
		}
		if signed.Tree == nil {
			return false
		}
		if !a.Late && slices.ContainsFunc(a.Outcomes, func(o Outcome) bool { return o.Deferred }) {
			b.keep(signed)
		}
	}
	return true
}

// buildTree returns nil unless the statements and signed.Leaves together lead to the signed root.
func buildTree(signed *SignedBatch, statements [][]byte) []byte {
	promises := make([]promise.Promise, 0, len(statements))
	for leaf, statement := range statements {
		if statement != nil {
			in := wire.Reader{Rest: statement}
			promises = promises[:len(promises)+1]
			in.Statement(&promises[len(promises)-1], signed.Batch.FirstSequence+promise.Sequence(leaf))
		}
	}
	if len(statements) != int(signed.Batch.Count) || len(promises)+len(signed.Leaves) != len(statements) {
		return nil
	}
	hashed, sent, leaves := promise.HashAll(promises), signed.Leaves, make([]common.Hash, len(statements))
	for leaf, statement := range statements {
		if statement != nil {
			leaves[leaf], hashed = hashed[0], hashed[1:]
		} else {
			leaves[leaf], sent = sent[0], sent[1:]
		}
	}
	if tree := promise.NewTree(leaves); tree.Root() == signed.Batch.Root {
		return FlattenTree(tree)
	}
	return nil
}

func (b *TreeBuilder) keep(signed *SignedBatch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.newerBytes += len(signed.Tree); b.newer == nil || b.newerBytes > keptTreeBytes {
		b.older, b.newer, b.newerBytes = b.newer, map[common.Hash][]byte{}, 0
	}
	b.newer[signed.Batch.Root] = signed.Tree
}

func (b *TreeBuilder) find(root common.Hash) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if tree := b.newer[root]; tree != nil {
		return tree
	}
	return b.older[root]
}
