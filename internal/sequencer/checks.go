package sequencer

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/framecopies"
)

// Recovering a frame's senders takes about as long as replicating it, so the leader does both at once. The log may
// therefore hold a false frame, which names a sender who did not sign. No replica ever decides one:
//
//   - A leader decides an entry only once its frames have passed their check.
//   - If a check fails, the leader proposes an entry that drops the frames of all held entries. The gateways then send
//     those requests again, as after a failover.
//   - A new leader checks the entries that it inherits. The check depends only on a frame's bytes, so no earlier leader
//     has decided an entry that fails it, or a later one.

// A Check is the check of some frames' senders, which runs off the event loop. A nil Check has passed.
type Check struct {
	state atomic.Uint32
	start func() // nil unless the check is deferred
	// copied follows the frame to Host.Proposing. It is nil unless the followers have been sent copies.
	copied *framecopies.Frame
}

// DeferredCheck returns a check that has not begun, because a follower may do it (sharedchecks.go). Otherwise the
// Sequencer calls start, which must not block.
func DeferredCheck(start func(*Check)) *Check {
	check := new(Check)
	check.start = func() { start(check) }
	return check
}

func (c *Check) isDeferred() bool { return c != nil && c.start != nil }

const (
	checkRunning uint32 = iota
	checkAwaited        // it runs, and the event loop can go no further without it
	checkPassed
	checkFailed
)

// End gives a check its result. It reports whether the Sequencer waits for that, and so needs a Flush.
func (c *Check) End(hasPassed bool) (isAwaited bool) {
	if hasPassed {
		return c.state.Swap(checkPassed) == checkAwaited
	}
	return c.state.Swap(checkFailed) == checkAwaited
}

// await returns the check's state, which is checkAwaited unless the check has ended.
func (c *Check) await() uint32 {
	if c == nil {
		return checkPassed
	}
	c.state.CompareAndSwap(checkRunning, checkAwaited)
	return c.state.Load()
}

// An UncheckedSubmit is a frame whose senders are still being checked. A host may give one to Sequencer.Receive in place
// of a checked protocol.Submit.
type UncheckedSubmit struct {
	*protocol.Submit
	Check *Check
	// RequestCount is what protocol.CountRequests says of the frame, or 0 if the host has not counted.
	RequestCount int
}

// findFalseEntry returns the first held entry up to last that has a false frame, or 0 if there is none. isKnown is false
// while a check that could change the answer is running.
func (k *bookkeeper) findFalseEntry(last uint64) (index uint64, isKnown bool) {
	for _, held := range k.held {
		if held.at.Index > last {
			break
		}
		for _, check := range held.checks {
			switch check.await() {
			case checkAwaited:
				return 0, false
			case checkFailed:
				return held.at.Index, true
			}
		}
	}
	return 0, true
}

// checkHeld starts a check of each held entry, for a leader that has inherited them.
func (k *bookkeeper) checkHeld() {
	for _, held := range k.held {
		if len(held.Frames) > 0 {
			held.checks = []*Check{k.host.Check(held.Frames)}
		}
	}
}

// isDroppingFrames reports whether an uncommitted entry drops frames. No later frame may be proposed meanwhile.
func (p *proposer) isDroppingFrames() bool { return p.lastDrop > p.Replica.Position().Applied.Index }

// dropFrames forgets all frames, because an entry has dropped the proposed ones, which the queued ones must not overtake.
func (in *intake) dropFrames() {
	in.queue, in.queuedBytes, in.proposed, in.proposedBytes = nil, 0, nil, 0
	in.sessions.restart(in.epoch)
}
