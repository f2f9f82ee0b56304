package framecopies

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

const (
	// copyLife is how long a follower keeps a copy that no append has used.
	copyLife = time.Second
	// maxGatewayBytes bounds one gateway's copies. Beyond it new ones are refused, since the leader counts on the others.
	maxGatewayBytes = 64 << 20
	// copyOverhead is added to the size of each copy, so that tiny ones count toward that bound too.
	copyOverhead = 1 << 10
)

// A Store holds a follower's copies of frames. It is safe for concurrent use.
type Store struct {
	mu     sync.Mutex
	copies bag[storedCopy]
	bytes  map[string]int // by gateway
}

type storedCopy struct {
	gateway string
	frame   []byte
}

// Keep keeps a gateway's copy of a frame if there is room, and returns the digest to tell the leader.
func (s *Store) Keep(now time.Time, gateway string, frame []byte) (digest protocol.FrameDigest, isKept bool) {
	digest = sha256.Sum256(frame)
	s.expire(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes[gateway] >= maxGatewayBytes {
		return digest, false
	}
	if s.bytes == nil {
		s.bytes = map[string]int{}
	}
	s.bytes[gateway] += len(frame) + copyOverhead
	s.copies.add(now, digest, storedCopy{gateway, frame})
	return digest, true
}

func (s *Store) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies.expire(now.Add(-copyLife), s.release)
}

func (s *Store) release(c storedCopy) {
	if s.bytes[c.gateway] -= len(c.frame) + copyOverhead; s.bytes[c.gateway] == 0 {
		delete(s.bytes, c.gateway)
	}
}

// Restore puts the omitted frames back into an envelope's entries. If it lacks one, it leaves only the sender's status.
func (s *Store) Restore(now time.Time, envelope *protocol.Raft) {
	defer s.expire(now)
	for i := range envelope.Entries {
		if entry := &envelope.Entries[i]; len(entry.Omitted) > 0 && !s.restore(entry) {
			envelope.Message, envelope.Entries = nil, nil
			return
		}
	}
}

func (s *Store) restore(entry *protocol.Entry) bool {
	frames, bytes := s.take(entry.Omitted)
	whole, rest := make([]byte, 0, len(entry.Data)+bytes), entry.Data
	for i, frame := range frames {
		after := entry.Omitted[i].After
		if after > uint64(len(rest)) {
			return false
		}
		whole, rest = append(append(whole, rest[:after]...), frame...), rest[after:]
	}
	whole = append(whole, rest...)
	if len(frames) < len(entry.Omitted) || xxhash.Sum64(whole) != entry.Checksum {
		return false
	}
	*entry = protocol.Entry{Term: entry.Term, Data: whole}
	return true
}

// take removes the copies of frames, up to the first that is missing, and returns them with their size.
func (s *Store) take(omitted []protocol.OmittedFrame) (frames [][]byte, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range omitted {
		c, isKept := s.copies.take(o.Digest)
		if !isKept {
			break
		}
		s.release(c)
		frames, bytes = append(frames, c.frame), bytes+len(c.frame)
	}
	return frames, bytes
}
