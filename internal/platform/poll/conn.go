package poll

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// MaxBacklog bounds the bytes that a connection keeps for a peer that does not read. The bound is needed even if the
// caller stops writing, because TLS writes by itself whenever the peer asks for new keys.
const MaxBacklog = 64 << 10

// ErrBacklogFull is the error of a Write that finds MaxBacklog bytes waiting.
var ErrBacklogFull = errors.New("the peer does not read what is written to it")

// A Conn is a TCP connection that can move from Go's poller to a Poller.
//
// Until MoveTo, a Conn is an ordinary connection. Afterwards neither Read nor Write ever blocks, and deadlines have no
// effect. Read returns ErrWouldBlock when nothing has arrived. Write keeps what the kernel does not take in a backlog,
// which Drain sends. Both methods work beneath TLS.
type Conn struct {
	*net.TCPConn

	// handling is held while a thread acts on the connection's events. Nobody waits for it.
	handling sync.Mutex

	// mu guards the fields below. It is never held while waiting for the peer.
	mu sync.Mutex
	// poller is nil until MoveTo.
	poller *Poller
	// fd is the socket's file descriptor, from MoveTo until Close.
	fd     int
	closed bool
	// interest is the set of epoll events for which the poller watches the connection.
	interest uint32
	// readable is the function given to Watch.
	readable func()
	// emptied is set if the last read did not fill its buffer. Another read would find nothing, so Read skips the
	// system call until the poller reports more data.
	emptied bool
	// backlog holds the bytes that Write has accepted and the kernel has not.
	backlog []byte
	// writable wakes Drain when the socket has room or is closed.
	writable chan struct{}
	// lookedAt is the time of the last call of lookForLateInput, and late is what the calls have found.
	lookedAt time.Time
	late     lateInput
	// ping is the function that UsePings was given, or nil. pings counts its calls.
	ping  func(mark uint64)
	pings uint64
}

// NewConn wraps a TCP connection, which stays with Go's poller until MoveTo.
func NewConn(tcp *net.TCPConn) *Conn { return &Conn{TCPConn: tcp} }

// Movable returns c. A type that embeds a Conn inherits this method, which lets callers find the Conn inside it.
func (c *Conn) Movable() *Conn { return c }

// MoveTo moves the connection from Go's poller to p. No Read or Write may be under way.
func (c *Conn) MoveTo(p *Poller) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	// Go's poller watches a descriptor until it is closed. So the socket gets a second descriptor, and the first is
	// closed.
	var copyErr error
	err = raw.Control(func(fd uintptr) { c.fd, copyErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	err = cmp.Or(err, copyErr)
	if err != nil {
		return err
	}
	c.poller = p
	c.writable = make(chan struct{}, 1)
	return c.TCPConn.Close()
}

// Watch makes the Poller call readable in each round in which there is something to read, until Unwatch. The function
// must not block, because it would delay every other connection of the Poller.
func (c *Conn) Watch(readable func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.readable = readable
	return c.poller.setInterest(c, c.interest|unix.EPOLLIN)
}

// Unwatch stops the calls that Watch began. It is meant to be called from the readable function.
func (c *Conn) Unwatch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.poller.setInterest(c, c.interest&^unix.EPOLLIN) // This fails only if the poller has stopped.
}

// handle acts on the connection's epoll events of one round: it wakes Drain, calls readable, or both.
func (c *Conn) handle(events uint32) {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	if !c.handling.TryLock() {
		return // A helper of an earlier round is still at work. If it leaves anything, epoll reports that again.
	}
	defer c.handling.Unlock()
	c.mu.Lock()
	if c.interest&unix.EPOLLOUT != 0 && events&(unix.EPOLLOUT|broken) != 0 {
		_ = c.poller.setInterest(c, c.interest&^unix.EPOLLOUT) // This fails only if the poller has stopped.
		c.wakeDrain()
	}
	canRead := c.interest&unix.EPOLLIN != 0 && events&(unix.EPOLLIN|broken) != 0
	if canRead {
		c.emptied = false
	}
	readable := c.readable
	c.mu.Unlock()
	if canRead {
		readable()
	}
}

