//go:build !race

package pipeline

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/grant"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

const ms = time.Millisecond

// A machine says how the leader of a model behaves. Its mean capacity is machineCapacity.
type machine struct {
	distance time.Duration
	// The leader stands still for up to stall, and its answers are late by up to jitter. Each takes about a tenth of the time.
	stall, jitter time.Duration
}

const machineCapacity = 60

var machines = map[string]machine{
	"near":    {distance: 4 * ms},
	"far":     {distance: 80 * ms},
	"farther": {distance: 160 * ms},
	"uneven":  {distance: 15 * ms, stall: 40 * ms, jitter: 100 * ms},
}

// onEachMachine runs a test on models with three gateways.
func onEachMachine(t *testing.T, test func(t *testing.T, m *loadModel, on machine)) {
	t.Parallel()
	for name, on := range machines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newLoadModel(t, 3)
			on.lead(m)
			test(t, m, on)
		})
	}
}

// lead makes the machine the model's leader.
func (on machine) lead(m *loadModel) {
	random := rand.New(rand.NewPCG(1, uint64(m.elections)))
	var stalledUntil, lateUntil time.Time
	draw := func(until *time.Time, longest time.Duration) {
		if longest > 0 && !m.now.Before(*until) && random.Int64N(5*longest.Milliseconds()) == 0 {
			*until = m.now.Add(time.Duration(random.Int64N(int64(longest))))
		}
	}
	m.weather = func() {
		draw(&stalledUntil, on.stall)
		draw(&lateUntil, on.jitter)
		m.capacity, m.distance = machineCapacity, on.distance+max(lateUntil.Sub(m.now), 0)
		if m.now.Before(stalledUntil) {
			m.capacity = 0
		} else if on.stall > 0 {
			m.capacity += machineCapacity / 10
		}
	}
}

// elect loses the leader for that long, and lets the machine lead anew.
func (m *loadModel) elect(on machine, gap time.Duration, crowds ...*crowd) {
	m.epoch = 0
	m.run(gap, crowds...)
	m.epoch, m.queued = 1, nil
	m.elections++
	m.grants, m.nextGrants = m.nextGrants, grant.Granter{}
	on.lead(m)
}

// percent returns a crowd that offers that much of a machine's capacity.
func (m *loadModel) percent(load int) *crowd { return m.crowd(machineCapacity*load/10, 1, 10, 1) }

// at gives a crowd new connections, all to one gateway.
func (c *crowd) at(g *modelGateway) *crowd {
	for i, from := range c.callers {
		c.callers[i] = &caller{crowd: from.crowd, gateway: g, share: from.share, addressLoad: from.addressLoad}
	}
	return c
}

// wantEvenFlood plays a flood for some seconds, each of which must use nine tenths of what the leader could do in it.
func (m *loadModel) wantEvenFlood(when string, seconds int, on machine, light, flood *crowd) {
	m.t.Helper()
	for second := range seconds {
		m.available, m.idle = 0, 0
		m.run(time.Second, light, flood)
		when := fmt.Sprintf("in second %d %s", second, when)
		if used := 100 - 100*m.idle/m.available; used <= 90 || flood.longestWait > 1500*ms || flood.failedLate > 0 {
			m.t.Errorf("%s, %d%% of the capacity is served within %v, and %d refused late", when, used, flood.longestWait, flood.failedLate)
		}
		if second >= 2 {
			m.wantServed(when, light, 60*ms+on.distance*7/4+2*(on.stall+on.jitter))
		}
	}
}

// TestAFloodIsServedEvenlyAlsoAcrossAFailover shows bugs 3363 and 4104.
// Guarantees: G16.
func TestAFloodIsServedEvenlyAlsoAcrossAFailover(t *testing.T) {
	t.Parallel()
	for _, load := range []int{150, 300} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			onEachMachine(t, func(_ *testing.T, m *loadModel, on machine) {
				light, usual, flood := m.crowd(3, 1, 50, 1), m.percent(50), m.percent(load)
				m.run(2*time.Second, light, usual)
				m.run(time.Second, light, flood)
				m.wantEvenFlood("of the flood", 10, on, light, flood)
				m.elect(on, 150*ms, light, flood)
				m.run(on.distance+25*ms, light, flood)
				m.wantEvenFlood("after a failover", 5, on, light, flood)
				m.run(2*time.Second, light, usual)
				m.run(time.Second, light, usual)
				m.wantServed("2 s after the flood", usual, 10*ms+on.distance*9/8+2*(on.stall+on.jitter))
			})
		})
	}
}

