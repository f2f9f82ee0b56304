package chains

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Guarantees: G22.
func TestADeadlineAllowsForADiskThatIsKnownToBeSlow(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	g := genesis.Default(now)
	for waitMs, want := range map[uint64]uint64{20: 0, 1000: 0, 2000: 2, 3900: 5, 1 << 63: 7} {
		var s slowSave
		// The report of a save grows until that ends, and the next one begins at 0.
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 100 * time.Millisecond {
			saved := &protocol.Saved{WaitMs: waitMs}
			if waitMs < 60_000 {
				saved.WaitMs = uint64(elapsed.Milliseconds()) % (waitMs + 100)
			}
			if got := s.blocksToSeal(now.Add(elapsed), g, 0, saved); elapsed > 4*time.Second && got != want {
				t.Fatalf("after %v of saves of %d ms, a deadline adds %d blocks, want %d", elapsed, waitMs, got, want)
			}
		}
		if got := s.blocksToSeal(now.Add(2*time.Minute), g, 0, nil); got != 0 {
			t.Errorf("a minute after the last slow save, a deadline adds %d blocks", got)
		}
	}
}
