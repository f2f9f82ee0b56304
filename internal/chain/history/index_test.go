package history

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// The blocks range from empty to larger than a table, so that tables end at every kind of location.
func TestIndexFindsEveryLocationUntilItIsForgotten(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	randomHash := func() (hash common.Hash) {
		source.Read(hash[:])
		return hash
	}
	var x hashIndex
	want := map[common.Hash]location{}
	const blocks, kept = 200, 150
	for number := promise.BlockNumber(1); number <= blocks; number++ {
		hash := randomHash()
		positions := make([]common.Hash, random.IntN(1<<random.IntN(14)))
		want[hash] = location{number, WholeBlock}
		for i := range positions {
			if isVoid := random.IntN(10) == 0; !isVoid {
				positions[i] = randomHash()
				want[positions[i]] = location{number, promise.Position(i)}
			}
		}
		x.addBlock(number, hash, positions)
	}
	x.forgetBefore(kept)
	forgotten := 0
	for hash, p := range want {
		got, found := x.find(hash)
		if !found && p.Block < kept {
			forgotten++
		} else if !found || got != p {
			t.Fatalf("%v lies at %v, but the index says %v, %t", hash, p, got, found)
		}
	}
	if forgotten == 0 {
		t.Error("the index forgot nothing")
	}
	for _, hash := range []common.Hash{{}, randomHash()} {
		if got, found := x.find(hash); found {
			t.Errorf("%v was never added, but is found at %v", hash, got)
		}
	}
}
