package poll

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minLateness is how long input must have lain unread to count as late.
	minLateness = 250 * time.Millisecond
	// maxLateBytes is more than the sockets at both ends of a connection hold together, with Linux's default limits.
	maxLateBytes = 16 << 20
	// pongPatience is the pause in a peer's input after which the answer to a ping is no longer awaited. A backlog
	// arrives without such pauses.
	pongPatience = time.Second
)

// A lateInput follows input that has lain unread in a socket. What did not fit into the socket waits on the peer's
// machine, even after the peer has closed the connection, and arrives like new data once there is room. So input stays
// late until the socket has been emptied, and the peer has acknowledged more data, which a closed socket never does.
//
// A peer that has said goodbye in its own protocol does acknowledge data. So if that protocol has pings, input stays
// late until one is answered: the answer follows all of the backlog, and the goodbye.
type lateInput struct {
	// since is when the late input had arrived. It is zero if no input is late.
	since time.Time
	// acked is how many bytes the peer had acknowledged when the input was found.
	acked uint64
	// bytesRead counts the bytes that were read since then. It ends the lateness of a socket that is never empty.
	bytesRead int
	// wasEmptied is set if the last read did not fill its buffer.
	wasEmptied bool
	// readAt is the time of the last read that returned data.
	readAt time.Time
	// ping is the mark of the ping that was sent since the input was found, or 0.
	ping uint64
}

// UsePings gives the connection a way to ask its peer to send a mark back. The function ping runs on a goroutine of its
// own, and only if there is late input. The reader must pass each mark that comes back to NotePong.
func (c *Conn) UsePings(ping func(mark uint64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ping = ping
}

// NotePong ends the lateness of the input if mark is that of the awaited ping.
func (c *Conn) NotePong(mark uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.late.ping != 0 && c.late.ping == mark {
		c.late = lateInput{}
	}
}

// InputAge returns how long ago the peer may have sent what was read last, to within a few milliseconds. That is when
// the kernel last received data, or earlier if the input is late.
func (c *Conn) InputAge() (time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	info, err := askKernel(c, tcpInfo)
	if err != nil {
		return 0, err
	}
	if c.late.since.IsZero() {
		return silence(info), nil
	}
	c.pingOnce() // The input may have been found before UsePings.
	return max(silence(info), time.Since(c.late.since)), nil
}

// pingOnce sends a ping for the late input, unless it has had one. The caller holds c.mu.
func (c *Conn) pingOnce() {
	if c.ping != nil && c.late.ping == 0 {
		c.pings++
		c.late.ping = c.pings
		go c.ping(c.pings)
	}
}

// lookForLateInput asks the kernel for late input, if the connection has not been read for long enough to have any.
// The caller holds c.mu.
func (c *Conn) lookForLateInput() {
	now := time.Now()
	wasUnread := now.Sub(c.lookedAt) >= minLateness
	c.lookedAt = now
	if !wasUnread {
		return
	}
	info, err := askKernel(c, tcpInfo)
	if err != nil || silence(info) < minLateness {
		return
	}
	if unread, err := askKernel(c, unreadBytes); err == nil && unread > 0 {
		c.late = lateInput{since: cmp.Or(c.late.since, now.Add(-silence(info))), acked: info.Bytes_acked}
		c.pingOnce()
	}
}

// noteRead records a read of n bytes into a buffer of that size, and ends the lateness if those bytes are new. The
// caller holds c.mu.
func (c *Conn) noteRead(n, size int) {
	late := &c.late
	if late.since.IsZero() {
		return
	}
	late.bytesRead += n
	awaitsPong := late.ping != 0 && time.Since(late.readAt) < pongPatience
	isBehindBacklog := late.wasEmptied && !awaitsPong
	if n > 0 {
		late.readAt = time.Now()
	}
	if n > 0 && (isBehindBacklog || late.bytesRead > maxLateBytes) {
		if info, err := askKernel(c, tcpInfo); err == nil && info.Bytes_acked > late.acked {
			c.late = lateInput{}
			return
		}
	}
	late.wasEmptied = n < size
}

// silence returns how long ago the kernel last received data.
func silence(info *unix.TCPInfo) time.Duration {
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func tcpInfo(fd int) (*unix.TCPInfo, error) {
	return unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
}

func unreadBytes(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.SIOCINQ) }

// askKernel calls ask with the connection's file descriptor. The caller holds c.mu.
func askKernel[T any](c *Conn, ask func(fd int) (T, error)) (answer T, err error) {
	if c.poller != nil && !c.closed {
		return ask(c.fd)
	}
	raw, rawErr := c.SyscallConn()
	if rawErr == nil {
		rawErr = raw.Control(func(fd uintptr) { answer, err = ask(int(fd)) })
	}
	return answer, cmp.Or(rawErr, err)
}
