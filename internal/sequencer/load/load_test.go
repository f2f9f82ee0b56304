package load

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestTheWindowAndTheSharingFollowTheLoad(t *testing.T) {
	network := new(config.Network)
	network.Tuning, network.Nodes = config.DefaultTuning(), slices.Repeat([]config.Node{{Role: config.Sequencer}}, 3)
	l := NewMeter(network)
	var now time.Time
	var roundTrip time.Duration
	offer := func(requestsPerSecond int, d time.Duration) {
		for range d / (5 * time.Millisecond) {
			now = now.Add(5 * time.Millisecond)
			l.recentBytes += float64(700 * requestsPerSecond / 200)
			l.WatchLinks(now, roundTrip)
			l.Tick(now)
		}
	}
	for _, step := range []struct {
		rate  int
		lasts time.Duration
		want  Level
	}{
		{40_000, 5 * time.Second, SharesNothing},
		{80_000, 5 * time.Second, SharesNothing},
		{100_000, 2 * time.Second, SharesWork},
		{80_000, 5 * time.Second, SharesWork},
		{300_000, time.Second, SharesWork},
		{0, time.Second, SharesWork},
		{100_000, 5 * time.Second, SharesWork},
		{40_000, 5 * time.Second, SharesNothing},
	} {
		if offer(step.rate, step.lasts); l.level != step.want {
			t.Errorf("after %d requests a second for %v the level is %d, want %d", step.rate, step.lasts, l.level, step.want)
		}
	}
	roundTrip = 2 * fullLinkRoundTrip
	if offer(40_000, 2*fullLinkTime); l.level != SharesNothing {
		t.Error("one busy host was taken for full links")
	}
	network.Nodes = append(slices.Clip(network.Nodes), config.Node{Role: config.Sequencer, HTTP: "192.0.2.1:8545"})
	if offer(40_000, 2*fullLinkTime); l.level != SharesWork {
		t.Error("full links have not started the sharing")
	}
	roundTrip = 0
	if offer(50_000, 3*linkRateLife); l.level != SharesWork {
		t.Error("the sharing has ended while the load would fill the links")
	}
	if offer(40_000, 2*linkRateLife); l.level != SharesNothing {
		t.Error("the sharing goes on although it gains nothing")
	}
	if !l.FillsWindow(1, minWindowBytes) || !l.FillsWindow(MinWindowEntries, 1) {
		t.Error("a light load has widened the window")
	}
	if offer(300_000, 3*time.Second); l.FillsWindow(2*MinWindowEntries, 2*minWindowBytes) {
		t.Error("a surge has not doubled the window")
	}
}

func TestDistanceIsNotTakenForFullLinks(t *testing.T) {
	const distance = 30 * time.Millisecond
	for queue, want := range map[time.Duration]Level{0: SharesNothing, 2 * fullLinkRoundTrip: SharesWork} {
		network := new(config.Network)
		network.Tuning = config.DefaultTuning()
		network.Nodes = []config.Node{{Role: config.Sequencer, HTTP: "a:1"}, {Role: config.Sequencer, HTTP: "b:1"}}
		l, roundTrip := NewMeter(network), distance
		for tick := range 400 {
			now := time.Unix(0, 0).Add(time.Duration(tick) * 5 * time.Millisecond)
			if l.recentBytes += 700 * 40_000 / 200; tick == 200 {
				roundTrip += queue
			}
			l.NoteDistance(roundTrip, true)
			l.WatchLinks(now, roundTrip)
			l.Tick(now)
		}
		if l.level != want {
			t.Errorf("with a queue of %v on top of the distance, the level is %d, want %d", queue, l.level, want)
		}
	}
}
