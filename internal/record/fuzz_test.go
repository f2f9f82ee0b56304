package record

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

func FuzzAction(f *testing.F) {
	receipt := promise.Receipt{Promise: promise.Promise{Legs: make([]promise.Leg, 2)}}
	seeds := []Action{{Claim: &receipt}, {Conflict: &Conflict{A: receipt, B: receipt}}, {OperatorTx: new(OperatorTx)}}
	for _, a := range seeds {
		f.Add(a.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fuzztest.LimitAllocations(t, encoded, func() {
			a, err := DecodeAction(encoded)
			if err == nil && string(a.Encode()) != string(encoded) {
				t.Fatal("an action has two encodings")
			}
		})
	})
}
