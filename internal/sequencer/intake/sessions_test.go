package intake

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAFrameThatItsGatewayHasGivenUpIsDropped(t *testing.T) {
	for nowMs, want := range map[int64]bool{5000: true, 5001: false} {
		var s Sessions
		s.restart(1)
		if got := s.advance(time.UnixMilli(nowMs), "a", &protocol.Submit{Session: 1, Epoch: 1, GivenUpAtMs: 5000}); got != want {
			t.Errorf("at %d ms, the frame is accepted: %t", nowMs, got)
		}
	}
}
