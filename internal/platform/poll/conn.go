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

// MaxBacklog bounds a connection's backlog, which TLS adds to by itself whenever its peer asks for new keys.
const MaxBacklog = 64 << 10

// ErrBacklogFull is the error of a Write that finds MaxBacklog bytes waiting.
var ErrBacklogFull = errors.New("the peer does not read what is written to it")

// A Conn is a TCP connection that can move from Go's poller to a Poller.
//
// Until MoveTo, it is an ordinary connection. Afterwards neither Read nor Write ever waits, and deadlines have no effect.
// Read returns ErrWouldBlock when nothing has arrived. Write keeps what the kernel does not take in a backlog, for Drain.
// Both work beneath TLS.
type Conn struct {
	*net.TCPConn

	mu       sync.Mutex // is never held while waiting for the peer
	poller   *Poller    // is nil until MoveTo
	fd       int        // of a moved connection, until it is closed
	closed   bool
	interest uint32 // the events for which the poller watches
	readable func() // see Watch
	// emptied says that the last read did not fill its buffer. The next would find nothing, so it is spared.
	emptied  bool
	backlog  []byte
	writable chan struct{} // wakes Drain
}

// NewConn wraps a connection.
func NewConn(tcp *net.TCPConn) *Conn { return &Conn{TCPConn: tcp} }

// Movable returns c. Through it, the Conn can be found in a type that embeds it.
func (c *Conn) Movable() *Conn { return c }

// MoveTo takes the connection from Go's poller. No Read or Write may be under way.
func (c *Conn) MoveTo(p *Poller) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	// Go watches a descriptor until it is closed, so the socket lives on under a second one.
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

// Watch makes the Poller call readable in each turn in which there is something to read, until Unwatch.
// That function must not wait for anything, since it holds up every other connection of the Poller.
func (c *Conn) Watch(readable func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.readable = readable
	return c.poller.setInterest(c, c.interest|unix.EPOLLIN)
}

// Unwatch ends what Watch began. It is for the function that Watch was given.
func (c *Conn) Unwatch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.poller.setInterest(c, c.interest&^unix.EPOLLIN) // fails only if the poller has stopped
}

// handle acts on the events of one turn.
func (c *Conn) handle(events uint32) {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	c.mu.Lock()
	if c.interest&unix.EPOLLOUT != 0 && events&(unix.EPOLLOUT|broken) != 0 {
		_ = c.poller.setInterest(c, c.interest&^unix.EPOLLOUT) // fails only if the poller has stopped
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

func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	if c.poller == nil {
		c.mu.Unlock()
		return c.TCPConn.Read(p)
	}
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.emptied:
		return 0, ErrWouldBlock
	}
	n, err := Receive(uintptr(c.fd), p)
	c.emptied = err == nil && n < len(p)
	return n, err
}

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

// Drain waits until the kernel has taken the backlog. One goroutine may call it at a time.
func (c *Conn) Drain(ctx context.Context, deadline time.Time) error {
	for {
		done, err := c.sendBacklog()
		if done || err != nil {
			return err
		}
		select {
		case <-c.writable:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Until(deadline)):
			return os.ErrDeadlineExceeded
		}
	}
}

// sendBacklog reports whether all of the backlog has gone. If not, the poller will wake Drain when more can.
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

// Close drops the backlog. The kernel still sends what it has taken.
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
	_ = c.poller.setInterest(c, 0) // fails only if the poller has stopped
	c.wakeDrain()
	c.backlog = nil
	return unix.Close(c.fd)
}

// SetLinger is net.TCPConn's, for seconds that are not negative.
func (c *Conn) SetLinger(seconds int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.poller == nil || c.closed {
		return c.TCPConn.SetLinger(seconds)
	}
	return unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
}
