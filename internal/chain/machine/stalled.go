package machine

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// engineRestartLimit is how long after its stop a geth is expected back.
const engineRestartLimit = 6 * time.Second

// An engineOutage tells a geth that is probably being restarted from one that hangs, fails or stays down. For the first,
// the gateways hold the chain's requests, as they do for a restart of the node.
type engineOutage struct {
	hasWorked bool
	// stoppedAt is when a geth that had worked closed its port. It is zero while geth works.
	stoppedAt time.Time
}

func (o *engineOutage) note(now time.Time, err error) {
	closings := []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF}
	isClosed := slices.ContainsFunc(closings, func(closing error) bool { return errors.Is(err, closing) })
	if err == nil {
		*o = engineOutage{hasWorked: true}
	} else if isClosed && o.hasWorked {
		*o = engineOutage{stoppedAt: now}
	}
}

func (o *engineOutage) beganWithin(now time.Time, d time.Duration) bool {
	return !o.stoppedAt.IsZero() && now.Sub(o.stoppedAt) < d
}

// isStalled returns Pong.Stalled.
func (c *Chain) isStalled(now time.Time) bool { return c.stalledBy(now) != protocol.NotClosed }

// stalledBy returns Pong.StalledBy. The requests that were on their way when geth stopped are still served.
func (c *Chain) stalledBy(now time.Time) protocol.Closure {
	switch {
	case c.engine.Err() != nil && !c.departure.engine.beganWithin(now, farewellTime):
		return protocol.EngineFails
	case c.clock.isInDoubt() || c.state.hasUnrecordedGap():
		return protocol.ScheduleInDoubt
	case c.saving.waited(now) > maxSaveWait:
		return protocol.DiskHangs
	case c.keepers.lackSpace(c.keeperLagLimit()):
		return protocol.MembersLackSpace
	}
	return protocol.NotClosed
}

// keeperLagLimit returns how many blocks a working member's report may be behind another's.
func (c *Chain) keeperLagLimit() promise.BlockNumber {
	const limitMs, leastBlocks = 3000, 1
	return promise.BlockNumber(max(leastBlocks, limitMs/c.state.genesis.Slot(c.state.chain)))
}

// lackSpace reports whether the quorum needs a member that has no room for more blocks. The rest of its disk is for judging
// the open promises. A member that is over lagLimit blocks behind is of no use to the quorum, whatever room it had.
func (k *keepers) lackSpace(lagLimit promise.BlockNumber) bool {
	var newest promise.BlockNumber
	for _, report := range k.reports {
		newest = max(newest, report.Last)
	}
	haveSpace, isAnyFull := 0, false
	for _, report := range k.reports {
		if report.LacksSpace {
			isAnyFull = true
		} else if report.Last+lagLimit >= newest {
			haveSpace++
		}
	}
	return isAnyFull && haveSpace < copies.Quorum(len(k.reports))
}
