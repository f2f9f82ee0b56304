package chain

import (
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/rollup/copies"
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
	isClosed := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
	if err == nil {
		*o = engineOutage{hasWorked: true}
	} else if isClosed && o.hasWorked {
		*o = engineOutage{stoppedAt: now}
	}
}

func (o *engineOutage) beganWithin(now time.Time, d time.Duration) bool {
	return !o.stoppedAt.IsZero() && now.Sub(o.stoppedAt) < d
}

// isStalled returns Pong.Stalled. The requests that were on their way when geth stopped are still served.
func (c *Chain) isStalled(now time.Time) bool {
	return (c.engine.Err() != nil && !c.departure.engine.beganWithin(now, farewellTime)) || c.keepers.lackSpace()
}

// lackSpace reports whether too few members have room for more blocks. The rest of it is for judging the open promises.
func (k *keepers) lackSpace() bool {
	haveSpace := 0
	for _, report := range k.reports {
		if !report.LacksSpace {
			haveSpace++
		}
	}
	return haveSpace < len(k.reports) && haveSpace < copies.Quorum(len(k.reports))
}
