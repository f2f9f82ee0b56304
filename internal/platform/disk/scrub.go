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
	// Reread reads one piece of a block from the files, and returns how many bytes that took, or 0 if there is no such piece.
	// A block may take the device for milliseconds, and so would the kernel's readahead. See Log.CacheOnly.
	Reread(number uint64, piece int) (bytes int)
	// Uncache is Log.Uncache.
	Uncache()
}

// A Scrubber reads a store over and over, so that damage is repaired while other nodes still have the block. Its zero value
// is ready for use by one goroutine.
type Scrubber struct {
	// Sharers, unless it is 0, is how many Scrubbers share one's rate.
	Sharers int

	next, end                        uint64  // A pass has a fixed end, or else it would never return from a store that grows fast.
	piece                            int     // of the block next
	budget                           float64 // in bytes; a large piece leaves it negative
	steppedAt, passBegan, uncachedAt time.Time
}

// Step goes on through the blocks from first to last, as far as the time since the last step allows, up to a second.
func (s *Scrubber) Step(now time.Time, store Scrubbed, first, last uint64) {
	if s.steppedAt.IsZero() { // The store has been read when it was opened.
		s.next, s.steppedAt, s.passBegan, s.uncachedAt = 1, now, now, now
	}
	rate := scrubRate / float64(max(s.Sharers, 1))
	s.budget, s.steppedAt = min(rate, s.budget+now.Sub(s.steppedAt).Seconds()*rate), now
	if now.Sub(s.uncachedAt) >= uncacheInterval {
		s.uncachedAt = now
		store.Uncache()
	}
	if s.next > s.end && now.Sub(s.passBegan) >= minPassTime {
		s.next, s.end, s.passBegan = first, last, now
	}
	if s.next < first {
		s.next, s.piece = first, 0
	}
	for s.next <= s.end && s.budget > 0 {
		bytes := store.Reread(s.next, s.piece)
		if s.piece == 0 {
			s.budget -= pageBytes // Even a missing block costs something.
		}
		if s.budget, s.piece = s.budget-float64(bytes), s.piece+1; bytes == 0 {
			s.next, s.piece = s.next+1, 0
		}
	}
}

// CacheOnly brings a part of a record into the page cache, and nothing else. A plain read may make the kernel read
// megabytes ahead, behind which every fsync on the device then waits.
func (l *Log) CacheOnly(number uint64, offset, bytes int64) {
	if s, r := l.find(number); s != nil {
		from, to := offset&^(pageBytes-1), min(r.length(), pageEnd(offset+bytes)) // as ReadAt reads them
		s.file.Cache(r.start+from, headerBytes+to-from)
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
