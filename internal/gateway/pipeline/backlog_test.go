package pipeline

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// largestUnits is the size of the largest request.
var largestUnits = forwarder.Units(2 << 20)

func TestHeavyClientsLeaveCapacityFree(t *testing.T) {
	for _, attackers := range []int{1, 5, 50} {
		var b backlog
		loads := make([]int64, attackers)
		for i := range 100 * attackers {
			load := loads[i%attackers] + largestUnits
			if b.reserve(ratelimit.Load{AllConnections: load, Connection: load}, largestUnits) {
				loads[i%attackers] = load
			}
		}
		taken := b.units.Load()
		if taken < MaxBacklog/2-largestUnits || !b.reserve(ratelimit.Load{AllConnections: 1, Connection: 1}, 1) {
			t.Errorf("%d attackers took %d units of %d", attackers, taken, MaxBacklog)
		}
	}
}

func TestMessagesThatAreStillBeingDecodedLeaveCapacityFreeToo(t *testing.T) {
	var b backlog
	for range 100 {
		b.reserve(ratelimit.Load{AllConnections: largestUnits, Connection: largestUnits}, largestUnits)
	}
	if taken := b.units.Load(); taken > MaxBacklog-largestUnits {
		t.Errorf("%d units were admitted, of %d", taken, MaxBacklog)
	}
}
