package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

const (
	// While an entry is on its way, frames gather for the next, until it is full or entrySpacing has passed. That
	// needs no timer, since under such load the loop is never idle for long.
	entrySpacing    = 600 * time.Microsecond
	entriesInFlight = 16
	entryBytes      = 256 << 10
	// joinedFrameBytes is about a hundred ordinary requests.
	joinedFrameBytes = 64 << 10
	// bytesInFlight keeps large requests from making the log slow, which would leave a chosen block out of reach.
	bytesInFlight = 4 << 20
	// Requests that the book will refuse cost their senders nothing, and take up the log like any others. So the log
	// takes requests no faster than the chains' blocks could, except in a burst of this long, or up to leastLogRate.
	logBurst     = 500 * time.Millisecond
	leastLogRate = 32 << 20 // bytes a second
	// A second of the design load is 27 MB. Beyond the bound frames are dropped, and their gateways send them again.
	queueBytes = 64 << 20
)

// take queues a gateway's frame, or drops it.
func (s *Sequencer) take(gateway string, m *protocol.Submit) {
	r := s.serving
	if r == nil || !s.sessions.advance(s.now, gateway, m) {
		return
	}
	from := caller{gateway, m.Incarnation}
	if m.Frame == 0 {
		r.abandon(from)
	}
	if r.queued > queueBytes {
		s.sessions.end(from)
		return
	}
	r.queued += len(m.Requests)
	if !r.joinLast(gateway, m) {
		r.queue = append(r.queue, &Reply{Gateway: gateway, Submit: m, Received: s.now})
	}
}

// joinLast adds a frame to the one before it, if that is still in the queue and both are small. It reports whether it
// did. The two then share a signature and an answer, so a gateway can send often at little cost.
func (r *leaderState) joinLast(gateway string, m *protocol.Submit) bool {
	for _, reply := range slices.Backward(r.queue) {
		last := reply.Submit
		if reply.Gateway != gateway || last.Incarnation != m.Incarnation {
			continue
		}
		if last.Session != m.Session || len(last.Requests)+len(m.Requests) > joinedFrameBytes {
			return false
		}
		if !reply.isJoined { // A message that has been sent must not change.
			reply.Submit = new(*last)
			reply.Submit.Requests = slices.Clip(last.Requests)
			reply.isJoined = true
		}
		reply.Submit.Requests = append(reply.Submit.Requests, m.Requests...)
		return true
	}
	return false
}

// abandon drops what is queued of a gateway's earlier sessions, as if the link had lost it. Nobody would read those
// answers, and on a slow disk the frames would hold up their own copies until the gateway gave up on them too.
func (r *leaderState) abandon(c caller) {
	r.queue = slices.DeleteFunc(r.queue, func(reply *Reply) bool {
		stale := c == caller{reply.Gateway, reply.Submit.Incarnation}
		if stale {
			r.queued -= len(reply.Submit.Requests)
		}
		return stale
	})
}

// propose puts one entry in the log, if there is room and reason.
func (s *Sequencer) propose() bool {
	if !s.mayPropose() || !s.hasRoom() || s.unregistered() || s.retiring {
		return false
	}
	r := s.serving
	override := !r.overridden && s.overriding()
	news := s.view.Height >= r.viewHeight || len(r.adoptions) > 0 || len(r.pauses) > 0 || override
	chores := r.mayIdle && s.undecided() == 0 && s.book.Busy()
	if len(r.queue) == 0 && !news && !chores {
		return false
	}
	entry := s.newEntry()
	s.addOrders(entry, override)
	if news {
		entry.Settlement, r.viewHeight = s.view, s.view.Height+1
	}
	entry.Frames = r.dequeue(s.now)
	s.chargeLog(entry.Frames)
	r.proposedAt, r.mayIdle = s.now, false
	s.proposeEntry(entry)
	return true
}

// mayPropose reports whether this leader can put an entry in the log, and knows the chains well enough to choose its gates.
func (s *Sequencer) mayPropose() bool { return s.Replica.Leading() && !s.now.Before(s.resumeAt) }

// hasRoom reports whether the log should take another entry of requests now.
func (s *Sequencer) hasRoom() bool {
	r := s.serving
	// An entry that is held has been found late. Whatever followed it now would have to wait with it.
	if len(s.held) > 0 || r.logPaidUntil.Sub(s.now) > logBurst {
		return false
	}
	pending := s.Replica.Pending()
	pipelineFull := pending >= entriesInFlight || r.proposedBytes >= bytesInFlight
	gathered := r.queued >= entryBytes || s.now.Sub(r.proposedAt) >= entrySpacing
	return pending == 0 || gathered && !pipelineFull
}

// proposeEntry appends an entry to the log. The caller has checked mayPropose.
func (s *Sequencer) proposeEntry(entry *admission.Entry) {
	s.encoded = entry.Append(s.encoded[:0])
	if !s.Replica.Propose(s.encoded) {
		panic("a leader could not propose") // The replies would fall out of step.
	}
	l := s.leadership
	l.stamps = append(l.stamps, stamp{at: s.now, lead: l.commitLead})
	l.declared, l.lastProposed = entry.Decided, s.Replica.Last().Index
}

// chargeLog counts frames against the rate at which the log takes requests.
func (s *Sequencer) chargeLog(frames [][]byte) {
	g, r := s.network.Genesis, s.serving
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

// newEntry returns an entry with what the leader knows of the world now.
func (s *Sequencer) newEntry() *admission.Entry {
	l := s.leadership
	passed := s.now.Sub(l.clock).Truncate(time.Millisecond)
	l.clock = l.clock.Add(passed)
	entry := &admission.Entry{ElapsedMs: millis(passed), Stale: s.stale(), Decided: max(s.decided.Index, l.declared)}
	for chain := range s.chains {
		entry.Windows = append(entry.Windows, s.gate(chain, l.commitLead))
	}
	return entry
}

// addOrders adds what the operator has set in motion.
func (s *Sequencer) addOrders(entry *admission.Entry, override bool) {
	r := s.serving
	entry.Pauses, r.pauses = r.pauses, nil
	if len(r.adoptions) > 0 {
		entry.AccountsChunk, r.adoptions = &r.adoptions[0], r.adoptions[1:]
	}
	if override {
		entry.Override, r.overridden = s.planOverride(entry.Windows), true
	}
}

// dequeue returns the frames for one entry. Their replies wait in proposed, until the entry is decided.
func (r *leaderState) dequeue(now time.Time) (frames [][]byte) {
	for bytes := 0; len(r.queue) > 0 && bytes < entryBytes; r.queue[0], r.queue = nil, r.queue[1:] {
		reply := r.queue[0]
		reply.Proposed, r.proposed = now, append(r.proposed, reply)
		r.proposedBytes += len(reply.Submit.Requests)
		frames = append(frames, reply.Submit.Requests)
		bytes, r.queued = bytes+len(reply.Submit.Requests), r.queued-len(reply.Submit.Requests)
	}
	return frames
}

// takeProposed returns the reply of the oldest frame that is in the log and not yet decided.
func (r *leaderState) takeProposed() *Reply {
	reply := r.proposed[0]
	r.proposed[0] = nil
	r.proposed = r.proposed[1:]
	r.proposedBytes -= len(reply.Submit.Requests)
	return reply
}
