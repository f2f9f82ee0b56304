package gateway

import (
	"fmt"
	"net/http"
	"time"
)

// timingLife is for how long after the leader's last heartbeat a gateway says how far away it is.
const timingLife = time.Second

// tellingLeaderTiming adds the round trip to the leader to the answer of an empty request, by which clients choose a gateway.
func (g *gateway) tellingLeaderTiming(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if last := g.pipeline.Heard(); r.Method == http.MethodGet && last != nil && time.Since(last.At) < timingLife {
			w.Header().Set("Server-Timing", fmt.Sprintf("leader;dur=%.1f", float64(last.RoundTripUs)/1000))
			w.Header().Set("Access-Control-Expose-Headers", "Server-Timing")
		}
		next.ServeHTTP(w, r)
	})
}
