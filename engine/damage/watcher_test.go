package damage

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/ethdb"
)

// A failingDB fails its reads until some time.
type failingDB struct {
	ethdb.Database
	err   error
	until time.Time
}

func (db failingDB) Get([]byte) ([]byte, error) {
	if time.Now().Before(db.until) {
		return nil, db.err
	}
	return []byte("true"), nil
}

// Guarantees: G24, G56.
func TestOnlyAFailureThatLastsCostsTheDatabase(t *testing.T) {
	for name, c := range map[string]struct {
		err          error
		lasts        time.Duration
		isVolumeAway bool
		stopsAfter   time.Duration // or -1
	}{
		"a sector, for a moment": {syscall.EIO, 2 * time.Second, false, -1},
		"a sector, for good":     {syscall.EIO, time.Hour, false, sectorPatience},
		"the volume, a minute":   {syscall.EIO, time.Minute, true, -1},
		"the volume, for good":   {syscall.EIO, time.Hour, true, volumePatience},
		"false data":             {ErrCorrupt, time.Second, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, isNoted, ended := time.Now(), false, make(chan time.Duration, 1)
				w := &Watcher{Dir: t.TempDir(), Note: func(error) { isNoted = true }, Stop: func(error) {
					ended <- time.Since(began)
					runtime.Goexit()
				}}
				table := []byte("a table")
				if c.isVolumeAway {
					table = nil // No read of it succeeds.
				}
				if err := os.WriteFile(filepath.Join(w.Dir, "1.sst"), table, 0o600); err != nil {
					t.Fatal(err)
				}
				go func() {
					if value, err := w.Database(failingDB{err: c.err, until: began.Add(c.lasts)}).Get(nil); string(value) != "true" || !isNoted {
						t.Errorf("the read gives %q and %v, and its failure is noted: %v", value, err, isNoted)
					}
					ended <- -1
				}()
				if after := <-ended; after != c.stopsAfter {
					t.Errorf("the engine stops after %v, and should after %v", after, c.stopsAfter)
				}
			})
		})
	}
}
