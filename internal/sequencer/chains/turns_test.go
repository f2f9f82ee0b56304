package chains

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

func TestEachChainHasOneTurnInAnIntervalAndFewShareOne(t *testing.T) {
	for _, tick := range []time.Duration{5 * time.Millisecond, timing.HeartbeatInterval} {
		for chains := 1; chains <= 64; chains++ {
			var turns Turns
			began, taken, mostAtOnce := time.Unix(0, 0), make([]int, chains), 0
			turns.Begin(began, chains)
			for since := time.Duration(0); since <= timing.HeartbeatInterval; since += tick {
				atOnce := 0
				for turn, isDue := turns.Take(began.Add(since)); isDue; turn, isDue = turns.Take(began.Add(since)) {
					for chain := range chains {
						if turn.Has(chain) {
							taken[chain]++
							atOnce++
						}
					}
				}
				mostAtOnce = max(mostAtOnce, atOnce)
			}
			if slices.Min(taken) != 1 || slices.Max(taken) != 1 || (tick < timing.HeartbeatInterval && mostAtOnce > 13) {
				t.Errorf("with ticks of %v, %d chains had the turns %v, and %d of them at once", tick, chains, taken, mostAtOnce)
			}
		}
	}
}
