package disk

import (
	"slices"
	"time"
)

const (
	// scrubRate is how many bytes a Scrubber reads in a second, which covers 84 GiB a day.
	scrubRate = 1 << 20
	// minPassTime keeps a small store from being read all the time.
	minPassTime = 10 * time.Second
	// uncacheInterval is how long the page cache may hide damage, which the Scrubber's own reads would keep there for ever.
	uncacheInterval = time.Hour
)

// A Scrubbed store is a numbered list of blocks, which notes the damage that a read meets.
type Scrubbed interface {
	// Reread reads a block from the files, and returns how many bytes that took. The block may be missing.
	Reread(number uint64) (bytes int)
	// Uncache is Log.Uncache.
	Uncache()
}

// A Scrubber reads a store over and over, so that damage is repaired while other nodes still have the block. Its zero value
// is ready for use by one goroutine.
type Scrubber struct {
	next, end                        uint64  // A pass has a fixed end, or else it would never return from a store that grows fast.
	budget                           float64 // in bytes; a large block leaves it negative
	steppedAt, passBegan, uncachedAt time.Time
}

// Step goes on through the blocks from first to last, as far as the time since the last step allows, up to a second.
func (s *Scrubber) Step(now time.Time, store Scrubbed, first, last uint64) {
	if s.steppedAt.IsZero() { // The store has been read when it was opened.
		s.next, s.steppedAt, s.passBegan, s.uncachedAt = 1, now, now, now
	}
	s.budget, s.steppedAt = min(scrubRate, s.budget+now.Sub(s.steppedAt).Seconds()*scrubRate), now
	if now.Sub(s.uncachedAt) >= uncacheInterval {
		s.uncachedAt = now
		store.Uncache()
	}
	if s.next > s.end && now.Sub(s.passBegan) >= minPassTime {
		s.next, s.end, s.passBegan = first, last, now
	}
	for s.next = max(s.next, first); s.next <= s.end && s.budget > 0; s.next++ {
		s.budget -= float64(max(store.Reread(s.next), pageBytes))
	}
}

// Uncache drops all files but the last from the page cache, so that the next reads meet the device.
func (l *Log) Uncache() {
	l.reading.RLock()
	defer l.reading.RUnlock()
	l.mu.RLock()
	full := slices.Clone(l.segments[:len(l.segments)-1])
	l.mu.RUnlock()
	for _, s := range full {
		s.file.Uncache()
	}
}
