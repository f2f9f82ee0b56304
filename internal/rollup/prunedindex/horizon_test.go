package prunedindex

import (
	"testing"

	"github.com/keelhaul/keelhaul/promise"
)

// A quiet chain has many small tables, so their number reaches its bound before their size does.
func TestALargerIndexReachesFurtherBackAndEachSaysHowFar(t *testing.T) {
	const blocks = 2 * minTables
	for maxBytes, reachesBlock1 := range map[int64]bool{minBytes: false, blocks * bytesPerTable: true} {
		use(t, t.TempDir(), func(x *Index) {
			x.maxBytes = maxBytes
			for first := promise.BlockNumber(1); first <= blocks; first++ {
				must(t, x.add(tableFor(first, first+1)))
			}
			block, _, err := x.Find(hashAt(1, 0), blocks+1)
			must(t, err)
			if knows := x.Knows(Span{First: 1, End: blocks + 1}); (block == 1) != reachesBlock1 || knows != reachesBlock1 {
				t.Errorf("with %d bytes, it finds block %d, and claims to know block 1: %t", maxBytes, block, knows)
			}
		})
	}
}
