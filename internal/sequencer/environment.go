package sequencer

import (
	"log/slog"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// warningInterval is the shortest time between two warnings that say why the replica does not serve.
const warningInterval = 5 * time.Second

// An environment is what every part of a Sequencer may use: the configuration, the log, the host and the time.
type environment struct {
	// Replica is the Raft replica whose state machine is the Sequencer. Replica must be set before any other call.
	Replica *raftlog.Replica

	network *config.Network
	peers   []string // the names of the other sequencers, as of the last Tick
	log     Log
	host    Host
	logger  *slog.Logger
	now     time.Time // the time given to the current call of Receive, Tick or Flush

	stopwatch   admission.Stopwatch // nil except on a real node
	voucherKey  voucherKey
	lastWarning time.Time // when the replica last logged why it does not serve
}

// warn logs why the replica does not serve, at most once in each warningInterval.
func (e *environment) warn(message string, args ...any) {
	if e.now.Sub(e.lastWarning) > warningInterval {
		e.lastWarning = e.now
		e.logger.Warn(message, args...)
	}
}

// halfGrace returns half of the time from a block's seal to the deadline of its promises. New promises stop once a
// delay has used up that half, so that the promises already made have the other half left.
func (e *environment) halfGrace() time.Duration {
	g := e.network.Genesis
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond / 2
}

// elapsed returns the time between two readings of the clock. A monotonic clock may stop while its machine is
// suspended, and the wall clock does not, so the longer of their two differences counts.
func elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// surelyElapsed returns the time between two readings of the monotonic clock, which no step of the wall clock affects.
func surelyElapsed(from, to time.Time) time.Duration { return to.Sub(from) }

// millis returns a duration in whole milliseconds, or 0 if the duration is negative.
func millis(d time.Duration) uint64 { return uint64(max(0, d.Milliseconds())) }
