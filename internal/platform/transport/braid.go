package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Many networks give one connection far less than they give two machines: for its window, or by a limit on each flow.
// A replica that is behind needs several times the log's own rate, so replicas have spare connections to each other.
// See journal/braids.md.
const replicaStrands = 8

// A piece is the strand that has the next piece, a length of 3 bytes, and at most pieceBytes.
const (
	pieceHeader = 4
	pieceBytes  = 128 << 10
)

// A stripedConn is one ordered stream each way, over one or more connections. It uses the first that can keep up, which is
// the very first except in a burst. One goroutine may read while another writes.
type stripedConn struct {
	strands []stripe

	reading, readNext int
	unread            int // of this piece
	header            [pieceHeader]byte

	writing int
	piece   []byte
	// perhapsUnsent is at least what the first strand has yet to send. While that is little, the kernel need not be asked.
	perhapsUnsent int
}

type stripe struct {
	conn *tls.Conn
	in   *bufio.Reader
}

func (s stripe) socket() *socket { return s.conn.NetConn().(*socket) }

func (s stripe) write(p []byte) error {
	_, err := s.conn.Write(p)
	if err != nil {
		return err
	}
	return s.socket().flush()
}

// waitingBytes returns how much of what was written to the braid is not yet in the kernel.
func (b *stripedConn) waitingBytes() (bytes int) {
	for _, s := range b.strands {
		bytes += s.socket().waitingBytes()
	}
	return bytes
}

func (m *Transport) strandsTo(peer config.Node) int {
	if peer.Role == m.self.Role {
		return replicaStrands
	}
	return 1
}

func (b *stripedConn) Write(p []byte) (n int, err error) {
	for n < len(p) {
		size, next := min(len(p)-n, pieceBytes), b.choose()
		b.piece = append(append(b.piece[:0], byte(next), byte(size), byte(size>>8), byte(size>>16)), p[n:n+size]...)
		if err := b.strands[b.writing].write(b.piece); err != nil {
			return n, err
		}
		b.perhapsUnsent += size
		n, b.writing = n+size, next
	}
	return n, nil
}

// choose returns the first strand that has less than a piece waiting to be sent, or else the one with the least.
func (b *stripedConn) choose() (best int) {
	if len(b.strands) == 1 || b.perhapsUnsent < pieceBytes {
		return 0
	}
	for i, least := 0, 0; i < len(b.strands); i++ {
		socket := b.strands[i].socket()
		waiting := socket.waitingBytes() + unsentInKernel(socket.raw)
		if i == 0 {
			b.perhapsUnsent = waiting
		}
		if waiting < pieceBytes {
			return i
		}
		if i == 0 || waiting < least {
			best, least = i, waiting
		}
	}
	return best
}

func (b *stripedConn) Read(p []byte) (int, error) {
	for h := b.header[:]; b.unread == 0; {
		b.reading = b.readNext
		if _, err := io.ReadFull(b.strands[b.reading].in, h); err != nil {
			return 0, err
		}
		if int(h[0]) >= len(b.strands) {
			return 0, errors.New("a piece names a connection that is not there")
		}
		b.readNext, b.unread = int(h[0]), int(h[1])|int(h[2])<<8|int(h[3])<<16
	}
	n, err := b.strands[b.reading].in.Read(p[:min(len(p), b.unread)])
	b.unread -= n
	return n, err
}

func (b *stripedConn) setDeadline(t time.Time) {
	for _, s := range b.strands {
		s.conn.SetDeadline(t)
	}
}

// close does not wait to say goodbye, as TLS would.
func (b *stripedConn) close() {
	for _, s := range b.strands {
		if s.conn != nil {
			s.conn.NetConn().Close()
		}
	}
}
