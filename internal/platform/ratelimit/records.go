package ratelimit

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// Package tls handles key updates, warnings and empty records without telling its caller. So the records are counted
// beneath it, and the reads that return data above it. The difference is charged.

var errEmptyRecords = errors.New("this address sends too many TLS records that carry no data")

// A recordCounter is the connection beneath TLS. Only the goroutine that reads may use its fields.
type recordCounter struct {
	net.Conn
	// header has the first headerBytes of the next record's header. bodyLeft is what has not arrived of a record's body.
	header                [5]byte
	headerBytes, bodyLeft int
	// empty counts the records that have arrived whole, and have given no data so far.
	empty int64
	// isCharging is set once the handshake is over.
	isCharging bool
}

// Read is called only when TLS has handled every whole record.
func (r *recordCounter) Read(p []byte) (int, error) {
	if c := guarded(r.Conn); r.empty > 0 && r.isCharging {
		now := time.Now()
		c.calls.spend(now, r.empty*mistakeUnits, c.guard.limits.ConnectionRate)
		if !c.address.spent[forFraming].take(now, r.empty, c.guard.limits.AddressRate) {
			return 0, errEmptyRecords
		}
	}
	r.empty = 0
	n, err := r.Conn.Read(p)
	r.count(p[:n])
	return n, err
}

func (r *recordCounter) count(input []byte) {
	for len(input) > 0 {
		if r.bodyLeft == 0 {
			n := copy(r.header[r.headerBytes:], input)
			input, r.headerBytes = input[n:], r.headerBytes+n
			if r.headerBytes < len(r.header) {
				return
			}
			r.headerBytes, r.bodyLeft = 0, int(binary.BigEndian.Uint16(r.header[3:]))
		}
		n := min(len(input), r.bodyLeft)
		input, r.bodyLeft = input[n:], r.bodyLeft-n
		if r.bodyLeft == 0 {
			r.empty++
		}
	}
}

// A securedConn is a client's TLS connection, after its handshake.
type securedConn struct {
	*tls.Conn
	records *recordCounter
}

func (s securedConn) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.records.empty--
	}
	return n, err
}

// Movable returns the connection beneath TLS.
func (s securedConn) Movable() *poll.Conn { return guarded(s).Conn }

// secure runs a public client's handshake. If that fails, net/http gets the same error from the result, and
// tells a client of plain HTTP what is wrong.
func (c *conn) secure(settings *tls.Config) net.Conn {
	records := &recordCounter{Conn: c}
	secure := tls.Server(records, settings)
	if c.handshake(secure) != nil {
		return secure
	}
	return records.charging(secure)
}

// charging returns secure, which is on top of r and has had its handshake, in a form whose empty records are charged.
func (r *recordCounter) charging(secure *tls.Conn) net.Conn {
	r.empty, r.isCharging = 0, true
	return securedConn{secure, r}
}
