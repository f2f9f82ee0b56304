//go:build !race

package pipeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// These tests show what still goes wrong as an overload begins or ends.

// beginSteepFlood offers three times a machine's capacity at once, beside a light client, for three seconds.
func beginSteepFlood(t *testing.T, on machine) (light, flood *crowd) {
	m := newLoadModel(t, 3)
	on.lead(m)
	light, flood = m.crowd(3, 3, 50, 1), m.percent(270)
	m.run(time.Second, light, m.percent(50))
	m.wantServed("before the flood", light, on.distance+50*ms)
	m.run(3*time.Second, light, flood, m.crowd(6, 6, 1, machineCapacity/20))
	return light, flood
}

func TestALightClientStaysQuickAsASteepFloodBegins(t *testing.T) {
	t.Parallel()
	on := machines["near"]
	light, _ := beginSteepFlood(t, on)
	knownbug.Expect(t, 26, func() error {
		if light.longestWait > on.distance+60*ms {
			return fmt.Errorf("a light client waits %v (G16)", light.longestWait)
		}
		return nil
	})
}

func TestAFloodsFirstRequestsWaitAtMostASecond(t *testing.T) {
	t.Parallel()
	on := machines["farther"]
	_, flood := beginSteepFlood(t, on)
	knownbug.Expect(t, 4104, func() error {
		if flood.longestWait > on.distance+time.Second {
			return fmt.Errorf("a request waits %v (G16)", flood.longestWait)
		}
		return nil
	})
}

func TestRefusalsEndAtOnceIfADistantLeaderFollowsASlowSpell(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 3)
	usual := m.percent(85)
	machines["near"].lead(m)
	m.run(time.Second, usual)
	m.weather, m.capacity = nil, machineCapacity/4
	m.run(4*time.Second, usual)
	on := machines["farther"]
	on.lead(m)
	m.run(3*on.distance, usual)
	m.run(time.Second, usual)
	knownbug.Expect(t, 2921, func() error {
		if usual.refused > 0 {
			return fmt.Errorf("%d calls are refused below the capacity, three round trips after the spell (G41)", usual.refused)
		}
		return nil
	})
}

func TestASlowLeaderIsKeptBusyAtAnotherPhaseOfItsHeartbeat(t *testing.T) {
	t.Parallel()
	m := newLoadModel(t, 1)
	m.beatPhase = 13
	_, used := m.slowDownAfterFailovers()
	knownbug.Expect(t, 4509, func() error {
		if used < 0.99 {
			return fmt.Errorf("in lasting overload, %.2f%% of the capacity is served (G16)", 100*used)
		}
		return nil
	})
}
