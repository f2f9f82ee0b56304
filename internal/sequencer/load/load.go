// Package load measures how fast the sequencers' log grows. That sets how much a leader keeps in flight, and how much
// of its work it leaves to gateways and followers.
package load

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

const (
	// FullEntryBytes is the size of a full entry, which takes no further frame.
	FullEntryBytes = 256 << 10

	// loadMemory is about the time over which the log's growth is averaged. It outlasts the gap of a failover.
	loadMemory = 500 * time.Millisecond
	// keptLevelShare is the part of a level's threshold down to which the level stays in force.
	keptLevelShare = 0.75
	// levelDropDelay is for how long the load must be lower than that.
	levelDropDelay = 2 * time.Second
	// The links to the followers count as full once their queue has been over fullLinkRoundTrip for fullLinkTime
	// longer than under it, while the log grows by leastFullLinkRate bytes a second. With less, they are only slow.
	fullLinkRoundTrip = 10 * time.Millisecond
	fullLinkTime      = 200 * time.Millisecond
	leastFullLinkRate = 8 << 20
	// linkRateLife is for how long the rate of full links is remembered, unless sharing lets the log grow faster.
	linkRateLife = 5 * time.Second
	// longestTick is the most that one tick counts against a follower. The rest was a pause of this replica.
	longestTick = 10 * time.Millisecond

	// A leader has what the log takes in windowTime proposed and undecided, within the bounds below. With more, commits
	// would be so slow that legs miss their chosen blocks. A full window grows if commits are quicker than windowTime.
	windowTime     = 140 * time.Millisecond
	minWindowBytes = 4 << 20
	MaxWindowBytes = 32 << 20
	// MinWindowEntries is how many entries the smallest window takes, whatever their size.
	MinWindowEntries = minWindowBytes / FullEntryBytes
)

// A Level says how much of its work a leader leaves to others. See order/sharing.go.
type Level int32

const (
	SharesNothing Level = iota
	SharesWork          // from Meter.threshold on
	// SharesAll leaves every check to the followers, and not only while the leader's own are late. It takes a hundred
	// times the threshold, so only tests reach it.
	SharesAll
)

// levelAt returns the level for a load of so many times the threshold.
func levelAt(thresholds float64) Level {
	if thresholds >= 100 {
		return SharesAll
	}
	return min(Level(thresholds), SharesWork)
}

// A Meter measures how fast the log grows. A follower also takes its leader's level, so that it asks for copies
// when the leader needs them, and begins there if it comes to lead.
type Meter struct {
	network *config.Network

	recentBytes float64 // of the decided frames, each of which fades over loadMemory
	tickedAt    time.Time
	level       Level
	neededAt    time.Time // when the load last called for that level

	distance      time.Duration // the part of the round trip that is no queue
	fullFor       time.Duration // counts toward fullLinkTime
	linkRate      float64       // the log's growth when they were last full
	linkRateUntil time.Time
}

// NewMeter returns a meter that has seen no load.
func NewMeter(network *config.Network) *Meter {
	return &Meter{network: network}
}

// Level returns how much of its work the leader shares.
func (l *Meter) Level() Level { return l.level }

// NoteDecided counts the frames of an entry that the book has decided.
func (l *Meter) NoteDecided(entry *admission.Entry) {
	for _, frame := range entry.Frames {
		l.recentBytes += float64(len(frame))
	}
}

func (l *Meter) bytesPerSecond() float64 { return l.recentBytes / loadMemory.Seconds() }

// Tick updates the level, and returns the time that the replica has run since the last tick.
func (l *Meter) Tick(now time.Time) time.Duration {
	passed := max(now.Sub(l.tickedAt), 0)
	l.tickedAt = now
	l.recentBytes /= 1 + passed.Seconds()/loadMemory.Seconds()
	thresholds := l.bytesPerSecond() / l.threshold(now)
	if reached := levelAt(thresholds); reached > l.level || now.Sub(l.neededAt) > levelDropDelay {
		l.level = reached
	}
	if levelAt(thresholds/keptLevelShare) >= l.level {
		l.neededAt = now
	}
	return min(passed, longestTick)
}

// NoteDistance is given the round trip to a majority before each tick. While this replica follows, or the log hardly
// grows, no queue of its own is in that.
func (l *Meter) NoteDistance(roundTrip time.Duration, leads bool) {
	if !leads || l.bytesPerSecond() < leastFullLinkRate || roundTrip < l.distance {
		l.distance = roundTrip
	}
}

// WatchLinks is given the round trip to this leader's followers before each tick. Full links would keep the log from
// ever growing by the configured threshold, however great the demand.
func (l *Meter) WatchLinks(now time.Time, roundTrip time.Duration) {
	const clearlyFaster = 1.1
	rate := l.bytesPerSecond()
	passed := min(now.Sub(l.tickedAt), longestTick)
	if l.level > SharesNothing || roundTrip-l.distance < fullLinkRoundTrip || rate < leastFullLinkRate || !l.hasLinks() {
		passed = -passed
	}
	if l.fullFor = max(l.fullFor+passed, 0); l.fullFor > fullLinkTime {
		l.linkRate, l.linkRateUntil = rate, now.Add(linkRateLife)
	} else if now.Before(l.linkRateUntil) && rate > clearlyFaster*l.linkRate {
		l.linkRateUntil = now.Add(linkRateLife)
	}
}

// hasLinks reports whether the sequencers have several hosts. On one, a long round trip shows a shortage of cores, which
// sharing would make worse.
func (l *Meter) hasLinks() bool {
	sequencers := l.network.CurrentTopology().Of(config.Sequencer)
	return slices.ContainsFunc(sequencers, func(n config.Node) bool { return n.Host() != sequencers[0].Host() })
}

// threshold returns the log's growth from which the leader shares.
func (l *Meter) threshold(now time.Time) float64 {
	if now.Before(l.linkRateUntil) {
		return min(l.network.Tuning.ShareBytesPerSecond(), keptLevelShare*l.linkRate)
	}
	return l.network.Tuning.ShareBytesPerSecond()
}

// Follow takes the leader's level.
func (l *Meter) Follow(now time.Time, level Level) {
	if level >= l.level && level <= SharesAll {
		l.level, l.neededAt = level, now
	}
}

// FillsWindow reports whether so many entries, or so many bytes of requests, are in flight that no more may be proposed.
func (l *Meter) FillsWindow(entries, bytes int) bool {
	window := min(max(int(l.bytesPerSecond()*windowTime.Seconds()), minWindowBytes), MaxWindowBytes)
	return bytes >= window || entries >= window/FullEntryBytes
}
