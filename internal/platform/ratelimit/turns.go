package ratelimit

import (
	"hash/maphash"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// flowSeed turns accounts and connections into the keys of flows.
var flowSeed = maphash.MakeSeed()

// Schedule makes all work for the gate's connections take turns, from their first byte. Call it before serving.
func (g *PortGuard) Schedule(s *fairqueue.Scheduler) {
	g.scheduler = s
	g.schedulesConnections = true
}

// ScheduleTasks is Schedule for a port that is itself on the way of a promise. There only NewTask's tasks take turns.
func (g *PortGuard) ScheduleTasks(s *fairqueue.Scheduler) { g.scheduler = s }

// NewTask returns a paused task that works for the client.
func (c *Client) NewTask() *fairqueue.Task {
	if c == nil {
		return nil
	}
	flow := flowOf(c.account, c.conn)
	if c.relayedConnection != "" {
		flow.Connection = maphash.String(flowSeed, c.relayedConnection)
	}
	return c.gate.scheduler.NewTask(flow)
}

func flowOf(a *account, c *conn) fairqueue.Flow {
	return fairqueue.Flow{Client: maphash.Comparable(flowSeed, a), Connection: maphash.Comparable(flowSeed, c)}
}

func (c *conn) Read(p []byte) (int, error) {
	task := c.task.Load()
	// With a read of one byte, net/http watches for a hangup. That goroutine then ends, and would keep the turn.
	if len(p) == 1 {
		task.Pause()
		return c.Conn.Read(p)
	}
	return task.Read(c.Conn, p)
}

func (c *conn) Write(p []byte) (int, error) { return c.task.Load().Write(c.Conn, p) }

// CloseWrite ends the connection's turn, because net/http sleeps after calling it.
func (c *conn) CloseWrite() error {
	c.task.Load().Pause()
	return c.Conn.CloseWrite()
}

// handOver sets the connection's task aside while a handler runs, which has a task of its own.
func (c *conn) handOver() (takeBack func()) {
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
