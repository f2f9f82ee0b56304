package ratelimit

import (
	"errors"
	"hash/maphash"
	"net/http"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// flowSeed seeds the hashes that turn principals and connections into a fairqueue.Flow.
var flowSeed = maphash.MakeSeed()

// Schedule makes all work for the guard's connections run in the scheduler's turns, from their first byte. Call it
// before serving.
func (g *PortGuard) Schedule(s *fairqueue.Scheduler) {
	g.scheduler = s
	g.schedulesConnections = true
}

// ScheduleTasks is Schedule for a port that is on the hot path. On such a port, only TLS handshakes and the tasks of
// Client.NewTask wait for turns.
func (g *PortGuard) ScheduleTasks(s *fairqueue.Scheduler) { g.scheduler = s }

// NewTask returns a paused task that works for the client.
func (c *Client) NewTask() *fairqueue.Task {
	if c == nil {
		return nil
	}
	return c.guard.scheduler.NewTask(c.flow)
}

// ID returns a number that all clients of one address, API key or node share, until this process ends.
func (c *Client) ID() uint64 {
	if c == nil {
		return 0
	}
	return c.flow.Client
}

func flowOf(a *principal, c *conn) fairqueue.Flow {
	return fairqueue.Flow{Client: maphash.Comparable(flowSeed, a), Connection: maphash.Comparable(flowSeed, c)}
}

// Read gives up the connection's turn while it waits for the client.
func (c *conn) Read(p []byte) (n int, err error) {
	task := c.task.Load()
	switch {
	case len(c.unread) > 0:
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	case len(p) == 1:
		// net/http watches for a hangup with a read of one byte. The goroutine that makes this read ends afterwards, so
		// it must not take a turn, which it would never give back.
		task.Pause()
		n, err = c.Conn.Read(p)
	default:
		n, err = task.Read(c.Conn, p)
	}
	if errors.Is(err, syscall.ECONNRESET) {
		c.cancel() // Unlike the end of the input, a reset proves that the client has gone.
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) { return c.task.Load().Write(c.Conn, p) }

// CloseWrite ends the connection's turn, because net/http sleeps after calling it.
func (c *conn) CloseWrite() error {
	c.task.Load().Pause()
	return c.Conn.CloseWrite()
}

// detachTask pauses the connection's task and sets it aside while a handler runs, because the handler has a task of its
// own. The returned function restores and resumes the task.
func (c *conn) detachTask() (reattach func()) {
	task := c.task.Swap(nil)
	task.Pause()
	return func() {
		c.task.Store(task)
		// A closed WebSocket's last write may still resume the task, so this goroutine must not do so as well.
		if c.ctx.Err() != nil {
			task.End()
		}
		task.Resume()
	}
}

// serveInTurns runs a handler as a task of the request's client.
func (g *PortGuard) serveInTurns(next http.Handler) http.Handler {
	if !g.schedulesConnections {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Of(r.Context()).NewTask().Serve(next, w, r)
	})
}
