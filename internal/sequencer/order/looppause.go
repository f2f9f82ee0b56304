package order

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// shortestPause is the time between two flushes beyond which the event loop counts as having paused. It is far
// longer than the time between two ticks.
const shortestPause = 80 * time.Millisecond

// A LoopPause notices that the event loop has paused. This replica's knowledge of the chains is then as old as the
// pause, so proposals wait one heartbeat interval for new answers.
type LoopPause struct {
	lastFlush time.Time
	resumeAt  time.Time
	// endedAt is when a pause last ended. Of several between two entries, only the first counts.
	endedAt     time.Time
	hasProposed bool // since endedAt
}

// Observe is given the time of each Flush. A pause within the wait does not begin another, or a process that runs only
// in short turns would never propose.
func (p *LoopPause) Observe(now time.Time) {
	if timing.Elapsed(p.lastFlush, now) > shortestPause && p.isOver(p.lastFlush) {
		p.resumeAt = now.Add(timing.HeartbeatInterval)
		if p.hasProposed {
			p.endedAt, p.hasProposed = now, false
		}
	}
	p.lastFlush = now
}

func (p *LoopPause) isOver(now time.Time) bool { return !now.Before(p.resumeAt) }
