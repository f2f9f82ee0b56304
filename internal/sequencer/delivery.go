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

// startStreaming makes a new leader send each chain the legs that the chain has not acknowledged. Waiting for the chain
// to pull would let the first receipts leave before their legs.
func (s *Sequencer) startStreaming() {
	for i := range s.chains {
		if c := &s.chains[i]; !c.streaming {
			status := c.bestStatus(s.now)
			c.legStream = legStream{streaming: true, streamed: acknowledged(&status)}
		}
	}
}

func (s *Sequencer) stopStreaming() {
	for i := range s.chains {
		s.chains[i].streaming = false
	}
}

// handlePull restarts a chain's stream at the cursor that the chain asks for, or stops a follower's stream.
func (s *Sequencer) handlePull(chain int, m *protocol.PullLegs) {
	c := &s.chains[chain]
	if m.Stop {
		c.streaming = s.leadership != nil
		return
	}
	// No legs are sent here. The stream is marked as behind, and the next Tick sends one message. So a faulty chain
	// cannot get legs at a higher rate by sending many pulls.
	c.legStream = legStream{streaming: true, streamed: m.From, behind: true}
}

// streamNewLegs sends the legs that have just been decided to each chain that is not behind. If receipts are about to
// leave, a chain with a small backlog gets all its legs too.
func (s *Sequencer) streamNewLegs() {
	receiptsWait := len(s.replies) > 0 && s.replies[len(s.replies)-1].Decided.Equal(s.now)
	for chain := range s.chains {
		behind := s.chains[chain].behind
		catchUpNow := behind && receiptsWait && s.hasSmallBacklog(chain)
		if !behind || catchUpNow {
			s.streamLegs(chain, maxNewLegMessages)
		}
	}
}

// hasSmallBacklog reports whether a chain's unsent legs are so few that they can still leave before the receipts.
func (s *Sequencer) hasSmallBacklog(chain int) bool {
	_, bytes := s.book.Backlog(chain, s.chains[chain].streamed)
	return bytes <= smallBacklogBytes
}

// streamBacklogs sends one message of legs to each chain that is behind.
func (s *Sequencer) streamBacklogs() {
	for chain := range s.chains {
		if s.chains[chain].behind {
			s.streamLegs(chain, 1)
		}
	}
}

// streamLegs sends a chain up to maxMessages messages of legs, and notes whether any legs are left.
func (s *Sequencer) streamLegs(chain, maxMessages int) {
	c := &s.chains[chain]
	// Until the book has decided an override, the book's legs may contradict receipts that were lost with other disks.
	mayStream := c.streaming && s.Replica.CaughtUp() && !s.overridePending() && !s.diverged
	if !mayStream || s.book.CommitCursor(chain).Compare(c.streamed) <= 0 {
		c.behind = false
		return
	}
	for range maxMessages {
		legs := s.book.Legs(chain, c.streamed, legsMessageBytes)
		if legs == nil {
			c.behind = false
			return
		}
		legs.Basis = s.basis
		legs.Leading = s.leadership != nil
		c.streamed = legs.End()
		s.host.SendLegs(c.name, legs)
	}
	c.behind = s.book.CommitCursor(chain).Compare(c.streamed) > 0
}
