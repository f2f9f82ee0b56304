package prunedindex

import (
	"testing"

	"github.com/keelhaul/keelhaul/promise"
)

// A quiet chain has many small tables, whose number would reach its bound long before their size does.
// Guarantees: G40.
func TestSmallTablesAreMergedBeforeAnyIsDropped(t *testing.T) {
	const blocks = 3 * minTables
	dir := t.TempDir()
	check := func(x *Index) {
		expect(t, x, Span{1, blocks + 1})
		if tables := len(x.view.Load().tables); tables > minTables || x.HasForgotten() {
			t.Errorf("it has %d tables, and the horizon %d", tables, x.view.Load().horizon)
		}
	}
	use(t, dir, func(x *Index) {
		for first := promise.BlockNumber(1); first <= blocks; first++ {
			must(t, x.add(tableFor(first, first+1)))
		}
		check(x)
	})
	use(t, dir, check)
}

// Tables with gaps between them cannot be merged.
func TestALargerIndexReachesFurtherBackAndEachSaysHowFar(t *testing.T) {
	const tables = 2 * minTables
	for maxBytes, reachesBlock1 := range map[int64]bool{minBytes: false, tables * bytesPerTable: true} {
		use(t, t.TempDir(), func(x *Index) {
			x.maxBytes = maxBytes
			for first := promise.BlockNumber(1); first <= 2*tables; first += 2 {
				must(t, x.add(tableFor(first, first+1)))
			}
			block, _, err := x.Find(hashAt(1, 0), 2*tables)
			must(t, err)
			if knows := x.Knows(Span{First: 1, End: 2}); (block == 1) != reachesBlock1 || knows != reachesBlock1 {
				t.Errorf("with %d bytes, it finds block %d, and claims to know block 1: %t", maxBytes, block, knows)
			}
		})
	}
}
