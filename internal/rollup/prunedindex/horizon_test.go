package prunedindex

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

func TestATransactionBeyondTheHorizonIsNotDenied(t *testing.T) {
	use(t, t.TempDir(), func(x *Index) {
		x.maxBytes = 10 * perBlock * entryBytes
		for first := promise.BlockNumber(1); first < 20; first += 5 {
			must(t, x.add(tableFor(first, first+5)))
		}
		block, gaps, err := x.Find(hashAt(1, 0), 21)
		must(t, err)
		knownbug.Expect(t, 143, func() error {
			if block == 0 && gaps == nil {
				return errors.New("the index says that no block had it")
			}
			return nil
		})
	})
}
