package gateway

import (
	"net/http"
	"time"
)

const (
	// startupHold is how long after its start a gateway holds calls for being ready. That normally takes under 200 ms.
	// The bound keeps the reads that need no leader working while there is none.
	startupHold = time.Second
	startupPoll = 5 * time.Millisecond
)

// holdUntilReady returns a handler that makes requests wait until isReady is true, or startupHold has passed. Only the
// leader tells a gateway which chains were added and which release is in force, so until then it would have to refuse
// every request that depends on either (G30).
func holdUntilReady(isReady func() bool, next http.Handler) http.Handler {
	until := time.Now().Add(startupHold)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for time.Now().Before(until) && !isReady() {
			time.Sleep(startupPoll)
		}
		next.ServeHTTP(w, r)
	})
}
