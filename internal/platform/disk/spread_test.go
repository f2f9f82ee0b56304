package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPiecesAreSpreadUntilASyncWaitsForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 50
		written := make(chan time.Time, pieces)
		l, err := Open(t.TempDir(), Options{FS: newWatchedFS(func() error { written <- time.Now(); return nil }), Spread: time.Second})
		must(t, err)
		defer l.Close()
		start := time.Now()
		must(t, l.Append(make([]byte, pieces*pieceBytes)))
		for range pieces / 2 {
			<-written
		}
		half := time.Now()
		if took := half.Sub(start); took < time.Second/20 || took > time.Second {
			t.Errorf("half the pieces took %s", took)
		}
		must(t, l.Sync())
		if len(written) != pieces/2 || time.Since(half) > 0 {
			t.Errorf("the Sync wrote %d pieces, and waited %s for the pauses between them", len(written), time.Since(half))
		}
	})
}
