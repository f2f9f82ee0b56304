//go:build !race

package pipeline

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestALastingFloodIsHeldToAShortBacklog(t *testing.T) {
	t.Parallel()
	for name, crowdsOf := range map[string]func(m *loadModel) (honest, flood *crowd){
		"16 connections":      func(m *loadModel) (_, _ *crowd) { return m.crowd(100, 1, 10, 1), m.crowd(16, 1, 5, 100) },
		"the largest batches": func(m *loadModel) (_, _ *crowd) { return m.crowd(100, 1, 10, 1), m.crowd(16, 1, 50, 1000) },
		"at the same address": func(m *loadModel) (_, _ *crowd) {
			honest := m.crowd(100, 1, 10, 1)
			return honest, m.crowd(16, 1, 5, 100).moveTo(honest)
		},
		"many addresses":   func(m *loadModel) (_, _ *crowd) { return m.crowd(100, 100, 100, 1), m.crowd(100, 100, 1, 3) },
		"many connections": func(m *loadModel) (_, _ *crowd) { return m.crowd(1, 1, 1, 8), m.crowd(3000, 1, 10, 1) },
		"equal clients":    func(m *loadModel) (_, _ *crowd) { return m.crowd(1, 1, 100, 1), m.crowd(3000, 3000, 10, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLoadModel(t, 1)
			m.capacity = 100
			honest, flood := crowdsOf(m)
			usedAtFirst := m.run(time.Second, honest, flood)
			if m.wantServed("as the flood began", honest, 500*time.Millisecond); flood.refused == 0 {
				t.Error("nothing is refused in the first second")
			}
			usedAtFirst = (usedAtFirst + 2*m.run(2*time.Second, honest, flood)) / 3
			if m.wantServed("as the flood began", honest, 500*time.Millisecond); usedAtFirst < 0.99 {
				t.Errorf("as the flood began, %.1f%% of the capacity was served", 100*usedAtFirst)
			}
			used := m.run(2*time.Second, honest, flood)
			m.wantServed("in the flood", honest, 100*time.Millisecond)
			if waiting := m.gateways[0].backlog.units.Load(); used < 0.99 || waiting > 6144 {
				t.Errorf("%.1f%% of the capacity is served, and %d wait", 100*used, waiting)
			}
		})
	}
}

func TestNobodyWaitsLongInAFloodOfTheLargestRequests(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	m.capacity = 100
	honest, flood := m.crowd(50, 1, 10, 1), m.crowd(5, 5, 10, 1)
	flood.resize(4096)
	flood.window = 3 * flood.units
	m.run(4*time.Second, honest, flood)
	m.wantServed("as the flood began", honest, time.Second)
	m.run(5*time.Second, honest, flood)
	if m.wantServed("in the flood", honest, 150*time.Millisecond); flood.longestWait > 150*time.Millisecond {
		t.Errorf("the flood waits %v", flood.longestWait)
	}
}

func TestANewGatewayFarFromItsLeaderRefusesNothing(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	m.capacity, m.distance = 100, 250*time.Millisecond
	clients := m.crowd(150, 1, 10, 1)
	m.run(10*time.Second, clients)
	m.wantServed("from its start", clients, time.Second)
}

// TestAFloodIsHeldThroughTheRenewalOfACut outlasts two of the moments at which the capacity is measured anew.
// Guarantees: G16.
func TestAFloodIsHeldThroughTheRenewalOfACut(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	light, flood := m.crowd(2, 1, 50, 1), m.crowd(18, 1, 18, 100)
	m.run(3*time.Second, light, flood)
	used := m.run(31*time.Second, light, flood)
	if m.wantServed("through the renewal", light, 100*time.Millisecond); used < 0.99 || flood.failedLate > 0 {
		t.Errorf("%.1f%% of the capacity is served, and %d calls were refused late", 100*used, flood.failedLate)
	}
	m.run(2*time.Second, light, flood)
	m.wantServed("after the renewal", light, 100*time.Millisecond)
}

// Guarantees: G16.
func TestALightClientKeepsItsLatencyInSlightOverload(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	light, heavy := m.crowd(1, 1, 50, 1), m.crowd(18, 1, 18, servedEachMs*6/5)
	m.run(4*time.Second, light, heavy)
	m.wantServed("as the overload began", light, 50*time.Millisecond)
	used := m.run(4*time.Second, light, heavy)
	if m.wantServed("in slight overload", light, 100*time.Millisecond); used < 0.99 {
		t.Errorf("%.1f%% of the capacity is served", 100*used)
	}
}

