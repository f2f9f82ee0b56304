package mesh

import (
	"net"
	"sync"
	"syscall"
)

// backlogBytes is how much may wait behind a full socket before SendNow drops messages.
const backlogBytes = 4 << 20

// A tcpConn is a *net.TCPConn, or one that a limit.Gate has accepted.
type tcpConn interface {
	net.Conn
	syscall.Conn
	SetWriteBuffer(bytes int) error
}

// A socket is the TCP connection beneath TLS. After stopBlocking its Write never waits: what the kernel does not take
// at once goes to a backlog, which another goroutine must drain. The backlog lies beneath TLS because TLS cannot resume
// a write that was cut short.
type socket struct {
	tcpConn

	// These are nil until stopBlocking.
	writer     *instantWriter
	hasBacklog chan struct{} // asks for a call of drain

	mu      sync.Mutex // is never held while waiting for the peer
	backlog []byte
	waiting int // counts the bytes in the backlog, and those that drain has taken but not yet written

	spare []byte // belongs to drain, which swaps it with the backlog
}

// stopBlocking must be called while nobody else uses the socket.
func (s *socket) stopBlocking() error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	s.writer = newInstantWriter(raw)
	s.hasBacklog = make(chan struct{}, 1)
	return nil
}

func (s *socket) Write(p []byte) (int, error) {
	if s.writer == nil {
		return s.tcpConn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if s.waiting == 0 {
		written, err := s.writer.write(p)
		if err != nil || written == len(p) {
			return written, err
		}
		rest = p[written:]
	}
	s.backlog = append(s.backlog, rest...)
	s.waiting += len(rest)
	select {
	case s.hasBacklog <- struct{}{}:
	default:
	}
	return len(p), nil
}

// waitingBytes returns how much of what Write has accepted is not yet in the kernel.
func (s *socket) waitingBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiting
}

// drain writes the backlog as it is now, and waits for the peer as long as that takes.
func (s *socket) drain() error {
	s.mu.Lock()
	taken := s.backlog
	s.backlog = s.spare[:0]
	s.mu.Unlock()

	s.spare = taken
	if len(taken) > 2*backlogBytes {
		s.spare = nil // One huge message should not hold its memory for good.
	}
	for len(taken) > 0 {
		written, err := s.tcpConn.Write(taken[:min(len(taken), writeBytes)])
		if err != nil {
			return err
		}
		taken = taken[written:]
		s.mu.Lock()
		s.waiting -= written
		s.mu.Unlock()
	}
	return nil
}

// An instantWriter writes as much as the kernel takes at once. The arguments and results of the system call are
// fields, since a closure over them would be allocated for each write.
type instantWriter struct {
	raw     syscall.RawConn
	attempt func(fd uintptr) (done bool)

	data    []byte
	written int
	err     error
}

func newInstantWriter(raw syscall.RawConn) *instantWriter {
	w := &instantWriter{raw: raw}
	w.attempt = func(fd uintptr) bool {
		w.written, w.err = syscall.Write(int(fd), w.data) // Go's sockets are non-blocking.
		return true
	}
	return w
}

func (w *instantWriter) write(p []byte) (int, error) {
	w.data = p
	err := w.raw.Write(w.attempt)
	switch {
	case err != nil:
		return 0, err
	case w.err == syscall.EAGAIN:
		return 0, nil
	case w.err != nil:
		return 0, w.err
	}
	return w.written, nil
}
