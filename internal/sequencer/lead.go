package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

const (
	// While an entry is on its way, frames gather for the next, until it is full or entrySpacing has passed. That
	// needs no timer, since under such load the loop is never idle for long.
	entrySpacing    = time.Millisecond
	entriesInFlight = 16
	entryBytes      = 256 << 10
	// A second of the design load is 27 MB. Beyond the bound frames are dropped, and their gateways send them again.
	queueBytes = 64 << 20
	// A chain that has not answered in this long since the start is not waited for as a witness.
	witnessWait = time.Second
)

// A reign is the state of a leader that serves, for one epoch.
type reign struct {
	epoch    uint64
	sessions map[caller]session
	queue    []*Reply // frames to propose
	queued   int      // bytes
	proposed []*Reply

	clock      time.Time // up to which entries have accounted for elapsed time
	proposedAt time.Time
	viewHeight uint64 // the last proposed, plus one
	mayIdle    bool   // an entry without requests is allowed once a tick
	doubt      doubt

	orders
}

// A leader that has stood still may have no majority left. An entry could then wait for an election, and be committed
// with blocks that have sealed meanwhile. So it first commits one without the requests that have piled up.
type doubt uint8

const (
	none doubt = iota
	stalled
	probing
)

// A caller is one start of a gateway.
type caller struct {
	gateway string
	boot    uint64
}

type session struct{ number, nextFrame uint64 }

func (r *reign) take(now time.Time, gateway string, m *protocol.Submit) {
	s := r.sessions[caller{gateway, m.Boot}]
	if m.Frame == 0 && m.Session > s.number {
		s = session{number: m.Session}
	}
	if m.Epoch != r.epoch || s != (session{m.Session, m.Frame}) || r.queued > queueBytes {
		return
	}
	s.nextFrame++
	r.sessions[caller{gateway, m.Boot}] = s
	r.queue, r.queued = append(r.queue, &Reply{Gateway: gateway, Submit: m, Received: now}), r.queued+len(m.Requests)
}

// checkReign starts or ends this replica's service. A reign that ends never resumes in the same epoch with frames
// missing: its sessions end with it, so the gateways start new ones.
func (s *Sequencer) checkReign() {
	leading := s.Log.Leading() && !s.unregistered()
	switch r := s.reign; {
	case r != nil && (r.epoch != s.Log.Term() || !leading && s.Log.Pending() == 0 || s.lacksPromises()):
		s.reign = nil
	case r == nil && leading && s.Log.Pending() == 0 && s.heardWitnesses() && !s.lacksPromises():
		s.reign = &reign{epoch: s.Log.Term(), sessions: s.endSessions(), clock: s.now}
		s.logger.Info("serving", "epoch", s.reign.epoch, "nextSequence", s.book.NextSequence)
	default:
		return
	}
	s.stand()
}

// endSessions keeps each gateway's session number, so that a late copy of an old frame cannot pass for a new
// session if a reign resumes in its epoch, as after a hand-over that failed.
func (s *Sequencer) endSessions() map[caller]session {
	if s.sessions == nil || s.sessionsOf != s.Log.Term() {
		s.sessions, s.sessionsOf = map[caller]session{}, s.Log.Term()
	}
	for c, old := range s.sessions {
		s.sessions[c] = session{old.number, math.MaxUint64}
	}
	return s.sessions
}

func (s *Sequencer) heardWitnesses() bool {
	silent := slices.ContainsFunc(s.chains, func(c chainLink) bool { return !c.best(s.now).Known })
	return s.view != nil && (!silent || s.now.Sub(s.readyAt) > witnessWait)
}

// lacksPromises is the last defence against a majority of disks that lost their end: settlement or a chain has
// heard of a promise that this book has not. To go on would give its position away again.
func (s *Sequencer) lacksPromises() bool {
	if s.witness < s.book.NextSequence || s.Log.Pending() > 0 || s.overriding() {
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
	standing := &protocol.Standing{Epoch: s.Log.Term(), Beat: s.standings, Leading: s.Serving()}
	for i := range s.chains {
		if standing.Leading {
			standing.Slots = append(standing.Slots, s.slot(i))
		}
	}
	for _, gateway := range s.gateways {
		s.host.Send(gateway, standing)
	}
}

func (s *Sequencer) slot(chain int) protocol.Slot {
	gate := s.gate(chain)
	slot := s.book.Slot(chain, &gate)
	slot.Accepting = slot.Accepting && !s.stale()
	return slot
}

func (s *Sequencer) stale() bool { return s.now.Sub(s.viewAt) > s.halfGrace() }

// propose puts one entry in the log, if there is room and reason.
func (s *Sequencer) propose() bool {
	r := s.reign
	pending := s.Log.Pending()
	room := pending == 0 || pending < entriesInFlight && (r.queued >= entryBytes || s.now.Sub(r.proposedAt) >= entrySpacing)
	override := !r.overridden && s.overriding()
	news := s.view.Height >= r.viewHeight || len(r.adoptions) > 0 || len(r.pauses) > 0 || override
	chores := r.mayIdle && pending == 0 && len(r.queue) == 0 && s.book.Busy()
	if r.doubt == probing && pending == 0 {
		r.doubt = none
	}
	if !room || r.doubt == probing || len(r.queue) == 0 && !news && !chores || !s.Log.Leading() || s.unregistered() {
		return false
	}
	elapsed := s.now.Sub(r.clock).Truncate(time.Millisecond)
	entry := &admission.Entry{ElapsedMs: millis(elapsed), Stale: s.stale(), Pauses: r.pauses}
	r.clock, r.mayIdle, r.pauses = r.clock.Add(elapsed), false, nil
	if len(r.adoptions) > 0 {
		entry.Adopted, r.adoptions = &r.adoptions[0], r.adoptions[1:]
	}
	r.proposedAt = s.now
	for i := range s.chains {
		entry.Gates = append(entry.Gates, s.gate(i))
	}
	if override {
		entry.Override, r.overridden = s.planOverride(entry.Gates), true
	}
	if news {
		entry.View, r.viewHeight = s.view, s.view.Height+1
	}
	if r.doubt == stalled {
		r.doubt = probing
	}
	for bytes := 0; r.doubt == none && len(r.queue) > 0 && bytes < entryBytes; r.queue[0], r.queue = nil, r.queue[1:] {
		reply := r.queue[0]
		reply.Proposed, r.proposed = s.now, append(r.proposed, reply)
		entry.Frames = append(entry.Frames, reply.Submit.Requests)
		bytes, r.queued = bytes+len(reply.Submit.Requests), r.queued-len(reply.Submit.Requests)
	}
	if !s.Log.Propose(entry.Encode()) {
		panic("a leader could not propose") // It was checked above, and the replies would fall out of step.
	}
	return true
}
