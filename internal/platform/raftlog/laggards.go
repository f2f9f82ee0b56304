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
	// paceInterval is the least time over which a follower's pace is measured, and paceSamples how many such times are averaged.
	paceInterval, paceSamples = 500 * time.Millisecond, 4
	// backlogBytes is the backlog from which a follower takes entries as fast as it can.
	backlogBytes = 8 << 20
	// stoppedAfter is the time without an acknowledgement after which a follower has stopped. Until then its pace stands.
	stoppedAfter = heldLag
	// hopelessShare is the part of the least growth under which a follower's pace is not worth a wait. It leaves room for a pace
	// that is measured too low: a follower near the least growth would take minutes to make up for a second without the limit.
	hopelessShare = 0.75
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
	rate    float64 // rate is in bytes a second. It is 0 if the follower has stopped, until an interval has ended again.
	latest  float64 // latest is the rate of the last interval.
	samples int     // samples counts the intervals in a row that began with a backlog, up to paceSamples.

	ackedAt time.Time // ackedAt is when acked last grew.
	acked   float64   // acked is how many bytes of the log the follower has.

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
	hasStopped := now.Sub(p.ackedAt) > stoppedAfter // Or this replica has not led, or not run.
	if hasStopped {
		*p = pace{acked: p.acked}
	}
	hasGrown := acked > p.acked
	p.acked = acked
	if !hasGrown {
		return
	}
	p.ackedAt = now
	if !hasStopped {
		passed := now.Sub(p.since)
		if passed < paceInterval {
			return
		}
		p.addSample((acked - p.ackedThen) / passed.Seconds())
	}
	p.since, p.ackedThen, p.hadBacklog = now, acked, total-acked >= backlogBytes
}

func (p *pace) addSample(rate float64) {
	if p.hadBacklog {
		p.samples = min(p.samples+1, paceSamples)
		p.rate += (rate - p.rate) / float64(p.samples)
	} else {
		// The follower may be much quicker than the log was, and a stall spoils one interval.
		p.samples, p.rate = 0, max(rate, p.latest)
	}
	p.latest = rate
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
	case r.isLost(p.Silence):
		return 0, true
	case lag < 0.5:
		return math.Inf(1), false
	default:
		return rate * max(2-lag, leastPaceShare), rate < least*hopelessShare
	}
}
