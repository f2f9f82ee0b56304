package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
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

func TestGarbledSectorsThatOverlapAreMended(t *testing.T) {
	const sector = 4096
	random, record := rand.NewChaCha8([32]byte{}), make([]byte, 3*sector)
	_, _ = random.Read(record)
	var copies [][]byte
	for _, start := range []int{0, 2000, sector} {
		copies = append(copies, slices.Clone(record))
		_, _ = random.Read(copies[len(copies)-1][start : start+sector])
	}
	knownbug.Expect(t, 4618, func() error {
		if Combine(copies, func(b []byte) bool { return bytes.Equal(b, record) }) == nil {
			return errors.New("the record is gone, although each of its bytes is on some disk")
		}
		return nil
	})
}
