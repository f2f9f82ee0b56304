package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// minStall is the shortest time without a tick that counts as a stall. Ticks come every few milliseconds.
	minStall = 500 * time.Millisecond
	// catchUpTime is how long after a stall every request counts as having waited through it.
	catchUpTime = 250 * time.Millisecond
	// backlogTime is how long a busy gateway may need after a stall to read all that has waited in its sockets.
	backlogTime = time.Minute
)

// A stallWatch notices that the gateway has stood still, as when its process or its machine was paused. Requests wait
// in their sockets meanwhile, and their clients give up and ask another gateway, which may refuse them. So the time
// limits of such a request count from the start of the stall, and a request that may be old is refused unforwarded.
type stallWatch struct {
	mu       sync.Mutex
	lastTick time.Time
	// began and ended are the times of the last stall.
	began, ended time.Time
}

// tick records that the gateway is running.
func (w *stallWatch) tick(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isStalled(now) {
		w.began, w.ended = w.lastTick, now
	}
	w.lastTick = now
}

// earliestArrival returns the earliest time at which a request that is read now may have been sent. inputAge is the
// ratelimit.Client.InputAge of the request's client. It costs a system call, and so is called only after a stall.
func (w *stallWatch) earliestArrival(now time.Time, inputAge func() (time.Duration, error)) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	began, ended := w.began, w.ended
	if w.isStalled(now) {
		began, ended = w.lastTick, now
	}
	if now.Sub(ended) < backlogTime {
		if age, err := inputAge(); err != nil || now.Sub(ended)-age < catchUpTime {
			// The connection's own time counts too, because the backlog of one stall can cause another.
			return now.Add(-max(age, now.Sub(began)))
		}
	}
	return now
}

// StalledFor implements ethrpc.Backend.
func (g *gateway) StalledFor(ctx context.Context) time.Duration {
	now := time.Now()
	return now.Sub(g.stalls.earliestArrival(now, ratelimit.Of(ctx).InputAge))
}

// awaitCatchUp waits for the rest of catchUpTime after a stall, so that a request which follows the caller's answer counts
// as new.
func (w *stallWatch) awaitCatchUp(ctx context.Context) {
	w.mu.Lock()
	left := catchUpTime - time.Since(w.ended)
	if w.isStalled(time.Now()) {
		left = 2 * catchUpTime // That time begins only with the next tick.
	}
	w.mu.Unlock()
	if left > 0 {
		fairqueue.Wait(ctx, func() { time.Sleep(min(left, 2*catchUpTime)) })
	}
}

// closingAfterOldRequests ends an HTTP connection once a request that may have waited through a stall is answered. More
// requests may be queued behind that one in a proxy, and HTTP has no ping that would show where those end.
func (w *stallWatch) closingAfterOldRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		now := time.Now()
		if r.Method == http.MethodPost && w.earliestArrival(now, ratelimit.Of(r.Context()).InputAge).Before(now) {
			response.Header().Set("Connection", "close")
		}
		next.ServeHTTP(response, r)
	})
}

// isTickOverdue reports whether a stall has just ended, and no tick has followed yet.
func (w *stallWatch) isTickOverdue(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.isStalled(now)
}

// isStalled is isTickOverdue for a caller that holds w.mu.
func (w *stallWatch) isStalled(now time.Time) bool {
	return !w.lastTick.IsZero() && now.Sub(w.lastTick) >= minStall
}
