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
	// paceInterval is the time over which a follower's pace is measured.
	paceInterval = 500 * time.Millisecond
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

// A pace says how fast a follower has acknowledged entries to this leader.
type pace struct {
	since time.Time  // since is when the present interval began.
	match uint64     // match is what the follower had then.
	rates [2]float64 // rates are those of the last two intervals, in bytes a second.
}

// measurePaces runs in each tick of a leader.
func (r *Replica) measurePaces() {
	for i := range r.peers {
		p := &r.peers[i].pace
		passed := r.now.Sub(p.since)
		if passed < paceInterval {
			continue
		}
		next := pace{since: r.now, match: r.progressOf(uint64(i + 1)).Match}
		if passed < 2*paceInterval { // Otherwise this replica has not led, or not run.
			next.rates = [2]float64{p.rates[1], (r.growth.bytesUpTo(next.match) - r.growth.bytesUpTo(p.match)) / passed.Seconds()}
		}
		*p = next
	}
}

// SustainableGrowth returns by how many bytes a second this leader's log may grow, so that a successor need not wait long for a slow
// follower. That is infinite while enough followers keep up. It is never below least: a follower that has stopped, or could not
// keep up even with that, counts as lost, and nothing is slowed for it.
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
	rate := max(p.pace.rates[0], p.pace.rates[1]) // A stall spoils one interval, and says nothing of the pace.
	behind := r.growth.bytesUpTo(r.applied.Index) - r.growth.bytesUpTo(p.durable.Index)
	lag := behind / max(rate, least) / heldLag.Seconds()
	switch {
	case r.isLost(p.Silence):
		return 0, true
	case lag < 0.5:
		return math.Inf(1), false
	default:
		return rate * max(2-lag, leastPaceShare), rate < least || min(p.pace.rates[0], p.pace.rates[1]) <= 0
	}
}
