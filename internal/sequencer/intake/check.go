package intake

import (
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Recovering a frame's senders takes about as long as replicating it, so the leader does both at once. The log may
// therefore hold a false frame, which names a sender who did not sign. No replica ever decides one:
//
//   - A leader decides an entry only once its frames have passed their check.
//   - If a check fails, the leader proposes an entry that drops the frames of all undecided ones. The gateways then send
//     those requests again, as after a failover.
//   - A new leader checks the entries that it inherits. The check depends only on a frame's bytes, so no earlier leader
//     has decided an entry that fails it, or a later one.

// A Check is the check of some frames' senders, which runs off the event loop. A nil Check has passed.
type Check struct{ state atomic.Uint32 }

// These are the states of a Check.
const (
	CheckRunning uint32 = iota
	CheckAwaited        // it runs, and the event loop can go no further without it
	CheckPassed
	CheckFailed
)

// End gives a check its result. It reports whether the event loop waits for that, and so needs a Flush.
func (c *Check) End(hasPassed bool) (isAwaited bool) {
	if hasPassed {
		return c.state.Swap(CheckPassed) == CheckAwaited
	}
	return c.state.Swap(CheckFailed) == CheckAwaited
}

// Await returns the check's state, which is CheckAwaited unless the check has ended.
func (c *Check) Await() uint32 {
	if c == nil {
		return CheckPassed
	}
	c.state.CompareAndSwap(CheckRunning, CheckAwaited)
	return c.state.Load()
}

// AnyHasFailed reports whether one of the checks has ended, and failed. Unlike Await, it asks for no Flush.
func AnyHasFailed(checks []*Check) bool {
	return slices.ContainsFunc(checks, func(c *Check) bool { return c != nil && c.state.Load() == CheckFailed })
}

// An UncheckedSubmit is a frame whose senders are still being checked. A host may give one to Sequencer.Receive in place
// of a checked protocol.Submit.
type UncheckedSubmit struct {
	*protocol.Submit
	Check *Check
	// RequestCount is what protocol.CountRequests says of the frame, or 0 if the host has not counted.
	RequestCount int
}
