package jsonrpc

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/limit"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

// What a client is taken to hold of a node's memory.
const (
	freeBytes     = 16 << 10 // a message up to this size costs no more than its connection does
	messageCopies = 3        // a buffer that doubles, and the parser's
	valueBytes    = 80
	methodBytes   = 64 << 10 // a goroutine, and perhaps a connection to another node

	messageTimeout = 30 * time.Second // for the rest of a message that holds memory
)

var errCrowded = refusal.Overloaded.Because("this address or API key has too many large messages or calls under way")

// An intake reads one message, and charges its memory to the client as it arrives.
type intake struct {
	reader io.Reader
	client *limit.Client
	large  func() // if set, it is called when the message first holds memory

	size, values, held int64
}

func (in *intake) Read(p []byte) (int, error) {
	n, err := in.reader.Read(p)
	if in.size += int64(n); in.size <= freeBytes {
		return n, err
	}
	if in.held == 0 && in.large != nil {
		in.large()
	}
	in.values += int64(bytes.Count(p[:n], []byte{','}))
	more := messageCopies*in.size + valueBytes*min(in.values, maxValues) - in.held
	if !in.client.Hold(more) {
		return n, errCrowded
	}
	in.held += more
	return n, err
}

func (in *intake) release() { in.client.Release(in.held) }

// charge charges for a message, and refuses its calls before any work if the client is over its rate.
func (d *dispatcher) charge(m *message, units int) {
	if m.client = d.client; !d.client.Admit(units) {
		for i := range m.calls {
			m.calls[i].err = refusal.RateLimited
		}
	}
}

// shed refuses a message's Ordered calls if the server does not admit them, and otherwise adds to the client's load.
func (d *dispatcher) shed(m *message, units int64) {
	ordered := func(c *call) bool { return c.err == nil && d.server.Ordered[string(c.method)] != nil }
	count := 0
	for i := range m.calls {
		if ordered(&m.calls[i]) {
			count++
		}
	}
	if count == 0 || d.server.Admit == nil {
		return
	}
	if d.server.Admit(d.client.Begin(units), count) {
		m.load = units
		return
	}
	d.client.End(units)
	d.client.Shed(count)
	for i := range m.calls {
		if c := &m.calls[i]; ordered(c) {
			c.err = refusal.Overloaded
		}
	}
}

// mistaken reports whether an error is the client's own doing, and not a matter of the network's state.
func mistaken(err error) bool {
	code := CodeInternal
	if e, ok := errors.AsType[*Error](err); ok {
		code = e.Code
	} else if reason, ok := errors.AsType[refusal.Reason](err); ok {
		if code = reason.Code(); reason == refusal.RateLimited || errors.Is(err, errCrowded) {
			return true
		}
	}
	return code == CodeParse || code == CodeInvalidRequest || code == CodeNoMethod || code == refusal.Malformed.Code()
}
