package load

import (
	"testing"
	"time"
)

func TestTheWindowFollowsTheLoad(t *testing.T) {
	var l Meter
	var now time.Time
	offer := func(requestsPerSecond int, d time.Duration) {
		for range d / (5 * time.Millisecond) {
			now = now.Add(5 * time.Millisecond)
			l.recentBytes += float64(700 * requestsPerSecond / 200)
			l.Tick(now)
		}
	}
	offer(300_000, time.Second)
	offer(40_000, 5*time.Second)
	if !l.FillsWindow(1, minWindowBytes) || !l.FillsWindow(MinWindowEntries, 1) {
		t.Error("a light load has widened the window")
	}
	if offer(300_000, 3*time.Second); l.FillsWindow(2*MinWindowEntries, 2*minWindowBytes) {
		t.Error("a surge has not doubled the window")
	}
}
