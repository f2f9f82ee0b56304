package promise

import (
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
			receipts = append(receipts, r, altered, longer)
		}
	}
	for i, err := range VerifyProofs(receipts) {
		if isTrue := i%3 == 0; (err == nil) != isTrue {
			t.Errorf("receipt %d: got %v", i, err)
		}
	}
}
