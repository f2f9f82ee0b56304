package transport

import (
	"bufio"
	"cmp"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// recordBytes is the size of a full TLS record. TLS reads and writes one record at a time, and a system call for each
// would cost more than its encryption.
const recordBytes = 16 << 10

// A writeMode says what a socket does with the bytes that TLS writes.
type writeMode uint8

const (
	writeAtOnce       writeMode = iota // as a handshake needs
	collectAndWait                     // flush waits until the kernel has taken them
	collectAndBacklog                  // flush never waits
)

// A tcpConn is a *net.TCPConn, or a connection that a ratelimit.PortGuard has accepted.
type tcpConn interface {
	net.Conn
	syscall.Conn
	SetWriteBuffer(bytes int) error
}

// A socket is the TCP connection beneath TLS.
//
// After stopBlocking its Write only collects bytes, and flush gives them to the kernel in one call, without waiting.
// What the kernel does not take is the backlog, which a goroutine drains. The backlog lies beneath TLS because TLS
// cannot resume a write that was cut short.
type socket struct {
	tcpConn
	raw      syscall.RawConn
	receiver systemCall
	// reader is what Read reads while beforeWaiting is nil. It is tcpConn, with a limit during an accepted handshake.
	reader io.Reader
	// beforeWaiting is optional. Read calls it when everything that has arrived has been read.
	beforeWaiting func()
	// emptied is set if the last read did not fill its buffer, so that another read would find nothing.
	emptied bool
	// readAhead is nil until an authenticated peer has sent more than a record at once.
	readAhead *bufio.Reader

	// mu guards the fields below. It is never held while waiting for the peer.
	mu     sync.Mutex
	mode   writeMode
	sender systemCall
	// unsent holds the bytes that Write has collected, and that neither flush nor drain has taken.
	unsent []byte
	// waiting counts the bytes in unsent, plus those that drain has taken but not yet written.
	waiting int
	// drained is closed when drain ends. It is nil while drain is not running.
	drained chan struct{}
}

// A systemCall holds the arguments and results of a system call, because a closure over them would be allocated for
// each call.
type systemCall struct {
	data  []byte
	count int
	err   error
	// once makes the call, for syscall.RawConn.Control.
	once func(fd uintptr)
	// retry makes the call and reports whether it did not block, for syscall.RawConn.Read.
	retry func(fd uintptr) (done bool)
}

// bind creates once and retry for the given system call.
func (c *systemCall) bind(call func(fd uintptr, p []byte) (int, error)) {
	c.once = func(fd uintptr) { c.count, c.err = call(fd, c.data) }
	c.retry = func(fd uintptr) bool {
		c.once(fd)
		return c.err != poll.ErrWouldBlock
	}
}

func newSocket(conn net.Conn) *socket {
	s := &socket{tcpConn: conn.(tcpConn), reader: conn}
	s.raw, _ = s.SyscallConn() // SyscallConn fails only for a nil connection.
	s.receiver.bind(poll.Receive)
	s.sender.bind(poll.Send)
	return s
}

// Read reads from the connection, and calls beforeWaiting before it blocks.
func (s *socket) Read(p []byte) (int, error) {
	if s.readAhead != nil {
		return s.readAhead.Read(p)
	}
	n, err := unbuffered{s}.Read(p)
	if n >= recordBytes && s.reader == s.tcpConn {
		s.readAhead = bufio.NewReaderSize(unbuffered{s}, segmentBytes)
	}
	return n, err
}

// unbuffered reads a socket beneath its readAhead.
type unbuffered struct{ *socket }

func (s unbuffered) Read(p []byte) (int, error) {
	if s.beforeWaiting == nil {
		return s.reader.Read(p)
	}
	r := &s.receiver
	r.data = p
	r.err = poll.ErrWouldBlock
	var err error
	if !s.emptied {
		err = s.raw.Control(r.once)
	}
	if err == nil && r.err == poll.ErrWouldBlock {
		s.beforeWaiting()
		err = s.raw.Read(r.retry)
	}
	if err != nil {
		return 0, err
	}
	s.emptied = r.count < len(p)
	return r.count, r.err
}

// stopBlocking is collect, and also keeps flush from waiting.
func (s *socket) stopBlocking() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mode = collectAndBacklog
}

// collect makes every later Write collect its bytes for flush.
func (s *socket) collect() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mode = max(s.mode, collectAndWait)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.mode == writeAtOnce {
		s.mu.Unlock()
		return s.tcpConn.Write(p)
	}
	defer s.mu.Unlock()
	s.unsent = append(s.unsent, p...)
	s.waiting += len(p)
	return len(p), nil
}

// flush gives the kernel what Write has collected. After stopBlocking it starts drain for whatever the kernel does not
// take at once, and does nothing while drain is running.
func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mode == collectAndWait {
		collected := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		_, err := s.tcpConn.Write(collected)
		s.mu.Lock()
		s.waiting -= len(collected)
		s.unsent = append(collected[:0], s.unsent...)
		return err
	}
	if s.drained != nil || len(s.unsent) == 0 {
		return nil
	}
	s.sender.data = s.unsent
	err := s.raw.Control(s.sender.once)
	if err != nil || s.sender.err != nil {
		return cmp.Or(err, s.sender.err)
	}
	s.waiting -= s.sender.count
	s.unsent = append(s.unsent[:0], s.unsent[s.sender.count:]...)
	if s.waiting > 0 {
		s.drained = make(chan struct{})
		go s.drain()
	}
	return nil
}

// waitingBytes returns how much of what Write has accepted is not yet in the kernel.
func (s *socket) waitingBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiting
}

// drain writes the backlog, and waits for the peer as long as that takes. It closes the connection if a write fails.
func (s *socket) drain() {
	for backlog := s.takeBacklog(); len(backlog) > 0; backlog = s.takeBacklog() {
		for piece := range slices.Chunk(backlog, writeBytes) {
			_, err := s.tcpConn.Write(piece)
			if err != nil {
				s.Close()
				break
			}
			s.mu.Lock()
			s.waiting -= len(piece)
			s.mu.Unlock()
		}
	}
}

// takeBacklog empties unsent and returns its bytes. If there are none, it records that drain has ended.
func (s *socket) takeBacklog() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	backlog := s.unsent
	s.unsent = nil
	if len(backlog) == 0 {
		close(s.drained)
		s.drained = nil
	}
	return backlog
}

// awaitDrained returns when the backlog has gone, or the connection has failed.
func (s *socket) awaitDrained() {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil {
		<-drained
	}
}
