package promise_test

import (
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// This example verifies a receipt from the test vectors, offline. A real program gets the domain and the signers
// from keelhaul_network, and the receipt from keelhaul_promise.
func ExampleReceipt_Verify() {
	text, err := os.ReadFile("testdata/receipts.json")
	if err != nil {
		log.Fatal(err)
	}
	var vectors struct {
		Domain  promise.Domain
		Signers []common.Address
		Valid   []struct{ Receipt promise.Receipt }
	}
	if err := json.Unmarshal(text, &vectors); err != nil {
		log.Fatal(err)
	}

	receipt := vectors.Valid[0].Receipt
	if err := receipt.Verify(vectors.Domain, vectors.Signers); err != nil {
		log.Fatal(err)
	}
	for _, leg := range receipt.Promise.Legs {
		fmt.Println("chain", leg.ChainID, "block", leg.BlockNumber, "position", leg.Position)
	}

	receipt.Promise.Deadline++
	fmt.Println(receipt.Verify(vectors.Domain, vectors.Signers))
	// Output:
	// chain 4355001 block 41 position 0
	// chain 4355004 block 41 position 0
	// invalid receipt: the proof does not lead from the promise to the batch's root
}

// This example builds the Merkle tree of a batch of three promises, and checks the proof of the second promise.
func ExampleTree_Proof() {
	promises := []promise.Promise{{Sequence: 7}, {Sequence: 8}, {Sequence: 9}}
	tree := promise.NewTree(promise.HashAll(promises))

	proof := tree.Proof(1, len(promises))
	fmt.Println(len(proof), promise.ProcessProof(promises[1].Hash(), proof) == tree.Root())
	// Output: 2 true
}
