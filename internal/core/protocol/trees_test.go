package protocol

import (
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

func TestATreeIsOmittedOnlyIfTheGatewayCanBuildIt(t *testing.T) {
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
	whole := newAnswer()
	if whole.OmitTrees(); whole.Batches[0].Tree != nil || !whole.RestoreTrees() || !reflect.DeepEqual(whole, newAnswer()) {
		t.Error("the tree of a whole answer was sent, or came back changed")
	}
	part := newAnswer()
	part.Outcomes[2] = Outcome{Deferred: true}
	if part.OmitTrees(); part.Batches[0].Tree == nil {
		t.Error("an answer that defers a promise has lost its tree")
	}
	altered := newAnswer()
	altered.OmitTrees()
	if altered.Outcomes[2].Statement[0]++; altered.RestoreTrees() {
		t.Error("a tree was built of promises that were not signed")
	}
}