func (c *Conn) wakeDrain() {
	select {
	case c.writable <- struct{}{}:
	default:
	}
}

// Read reads what has arrived. After MoveTo it returns ErrWouldBlock instead of blocking.
func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookForLateInput()
	switch {
	case c.poller == nil:
		return c.readBlocking(p)
	case c.closed:
		return 0, net.ErrClosed
	case c.emptied:
		return 0, ErrWouldBlock
	}
	n, err := Receive(uintptr(c.fd), p)
	c.emptied = err == nil && n < len(p)
	c.noteRead(n, len(p))
	return n, err
}

// readBlocking is Read before MoveTo. The caller holds c.mu, which is released while the read waits.
func (c *Conn) readBlocking(p []byte) (int, error) {
	c.mu.Unlock()
	n, err := c.TCPConn.Read(p)
	c.mu.Lock()
	c.noteRead(n, len(p))
	c.lookForLateInput() // The process may have been paused while it waited.
	return n, err
}

// Write sends p. After MoveTo it accepts all of p without blocking, or fails with ErrBacklogFull.
func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.poller == nil {
		c.mu.Unlock()
		return c.TCPConn.Write(p)
	}
	defer c.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	if len(c.backlog) >= MaxBacklog {
		return 0, ErrBacklogFull
	}
	rest := p
	if len(c.backlog) == 0 {
		sent, err := Send(uintptr(c.fd), p)
		if err != nil {
			return 0, err
		}
		rest = p[sent:]
	}
	c.backlog = append(c.backlog, rest...)
	return len(p), nil
}

// Backlog returns how many bytes Write has accepted and the kernel has not.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.backlog)
}

// Drain waits until the kernel has taken the backlog. It fails if the kernel takes nothing for the time silence. One
// goroutine may call it at a time.
func (c *Conn) Drain(ctx context.Context, silence time.Duration) error {
	// The kernel reports room only once a third of its buffer is free, which a slow peer needs long for. So Drain also
	// tries at intervals.
	const triesPerSilence = 20
	deadline := time.Now().Add(silence)
	for {
		before := c.Backlog()
		done, err := c.sendBacklog()
		switch {
		case done || err != nil:
			return err
		case c.Backlog() < before:
			deadline = time.Now().Add(silence)
		case !time.Now().Before(deadline):
			return os.ErrDeadlineExceeded
		}
		select {
		case <-c.writable:
		case <-time.After(silence / triesPerSilence):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendBacklog gives the kernel as much of the backlog as it takes, and reports whether that was all. If not, the poller
// will wake Drain when the socket has room.
func (c *Conn) sendBacklog() (done bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return false, net.ErrClosed
	}
	if len(c.backlog) == 0 {
		return true, nil
	}
	sent, err := Send(uintptr(c.fd), c.backlog)
	if err != nil {
		return false, err
	}
	c.backlog = c.backlog[sent:]
	if len(c.backlog) == 0 {
		c.backlog = nil
		return true, nil
	}
	return false, c.poller.setInterest(c, c.interest|unix.EPOLLOUT)
}

// Close closes the socket and drops the backlog. The kernel still sends the bytes that it has taken.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	if c.poller == nil {
		return c.TCPConn.Close()
	}
	_ = c.poller.setInterest(c, 0) // This fails only if the poller has stopped.
	c.wakeDrain()
	c.backlog = nil
	return unix.Close(c.fd)
}

// SetLinger is like net.TCPConn.SetLinger, but seconds must not be negative.
func (c *Conn) SetLinger(seconds int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.poller == nil || c.closed {
		return c.TCPConn.SetLinger(seconds)
	}
	return unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
}
