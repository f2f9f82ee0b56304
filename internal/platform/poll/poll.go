// Package poll serves thousands of sockets from one thread, in turns.
//
// Go's own poller wakes a thread and a goroutine for every message that arrives. Each wake-up costs more than parsing
// a request does. A Poller looks at all its sockets at once, handles those that have data, and then sleeps for a moment,
// during which an arrival wakes nobody. journal/wait-once.md has the measurements.
package poll

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketsPerThread is how many ready sockets one thread handles in a turn. A longer list is shared out.
	socketsPerThread = 32
	socketsPerTurn   = 16 * socketsPerThread
	// idleWaitMs is how soon an idle Poller notices that its context has ended.
	idleWaitMs = 500
)

// A Poller tells its connections when they can be read or written.
type Poller struct {
	spacing time.Duration
	turn    func(handleSockets func())

	mu    sync.RWMutex
	epoll int             // is -1 once the Poller has stopped
	conns map[int32]*Conn // by file descriptor
}

// Start returns a Poller that runs until ctx ends.
//
// Turns begin at least spacing apart, so data that arrives at an idle Poller does not wait at all.
// For each turn the Poller calls turn, which must call handleSockets once, and may do its own work around that.
func Start(ctx context.Context, spacing time.Duration, turn func(handleSockets func())) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a poller for sockets: %w", err)
	}
	p := &Poller{spacing: spacing, turn: turn, epoll: epoll, conns: map[int32]*Conn{}}
	go p.run(ctx)
	return p, nil
}

// Shared returns a Poller that lasts as long as the process, for connections that need no Poller of their own.
var Shared = sync.OnceValues(func() (*Poller, error) {
	return Start(context.Background(), 0, func(handleSockets func()) { handleSockets() })
})

func (p *Poller) run(ctx context.Context) {
	defer p.stop()
	events := make([]unix.EpollEvent, socketsPerTurn)
	var ready []unix.EpollEvent
	handleSockets := func() { p.handleInParallel(ready) }
	for ctx.Err() == nil {
		count, _ := unix.EpollWait(p.epoll, events, idleWaitMs) // fails only when a signal interrupts it
		if count <= 0 {
			continue
		}
		began := time.Now()
		ready = events[:count]
		p.turn(handleSockets)
		if count < len(events) {
			sleep(p.spacing - time.Since(began))
		}
	}
}

// sleep waits in the kernel, because Go's timers wake an idle process up to a millisecond late.
func sleep(d time.Duration) {
	if d > 0 {
		span := unix.NsecToTimespec(d.Nanoseconds())
		_ = unix.Nanosleep(&span, nil) // A signal only ends the sleep early.
	}
}

func (p *Poller) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = unix.Close(p.epoll)
	p.epoll = -1
}

func (p *Poller) handleInParallel(events []unix.EpollEvent) {
	if len(events) <= socketsPerThread {
		p.handle(events)
		return
	}
	var threads sync.WaitGroup
	for share := range slices.Chunk(events, socketsPerThread) {
		threads.Go(func() { p.handle(share) })
	}
	threads.Wait()
}

func (p *Poller) handle(events []unix.EpollEvent) {
	for _, event := range events {
		p.mu.RLock()
		conn := p.conns[event.Fd]
		p.mu.RUnlock()
		if conn != nil {
			conn.handle(event.Events)
		}
	}
}

// setInterest changes the events for which the Poller watches a connection. The caller has the connection's lock.
func (p *Poller) setInterest(c *Conn, events uint32) error {
	if events == c.interest {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	operation := unix.EPOLL_CTL_MOD
	switch {
	case events == 0: // Epoll reports a hang-up even to an empty interest, and would do so without end.
		operation = unix.EPOLL_CTL_DEL
		delete(p.conns, int32(c.fd))
	case c.interest == 0:
		operation = unix.EPOLL_CTL_ADD
		p.conns[int32(c.fd)] = c
	}
	c.interest = events
	if p.epoll < 0 {
		return net.ErrClosed
	}
	return unix.EpollCtl(p.epoll, operation, c.fd, &unix.EpollEvent{Events: events, Fd: int32(c.fd)})
}
