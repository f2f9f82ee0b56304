// Package timing has the intervals that several parts of a sequencer share, and measures time as all of them do.
package timing

import "time"

const (
	// HeartbeatInterval is how often a replica pings the chains and reports their status to the leader, and how often
	// the leader sends heartbeats to the gateways.
	HeartbeatInterval = 25 * time.Millisecond
	// SlowHeartbeatInterval is how often a replica asks for the settlement status, and how often a follower sends its
	// reports and heartbeats to nodes other than the leader.
	SlowHeartbeatInterval = 100 * time.Millisecond
	// CommitAllowance is how long a commit may take before the leader checks whether the entry is late. The allowance
	// is a part of Tuning.Cutoff, the time between a block's cut-off and its seal.
	CommitAllowance = 50 * time.Millisecond
	// SilentChainWait is how long after catching up a replica waits for the first status of every chain, so that it
	// refuses no request for a healthy chain. After that time it may serve without the chains that have not answered.
	SilentChainWait = time.Second
	// WarningInterval is the shortest time between two warnings that say why the replica does not serve.
	WarningInterval = 5 * time.Second
)

// Elapsed returns the time between two readings of the clock. A monotonic clock may stop while its machine is
// suspended, and the wall clock does not, so the longer of their two differences counts.
func Elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// SurelyElapsed returns the time between two readings of the monotonic clock, which no step of the wall clock affects.
func SurelyElapsed(from, to time.Time) time.Duration { return to.Sub(from) }

// Millis returns a duration in whole milliseconds, or 0 if the duration is negative.
func Millis(d time.Duration) uint64 { return uint64(max(0, d.Milliseconds())) }
