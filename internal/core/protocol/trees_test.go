package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAGatewayRestoresOmittedTreesOrDropsTheAnswer(t *testing.T) {
	newAnswer := func() *Answer {
		answer := &Answer{Outcomes: []Outcome{{Number: 8}}} // The first is the answer to a query.
		var promises []promise.Promise
		for sequence := promise.Sequence(7); sequence < 12; sequence++ {
			p := promise.Promise{Sequence: sequence, Legs: []promise.Leg{{Position: promise.Position(sequence)}}}
			promises = append(promises, p)
			answer.Outcomes = append(answer.Outcomes, Outcome{Number: uint64(sequence), Statement: wire.AppendStatement(nil, &p)})
		}
		tree := promise.NewTree(promise.HashAll(promises))
		answer.Batches = []SignedBatch{{Batch: promise.Batch{FirstSequence: 7, Count: 5, Root: tree.Root()}, Tree: FlattenTree(tree)}}
		return answer
	}
	whole, first, late := newAnswer(), newAnswer(), newAnswer()
	first.Outcomes[2], first.Outcomes[4] = Outcome{Deferred: true}, Outcome{Deferred: true}
	late.Late, late.Outcomes = true, []Outcome{late.Outcomes[2], {Deferred: true}}
	share := newAnswer() // The promises of requests that have waited form one batch, whichever gateways sent them.
	share.Outcomes = share.Outcomes[4:]
	var trees TreeBuilder
	for i, answer := range []*Answer{whole, first, late, share} {
		if answer.OmitTrees(); answer.Batches[0].Tree != nil {
			t.Errorf("answer %d still has its tree", i)
		}
		if answer.Late && new(TreeBuilder).Restore(answer) {
			t.Error("a late answer was accepted without its first part")
		}
		if !trees.Restore(answer) || !bytes.Equal(answer.Batches[0].Tree, newAnswer().Batches[0].Tree) {
			t.Errorf("answer %d has not got its tree back", i)
		}
	}
	altered := newAnswer()
	altered.OmitTrees()
	if altered.Outcomes[2].Statement[0]++; trees.Restore(altered) {
		t.Error("a tree was built of promises that were not signed")
	}
}

// OmitTrees removes the trees, as a leader of release 5 does.
func (a *Answer) OmitTrees() {
	a.Batches = slices.Clone(a.Batches)
	for i := range a.Batches {
		signed := &a.Batches[i]
		if len(signed.Tree) > 0 && !a.Late {
			for leaf, statement := range a.statementsOf(i) {
				if statement == nil {
					signed.Leaves = append(signed.Leaves, common.Hash(signed.Tree[leaf*common.HashLength:]))
				}
			}
		}
		signed.Tree = nil
	}
}
