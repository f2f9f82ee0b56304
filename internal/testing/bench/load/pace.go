package load

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	// There is a pacer for each ratePerPacer requests a second, which take a quarter of a core, and sparePacers more.
	ratePerPacer, sparePacers = 16_000, 2
	// wakeSpacing is the least time between the wake-ups of two pacers. A wake-up costs about as much as a request.
	wakeSpacing = 100 * time.Microsecond
	// The arrivals are drawn and signed ahead, in at most stretchesAhead stretches of stretchLength.
	stretchLength  = 4 * time.Millisecond
	stretchesAhead = 20
)

// pace sends each arrival at its time. Every share draws all arrivals, and keeps its own.
//
// A few pacers wake in turn, and each sends whatever is due. So nothing waits for a thread that the kernel has queued
// behind another (journal/load-generator.md).
func (g *Generator) pace(ctx context.Context) {
	w, start := g.run.Workload, *g.start.Load()
	table := &timetable{stretches: make(chan *stretch, 2*stretchesAhead)}
	var running sync.WaitGroup
	defer running.Wait()
	defer close(table.stretches)
	for range sparePacers + int(w.PeakRate())/g.run.Shares/ratePerPacer {
		running.Go(func() { g.sendOnTime(ctx, table) })
	}
	next, nextEnds := new(stretch), time.Duration(0)
	handOut := func() {
		s := next
		s.signed.Go(func() { g.signDrafts(s.drafts) })
		table.stretches <- s
		next = &stretch{drafts: make([]draft, 0, len(s.drafts)*5/4)}
	}
	for a := range w.Arrivals(g.run.Genesis) {
		if a.At >= nextEnds {
			handOut()
			nextEnds = a.At + stretchLength
			if !sleepUntil(ctx, start.Add(a.At-stretchesAhead*stretchLength)) || len(g.Enough) > 0 {
				return
			}
		}
		if client, isOwn := g.clientOf(&a); isOwn {
			next.drafts = append(next.drafts, g.clients[client].draft(a))
		}
	}
	handOut()
	sleepUntil(ctx, start.Add(w.Duration()))
}

// A stretch is the requests of a few milliseconds, in order of time.
type stretch struct {
	drafts []draft
	signed sync.WaitGroup
}

// A timetable gives the drafts out to the pacers as they fall due.
type timetable struct {
	stretches chan *stretch

	mu       sync.Mutex
	drafts   []draft
	lastWake time.Duration
}

// take returns the client of a draft that is due, or else when to ask again. It reports false once no draft is left.
func (t *timetable) take(now time.Duration) (due *client, wake time.Duration, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.drafts) == 0 {
		s, ok := <-t.stretches
		if !ok {
			return nil, 0, false
		}
		s.signed.Wait()
		t.drafts = s.drafts
	}
	first := &t.drafts[0]
	if first.at > now {
		t.lastWake = max(first.at, t.lastWake+wakeSpacing)
		return nil, t.lastWake, true
	}
	t.drafts = t.drafts[1:]
	return first.client, 0, true
}

// clientOf returns the index of the client that sends an arrival, if that client is in this share.
func (g *Generator) clientOf(a *workload.Arrival) (client int, isOwn bool) {
	connection := int(a.Sender) % g.run.Workload.Connections
	return connection / g.run.Shares, connection%g.run.Shares == g.run.Share
}

// sendOnTime is a pacer. Once ctx has ended, it only keeps the timetable from filling.
func (g *Generator) sendOnTime(ctx context.Context, table *timetable) {
	start := *g.start.Load()
	for ctx.Err() == nil {
		switch due, wake, ok := table.take(time.Since(start)); {
		case !ok:
			return
		case due != nil:
			g.open.Add(1)
			due.sendNext()
		default:
			sleepUntil(ctx, start.Add(wake))
		}
	}
	for range table.stretches {
	}
}

// sleepUntil reports whether the given time came before ctx ended. It sleeps in the kernel, because Go's timers wake an
// idle process up to a millisecond late.
func sleepUntil(ctx context.Context, at time.Time) bool {
	for ctx.Err() == nil {
		wait := time.Until(at)
		if wait <= 0 {
			return true
		}
		span := unix.NsecToTimeval(min(wait, timeoutCheckInterval).Nanoseconds())
		// If the sleep is interrupted, the loop only reads the clock sooner.
		_, _ = unix.Select(0, nil, nil, nil, &span)
	}
	return false
}
