package jsonrpc

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// What a client is taken to hold of a node's memory.
const (
	freeBytes     = 16 << 10 // a message up to this size costs no more than its connection does
	messageCopies = 3        // a buffer that doubles, and the parser's
	valueBytes    = 80       // in the parser
	freeValues    = 256      // a message with no more values than this is not charged for them
	methodBytes   = 64 << 10 // a goroutine, and perhaps a connection to another node
	answerBytes   = 1 << 10  // a call with its id, and its receipt or error
	freeAnswers   = 256      // a client with no more unread answers than this is not charged for them

	messageTimeout = 30 * time.Second // for the rest of a message that holds memory
)

var errCrowded = refusal.Overloaded.Because("this address or API key has too many large messages or calls under way")

// An intake charges the memory of one message to its client, as the message arrives.
type intake struct {
	reader io.Reader // for Read
	client *ratelimit.Client
	task   *fairqueue.Task // of the goroutine that reads

	size, held int64
}

func (in *intake) Read(p []byte) (int, error) {
	n, err := in.reader.Read(p)
	return n, cmp.Or(in.growTo(in.size+int64(n)), err)
}

// growTo notes how much of the message has arrived.
func (in *intake) growTo(size int64) error {
	in.size = max(in.size, size)
	if in.size <= freeBytes {
		return nil
	}
	more := messageCopies*in.size - in.held
	if !in.client.Hold(in.task, more) {
		return errCrowded
	}
	in.held += more
	return nil
}

// release gives the memory back, and readies the intake for the next message.
func (in *intake) release() {
	in.client.Release(in.held)
	in.size = 0
	in.held = 0
}

// holdAnswers charges for the answers to a message, if they are many, with those that the client has not read.
func (d *dispatcher) holdAnswers(m *message) error {
	if d.unread.Load()+int64(len(m.calls)) <= freeAnswers {
		return nil
	}
	bytes := int64(len(m.calls)) * answerBytes
	if !d.client.Hold(d.task, bytes) {
		return errCrowded
	}
	m.forAnswers = bytes
	return nil
}

// parse reads a message, and charges for its values, which take memory only from now on. The caller must release held.
func (d *dispatcher) parse(parser *fastjson.Parser, text []byte) (m *message, held int64) {
	values, ok := rpcclient.CountValues(text)
	if !ok {
		return failure(tooLarge("the message is nested too deeply or has too many values; send less at once")), 0
	}
	if values > freeValues {
		held = int64(values) * valueBytes
		if !d.client.Hold(d.task, held) {
			return failure(errCrowded), 0
		}
	}
	return parse(parser, text), held
}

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
	if count == 0 || d.server.LoadShedder == nil {
		return
	}
	if d.server.LoadShedder.Admit(d.client.Begin(units), units, count) {
		m.load = units
		return
	}
	d.client.End(units)
	d.client.NoteRefusal()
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
