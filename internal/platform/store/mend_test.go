package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// Guarantees: G23.
func TestLostSectorsThatOverlapDoNotOutvoteAnIntactCopy(t *testing.T) {
	const sector = 4096
	record := make([]byte, 5*sector)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record)
	without := func(start int) []byte {
		remains := slices.Clone(record)
		clear(remains[start : start+sector])
		return remains
	}
	for _, starts := range [][3]int{{0, sector, 3 * sector}, {0, 0, 3 * sector}, {3 * sector, 100, 2000}, {0, 3000, 6000}} {
		copies := [][]byte{without(starts[0]), without(starts[1]), without(starts[2])}
		if Combine(copies, func(b []byte) bool { return bytes.Equal(b, record) }) == nil {
			t.Errorf("with sectors lost at %v, the record is not mended", starts)
		}
	}
}
