package raftlog

import (
	"math"
	"slices"
	"sort"
	"time"
)

// If the leader is lost, nothing is committed until a majority of the others has the whole log. So the leader measures how long each
// follower would need for that, and tells its state machine how fast the log may grow. See journal/needed-follower.md.

const (
	// The log is measured in steps of markBytes, and as far back as maxMarks of them.
	markBytes, maxMarks = 256 << 10, 8192
	// paceInterval is the least time over which a follower's pace is measured, and paceMemory about how far back its mean reaches.
	paceInterval, paceMemory = 500 * time.Millisecond, 3 * time.Second
	// backlogBytes is the backlog from which a follower takes entries as fast as it can.
	backlogBytes = 8 << 20
	// stoppedAfter is the time without an acknowledgement after which a follower has stopped. Until then its pace stands.
	stoppedAfter = heldLag
	// heldStoppedAfter replaces it for a follower that the log was already slowed for. On a full link, the copy of a lost packet
	// waits behind all that is in flight, and connections break, so such a follower is often silent for a second.
	heldStoppedAfter = 2 * time.Second
	// hopelessShare is the part of the least growth under which a follower's pace is not worth a wait. It leaves room for a pace
	// that is measured too low: a follower near the least growth would take minutes to make up for a second without the limit.
	hopelessShare = 0.5
	// heldLag is the time to catch up at which a slow follower is held. From half of it on, the log is slowed gradually.
	heldLag = time.Second
	// leastPaceShare is the part of a follower's pace at which the log may grow however far behind that follower is.
	// It must leave room for a pace that is measured too high.
	leastPaceShare = 0.5
)

// growth says how many bytes of entries lie before an index, of those that this process has applied.
type growth struct {
	marks    []uint64 // marks has the index of each entry that completed another markBytes.
	dropped  int      // dropped counts the marks before those.
	unmarked int      // unmarked counts the bytes since the last mark.
}

func (g *growth) add(index uint64, bytes int) {
	for g.unmarked += bytes; g.unmarked >= markBytes; g.unmarked -= markBytes {
		if g.marks = append(g.marks, index); len(g.marks) > maxMarks {
			g.marks, g.dropped = g.marks[1:], g.dropped+1
		}
	}
}

func (g *growth) bytesUpTo(index uint64) float64 {
	return float64(g.dropped+sort.Search(len(g.marks), func(i int) bool { return g.marks[i] > index })) * markBytes
}

// A pace says how fast a follower has acknowledged entries to this leader. An interval lasts from one acknowledgement to
// another, since they come in bursts.
type pace struct {
	rate   float64       // rate is in bytes a second. It is 0 if the follower has stopped, until an interval has ended again.
	latest float64       // latest is the rate of the last interval, or the mean if that began with a backlog.
	span   time.Duration // span is the time of which rate is the mean, up to paceMemory.

	ackedAt time.Time // ackedAt is when acked last grew.
	acked   float64   // acked is how many bytes of the log the follower has.
	isHeld  bool      // isHeld says that the follower was half of heldLag behind at ackedAt.

	since      time.Time // since is when the present interval began.
	ackedThen  float64   // ackedThen is what acked was then.
	hadBacklog bool      // hadBacklog says that the follower then lacked backlogBytes.
}

// measurePaces runs in each tick of a leader.
func (r *Replica) measurePaces() {
	for i := range r.peers {
		r.peers[i].pace.measure(r.now, r.growth.bytesUpTo(r.progressOf(uint64(i+1)).Match), r.growth.bytesUpTo(r.applied.Index))
	}
}

// measure is told how many bytes of the log the follower has, and how many there are.
func (p *pace) measure(now time.Time, acked, total float64) {
	silence := now.Sub(p.ackedAt) // It is also long if this replica has not led, or not run.
	hasStopped := silence > heldStoppedAfter || silence > stoppedAfter && !p.isHeld
	if hasStopped {
		*p = pace{acked: p.acked}
	}
	hasGrown := acked > p.acked
	p.acked = acked
	if !hasGrown {
		return
	}
	hasBacklog := total-acked >= backlogBytes
	p.ackedAt, p.isHeld = now, hasBacklog && total-acked >= p.rate*heldLag.Seconds()/2
	if !hasStopped {
		passed := now.Sub(p.since)
		if passed < paceInterval {
			return
		}
		p.addInterval((acked-p.ackedThen)/passed.Seconds(), passed)
	}
	p.since, p.ackedThen, p.hadBacklog = now, acked, hasBacklog
}

func (p *pace) addInterval(rate float64, length time.Duration) {
	if p.hadBacklog {
		p.rate += (rate - p.rate) * float64(length) / float64(p.span+length)
		p.span, p.latest = min(p.span+length, paceMemory), p.rate
	} else {
		// The follower may be much quicker than the log was, and a stall spoils one interval.
		p.span, p.rate, p.latest = length, max(rate, p.latest), rate
	}
}

// SustainableGrowth returns by how many bytes a second this leader's log may grow, so that a successor need not wait long for a slow
// follower. That is infinite while enough followers keep up. It is never below least: a follower that has stopped, or is far
// slower than that, counts as lost, and nothing is slowed for it.
func (r *Replica) SustainableGrowth(least float64) float64 {
	limits := make([]float64, 0, 8)
	for _, id := range r.store.Members.Voters {
		if id == r.id {
			continue
		}
		if limit, isLost := r.growthFor(id, least); !isLost {
			limits = append(limits, limit)
		}
	}
	spare := len(limits) - r.list.Majority()
	if spare < 0 {
		return math.Inf(1)
	}
	slices.Sort(limits)
	return max(limits[spare], least)
}

// growthFor returns the growth of the log that keeps one follower within heldLag.
func (r *Replica) growthFor(id uint64, least float64) (limit float64, isLost bool) {
	p := r.peer(id)
	rate := p.pace.rate
	behind := r.growth.bytesUpTo(r.applied.Index) - r.growth.bytesUpTo(p.durable.Index)
	lag := behind / max(rate, least) / heldLag.Seconds()
	switch {
	case r.isLost(p.Silence) && !p.pace.isHeld:
		return 0, true
	case lag < 0.5:
		return math.Inf(1), false
	default:
		return rate * max(2-lag, leastPaceShare), rate < least*hopelessShare
	}
}
