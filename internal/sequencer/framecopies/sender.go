package framecopies

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// maxWait is for how long after a frame's arrival its append waits to hear that the follower has the copy.
	maxWait = 10 * time.Millisecond
	// wordLife is for how long the leader counts on a copy. The rest of copyLife is for the two messages on their way.
	wordLife = copyLife / 2
	// notedEntries is how many of the newest entries may have frames omitted.
	notedEntries = 1024
	// maxWaitingEnvelopes bounds those for one follower. Any more are dropped, and Raft sends their entries again.
	maxWaitingEnvelopes = 1024
)

// A Frame is a frame that the leader has got, and of which its gateway has sent copies.
type Frame struct {
	requests []byte
	digest   protocol.FrameDigest
	copiedTo []string
	arrived  time.Time
}

// NewFrame returns nil for a frame without copies, or with more names than a sound gateway sends.
func NewFrame(now time.Time, m *protocol.Submit) *Frame {
	const maxNameBytes = 1 << 10
	if len(m.CopiedTo) == 0 || len(strings.Join(m.CopiedTo, " ")) > maxNameBytes {
		return nil
	}
	return &Frame{m.Requests, sha256.Sum256(m.Requests), m.CopiedTo, now}
}

// A span is a Frame in an entry's data. It does not hold on to the frame's bytes.
type span struct {
	Frame
	start, end int
}

// A Network is the part of transport.Transport that a Sender needs.
type Network interface {
	Send(to string, message any)
	PostUnfinished(to string, message any, finish func())
}

// A Sender sends a replica's Raft envelopes, in order. It is safe for concurrent use.
type Sender struct {
	net Network

	mu        sync.Mutex
	entries   [notedEntries]notedEntry // by index
	followers map[string]*follower
}

type notedEntry struct {
	index, term uint64
	spans       []span
}

// A follower is what a Sender knows of one peer. Sender.mu guards it.
type follower struct {
	name   string
	copies bag[struct{}]
	// waiting holds the envelopes that have yet to go to the network. A goroutine runs for as long as there are any.
	waiting []*protocol.Raft
	heard   chan struct{} // wakes that goroutine when copies has grown
}

// NewSender returns a Sender that knows of no copy.
func NewSender(net Network) *Sender { return &Sender{net: net, followers: map[string]*follower{}} }

// NoteEntry is given an entry before it is sent, and those of its frames that have copies, in order.
func (s *Sender) NoteEntry(index, term uint64, data []byte, frames []*Frame) {
	spans, end := make([]span, 0, len(frames)), 0
	for _, frame := range frames {
		const telling = 64 // A search for all of a frame would hash it.
		start := end + bytes.Index(data[end:], frame.requests[:min(len(frame.requests), telling)])
		if start >= end && bytes.HasPrefix(data[start:], frame.requests) {
			end = start + len(frame.requests)
			spans = append(spans, span{Frame{nil, frame.digest, frame.copiedTo, frame.arrived}, start, end})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries[index%notedEntries] = notedEntry{index, term, spans}
}

// spansOf returns the frames of an entry that have copies. The caller holds mu.
func (s *Sender) spansOf(entry *protocol.Entry) []span {
	if noted := &s.entries[entry.Index%notedEntries]; noted.index == entry.Index && noted.term == entry.Term {
		return noted.spans
	}
	return nil
}

// followerNamed adds the follower if it is new. The caller holds mu.
func (s *Sender) followerNamed(name string) *follower {
	if s.followers[name] == nil {
		s.followers[name] = &follower{name: name, heard: make(chan struct{}, 1)}
	}
	return s.followers[name]
}

// Hear notes that a follower holds a copy.
func (s *Sender) Hear(now time.Time, from string, m *protocol.HasFrame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.followerNamed(from)
	f.forgetOld(now)
	f.copies.add(now, m.Digest, struct{}{})
	select {
	case f.heard <- struct{}{}:
	default:
	}
}

func (f *follower) forgetOld(now time.Time) { f.copies.expire(now.Add(-wordLife), func(struct{}) {}) }

// Send sends an envelope, whose entries it may change. It never blocks.
func (s *Sender) Send(to string, envelope *protocol.Raft) {
	s.mu.Lock()
	f := s.followerNamed(to)
	isFirst := len(f.waiting) == 0
	mustWait := !isFirst || s.waitFor(f, envelope) > 0
	if mustWait && len(f.waiting) < maxWaitingEnvelopes {
		f.waiting = append(f.waiting, envelope)
	}
	s.mu.Unlock()
	if !mustWait {
		s.pass(f, envelope)
	} else if isFirst {
		go s.sendWaiting(f)
	}
}

// waitFor returns how much longer an envelope may wait for the follower's word, if it needs to. The caller holds mu.
func (s *Sender) waitFor(f *follower, envelope *protocol.Raft) (wait time.Duration) {
	for i := range envelope.Entries {
		for _, span := range s.spansOf(&envelope.Entries[i]) {
			if !f.copies.has(span.digest) && slices.Contains(span.copiedTo, f.name) {
				wait = max(wait, maxWait-time.Since(span.arrived))
			}
		}
	}
	return wait
}

// sendWaiting sends a follower's waiting envelopes as they become ready, until none is left.
func (s *Sender) sendWaiting(f *follower) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(f.waiting) > 0 {
		envelope := f.waiting[0]
		wait := s.waitFor(f, envelope)
		s.mu.Unlock()
		if wait == 0 {
			s.pass(f, envelope)
		} else {
			select {
			case <-f.heard:
			case <-time.After(wait):
			}
		}
		s.mu.Lock()
		if wait == 0 {
			f.waiting = slices.Delete(f.waiting, 0, 1)
		}
	}
}

// pass gives an envelope to the network. Frames are omitted only when the link takes it, so the fuller the link is, the
// more time the copies get.
func (s *Sender) pass(f *follower, envelope *protocol.Raft) {
	if len(envelope.Entries) == 0 {
		s.net.Send(f.name, envelope)
		return
	}
	s.net.PostUnfinished(f.name, envelope, func() {
		for i := range envelope.Entries {
			omit(&envelope.Entries[i], s.useCopies(f, &envelope.Entries[i]))
		}
	})
}

// useCopies returns the frames of an entry that a follower holds, and forgets those copies.
func (s *Sender) useCopies(f *follower, entry *protocol.Entry) (held []span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.forgetOld(time.Now())
	for _, span := range s.spansOf(entry) {
		if _, isHeld := f.copies.take(span.digest); isHeld {
			held = append(held, span)
		}
	}
	return held
}

func omit(entry *protocol.Entry, spans []span) {
	if len(spans) == 0 {
		return
	}
	whole, end := entry.Data, 0
	entry.Data, entry.Checksum = nil, xxhash.Sum64(whole)
	for _, span := range spans {
		entry.Data = append(entry.Data, whole[end:span.start]...)
		entry.Omitted = append(entry.Omitted, protocol.OmittedFrame{After: uint64(span.start - end), Digest: span.digest})
		end = span.end
	}
	entry.Data = append(entry.Data, whole[end:]...)
}