// TestNothingIsRefusedBelowTheCapacity shows bugs 2921 and 4103.
// Guarantees: G16.
func TestNothingIsRefusedBelowTheCapacity(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(m *loadModel, on machine, usual *crowd){
		"a failover":  func(m *loadModel, on machine, usual *crowd) { m.elect(on, time.Second, usual) },
		"a hand-over": func(m *loadModel, on machine, usual *crowd) { m.elect(on, 10*ms, usual) },
		"a successor that is farther away": func(m *loadModel, on machine, usual *crowd) {
			on.distance += 100 * ms
			m.elect(on, 300*ms, usual)
		},
		"a stall": func(m *loadModel, on machine, usual *crowd) {
			m.weather, m.capacity = nil, 0
			m.run(700*ms, usual)
			on.lead(m)
		},
		"a one-way cut of one gateway": func(m *loadModel, _ machine, usual *crowd) {
			m.gateways[0].isDeaf = true
			m.run(1500*ms, usual)
			m.gateways[0].isDeaf = false
		},
		"a one-way cut of the leader": func(m *loadModel, on machine, usual *crowd) {
			for _, g := range m.gateways {
				g.isDeaf = true
			}
			m.run(500*ms, usual)
			for _, g := range m.gateways {
				g.isDeaf = false
			}
			on.distance += 40 * ms
			m.elect(on, 10*ms, usual)
		},
		"a distant gateway":     func(m *loadModel, _ machine, _ *crowd) { m.gateways[0].link = 120 * ms },
		"all move to a gateway": func(m *loadModel, _ machine, usual *crowd) { usual.at(m.gateways[0]) },
		"a gateway comes and goes": func(m *loadModel, _ machine, usual *crowd) {
			moved := usual.callers[:len(usual.callers)/2]
			for range 3 {
				added := m.addGateway()
				(&crowd{callers: moved}).at(added)
				m.run(time.Second, usual)
				m.wantServed("at a new gateway", usual, time.Second)
				(&crowd{callers: moved}).at(m.gateways[1])
				m.run(time.Second, usual)
				m.wantServed("when a gateway was left", usual, time.Second)
				m.gateways = m.gateways[:3]
			}
		},
		"a gateway that ignores its grant": func(m *loadModel, on machine, usual *crowd) {
			m.gateways[0].ignoresGrants = true
			m.elect(on, time.Second, usual)
		},
		"bursts": func(m *loadModel, _ machine, usual *crowd) {
			burst := m.percent(4 * 70)
			for range 4 {
				m.run(100*ms, usual, burst)
				m.wantServed("in a burst", burst, time.Second)
				m.run(2900*ms, usual)
				m.wantServed("after a burst", usual, time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onEachMachine(t, func(_ *testing.T, m *loadModel, on machine) {
				usual := m.percent(70)
				m.run(2*time.Second, usual)
				m.wantServed("at first", usual, time.Second)
				trouble(m, on, usual)
				m.wantServed("in the trouble", usual, time.Second)
				m.run(6*time.Second, usual)
				m.wantServed("afterwards", usual, 2500*ms)
				m.run(time.Second, usual)
				m.wantServed("in the end", usual, 150*ms+on.distance*9/8+2*(on.stall+on.jitter))
			})
		})
	}
}

// TestRefusalsDoNotOutlastASlowSpell shows bugs 2921 and 4103.
// Guarantees: G16.
func TestRefusalsDoNotOutlastASlowSpell(t *testing.T) {
	t.Parallel()
	for _, spell := range []time.Duration{2500 * ms, 3300 * ms, 4000 * ms} {
		t.Run(spell.String(), func(t *testing.T) {
			onEachMachine(t, func(t *testing.T, m *loadModel, on machine) {
				usual := m.percent(85)
				machines["near"].lead(m)
				m.run(time.Second, usual)
				m.weather, m.capacity = nil, machineCapacity/4
				if m.run(spell, usual); usual.refused == 0 {
					t.Fatal("the slow leader has caused no refusals")
				}
				on.lead(m)
				m.run(2*time.Second+6*on.distance, usual)
				m.run(4*time.Second, usual)
				m.wantServed("afterwards", usual, 1500*ms)
			})
		})
	}
}

// TestGrantsDoNotCollapseOnAStarvedHost has a leader that runs for only moments, and requests that each exceed any short grant.
func TestGrantsDoNotCollapseOnAStarvedHost(t *testing.T) {
	t.Parallel()
	for _, stall := range []int64{50, 300, 900} {
		m := newLoadModel(t, 1)
		random := rand.New(rand.NewPCG(1, 2))
		var runsAt time.Time
		m.weather = func() {
			if m.capacity = 8; m.now.Before(runsAt) {
				m.capacity = 0
			} else if random.Int64N(stall) == 0 {
				runsAt = m.now.Add(time.Duration(random.Int64N(stall)) * ms)
			}
		}
		light, flood := m.crowd(1, 1, 50, 1), m.crowd(64, 4, 20, 1)
		flood.resize(1000)
		flood.window = flood.units
		m.run(time.Second, light)
		m.available = 0
		m.run(30*time.Second, light, flood)
		if served := flood.served*flood.units + light.served; served < m.available*8/10 || light.refused+light.failedLate > 0 {
			t.Errorf("with stalls of up to %d ms, %d of %d units are served, and %d light calls refused", stall, served, m.available,
				light.refused+light.failedLate)
		}
	}
}

// Guarantees: G16.
func TestADistantGatewayGetsItsShareOfAFlood(t *testing.T) {
	onEachMachine(t, func(t *testing.T, m *loadModel, _ machine) {
		m.gateways[0].link = 100 * ms
		var floods []*crowd
		for _, g := range m.gateways {
			floods = append(floods, m.percent(100).at(g))
		}
		m.run(3*time.Second, floods...)
		m.run(5*time.Second, floods...)
		for i, flood := range floods {
			if flood.served < 5000*machineCapacity/4 {
				t.Errorf("gateway %d serves %d of %d", i, flood.served, 5000*machineCapacity)
			}
		}
	})
}

// Guarantees: G16.
func TestAGatewayThatIsShortOfCoresShedsAndHoldsUpNoOther(t *testing.T) {
	onEachMachine(t, func(t *testing.T, m *loadModel, on machine) {
		m.gateways[0].cores = 10
		flood, others := m.percent(100).at(m.gateways[0]), m.percent(65).at(m.gateways[1])
		m.run(3*time.Second, flood, others)
		m.wantServed("as the flood began", others, time.Second)
		m.run(5*time.Second, flood, others)
		m.wantServed("beside the flood", others, 30*ms+on.distance*9/8+2*(on.stall+on.jitter))
		if flood.served < 5000*9 || flood.failedLate > 0 || flood.longestWait > time.Second {
			t.Errorf("%d of the flood are served within %v, and %d refused late", flood.served, flood.longestWait, flood.failedLate)
		}
	})
}

// Guarantees: G16.
func TestAFloodIsBoundedAtGatewaysThatIgnoreTheirGrants(t *testing.T) {
	t.Parallel()
	for _, ignoring := range []int{1, 3} {
		t.Run(fmt.Sprint(ignoring), func(t *testing.T) {
			onEachMachine(t, func(t *testing.T, m *loadModel, _ machine) {
				for _, g := range m.gateways[:ignoring] {
					g.ignoresGrants = true
				}
				light, flood := m.crowd(3, 1, 50, 1), m.percent(200)
				m.run(3*time.Second, light, flood)
				m.run(3*time.Second, light, flood)
				m.wantServed("in the flood", light, 700*ms)
				if flood.served < 2700*machineCapacity || flood.failedLate > 0 || flood.longestWait > time.Second {
					t.Errorf("%d are served within %v, and %d refused late", flood.served, flood.longestWait, flood.failedLate)
				}
			})
		})
	}
}

// TestGrantsAreWholeAgainAfterAFlood has so little load afterwards that it shows nothing of the capacity.
func TestGrantsAreWholeAgainAfterAFlood(t *testing.T) {
	onEachMachine(t, func(t *testing.T, m *loadModel, _ machine) {
		light := m.crowd(3, 1, 50, 1)
		if m.run(2*time.Second, light, m.percent(200)); !m.grants.For("0").IsFlooded {
			t.Fatal("the flood is not noticed")
		}
		if m.run(2*time.Second, light); m.grants.For("0").IsFlooded {
			t.Error("2 s after the flood, the grants are still short")
		}
	})
}

// TestNoAnswerTakesSecondsAsAFloodBegins shows bug 4104.
// Guarantees: G16.
func TestNoAnswerTakesSecondsAsAFloodBegins(t *testing.T) {
	onEachMachine(t, func(t *testing.T, m *loadModel, on machine) {
		m.run(time.Second, m.percent(50))
		many, busy := m.percent(270), m.crowd(6, 6, 1, machineCapacity/20)
		m.run(3*time.Second, many, busy)
		if wait, late := max(many.longestWait, busy.longestWait), many.failedLate+busy.failedLate; wait > time.Second+4*on.distance+3*on.jitter || late > 0 {
			t.Errorf("an answer takes %v, and %d are refused late", wait, late)
		}
	})
}

// Guarantees: G16.
func TestABurstIsNotShedWhereTheCapacityIsUnknown(t *testing.T) {
	onEachMachine(t, func(_ *testing.T, m *loadModel, _ machine) {
		m.run(time.Second, m.percent(2))
		burst := m.percent(300)
		m.run(250*ms, burst)
		m.wantServed("in a burst", burst, time.Second)
	})
}

// TestAStepOfLoadFarFromTheLeaderIsNotShed has large requests, at under half of the capacity (bug 4530).
func TestAStepOfLoadFarFromTheLeaderIsNotShed(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 2)
	m.capacity, m.distance = 200, 260*ms
	m.run(time.Second, m.crowd(2, 1, 50, 1))
	step := m.crowd(50, 1, 10, 1)
	step.resize(16)
	m.run(3*time.Second, step)
	m.wantServed("after the step", step, time.Second)
}

