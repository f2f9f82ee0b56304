// Package poll serves thousands of sockets in rounds, which one thread at a time makes.
//
// Go's own poller wakes a thread and a goroutine for every message that arrives, and each wake-up costs more than
// parsing a request. In one round, a Poller instead checks all its sockets at once and handles those that have data. It
// then sleeps briefly, and data that arrives meanwhile wakes nothing. journal/wait-once.md has the measurements.
//
// Invariants:
//   - Read and Write never block on a connection that has moved to a Poller, and its backlog of unsent bytes is
//     bounded.
//   - A connection's readable function is called by one thread at a time, and data that arrives while the connection is
//     not watched is reported at the next Watch.
//   - A closed connection never uses its file descriptor again, since another socket may have that number by then.
//
// poll.go has the Poller and its rounds, conn.go has the connection, and syscall.go has the non-blocking system calls.
// age.go tells how old a connection's input is.
package poll

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/platform/process"
)

const (
	// socketsPerThread is how many ready sockets one thread is expected to handle in a round. A longer list gets helpers.
	socketsPerThread = 12
	// socketsPerRound is the most ready sockets that one round takes from epoll.
	socketsPerRound = 512
	// idleWaitMs is how soon an idle Poller notices that its context has ended.
	idleWaitMs = 500
)

// A Poller tells its connections when they can be read or written.
type Poller struct {
	// spacing is the least time between the starts of two rounds, unless the first of them was full.
	spacing  time.Duration
	runRound RoundRunner

	// turn is held by the goroutine that makes the rounds, and guards the next four fields. Nobody waits for it.
	turn sync.Mutex
	// ready holds the events of the current round, and handleReady handles them.
	ready       []unix.EpollEvent
	handleReady func()
	nextRoundAt time.Time
	// isRoundOwed is the last round's Sequel.WantsRound.
	isRoundOwed bool

	// untaken is the part of ready that no thread has begun to handle. It is empty between two rounds.
	untakenMu sync.Mutex
	untaken   []unix.EpollEvent

	mu sync.RWMutex
	// epoll is the epoll file descriptor, or -1 once the Poller has stopped.
	epoll int
	// conns holds the connections that epoll watches, by file descriptor.
	conns map[int32]*Conn
}

// A RoundRunner wraps each round of a Poller. It must call handleSockets once. When that returns, a few sockets may still be
// with other threads.
type RoundRunner func(handleSockets func()) Sequel

// A Sequel says what is to follow the reading of a round's sockets.
type Sequel struct {
	// Work, if set, runs next on the round's own thread, so what was read waits for no other thread to wake.
	Work func()
	// IsLong lets another thread go on with the rounds while Work runs. If that thread is slow to wake, the round's own
	// goes on after Work, as it otherwise does.
	IsLong bool
	// WantsRound asks for the next round as soon as the spacing allows, even if no socket is ready.
	WantsRound bool
}

// Start returns a Poller that runs until ctx ends. runRound is optional.
//
// Rounds begin at least spacing apart, unless more sockets are ready than one round takes. Data that arrives at an idle
// Poller does not wait at all.
func Start(ctx context.Context, spacing time.Duration, runRound RoundRunner) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a poller for sockets: %w", err)
	}
	p := &Poller{spacing: spacing, runRound: runRound, epoll: epoll, conns: map[int32]*Conn{}}
	p.ready = make([]unix.EpollEvent, socketsPerRound)
	p.handleReady = p.handleWithHelpers
	go p.run(ctx)
	return p, nil
}

// Shared returns a Poller that lasts as long as the process, for connections that need no Poller of their own.
func Shared() (*Poller, error) { return shared()() }

var shared = process.Local(func() func() (*Poller, error) {
	return sync.OnceValues(func() (*Poller, error) {
		return Start(context.Background(), 0, nil)
	})
})

// run makes rounds until ctx ends, or until another goroutine has taken over.
func (p *Poller) run(ctx context.Context) {
	for p.turn.TryLock() {
		if ctx.Err() != nil {
			p.stop() // The turn is never given back.
			return
		}
		sequel := p.makeRound()
		p.turn.Unlock()
		if sequel.IsLong {
			go p.run(ctx)
		}
		if sequel.Work != nil {
			sequel.Work()
		}
	}
}

// makeRound waits for the next round, and handles its sockets. The caller holds p.turn.
func (p *Poller) makeRound() (sequel Sequel) {
	sleep(time.Until(p.nextRoundAt))
	waitMs := idleWaitMs
	if p.isRoundOwed {
		waitMs = 0
	}
	count, _ := unix.EpollWait(p.epoll, p.ready[:socketsPerRound], waitMs) // It fails only when a signal interrupts it.
	if count <= 0 && !p.isRoundOwed {
		return Sequel{}
	}
	p.ready = p.ready[:max(count, 0)]
	if count < socketsPerRound {
		p.nextRoundAt = time.Now().Add(p.spacing)
	}
	if p.runRound == nil {
		p.handleReady()
		return Sequel{}
	}
	sequel = p.runRound(p.handleReady)
	p.isRoundOwed = sequel.WantsRound
	return sequel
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

// handleWithHelpers handles one round's events, and starts a helper for each further socketsPerThread of them. It waits for
// no helper. So one that the kernel is slow to run holds up at most the socket that it has taken.
func (p *Poller) handleWithHelpers() {
	p.untakenMu.Lock()
	p.untaken = p.ready
	p.untakenMu.Unlock()
	if len(p.ready) > socketsPerThread {
		for range min((len(p.ready)-1)/socketsPerThread, runtime.GOMAXPROCS(0)) {
			go p.handleUntaken()
		}
		cores.ShareWoken()
	}
	p.handleUntaken()
}

func (p *Poller) handleUntaken() {
	for event, ok := p.take(); ok; event, ok = p.take() {
		p.mu.RLock()
		conn := p.conns[event.Fd]
		p.mu.RUnlock()
		if conn != nil {
			conn.handle(event.Events)
		}
	}
}

func (p *Poller) take() (event unix.EpollEvent, ok bool) {
	p.untakenMu.Lock()
	defer p.untakenMu.Unlock()
	if len(p.untaken) == 0 {
		return event, false
	}
	event, p.untaken = p.untaken[0], p.untaken[1:]
	return event, true
}

// setInterest changes the events for which the Poller watches a connection. The caller holds c.mu.
func (p *Poller) setInterest(c *Conn, events uint32) error {
	if events == c.interest {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	operation := unix.EPOLL_CTL_MOD
	switch {
	case events == 0:
		// The socket must be removed, because epoll reports a hang-up endlessly even if no events are asked for.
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
