// Package pauses logs why a process was slow. It is always on, because such a spell seldom shows again on demand.
//
// Code that waits for the disk, takes fresh memory or runs the event loop calls Note. Watch finds out whether the process
// itself has run, and logs one line for a second in which any of those took too long. If all processes of a machine log a
// pause at once, the machine stood still. journal/spells.md has what the lines have shown.
package pauses

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/process"
)

// A Cause is what a process has waited for.
type Cause int

// A wait also lengthens the waits of the causes after its own: a process that does not run seems to have a slow disk.
const (
	host      Cause = iota // The host of a virtual machine withheld a core.
	Memory                 // The kernel took long to find or to back a page.
	collector              // Go's runtime stopped all goroutines.
	stopped                // The process did not run: it was stopped or throttled, or found no free core.
	Disk                   // A write or an fsync took long.
	Loop                   // The event loop was busy or blocked in one burst of events.
	causeCount
)

func (c Cause) String() string {
	return [...]string{"host", "memory", "collector", "stopped", "disk", "loop"}[c]
}

const (
	// window is the time that one line describes.
	window = time.Second
	// Up to burstOfLines windows in a row are logged, and then one in every lineInterval.
	burstOfLines = 60
	lineInterval = time.Minute
)

// Limits say which windows a process logs.
type Limits struct {
	// Long is the shortest wait that is logged by itself. Watch wakes that often, so it notices each stop of twice the length.
	Long time.Duration
	// Slow is the shortest wait that counts toward a spell, in which such waits fill a tenth of a window.
	Slow time.Duration
}

// Hot suits a process whose latency a client sees, and Background any other.
var (
	Hot        = Limits{Long: 20 * time.Millisecond, Slow: 4 * time.Millisecond}
	Background = Limits{Long: 100 * time.Millisecond, Slow: 100 * time.Millisecond}
)

// A trace gathers the waits of the present window.
type trace struct {
	slow           atomic.Int64 // slow is Limits.Slow, or 0 while nobody watches.
	longest, total [causeCount]atomic.Int64
}

// own is this process's trace. Simulated processes have none.
var own trace

// Note records a wait that began then, and has just ended.
func Note(cause Cause, began time.Time) { own.note(cause, time.Since(began)) }

func (t *trace) note(cause Cause, took time.Duration) {
	if slow := t.slow.Load(); slow == 0 || int64(took) < slow {
		return
	}
	t.total[cause].Add(int64(took))
	for longest := &t.longest[cause]; ; {
		if old := longest.Load(); old >= int64(took) || longest.CompareAndSwap(old, int64(took)) {
			return
		}
	}
}

// Watch logs the process's pauses until ctx ends.
func Watch(ctx context.Context, limits Limits, logger *slog.Logger) {
	if process.Current == nil {
		own.watch(ctx, limits, logger, readCounters, time.Sleep)
	}
}

func (t *trace) watch(ctx context.Context, limits Limits, logger *slog.Logger, read func() counters, sleep func(time.Duration)) {
	t.slow.Store(int64(limits.Slow))
	var paidUntil time.Time // paidUntil is when lineInterval will have passed for each line so far.
	for before := read(); ctx.Err() == nil; {
		began := time.Now()
		// A window outlasts a stop, so that it also has the waits which that stop has lengthened.
		for late := time.Duration(0); ctx.Err() == nil && (time.Since(began) < window || late >= limits.Long); {
			due := time.Now().Add(limits.Long)
			sleep(limits.Long)
			late = time.Since(due)
			t.note(stopped, late)
		}
		after := read()
		s := t.take(after.since(before))
		before = after
		if cause, isSlow := s.judge(limits); isSlow && paidUntil.Sub(began) < burstOfLines*lineInterval {
			paidUntil = began.Add(max(0, paidUntil.Sub(began)) + lineInterval)
			logger.Info("slow second", append([]any{"cause", cause, "from", began}, s.fields()...)...)
		}
	}
}

// A summary describes one window.
type summary struct {
	longest, total [causeCount]time.Duration
	growth
}

// take ends the present window.
func (t *trace) take(g growth) (s summary) {
	s.growth = g
	for cause := range causeCount {
		s.longest[cause], s.total[cause] = time.Duration(t.longest[cause].Swap(0)), time.Duration(t.total[cause].Swap(0))
	}
	return s
}

// judge reports whether the window had a long wait or a spell, and returns the first cause that explains half of that.
func (s *summary) judge(limits Limits) (cause Cause, isSlow bool) {
	waits, least := s.longest, limits.Long
	if max(waits[Memory], waits[stopped], waits[Disk], waits[Loop]) < least {
		waits, least = s.total, window/10
	}
	worst := max(waits[Memory], waits[stopped], waits[Disk], waits[Loop])
	waits[host], waits[Memory], waits[collector] = s.stolen, max(waits[Memory], s.memoryPressure), s.worldStopped
	for waits[cause] < worst/2 {
		cause++
	}
	return cause, worst >= least
}

// fields returns the evidence, for a log's line. A cause has its longest wait, and the sum of its slow ones.
func (s *summary) fields() (fields []any) {
	round := func(d time.Duration) string { return d.Round(time.Millisecond).String() }
	for _, cause := range []Cause{stopped, Disk, Loop, Memory} {
		if s.total[cause] > 0 {
			fields = append(fields, cause.String(), round(s.longest[cause])+"/"+round(s.total[cause]))
		}
	}
	return append(fields, "stolen", round(s.stolen), "worldStopped", round(s.worldStopped), "collections", s.collections,
		"faults", s.faults, "inKernel", round(s.inKernel), "memoryPressure", round(s.memoryPressure), "cpuPressure", round(s.cpuPressure))
}