// writeSlowly makes the answers wait for a disk that does one write after another. Nine in ten take 100 to 300 ms.
func (m *loadModel) writeSlowly(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	draw := func() time.Duration {
		if random.Float64() < 0.9 {
			return 100*ms + time.Duration(random.Int64N(int64(200*ms)))
		}
		return 2 * ms
	}
	endsAt, nextEndsAt := m.now, m.now.Add(draw())
	m.weather = func() {
		for !m.now.Before(endsAt) {
			endsAt, nextEndsAt = nextEndsAt, nextEndsAt.Add(draw())
		}
		m.distance = nextEndsAt.Sub(m.now)
	}
}

// TestGrantsDoNotCollapseBehindASlowDisk shows bug 4511. The load is two fifths of the capacity, and nine tenths of it must be served.
// Guarantees: G16.
func TestGrantsDoNotCollapseBehindASlowDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		for _, calm := range []time.Duration{0, 3 * time.Second} {
			m := newLoadModel(t, 2)
			m.capacity = machineCapacity
			usual := m.percent(40)
			m.run(time.Second, usual)
			m.run(2*time.Second, m.percent(160))
			if calm > 0 {
				m.run(calm, usual)
				m.elect(machines["near"], 700*ms, usual)
			}
			m.writeSlowly(seed)
			m.run(2*time.Second, usual)
			m.run(8*time.Second, usual)
			if lost := usual.refused + usual.failedLate; lost > (lost+usual.served)/10 {
				t.Errorf("with seed %d and %v after the flood, %d calls are served, and %d refused", seed, calm, usual.served, lost)
			}
		}
	}
}

func TestNothingIsShedIfASlowLeaderNoticesLate(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	clients := m.crowd(200, 1, 10, 1)
	m.run(time.Second, clients)
	m.capacity = 2
	m.run(750*ms, clients)
	m.isOutbid = true
	m.run(500*ms, clients)
	knownbug.Expect(t, 4850, func() error {
		if clients.refused > 0 {
			return fmt.Errorf("%d calls are refused while the leader makes way (G58)", clients.refused)
		}
		return nil
	})
}
