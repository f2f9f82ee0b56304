package sequencer

import "github.com/keelhaul/keelhaul/internal/core/protocol"

const (
	// legsMessageBytes is the approximate limit on one message of legs. A chain that is behind gets one message in each
	// call of Tick, so this size also sets the rate at which the chain catches up.
	legsMessageBytes = 512 << 10
	// smallBacklogBytes is the largest backlog of unsent legs that is sent without waiting for a tick, so that the legs
	// leave before the receipts.
	smallBacklogBytes = 256 << 10
	// maxNewLegMessages bounds what one Flush sends a chain. The bound covers all that the log can have had in flight.
	maxNewLegMessages = 16
)

// A legStream is the state of one replica's stream of legs to one chain. The leader always streams, and a follower
// streams only while the chain pulls from the follower.
type legStream struct {
	streaming bool
	streamed  protocol.Cursor // the end of the legs that have been sent
	behind    bool            // the stream has a backlog, which is sent at the rate of one message in each tick
}

// legStreams sends the book's legs to their chains.
type legStreams struct {
	*environment
	keeper *bookkeeper
	chains *chainMonitor

	streams []legStream // in the order of the genesis
	leading bool
}

// startLeading makes a new leader send each chain the legs that the chain has not acknowledged. Waiting for the chain
// to pull would let the first receipts leave before their legs.
func (ls *legStreams) startLeading() {
	ls.leading = true
	for i := range ls.streams {
		if c := &ls.streams[i]; !c.streaming {
			status := ls.chains.links[i].bestStatus(ls.now)
			*c = legStream{streaming: true, streamed: acknowledged(&status)}
		}
	}
}

func (ls *legStreams) stopLeading() {
	ls.leading = false
	for i := range ls.streams {
		ls.streams[i].streaming = false
	}
}

// handlePull restarts a chain's stream at the cursor that the chain asks for, or stops a follower's stream.
func (ls *legStreams) handlePull(chain int, m *protocol.PullLegs) {
	c := &ls.streams[chain]
	if m.Stop {
		c.streaming = ls.leading
		return
	}
	// No legs are sent here. The stream is marked as behind, and the next Tick sends one message. So a faulty chain
	// cannot get legs at a higher rate by sending many pulls.
	*c = legStream{streaming: true, streamed: m.From, behind: true}
}

// streamNewLegs sends the legs that have just been decided to each chain that is not behind. If receipts are about to
// leave, a chain with a small backlog gets all its legs too.
func (ls *legStreams) streamNewLegs(receiptsWait bool) {
	for chain := range ls.streams {
		behind := ls.streams[chain].behind
		catchUpNow := behind && receiptsWait && ls.hasSmallBacklog(chain)
		if !behind || catchUpNow {
			ls.streamLegs(chain, maxNewLegMessages)
		}
	}
}

// hasSmallBacklog reports whether a chain's unsent legs are so few that they can still leave before the receipts.
func (ls *legStreams) hasSmallBacklog(chain int) bool {
	_, bytes := ls.keeper.book.Backlog(chain, ls.streams[chain].streamed)
	return bytes <= smallBacklogBytes
}

// streamBacklogs sends one message of legs to each chain that is behind.
func (ls *legStreams) streamBacklogs() {
	for chain := range ls.streams {
		if ls.streams[chain].behind {
			ls.streamLegs(chain, 1)
		}
	}
}

// streamLegs sends a chain up to maxMessages messages of legs, and notes whether any legs are left.
func (ls *legStreams) streamLegs(chain, maxMessages int) {
	c := &ls.streams[chain]
	mayStream := c.streaming && ls.Replica.CaughtUp() && !ls.keeper.hasDiverged()
	if !mayStream || ls.keeper.book.CommitCursor(chain).Compare(c.streamed) <= 0 {
		c.behind = false
		return
	}
	for range maxMessages {
		legs := ls.keeper.book.Legs(chain, c.streamed, legsMessageBytes)
		if legs == nil {
			c.behind = false
			return
		}
		legs.Basis = ls.keeper.basis
		legs.Leading = ls.leading
		c.streamed = legs.End()
		ls.host.SendLegs(ls.chains.links[chain].name, legs)
	}
	c.behind = ls.keeper.book.CommitCursor(chain).Compare(c.streamed) > 0
}