// The light clients together send far more than may pass the queue, and each has half of a fair share.
// Guarantees: G16.
func TestManyLightClientsOvertakeAFloodFromManyAddresses(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	m.capacity = 6
	light, flood := m.crowd(100, 100, 50, 1), m.crowd(100, 100, 5, 1)
	m.run(4*time.Second, light, flood)
	m.run(4*time.Second, light, flood)
	m.wantServed("in the flood", light, 150*time.Millisecond)
}

// TestGatewaysDoNotOutbidEachOtherInAFlood lets one gateway have all of the leader, until the flood reaches the others.
// Guarantees: G16.
func TestGatewaysDoNotOutbidEachOtherInAFlood(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 3)
	light, first := m.crowd(3, 1, 50, 1), m.crowd(10, 1, 10, 90)
	for _, from := range first.callers {
		from.gateway = m.gateways[0]
	}
	m.run(2*time.Second, light, first)
	all := m.crowd(18, 1, 18, 100)
	m.run(4*time.Second, light, first, all)
	used := m.run(8*time.Second, light, first, all)
	if m.wantServed("in the flood", light, 100*time.Millisecond); used < 0.99 {
		t.Errorf("%.1f%% of the capacity is served", 100*used)
	}
}

// TestAFloodAtOneGatewayMakesNoLongQueueForABusyOther gives the other more than an equal share of the leader (bug 3361).
func TestAFloodAtOneGatewayMakesNoLongQueueForABusyOther(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	m.capacity = 60
	usual, flood := m.crowd(38, 1, 10, 10), m.crowd(18, 1, 18, 100)
	for i, c := range []*crowd{usual, flood} {
		for _, from := range c.callers {
			from.gateway = m.gateways[i]
		}
	}
	m.run(2*time.Second, usual)
	m.run(5*time.Second, usual, flood)
	used := m.run(9*time.Second, usual, flood)
	if m.wantServed("beside the flood", usual, 100*time.Millisecond); used < 0.99 {
		t.Errorf("%.1f%% of the capacity is served", 100*used)
	}
}

// TestAGatewayThatStartsInAFloodDoesNotKeepItsQueue has a first round trip that is all queue (bug 3362).
func TestAGatewayThatStartsInAFloodDoesNotKeepItsQueue(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	first := m.crowd(10, 1, 10, 45)
	for _, from := range first.callers {
		from.gateway = m.gateways[0]
	}
	m.run(time.Second, first)
	light, all := m.crowd(2, 1, 50, 1), m.crowd(20, 1, 10, 45)
	m.run(4*time.Second, light, all)
	m.run(4*time.Second, light, all)
	m.wantServed("in the flood", light, 200*time.Millisecond)
}

// Guarantees: G16.
func TestACutFollowsALeaderThatChangesInAFlood(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	light, flood := m.crowd(2, 1, 50, 1), m.crowd(18, 1, 18, 100)
	m.run(time.Second, light)
	m.run(2*time.Second, light, flood)
	for _, leader := range []struct {
		capacity int64
		distance time.Duration
	}{{30, 80 * time.Millisecond}, {12, 4 * time.Millisecond}, {40, 4 * time.Millisecond}} {
		m.capacity, m.distance = leader.capacity, leader.distance
		m.run(4*time.Second, light, flood)
		used := m.run(6*time.Second, light, flood)
		if m.wantServed(fmt.Sprintf("with %+v", leader), light, leader.distance+100*time.Millisecond); used < 0.8 {
			t.Errorf("with %+v, %.0f%% of the capacity is served", leader, 100*used)
		}
	}
}

