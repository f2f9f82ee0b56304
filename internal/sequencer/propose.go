package sequencer

import (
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
	// bytesInFlight keeps large requests from making the log slow, which would leave a chosen block out of reach.
	bytesInFlight = 4 << 20
	// Requests that the book will refuse cost their senders nothing, and take up the log like any others. So the log
	// takes requests no faster than the chains' blocks could, except in a burst of this long, or up to leastLogRate.
	logBurst     = 500 * time.Millisecond
	leastLogRate = 32 << 20 // bytes a second
	// A second of the design load is 27 MB. Beyond the bound frames are dropped, and their gateways send them again.
	queueBytes = 64 << 20
)

// A leader that has stood still may have no majority left. An entry could then wait for an election, and be committed
// with blocks that have sealed meanwhile. So it first commits one without the requests that have piled up.
type doubt uint8

const (
	none doubt = iota
	stalled
	probing
)

// take queues a gateway's frame, or drops it.
func (s *Sequencer) take(gateway string, m *protocol.Submit) {
	r := s.reign
	if r == nil || !s.sessions.advance(gateway, m) {
		return
	}
	from := caller{gateway, m.Boot}
	if m.Frame == 0 {
		r.abandon(from)
	}
	if r.queued > queueBytes {
		s.sessions.end(from)
		return
	}
	r.queue, r.queued = append(r.queue, &Reply{Gateway: gateway, Submit: m, Received: s.now}), r.queued+len(m.Requests)
}

// abandon drops what is queued of a gateway's earlier sessions, as if the link had lost it. Nobody would read those
// answers, and on a slow disk the frames would hold up their own copies until the gateway gave up on them too.
func (r *reign) abandon(c caller) {
	r.queue = slices.DeleteFunc(r.queue, func(reply *Reply) bool {
		stale := c == caller{reply.Gateway, reply.Submit.Boot}
		if stale {
			r.queued -= len(reply.Submit.Requests)
		}
		return stale
	})
}

// propose puts one entry in the log, if there is room and reason.
func (s *Sequencer) propose() bool {
	r := s.reign
	pending := s.Log.Pending()
	pipelineFull := pending >= entriesInFlight || r.proposedBytes >= bytesInFlight
	gathered := r.queued >= entryBytes || s.now.Sub(r.proposedAt) >= entrySpacing
	room := pending == 0 || gathered && !pipelineFull
	tooFast := r.logPaidUntil.Sub(s.now) > logBurst
	override := !r.overridden && s.overriding()
	news := s.view.Height >= r.viewHeight || len(r.adoptions) > 0 || len(r.pauses) > 0 || override
	chores := r.mayIdle && pending == 0 && len(r.queue) == 0 && s.book.Busy()
	if r.doubt == probing && pending == 0 {
		r.doubt = none
	}
	if !room || tooFast || r.doubt == probing || len(r.queue) == 0 && !news && !chores || !s.Log.Leading() || s.unregistered() {
		return false
	}
	entry := s.openEntry(news, override)
	if r.doubt == stalled {
		r.doubt = probing
	} else {
		entry.Frames = r.dequeue(s.now)
		s.chargeLog(entry.Frames)
	}
	r.proposedAt, r.mayIdle = s.now, false
	if !s.Log.Propose(entry.Encode()) {
		panic("a leader could not propose") // It was checked above, and the replies would fall out of step.
	}
	return true
}

// chargeLog counts frames against the rate at which the log takes requests.
func (s *Sequencer) chargeLog(frames [][]byte) {
	g, r := s.network.Genesis, s.reign
	var bytesPerSlot uint64
	for i := range g.Chains {
		bytesPerSlot += g.Chains[i].ByteLimit()
	}
	bytesPerSecond := max(bytesPerSlot*1000/uint64(g.SlotMs), leastLogRate)
	if r.logPaidUntil.Before(s.now) {
		r.logPaidUntil = s.now
	}
	for _, frame := range frames {
		r.logPaidUntil = r.logPaidUntil.Add(time.Duration(len(frame)) * time.Second / time.Duration(bytesPerSecond))
	}
}

// openEntry returns all of the next entry but its frames: what the leader knows of the world, and the operator's orders.
func (s *Sequencer) openEntry(withView, withOverride bool) *admission.Entry {
	r := s.reign
	elapsed := s.now.Sub(r.clock).Truncate(time.Millisecond)
	entry := &admission.Entry{ElapsedMs: millis(elapsed), Stale: s.stale(), Pauses: r.pauses}
	r.clock, r.pauses = r.clock.Add(elapsed), nil
	if len(r.adoptions) > 0 {
		entry.Adopted, r.adoptions = &r.adoptions[0], r.adoptions[1:]
	}
	for i := range s.chains {
		entry.Gates = append(entry.Gates, s.gate(i))
	}
	if withOverride {
		entry.Override, r.overridden = s.planOverride(entry.Gates), true
	}
	if withView {
		entry.View, r.viewHeight = s.view, s.view.Height+1
	}
	return entry
}

// dequeue returns the frames for one entry. Their replies wait in proposed, for Apply.
func (r *reign) dequeue(now time.Time) (frames [][]byte) {
	for bytes := 0; len(r.queue) > 0 && bytes < entryBytes; r.queue[0], r.queue = nil, r.queue[1:] {
		reply := r.queue[0]
		reply.Proposed, r.proposed = now, append(r.proposed, reply)
		r.proposedBytes += len(reply.Submit.Requests)
		frames = append(frames, reply.Submit.Requests)
		bytes, r.queued = bytes+len(reply.Submit.Requests), r.queued-len(reply.Submit.Requests)
	}
	return frames
}
