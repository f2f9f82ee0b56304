package settlement

import (
	"slices"
	"time"
)

// A block's time lasts: it says when a payout is due, when an added chain starts, and from which block a change holds. So a leader
// whose clock has left the sequencers' and the record's does not write its own.

// readingLifetime is for how long a sequencer's question tells its time.
const readingLifetime = 2 * time.Second

// sequencerClocks has, by name, the time in each sequencer's last question.
type sequencerClocks map[string]clockReading

type clockReading struct {
	shownMs int64
	at      time.Time
}

// blockMs returns the time of a block that ends now. That is the host's, unless most sequencers are far from that, and nearer to
// lastMs, which is the time of the block before.
func (c sequencerClocks) blockMs(now time.Time, sequencers []string, lastMs uint64) uint64 {
	var times []int64
	for _, name := range sequencers {
		if r, isKnown := c[name]; isKnown && now.Sub(r.at) <= readingLifetime {
			times = append(times, r.shownMs+now.Sub(r.at).Milliseconds())
		}
	}
	distance := func(a, b int64) int64 { return max(a-b, b-a) }
	hostMs := now.UnixMilli()
	times = slices.DeleteFunc(times, func(ms int64) bool {
		isBetter := distance(ms, hostMs) > maxClockSkewMs && distance(ms, int64(lastMs)) < distance(hostMs, int64(lastMs))
		return !isBetter
	})
	if len(times) <= len(sequencers)/2 {
		return uint64(hostMs)
	}
	slices.Sort(times)
	return uint64(times[len(times)/2])
}