// TestRefusalsEndWithTheirCause lets the budgets be cut while the leader is slow. It then has its whole capacity again,
// but a longer round trip, as a successor may have (bug 2921).
// Guarantees: G16.
func TestRefusalsEndWithTheirCause(t *testing.T) {
	t.Parallel()
	for _, distance := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 160 * time.Millisecond} {
		m := newLoadModel(t, 2)
		many, busy := m.unevenLoad()
		m.capacity = 45
		m.run(time.Second, many, busy)
		m.capacity = 0
		m.run(310*time.Millisecond, many, busy)
		m.capacity, m.distance = 27, distance
		if m.run(1500*time.Millisecond, many, busy); many.refused+busy.refused == 0 {
			t.Fatal("the slow leader has caused no refusals")
		}
		m.capacity = 45
		m.run(2*time.Second, many, busy)
		m.run(2*time.Second, many, busy)
		m.wantServed("2 s later, at "+distance.String(), many, 300*time.Millisecond)
		m.wantServed("2 s later, at "+distance.String(), busy, 300*time.Millisecond)
	}
}

// TestAFloodIsHeldWhateverTheSizeOfItsRequests sends requests that have nearly the bytes of two units, and count as one (bug 3180).
// Guarantees: G16.
func TestAFloodIsHeldWhateverTheSizeOfItsRequests(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	light, flood := m.crowd(2, 1, 50, 1), m.crowd(18, 1, 18, 100)
	flood.data = wire.AppendBytes(nil, append(binary.BigEndian.AppendUint64(nil, newRequest), make([]byte, 900)...))
	m.run(3*time.Second, light, flood)
	used := m.run(3*time.Second, light, flood)
	if m.wantServed("in the flood", light, 100*time.Millisecond); used < 0.99 {
		t.Errorf("%.1f%% of the capacity is served", 100*used)
	}
}

// TestAFloodIsShedIfAnOutbidLeaderStays has a peer that is ahead for a moment now and then, and never wins (bug 3181).
// Guarantees: G16.
func TestAFloodIsShedIfAnOutbidLeaderStays(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	m.capacity = 10
	light, flood := m.crowd(1, 1, 50, 1), m.crowd(18, 1, 18, 30)
	for since := 0; since < 9000; since += 50 {
		m.isOutbid = since%250 == 0
		m.run(50*time.Millisecond, light, flood)
		if since >= 7000 && (flood.failedLate > 0 || light.longestWait > 100*time.Millisecond) {
			t.Fatalf("after %d ms, %d calls are refused late, and a light one waits %v", since, flood.failedLate, light.longestWait)
		}
	}
}

// TestACutLeavesEnoughForARoundTripThatHasJustGrown has a whole budget that would carry over half of the load (bug 3182).
func TestACutLeavesEnoughForARoundTripThatHasJustGrown(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	clients := m.crowd(200, 1, 10, 1)
	m.run(time.Second, clients)
	m.distance = 350 * time.Millisecond
	m.run(3*time.Second, clients)
	if m.run(2*time.Second, clients); clients.served < clients.refused {
		t.Errorf("%d calls are served, and %d refused (G16)", clients.served, clients.refused)
	}
	m.run(6*time.Second, clients)
	m.wantServed("after that", clients, m.distance+100*time.Millisecond)
}

// TestWhichBacklogsAreOverload gives the queue a backlog of a set size in each step, of which the leader then answers a part.
func TestWhichBacklogsAreOverload(t *testing.T) {
	const step, budget, requestUnits = 50 * time.Millisecond, 16_000, 1000
	waves := func(period int) func(int) int64 {
		return func(i int) int64 {
			if i%period < 3 {
				return 20_000
			}
			return 2000
		}
	}
	for name, c := range map[string]struct {
		backlog        func(step int) int64
		answered       int64
		step, duration time.Duration
		isShed         bool
	}{
		"one that only swings":   {func(i int) int64 { return 32_000 - 4000*int64(i%2) }, 4000, step, time.Second, true},
		"one answered in lumps":  {func(int) int64 { return 32_000 }, budget, step, time.Second, true},
		"one answered seldom":    {func(int) int64 { return 32_000 }, 3000, 6 * step, 1200 * time.Millisecond, true},
		"waves, in 3 of 6 steps": {waves(6), 2000, step, 10 * time.Second, true},
		"bursts, in 3 of 20":     {waves(20), 2000, step, 10 * time.Second, false},
	} {
		var w waitingRequests
		now, share := time.Unix(1e9, 0), ratelimit.Share{Rate: 500}
		answer := func(units int64) {
			_, batch := w.take(now, budget-w.unitsAhead, maxFresh)
			w.unitsAhead += int64(len(batch)) * requestUnits
			w.end(now, units)
		}
		for i := range int(c.duration / c.step) {
			for w.units+w.unitsAhead > c.backlog(i) {
				answer(requestUnits)
			}
			for w.units+w.unitsAhead < c.backlog(i) && !w.refuses(now, share, requestUnits) {
				w.add(now, &Request{Ctx: context.Background(), Units: requestUnits, share: share, arrived: now})
			}
			now = now.Add(c.step)
			answer(c.answered)
		}
		if hasShed := w.refused > 0; hasShed != c.isShed {
			t.Errorf("%s: the gateway sheds: %t", name, hasShed)
		}
	}
}

