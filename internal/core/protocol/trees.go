package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// A batch's tree is a third of an Answer. Under heavy load the leader omits it, and the gateway builds it again from the
// promises. That hashes them twice, but gateways can be added, and leaders cannot. A gateway of release 2 needs the tree.

// FlattenTree returns a tree in the form of SignedBatch.Tree.
func FlattenTree(tree promise.Tree) []byte {
	flat := make([]byte, 0, len(tree)*common.HashLength)
	for i := range tree {
		flat = append(flat, tree[i][:]...)
	}
	return flat
}

// OmitTrees removes each tree that RestoreTrees can build. It changes no memory that the answer shares with another.
func (a *Answer) OmitTrees() {
	a.Batches = slices.Clone(a.Batches)
	for i := range a.Batches {
		if signed := &a.Batches[i]; len(signed.Tree) > 0 && a.statementsOf(i) != nil {
			signed.Tree = nil
		}
	}
}

// RestoreTrees undoes OmitTrees. It reports false if the promises are not those that were signed.
func (a *Answer) RestoreTrees() bool {
	for i := range a.Batches {
		signed := &a.Batches[i]
		if len(signed.Tree) > 0 {
			continue
		}
		statements := a.statementsOf(i)
		if statements == nil { // It is the batch of an earlier frame, whose outcomes have proofs.
			continue
		}
		promises := make([]promise.Promise, len(statements))
		for leaf, statement := range statements {
			in := wire.Reader{Rest: statement}
			in.Statement(&promises[leaf], signed.Batch.FirstSequence+promise.Sequence(leaf))
		}
		tree := promise.NewTree(promise.HashAll(promises))
		if tree.Root() != signed.Batch.Root {
			return false
		}
		signed.Tree = FlattenTree(tree)
	}
	return true
}

// statementsOf returns the statements of one of the answer's batches in order, or nil unless the answer has them all.
func (a *Answer) statementsOf(index int) [][]byte {
	batch := &a.Batches[index].Batch
	if batch.Count == 0 || int(batch.Count) > len(a.Outcomes) {
		return nil
	}
	statements := make([][]byte, batch.Count)
	for i := range a.Outcomes {
		o := &a.Outcomes[i]
		if leaf := uint64(o.Sequence() - batch.FirstSequence); len(o.Statement) > 0 && int(o.Batch) == index && leaf < uint64(batch.Count) {
			statements[leaf] = o.Statement
		}
	}
	if slices.ContainsFunc(statements, func(statement []byte) bool { return statement == nil }) {
		return nil
	}
	return statements
}
