package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// replicaStripes is how many TCP connections one replica opens to another. Many networks give one connection far less
// bandwidth than they give two machines, because of TCP's window or a limit on each flow. A replica that is catching up
// needs several times the rate at which the log grows. See journal/braids.md.
const replicaStripes = 8

// stripeKeepAlive probes an idle stripe, so that a stripe which a firewall has dropped is noticed before a burst needs
// it. One lost probe is repeated within unansweredTimeout.
var stripeKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}

// A segment is the unit in which a stream is spread over stripes. Its header is one byte with the index of the stripe
// that carries the next segment, and a little-endian length of 3 bytes. At most segmentBytes of data follow.
const (
	segmentHeaderBytes = 4
	segmentBytes       = 128 << 10
)

// A stripedConn is one ordered stream of bytes in each direction, over one or more TLS connections, which are its
// stripes. The writer uses the first stripe that keeps up, which is stripe 0 except in a burst. One goroutine may read
// while another writes.
type stripedConn struct {
	stripes []stripe

	reading  int // the index of the stripe that carries the current segment
	readNext int // the index of the stripe that carries the next segment
	unread   int // the bytes of the current segment that Read has yet to return
	header   [segmentHeaderBytes]byte

	// writing is the index of the stripe that must carry the next segment, as the last header announced.
	writing int
	// firstRecord is the buffer in which Write joins a segment's header to the start of its data.
	firstRecord []byte
	// unsentUpperBound is at least the number of bytes that stripe 0 has yet to send. While it is small, chooseStripe
	// needs no system call.
	unsentUpperBound int
}

// A stripe is one TLS connection of a stripedConn.
type stripe struct {
	conn *tls.Conn
	in   *bufio.Reader
}

func (s stripe) socket() *socket { return s.conn.NetConn().(*socket) }

// write encrypts the parts, and flushes them to the socket together.
func (s stripe) write(parts ...[]byte) error {
	s.socket().collect()
	for _, part := range parts {
		if _, err := s.conn.Write(part); err != nil {
			return err
		}
	}
	return s.socket().flush()
}

// waitingBytes returns how many written bytes, over all stripes, are not yet in the kernel.
func (c *stripedConn) waitingBytes() (bytes int) {
	for _, s := range c.stripes {
		bytes += s.socket().waitingBytes()
	}
	return bytes
}

// stripesTo returns how many stripes a connection with the peer has. Both ends compute the same number.
func (t *Transport) stripesTo(peer config.Node) int {
	if peer.Role == t.self.Role {
		return replicaStripes
	}
	return 1
}

// Write sends p as one or more segments.
func (c *stripedConn) Write(p []byte) (n int, err error) {
	for n < len(p) {
		size := min(len(p)-n, segmentBytes)
		next := c.chooseStripe()
		data, joined := p[n:n+size], min(size, recordBytes-segmentHeaderBytes)
		c.firstRecord = append(c.firstRecord[:0], byte(next), byte(size), byte(size>>8), byte(size>>16))
		c.firstRecord = append(c.firstRecord, data[:joined]...)
		if err := c.stripes[c.writing].write(c.firstRecord, data[joined:]); err != nil {
			return n, err
		}
		c.unsentUpperBound += size
		n += size
		c.writing = next
	}
	return n, nil
}

// chooseStripe returns the index of the first stripe that has less than a segment waiting to be sent. If there is none,
// it returns the stripe with the fewest bytes waiting.
func (c *stripedConn) chooseStripe() (best int) {
	if len(c.stripes) == 1 || c.unsentUpperBound < segmentBytes {
		return 0
	}
	least := 0
	for i := range c.stripes {
		socket := c.stripes[i].socket()
		waiting := socket.waitingBytes() + unsentInKernel(socket.raw)
		if i == 0 {
			c.unsentUpperBound = waiting
		}
		if waiting < segmentBytes {
			return i
		}
		if i == 0 || waiting < least {
			best, least = i, waiting
		}
	}
	return best
}

// Read returns data of the current segment. Between segments it moves to the stripe that the last header named.
func (c *stripedConn) Read(p []byte) (int, error) {
	h := c.header[:]
	for c.unread == 0 {
		c.reading = c.readNext
		if _, err := io.ReadFull(c.stripes[c.reading].in, h); err != nil {
			return 0, err
		}
		if int(h[0]) >= len(c.stripes) {
			return 0, errors.New("a segment names a stripe that does not exist")
		}
		c.readNext = int(h[0])
		c.unread = int(h[1]) | int(h[2])<<8 | int(h[3])<<16
	}
	n, err := c.stripes[c.reading].in.Read(p[:min(len(p), c.unread)])
	c.unread -= n
	return n, err
}

// watch returns an error once a stripe has had no answer for unansweredTimeout. It returns early if ctx ends.
func (c *stripedConn) watch(ctx context.Context) error {
	const checks = 6
	ticker := time.NewTicker(unansweredTimeout / checks)
	defer ticker.Stop()
	unanswered := make([]int, len(c.stripes))
	for slices.Max(unanswered) < checks {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		for i, s := range c.stripes {
			unanswered[i]++
			if !awaitsAnswer(s.socket().raw) {
				unanswered[i] = 0
			}
		}
	}
	return errors.New("the peer's host does not answer")
}

func (c *stripedConn) setDeadline(t time.Time) {
	for _, s := range c.stripes {
		s.conn.SetDeadline(t)
	}
}

// close closes the socket of every stripe. It sends no TLS close_notify alert, which could block.
func (c *stripedConn) close() {
	for _, s := range c.stripes {
		if s.conn != nil {
			s.conn.NetConn().Close()
		}
	}
}
