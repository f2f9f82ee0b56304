package copies

import (
	"bufio"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A quiet chain renews its checkpoint and the copy of its state only after days. A keeper reads them again meanwhile, so that it
// fetches a damaged one while the chain still has it.

const (
	leastRecheckInterval  = 10 * time.Second
	recheckBytesPerSecond = 1 << 20
)

// A recheck times the reads of one file.
type recheck struct {
	block uint64 // that the file had at since
	since time.Time
}

// isDue reports whether a file that has a block has gone unread for long.
func (r *recheck) isDue(now time.Time, path string, block uint64) bool {
	if block != r.block || block == 0 {
		*r = recheck{block, now}
	}
	wait := leastRecheckInterval
	if now.Sub(r.since) < wait {
		return false
	}
	if info, err := os.Stat(path); err == nil {
		wait = time.Duration(info.Size()/recheckBytesPerSecond) * time.Second
	}
	if now.Sub(r.since) < wait {
		return false
	}
	r.since = now
	return true
}

// recheckFiles has a damaged checkpoint or state count as missing. Only the goroutine that writes those may call it.
func (k *Keeper) recheckFiles(now time.Time) error {
	if k.rechecks.checkpoint.isDue(now, k.checkpointPath(), k.checkpoint.Load()) {
		if err := disk.ReadFile(k.checkpointPath(), func(*bufio.Reader) error { return nil }); IsLost(err) {
			k.checkpoint.Store(0)
		} else if err != nil {
			return err
		}
	}
	if k.rechecks.state.isDue(now, k.state.path, uint64(k.state.Block().Number)) {
		return k.state.Load()
	}
	return nil
}
