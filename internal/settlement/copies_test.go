package settlement

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

func TestLargeCopiesWaitForTheElectionsButNotForLong(t *testing.T) {
	for _, c := range []struct {
		bytes            int64
		leaderAt, wanted time.Duration
	}{
		{largeCopyBytes, time.Second, time.Second + sequencersStart},
		{largeCopyBytes, time.Hour, maxCopyDelay},
		{largeCopyBytes / 2, time.Hour, 0},
	} {
		dir, start := t.TempDir(), time.Unix(1, 0)
		path := filepath.Join(copies.Dir(dir, "ferrow"), "blocks")
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600), os.Truncate(path, c.bytes)); err != nil {
			t.Fatal(err)
		}
		gate := newCopyGate(start, hasLargeCopies(dir))
		for waited := time.Duration(0); waited <= c.wanted; waited += 50 * time.Millisecond {
			gate.tick(start.Add(waited), waited >= c.leaderAt)
			if isOpen := len(gate.turn) == 1; isOpen != (waited == c.wanted) {
				t.Fatalf("%+v: open after %v: %t", c, waited, isOpen)
			}
		}
	}
}
