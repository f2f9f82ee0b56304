package promise

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestProofsOfManyLengthsAreVerifiedTogether(t *testing.T) {
	var receipts []Receipt
	for count := 1; count < 12; count++ {
		promises := make([]Promise, count)
		for i := range promises {
			promises[i] = Promise{Sequence: Sequence(i), Legs: make([]Leg, 1+i)}
		}
		tree := NewTree(HashAll(promises))
		for i, p := range promises {
			r := Receipt{Promise: p, Batch: Batch{Count: uint32(count), Root: tree.Root()}, Proof: tree.Proof(i, count)}
			altered, longer := r, r
			altered.Promise.Deadline++
			longer.Proof = append([]common.Hash{{}}, r.Proof...)
			alike := r // Its last pair falls into the same slot of a pairSet as the true one.
			alike.Proof = append(slices.Clone(r.Proof), common.Hash{})[:max(len(r.Proof), 1)]
			alike.Proof[len(alike.Proof)-1][31]++
			receipts = append(receipts, r, altered, longer, alike)
		}
	}
	for i, err := range VerifyProofs(receipts) {
		if isTrue := i%4 == 0; (err == nil) != isTrue {
			t.Errorf("receipt %d: got %v", i, err)
		}
	}
}
