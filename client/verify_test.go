package client

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/promise"
)

// BenchmarkVerify verifies new receipts on one core, in the order of their batches. sdk/test/verify-speed.ts does the same for the SDK.
func BenchmarkVerify(b *testing.B) {
	signer, _ := crypto.GenerateKey()
	n := &Network{Signers: []common.Address{crypto.PubkeyToAddress(signer.PublicKey)}}
	var epoch promise.Epoch
	for _, count := range []int{1, 16, 256} {
		promises := make([]promise.Promise, count)
		for i := range promises {
			promises[i] = promise.Promise{Sequence: promise.Sequence(i + 1), Legs: make([]promise.Leg, 1)}
		}
		tree := promise.NewTree(promise.HashAll(promises))
		b.Run(fmt.Sprint("batches of ", count), func(b *testing.B) {
			receipts := make([]promise.Receipt, 0, b.N+count)
			for len(receipts) < b.N {
				epoch++
				batch := promise.Batch{Epoch: epoch, FirstSequence: 1, Count: uint32(count), Root: tree.Root()}
				signature, _ := n.Domain.Sign(batch, signer)
				for i, p := range promises {
					receipts = append(receipts, promise.Receipt{Promise: p, Batch: batch, Proof: tree.Proof(i, count), Signature: signature})
				}
			}
			b.ResetTimer()
			for i := range b.N {
				if err := n.Verify(&receipts[i]); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "receipts/s")
		})
	}
}
