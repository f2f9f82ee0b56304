package pauses

import (
	"context"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// play watches a process for some windows, and returns its log. The process calls during at each of the watcher's sleeps.
func play(t *testing.T, windows int, during func(*trace, *counters)) string {
	var log strings.Builder
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(windows)*window-time.Millisecond)
		defer cancel()
		process, machine := new(trace), counters{stolen: map[int64]time.Duration{0: 0, 1: 0}}
		process.watch(ctx, Hot, slog.New(slog.NewTextHandler(&log, nil)), func() counters { return machine }, func(d time.Duration) {
			time.Sleep(d)
			during(process, &machine)
		})
	})
	return log.String()
}

func TestAPauseIsPutDownToItsCause(t *testing.T) {
	const pause = 1200 * time.Millisecond
	standStill := func(process *trace) {
		time.Sleep(pause)
		process.note(Disk, pause+time.Millisecond)
		process.note(Loop, pause+time.Millisecond)
	}
	for want, during := range map[Cause]func(*trace, *counters){
		stopped:   func(p *trace, _ *counters) { standStill(p) },
		host:      func(p *trace, c *counters) { standStill(p); c.stolen = map[int64]time.Duration{0: 0, 1: pause} },
		collector: func(p *trace, c *counters) { standStill(p); c.worldStopped += pause },
		Memory:    func(p *trace, _ *counters) { standStill(p); p.note(Memory, pause) },
		Loop:      func(p *trace, _ *counters) { p.note(Loop, pause); p.note(Disk, pause/4) },
		Disk:      func(p *trace, _ *counters) { p.note(Disk, pause); p.note(Loop, pause/4) },
	} {
		isFirst := true
		log := play(t, 3, func(p *trace, c *counters) {
			if isFirst {
				during(p, c)
			}
			isFirst = false
		})
		if strings.Count(log, "\n") != 1 || !strings.Contains(log, "cause="+want.String()) {
			t.Errorf("%v gave the log %q", want, log)
		}
	}
}

func TestASpellOfShortWaitsIsLoggedButNotForEver(t *testing.T) {
	if log := play(t, 3, func(p *trace, _ *counters) { p.note(Disk, Hot.Slow-1) }); log != "" {
		t.Errorf("quick waits gave the log %q", log)
	}
	const minutes = 10
	log := play(t, minutes*60, func(p *trace, _ *counters) { p.note(Disk, Hot.Slow) })
	if lines := strings.Count(log, "disk=4ms/200ms"); lines != burstOfLines+minutes || strings.Count(log, "cause=disk") != lines {
		t.Errorf("got %d lines in %q", lines, log)
	}
}

func TestTheCountersSeeACollection(t *testing.T) {
	before := readCounters()
	runtime.GC()
	after := readCounters()
	if g := after.since(before); g.collections == 0 || g.worldStopped <= 0 {
		t.Errorf("got %+v", g)
	}
}
