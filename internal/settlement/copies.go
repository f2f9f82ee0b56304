package settlement

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

const (
	// largeCopyBytes is the size of a member's copies from which reading them occupies a disk for long.
	largeCopyBytes = 256 << 20
	// sequencersStart is about how long restarted sequencers need to serve, once settlement has a leader.
	sequencersStart = 750 * time.Millisecond
	// maxCopyDelay bounds the wait for that leader, since a chain may need the copies to repair its history.
	maxCopyDelay = 5 * time.Second
)

// A copyGate says when a member that starts may read its old copies of the chains, which have gigabytes. After a power
// cut, that would take the disk from the elections and from the other nodes of its host, for which all service waits
// (G22). Finality needs only the new blocks. See journal/failover-at-full-load.md.
type copyGate struct {
	turn    chan struct{} // copies.Config.LoadTurn
	opensAt time.Time     // zero once the token is out
}

func newCopyGate(now time.Time, mustWait bool) *copyGate {
	g := &copyGate{turn: make(chan struct{}, 1)}
	if mustWait {
		g.opensAt = now.Add(maxCopyDelay)
	} else {
		g.turn <- struct{}{}
	}
	return g
}

func (g *copyGate) tick(now time.Time, hasLeader bool) {
	switch soon := now.Add(sequencersStart); {
	case g.opensAt.IsZero():
	case !now.Before(g.opensAt):
		g.opensAt = time.Time{}
		g.turn <- struct{}{}
	case hasLeader && soon.Before(g.opensAt):
		g.opensAt = soon
	}
}

// hasLargeCopies reports whether the copies in a data directory must wait at the copyGate.
func hasLargeCopies(dataDir string) bool {
	var bytes int64
	// The keepers report a directory that cannot be read.
	_ = filepath.Walk(copies.Dir(dataDir, ""), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return err
	})
	return bytes >= largeCopyBytes
}
