// Package load measures how fast the sequencers' log grows, which sets how much a leader keeps in flight.
package load

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

const (
	// FullEntryBytes is the size of a full entry, which takes no further frame.
	FullEntryBytes = 256 << 10

	// loadMemory is about the time over which the log's growth is averaged. It outlasts the gap of a failover.
	loadMemory = 500 * time.Millisecond

	// A leader has what the log takes in windowTime proposed and undecided, within the bounds below. With more, commits
	// would be so slow that legs miss their chosen blocks. A full window grows if commits are quicker than windowTime.
	windowTime     = 140 * time.Millisecond
	minWindowBytes = 4 << 20
	MaxWindowBytes = 32 << 20
	// MinWindowEntries is how many entries the smallest window takes, whatever their size.
	MinWindowEntries = minWindowBytes / FullEntryBytes
)

// A Meter measures how fast the log grows. Its zero value has seen no load.
type Meter struct {
	recentBytes float64 // of the decided frames, each of which fades over loadMemory
	tickedAt    time.Time
}

// NoteDecided counts the frames of an entry that the book has decided.
func (l *Meter) NoteDecided(entry *admission.Entry) {
	for _, frame := range entry.Frames {
		l.recentBytes += float64(len(frame))
	}
}

func (l *Meter) bytesPerSecond() float64 { return l.recentBytes / loadMemory.Seconds() }

// Tick lets the earlier frames fade.
func (l *Meter) Tick(now time.Time) {
	passed := max(now.Sub(l.tickedAt), 0)
	l.tickedAt = now
	l.recentBytes /= 1 + passed.Seconds()/loadMemory.Seconds()
}

// FillsWindow reports whether so many entries, or so many bytes of requests, are in flight that no more may be proposed.
func (l *Meter) FillsWindow(entries, bytes int) bool {
	window := min(max(int(l.bytesPerSecond()*windowTime.Seconds()), minWindowBytes), MaxWindowBytes)
	return bytes >= window || entries >= window/FullEntryBytes
}
