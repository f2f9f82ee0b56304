package gateway

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
)

func TestAGatewayTellsNoRoundTripBeforeTheLeaderHasMeasuredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for us, want := range map[uint64]string{0: "", 20: "leader;dur=0.0", 80_000: "leader;dur=80.0"} {
			header := http.Header{}
			addLeaderTiming(header, &pipeline.Heartbeat{Heartbeat: &protocol.Heartbeat{RoundTripUs: us}, At: time.Now()})
			if got := header.Get("Server-Timing"); got != want {
				t.Errorf("with %d µs the header is %q, want %q", us, got, want)
			}
		}
	})
}
