package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	// ratePerPacer is how many requests a second one pacer is given, which takes a quarter of a core.
	ratePerPacer = 8000
	// On a busy machine each gets little time, so there are sparePacers more, up to usualPacers, if there are the cores.
	sparePacers, usualPacers = 2, 12
	// The arrivals are drawn ahead, in at most stretchesAhead stretches of stretchLength.
	stretchLength  = 20 * time.Millisecond
	stretchesAhead = 4
)

// pace sends each arrival at its time. Every share draws all arrivals, and keeps its own. Each connection belongs to one
// of a few pacers, which signs and writes on its own thread, since another thread would take long to wake.
func (g *Generator) pace(ctx context.Context) {
	w, start := g.run.Workload, *g.start.Load()
	needed := 1 + int(w.PeakRate())/g.run.Shares/ratePerPacer
	pacers := make([]chan []workload.Arrival, max(needed, min(needed+sparePacers, usualPacers, runtime.GOMAXPROCS(0)-1)))
	var running sync.WaitGroup
	defer running.Wait()
	for i := range pacers {
		pacers[i] = make(chan []workload.Arrival, 2*stretchesAhead)
		defer close(pacers[i])
		running.Go(func() { g.sendOnTime(ctx, pacers[i]) })
	}
	stretches, stretchEnd := make([][]workload.Arrival, len(pacers)), time.Duration(0)
	handOut := func() {
		for i, stretch := range stretches {
			pacers[i] <- stretch
			stretches[i] = make([]workload.Arrival, 0, len(stretch)*5/4)
		}
	}
	for a := range w.Arrivals(g.run.Genesis) {
		if a.At >= stretchEnd {
			handOut()
			stretchEnd = a.At + stretchLength
			if !sleepUntil(ctx, start.Add(a.At-stretchesAhead*stretchLength)) || len(g.Enough) > 0 {
				return
			}
		}
		if client, isOwn := g.clientOf(&a); isOwn {
			stretches[client%len(pacers)] = append(stretches[client%len(pacers)], a)
		}
	}
	handOut()
	sleepUntil(ctx, start.Add(w.Duration()))
}

// clientOf returns the index of the client that sends an arrival, if that client is in this share.
func (g *Generator) clientOf(a *workload.Arrival) (client int, isOwn bool) {
	connection := int(a.Sender) % g.run.Workload.Connections
	return connection / g.run.Shares, connection%g.run.Shares == g.run.Share
}

func (g *Generator) sendOnTime(ctx context.Context, stretches <-chan []workload.Arrival) {
	start := *g.start.Load()
	for stretch := range stretches {
		for i := 0; i < len(stretch) && sleepUntil(ctx, start.Add(stretch[i].At)); i++ {
			g.open.Add(1)
			client, _ := g.clientOf(&stretch[i])
			g.clients[client].send(&stretch[i])
		}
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
