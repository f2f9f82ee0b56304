package offer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

const ms = time.Millisecond

func TestStallsCountOnlyIfTheyFillATenthOfTheTime(t *testing.T) {
	for _, c := range []struct {
		long int
		want time.Duration
	}{{0, 0}, {2, 0}, {3, 9 * ms}, {12, 9 * ms}} {
		stalls := append(slices.Repeat([]time.Duration{ms / 2}, 20), slices.Repeat([]time.Duration{10 * ms}, c.long)...)
		if got := usualStall(stalls, ProcessorInterval, stalledShare(cores.Use{Spare: 1}, 4)); got != c.want {
			t.Errorf("%d stalls of 10 ms count as %v, want %v", c.long, got, c.want)
		}
	}
}

// Another program takes the leader's cores for 40 ms of every 100. Only an idle core lets the leader blame that program.
func TestALeaderThatIsStarvedOnAFullMachineNoticesIt(t *testing.T) {
	notice := func(spare float64) error {
		stalls := append(slices.Repeat([]time.Duration{ms / 2}, 25), 40*ms, 40*ms, 20*ms)
		if usualStall(stalls, ProcessorInterval, stalledShare(cores.Use{Used: 1, Spare: spare}, 8)) < starvingStall {
			return errors.New("stalls that fill two fifths of the time do not count (G58)")
		}
		return nil
	}
	if err := notice(1); err != nil {
		t.Fatalf("with an idle core: %v", err)
	}
	knownbug.Expect(t, 2922, func() error { return notice(0) })
}

func TestStallsCountAgainstALeaderOnlyWhileTheyGoOn(t *testing.T) {
	var p processors
	for i, step := range []struct{ stall, asLeader, asFollower time.Duration }{
		{20, 0, 0}, {10, 0, 0}, {30, 10, 10}, {0, 0, 10}, {40, 0, 20},
	} {
		p.add(Reading{Stall: step.stall})
		if p.stall(true, false) != step.asLeader || p.stall(false, false) != step.asFollower {
			t.Errorf("after reading %d: %d as the leader and %d as a follower, want %+v", i, p.stall(true, false), p.stall(false, false), step)
		}
		if got := p.stall(true, true); got != []time.Duration{0, 10, 10, 0, 0}[i] {
			t.Errorf("after reading %d: %d as an overloaded leader, want the less of the last two", i, got)
		}
	}
}

func TestALeaderIsShortOfCoresSoonerIfRequestsPileUp(t *testing.T) {
	var p processors
	for i := 1; i <= processorReadings; i++ {
		p.add(Reading{Use: cores.Use{Used: 1}})
		if calm, overloaded := p.isShort(true, false), p.isShort(true, true); calm != (i == 9) || overloaded != (i >= 2) {
			t.Errorf("after %d readings it is short: %t, and in overload: %t", i, calm, overloaded)
		}
	}
}

// This shows bug 4850.
func TestAReplicaThatIsKeptFromIdleCoresIsShortOfThem(t *testing.T) {
	for stall, want := range map[time.Duration][3]bool{2 * ms: {}, 8 * ms: {false, false, true}, 18 * ms: {false, true, true}} {
		var p processors
		for range processorReadings {
			p.add(Reading{Use: cores.Use{Used: 0.1, Spare: 4}, Stall: stall})
		}
		if got := [3]bool{p.isShort(true, false), p.isShort(true, true), p.isShort(false, false)}; got != want {
			t.Errorf("with stalls of %v, a calm leader, an overloaded one and a follower are short: %v, want %v", stall, got, want)
		}
	}
}

func TestTheRoundTripToTheGatewaysIsThatOfTheirRequests(t *testing.T) {
	r, now := gatewayReach{links: map[string]*gatewayLink{}}, time.Unix(0, 0)
	for beat := range uint64(40) {
		now = now.Add(timing.HeartbeatInterval)
		r.advance(now, 0)
		sent := uint64(r.clock(now))
		r.hearAck(now.Add(ms), "idle", &protocol.HeartbeatAck{Interval: sent})
		r.hearAck(now.Add(20*ms), "busy", &protocol.HeartbeatAck{Interval: sent, Submitted: 100 * beat})
	}
	if got := r.usualRoundTrip([]string{"busy", "idle"}); got < 19*ms || got > 20*ms {
		t.Errorf("the round trip is %v, want nearly the busy gateway's 20 ms", got)
	}
}

func TestAGatewayIsSlowIfItKeepsStallingButNotIfItStallsOnce(t *testing.T) {
	o, now := NewMeter(nil, "", nil), time.Unix(0, 0)
	for beat := range 8 * tripsPerRound {
		now = now.Add(timing.HeartbeatInterval)
		o.reach.advance(now, 0)
		for gateway, stalls := range map[string]bool{"starved": beat%3 == 0, "paused": beat > 6*tripsPerRound} {
			roundTrip := map[bool]time.Duration{false: ms, true: 10 * ms}[stalls]
			o.HearAck(now.Add(roundTrip), gateway, &protocol.HeartbeatAck{Interval: o.Interval(now)})
		}
	}
	if starved, paused := o.SlowRoundTrip("starved"), o.SlowRoundTrip("paused"); starved != 10*ms || paused != ms {
		t.Errorf("the round trips are %v and %v, want 10 and 1 ms", starved, paused)
	}
}

func TestStallsCountUnlessTheProcessIsBusyEnoughToCauseThem(t *testing.T) {
	for use, want := range map[cores.Use]bool{
		{Used: 1, Spare: 8}: false, {Used: 0.1, Spare: 0}: false, {Used: 1, Spare: 0}: true, {Used: 3.5, Spare: 8}: true,
	} {
		if got := usualStall(slices.Repeat([]time.Duration{10 * ms}, 12), ProcessorInterval, stalledShare(use, 4)) == 0; got != want {
			t.Errorf("with %+v, it may have stalled itself: %t", use, got)
		}
	}
	mostOfTheTime := slices.Repeat([]time.Duration{15 * ms}, 12)
	if got := usualStall(mostOfTheTime, ProcessorInterval, stalledShare(cores.Use{Used: 0.4}, 4)); got != 14*ms {
		t.Errorf("on a crowded machine, stalls of 15 ms that fill most of the time count as %v", got)
	}
}

// Clients would take such a gateway for the nearest, and all move to it.
func TestADistantGatewayDoesNotSeemNearAfterItsStartOrAPause(t *testing.T) {
	o, now := NewMeter(nil, "", nil), time.Unix(0, 0)
	for beat := range 10 * tripsPerRound {
		now = now.Add(timing.HeartbeatInterval)
		o.reach.advance(now, 0)
		if isPaused := beat/tripsPerRound == 5; isPaused {
			continue
		}
		o.HearAck(now.Add(20*ms), "distant", &protocol.HeartbeatAck{Interval: o.Interval(now), Leading: true})
		if got := o.SlowRoundTrip("distant"); got != 20*ms {
			t.Fatalf("after heartbeat %d the round trip is %v, want 20 ms", beat, got)
		}
	}
}
