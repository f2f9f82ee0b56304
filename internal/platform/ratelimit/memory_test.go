package ratelimit

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestClientsHoldNoMoreMemoryThanTheSettingAllows(t *testing.T) {
	for _, mib := range []int64{384, 1024, config.DefaultLimits().MemoryMiB} {
		limits := config.DefaultLimits()
		limits.MemoryMiB = mib
		guard := NewGatewayGuard(limits, nil)
		guard.memory.prepareEviction = func(*conn) bool { return false } // These clients have no socket to close.
		connections := guard.Connections().Capacity
		held := connections * connectionBytes
		var clients []*Client
		for range connections {
			c := guard.newClient(new(conn), new(principal), guard.memory)
			clients = append(clients, c)
			for _, bytes := range []int64{reservedBytes, 1 << 20} {
				if c.Hold(nil, bytes) {
					held += bytes
				}
			}
		}
		if held > mib<<20 {
			t.Errorf("clients hold %d MiB, and memory_mib is %d", held>>20, mib)
		}
		for _, c := range clients {
			c.Release(c.held / 2)
			c.close()
			c.Release(c.held)
		}
		if left := guard.reserve.left.Load(); left != mib<<20/4 || guard.Memory().Used != 0 {
			t.Errorf("with no client left, the reserve has %d bytes, and the pool is at %+v", left, guard.Memory())
		}
	}
}

func TestTheDefaultMemoryHasRoomForTheDefaultConnections(t *testing.T) {
	for _, limits := range []config.Limits{config.DefaultLimits(), config.LoadTestLimits()} {
		if room := divideMemory(limits.MemoryMiB).connections; room < limits.Connections {
			t.Errorf("there is room for %d connections of %d", room, limits.Connections)
		}
	}
}
