package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A chain that has not answered in this long since the start is not waited for as a witness.
const witnessWait = time.Second

// A leaderState is the state of a leader that serves, for one epoch.
type leaderState struct {
	epoch         promise.Epoch
	queue         []*Reply // frames to propose
	queued        int      // bytes
	proposed      []*Reply // frames that wait for their commit
	proposedBytes int

	proposedAt   time.Time
	logPaidUntil time.Time // when the frames so far would have been proposed, at the log's highest rate
	viewHeight   uint64    // the last proposed, plus one
	mayIdle      bool      // an entry without requests is allowed once a tick

	orders
}

// checkReign starts or ends this replica's service. A reign that ends never resumes in the same epoch with frames
// missing: its sessions end with it, so the gateways start new ones.
func (s *Sequencer) checkReign() {
	leading := s.Replica.Leading() && !s.unregistered() && !s.retiring
	switch r := s.serving; {
	case r != nil && (r.epoch != promise.Epoch(s.Replica.Term()) || !leading && s.undecided() == 0 || s.lacksPromises()):
		s.serving = nil
	case r == nil && leading && s.undecided() == 0 && s.heardWitnesses() && !s.lacksPromises():
		s.serving = &leaderState{epoch: promise.Epoch(s.Replica.Term())}
		s.sessions.restart(s.serving.epoch)
		s.logger.Info("serving", "epoch", s.serving.epoch, "nextSequence", s.book.NextSequence)
	default:
		return
	}
	s.stand()
}

func (s *Sequencer) heardWitnesses() bool {
	silent := slices.ContainsFunc(s.chains, func(c chainLink) bool { return !c.best(s.now).Known })
	return s.view != nil && (!silent || s.now.Sub(s.readyAt) > witnessWait)
}

// lacksPromises is the last defence against a majority of disks that lost their end: settlement or a chain has
// heard of a promise that this book has not. To go on would give its position away again.
func (s *Sequencer) lacksPromises() bool {
	if s.witness < s.book.NextSequence || s.undecided() > 0 || s.overriding() {
		return false
	}
	if s.now.Sub(s.lastWarned) > 5*time.Second {
		s.lastWarned = s.now
		s.logger.Warn("not serving: others know a later promise; if no other sequencer leads, restore the newest disk or use keelhaul admin override",
			"known", s.witness, "own", s.book.NextSequence-1)
	}
	return true
}

// stand tells the gateways whether to come here.
func (s *Sequencer) stand() {
	s.standings++
	standing := protocol.Heartbeat{Epoch: promise.Epoch(s.Replica.Term()), Counter: s.standings, Leading: s.Serving()}
	for i := range s.chains {
		if standing.Leading {
			standing.Slots = append(standing.Slots, s.slot(i))
		}
	}
	holding := map[string]protocol.FrameID{}
	if standing.Leading {
		s.serving.findOldest(holding)
	}
	for _, gateway := range s.host.Gateways() {
		standing.OldestWaiting = holding[gateway]
		s.host.Send(gateway, new(standing))
	}
}

// findOldest notes, for each gateway, the first undecided frame of its last session.
func (r *leaderState) findOldest(oldest map[string]protocol.FrameID) {
	for _, replies := range [][]*Reply{r.proposed, r.queue} {
		for _, reply := range replies {
			if m, known := reply.Submit, oldest[reply.Gateway]; m.Incarnation != known.Incarnation || m.Session != known.Session {
				oldest[reply.Gateway] = protocol.FrameID{Incarnation: m.Incarnation, Session: m.Session, Frame: m.Frame}
			}
		}
	}
}
