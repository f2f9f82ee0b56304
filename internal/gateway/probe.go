package gateway

import (
	"fmt"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
)

// timingLife is for how long after the leader's last heartbeat a gateway says how far away it is.
const timingLife = time.Second

// tellingLeaderTiming adds the round trip to the leader to the answer of an empty request, by which clients choose a gateway.
func (g *gateway) tellingLeaderTiming(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			addLeaderTiming(w.Header(), g.pipeline.Heard())
		}
		next.ServeHTTP(w, r)
	})
}

// addLeaderTiming adds nothing while the round trip is unknown. A leader names 0 until the gateway has answered a heartbeat.
func addLeaderTiming(header http.Header, last *pipeline.Heartbeat) {
	if last != nil && last.RoundTripUs > 0 && time.Since(last.At) < timingLife {
		header.Set("Server-Timing", fmt.Sprintf("leader;dur=%.1f", float64(last.RoundTripUs)/1000))
		header.Set("Access-Control-Expose-Headers", "Server-Timing")
	}
}
