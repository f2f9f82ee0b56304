package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

const (
	// loadMemory is about the time over which the log's growth is averaged. It outlasts the gap of a failover.
	loadMemory = 500 * time.Millisecond
	// keptLevelShare is the part of a level's threshold down to which the level stays in force.
	keptLevelShare = 0.75
	// levelDropDelay is for how long the load must be lower than that.
	levelDropDelay = 2 * time.Second
	// longestTick is the most that one tick counts against a follower. The rest was a pause of this replica.
	longestTick = 10 * time.Millisecond

	// A leader has what the log takes in windowTime proposed and undecided, within the bounds below. With more, commits
	// would be so slow that legs miss their chosen blocks. A full window grows if commits are quicker than windowTime.
	windowTime     = commitAllowance
	minWindowBytes = 4 << 20
	maxWindowBytes = 16 << 20
	// minWindowEntries is how many entries the smallest window takes, whatever their size.
	minWindowEntries = minWindowBytes / fullEntryBytes
)

// A sharingLevel says how much of its work a leader leaves to others. See sharing.go.
type sharingLevel int32

const (
	sharesNothing sharingLevel = iota
	sharesFrames               // from config.Tuning.ShareBytesPerSecond on
	sharesWork                 // from twice that on
)

// A loadMeter measures how fast the log grows. Every replica does, so a new leader begins at its predecessor's level.
type loadMeter struct {
	*environment

	recentBytes float64 // of the decided frames, each of which fades over loadMemory
	tickedAt    time.Time
	level       sharingLevel
	neededAt    time.Time // when the load last called for that level
}

func (l *loadMeter) noteDecided(entry *admission.Entry) {
	for _, frame := range entry.Frames {
		l.recentBytes += float64(len(frame))
	}
}

func (l *loadMeter) bytesPerSecond() float64 { return l.recentBytes / loadMemory.Seconds() }

// tick updates the level, and returns the time that the replica has run since the last tick.
func (l *loadMeter) tick(mayShare bool) time.Duration {
	passed := max(l.now.Sub(l.tickedAt), 0)
	l.tickedAt = l.now
	l.recentBytes /= 1 + passed.Seconds()/loadMemory.Seconds()
	thresholds := l.bytesPerSecond() / l.network.Tuning.ShareBytesPerSecond()
	if !mayShare {
		thresholds = 0
	}
	if reached := sharingLevel(min(thresholds, float64(sharesWork))); reached > l.level || l.now.Sub(l.neededAt) > levelDropDelay {
		l.level = reached
	}
	if thresholds >= keptLevelShare*float64(l.level) {
		l.neededAt = l.now
	}
	return min(passed, longestTick)
}

// fillsWindow reports whether so many entries, or so many bytes of requests, are in flight that no more may be proposed.
func (l *loadMeter) fillsWindow(entries, bytes int) bool {
	window := min(max(int(l.bytesPerSecond()*windowTime.Seconds()), minWindowBytes), maxWindowBytes)
	return bytes >= window || entries >= window/fullEntryBytes
}
