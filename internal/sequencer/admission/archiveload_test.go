package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAnArchiveThatIsLoadedInPartsFindsEveryPromise(t *testing.T) {
	const batches, perBatch = 10, 21
	var records [][]byte
	var promises []promise.Promise
	for range batches {
		batch := &Batch{First: promise.Sequence(len(promises) + 1)}
		for range perBatch {
			number := byte(len(promises) + 1)
			p := promise.Promise{Sequence: promise.Sequence(number)}
			var hashes []common.Hash
			for leg := range 1 + number%3/2 {
				hashes = append(hashes, common.Hash{number, leg})
				p.Legs = append(p.Legs, promise.Leg{TxHash: hashes[leg]})
			}
			p.RequestID = promise.RequestID(hashes, common.Hash{number % 2})
			batch.add(&p)
			promises = append(promises, p)
		}
		records = append(records, appendBatch([]byte{batchesRecord}, batch))
	}
	in := checkpoint.Records{Read: func(number uint64, _ []byte) ([]byte, error) { return records[number], nil }}
	in.Next = batches

	var a Archive
	open, _, err := a.loadInParts(in, 5*perBatch, 3)
	if err != nil || len(open) != 6 || open[0].First != 4*perBatch+1 || open[5].First != 9*perBatch+1 {
		t.Fatalf("%d batches are open, want the last six; error: %v", len(open), err)
	}
	for _, p := range promises {
		if found, _ := a.find(hashOf(&p.RequestID), 1, 1000); found != p.Sequence {
			t.Errorf("the request of promise %d has promise %d", p.Sequence, found)
		}
		unsalted := promise.RequestID([]common.Hash{p.Legs[0].TxHash}, common.Hash{})
		found, isFound := a.find(saltedHashOf(&unsalted), 1, 1000)
		if isSalted := len(p.Legs) == 1 && unsalted != p.RequestID; isFound != isSalted || (isFound && found != p.Sequence) {
			t.Errorf("without its salt, the request of promise %d has promise %d", p.Sequence, found)
		}
		if batch, err := a.Batch(p.Sequence); err != nil || !batch.Holds(p.Sequence) {
			t.Errorf("promise %d is not stored: %v", p.Sequence, err)
		}
	}
}
