package order

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

const (
	// lateRecurrence is how soon after one late entry the next shows that commits stay slow.
	lateRecurrence = 2 * time.Second
	// longestBusyCommit is the longest commit that a full window explains. A longer one has met a stall.
	longestBusyCommit = 400 * time.Millisecond
	// busyMarginMemory is about the time over which a busyMargin fades, and leastBusyMargin is where it ends.
	busyMarginMemory = 2 * time.Second
	leastBusyMargin  = 10 * time.Millisecond
)

// A busyMargin is the least commit margin of a leader whose commits are slow because entries queue for its links.
//
// Such a leader proposes nothing while it places late entries anew, so its links fall idle, and the entry that does so is
// on time. Then all that has waited leaves at once, and is late again. So that entry cannot show that a margin is needed,
// and neither does a quick commit show that it no longer is. See journal/where-the-time-goes-on-machines.md.
type busyMargin struct {
	margin  time.Duration // zero unless late entries have recurred
	fadedAt time.Time
	lateAt  time.Time // when an entry was last found to be late
}

// follow is given each entry that is confirmed or late, and returns the margin.
func (b *busyMargin) follow(now, proposedAt time.Time, isLate bool) time.Duration {
	passed := timing.Elapsed(b.fadedAt, now).Seconds()
	b.margin, b.fadedAt = time.Duration(float64(b.margin)/(1+max(passed, 0)/busyMarginMemory.Seconds())), now
	if b.margin < leastBusyMargin {
		b.margin = 0
	}
	took := timing.Elapsed(proposedAt, now)
	if took > longestBusyCommit {
		return b.margin
	}
	recurs := isLate && proposedAt.After(b.lateAt) && proposedAt.Sub(b.lateAt) < lateRecurrence
	if recurs || b.margin > 0 {
		b.margin = max(b.margin, marginAfter(took))
	}
	if isLate {
		b.lateAt = now
	}
	return b.margin
}

// marginAfter returns the commit margin that lets the next commit take 1.5 times as long as one that took so long.
func marginAfter(took time.Duration) time.Duration { return took*3/2 - timing.CommitAllowance }