// unevenLoad returns 40 units a millisecond for two gateways. One of them also has a connection with a sixth of its load.
func (m *loadModel) unevenLoad() (many, busy *crowd) {
	return m.crowd(360, 1, 10, 1), m.crowd(1, 1, 1, 4)
}

// TestALeaderThatIsLateButKeepsUpIsNotHeldBack plays a busy host, whose round trip grows while its capacity stays (bug 1120).
func TestALeaderThatIsLateButKeepsUpIsNotHeldBack(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	m.capacity = 44
	many, busy := m.unevenLoad()
	for range 4 {
		for _, distance := range []time.Duration{10, 60, 150, 30, 200, 100} {
			m.distance = distance * time.Millisecond
			m.run(400*time.Millisecond, many, busy)
			m.wantServed("while the round trip swings", many, 250*time.Millisecond)
			m.wantServed("while the round trip swings", busy, 250*time.Millisecond)
		}
	}
}

func TestTheBusiestConnectionDoesNotBearAllOfABacklog(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	many, busy := m.unevenLoad()
	busy.moveTo(many)
	m.capacity = 44
	m.run(time.Second, many, busy)
	m.capacity = 0
	m.run(700*time.Millisecond, many, busy)
	m.capacity = 50
	m.run(5*time.Second, many, busy)
	m.wantServed("after a stall of 700 ms", many, time.Second)
	m.wantServed("after a stall of 700 ms", busy, time.Second)
}

// TestAllIsNormalTwoSecondsAfterAnyTrouble has a load of four fifths of the capacity (G16, bug 930).
// Guarantees: G16.
func TestAllIsNormalTwoSecondsAfterAnyTrouble(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(m *loadModel, usual ...*crowd){
		"a flood": func(m *loadModel, usual ...*crowd) { m.run(3*time.Second, append(usual, m.crowd(110, 1, 10, 10))...) },
		"a failover in a flood": func(m *loadModel, usual ...*crowd) {
			all := append(usual, m.crowd(110, 1, 10, 10))
			m.run(2*time.Second, all...)
			m.epoch = 0
			m.run(200*time.Millisecond, all...)
			m.epoch = 1
			m.run(time.Second, all...)
		},
		"a stall":       func(m *loadModel, usual ...*crowd) { m.capacity = 0; m.run(400*time.Millisecond, usual...) },
		"a slow leader": func(m *loadModel, usual ...*crowd) { m.capacity = 10; m.run(4*time.Second, usual...) },
		"slow disks": func(m *loadModel, usual ...*crowd) {
			m.distance = 600 * time.Millisecond
			m.run(4*time.Second, usual...)
		},
	} {
		for _, distance := range []time.Duration{4 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
			t.Run(name+" at "+distance.String(), func(t *testing.T) {
				t.Parallel()
				m := newLoadModel(t, 2)
				many, busy := m.unevenLoad()
				m.capacity, m.distance = 50, distance
				m.run(2*time.Second, many, busy)
				usualWait := many.longestWait
				trouble(m, many, busy)
				m.capacity, m.distance = 50, distance
				m.run(2*time.Second, many, busy)
				m.run(time.Second, many, busy)
				m.wantServed("2 s later", many, usualWait+10*time.Millisecond)
				m.wantServed("2 s later", busy, usualWait+10*time.Millisecond)
			})
		}
	}
}

func TestAFloodBehindANewDistanceIsServedMostOfTheCapacity(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	m.distance = 160 * time.Millisecond
	flood := m.crowd(20, 1, 10, 45)
	m.run(4*time.Second, flood)
	if used := m.run(6*time.Second, flood); used < 0.9 {
		t.Errorf("%.0f%% of the capacity is served (G16, bug 3363)", 100*used)
	}
}
