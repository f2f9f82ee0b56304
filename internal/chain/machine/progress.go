package machine

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// Progress is what other goroutines may know about the chain, as of the event loop's last Flush.
type Progress struct {
	Counts
	Cursor   protocol.Cursor
	Sealed   promise.BlockNumber // the last durable block
	Offered  promise.BlockNumber // finality.offered
	Shown    promise.BlockNumber
	Final    promise.BlockNumber
	ProvenAt time.Time // finality.ProvenAt
	CaughtUp bool      // Chain.answersReads

	IsSealing bool // Chain.Ready
	Genesis   *genesis.Genesis
	Index     int // the chain's, in genesis
	// ClockError is how far the host's clock is ahead of the time that the chain follows.
	ClockError time.Duration
}

// IsHeldUp reports whether a sealed block has waited for settlement for a whole slot.
func (p *Progress) IsHeldUp() bool { return p.Sealed > p.Shown+1 }

// Progress returns how far the chain has come.
func (c *Chain) Progress() Progress {
	s := c.state
	return Progress{
		c.Counts, s.Cursor(), s.durable, c.finality.offered, s.shown, s.final, c.finality.provenAt, c.answersReads(),
		c.Ready(), s.genesis, s.chain, c.clock.hostError(),
	}
}

// FinalityWait returns how long ago the oldest sealed block that is not final was due, in the time of settlement blocks.
// Unlike a count of the chain's own blocks, that means the same for every slot.
func (p *Progress) FinalityWait(now time.Time) int64 {
	if p.Sealed <= p.Final {
		return 0
	}
	return max(0, now.Add(-p.ClockError).UnixMilli()-p.Genesis.SealMs(p.Index, p.Final+1)) / p.Genesis.SettlementBlockMs
}
