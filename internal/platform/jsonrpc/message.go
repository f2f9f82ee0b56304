package jsonrpc

import (
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// maxIDBytes is the longest ID that a call may have.
const maxIDBytes = 256

// A message is one call or one batch, from its arrival until its answer is written.
type message struct {
	calls           []call
	batch           bool
	isLight         bool // see dispatchAtOnce
	needsValidation bool // see parse
	client          *ratelimit.Client
	load            int64        // what it adds to its client's, until its last reply
	waiting         atomic.Int32 // calls without a reply
	held            atomic.Int64 // bytes of encoded results
	forAnswers      int64        // bytes that its client holds for its answers; see holdAnswers
	subscribed      atomic.Bool  // its answer carries the id of a subscription
	answered        time.Time
	done            func(*message) // called after the last reply
}

type call struct {
	message *message
	id      []byte // nil for a notification

	// These two point into a parser, and are dropped when the call starts.
	method []byte
	params []*fastjson.Value

	start  Start
	result any
	err    error
}

var null = []byte("null")

// failure returns a message that could not be read at all.
func failure(err error) *message { return &message{calls: []call{{id: null, err: err}}} }

var errNotJSON = newError(CodeParse, refusal.Malformed, "the message is not JSON; send a JSON-RPC 2.0 call or batch")

// parse reads a message that rpcclient.CountValues has let through. A call that is not well formed has its err set.
//
// The parser alone lets bad numbers and escapes through, so the text must also be validated. For a single call, parse
// leaves that to validateSingleCall.
func parse(parser *fastjson.Parser, text []byte) *message {
	root, err := parser.ParseBytes(text)
	if err != nil {
		return failure(errNotJSON)
	}
	m, items := &message{batch: root.Type() == fastjson.TypeArray}, []*fastjson.Value{root}
	if m.batch && fastjson.ValidateBytes(text) != nil {
		return failure(errNotJSON)
	}
	m.needsValidation = !m.batch
	if m.batch {
		items = root.GetArray()
	}
	if len(items) == 0 {
		return failure(newError(CodeInvalidRequest, refusal.Malformed, "the batch is empty; send at least one call"))
	}
	if len(items) > MaxBatch {
		return failure(tooLarge("the batch has %d calls; send at most %d at once", len(items), MaxBatch))
	}
	m.calls = make([]call, len(items))
	for i, item := range items {
		m.calls[i].err = m.calls[i].read(item)
	}
	return m
}

// validateSingleCall fails the message's one call if the text is not JSON. If the door has refused the call, only the
// id must be valid, since nothing else is used. That makes a refusal cheaper; see journal/overload.md.
func (m *message) validateSingleCall(text []byte) {
	c := &m.calls[0]
	if c.err == refusal.Overloaded && fastjson.ValidateBytes(c.id) == nil {
		return
	}
	if fastjson.ValidateBytes(text) == nil {
		return
	}
	c.id = null
	if c.err != refusal.RateLimited {
		c.err = errNotJSON
	}
}

func (c *call) read(v *fastjson.Value) error {
	if id := v.Get("id"); id != nil {
		c.id = id.MarshalTo(nil) // before Type, which would undo a string's escapes
		if t := id.Type(); t != fastjson.TypeString && t != fastjson.TypeNumber && t != fastjson.TypeNull || len(c.id) > maxIDBytes {
			c.id = null
			return newError(CodeInvalidRequest, refusal.Malformed, "make the id a number or a string, of at most %d bytes", maxIDBytes)
		}
	}
	if c.method = v.GetStringBytes("method"); len(c.method) == 0 || string(v.GetStringBytes("jsonrpc")) != "2.0" {
		if c.id == nil {
			c.id = null
		}
		return newError(CodeInvalidRequest, refusal.Malformed, `send an object with "jsonrpc": "2.0" and a "method"`)
	}
	params := v.Get("params")
	if params != nil && params.Type() != fastjson.TypeArray && params.Type() != fastjson.TypeNull {
		return refusal.Malformed.Because("parameters are positional, so params is an array")
	}
	c.params = params.GetArray()
	return nil
}

func (c *call) reply(result any, err error) {
	if c.result, c.err = result, err; err != nil && mistaken(err) {
		c.message.client.ChargeMistake()
	}
	if m := c.message; m.waiting.Add(-1) == 0 {
		m.client.End(m.load)
		m.answered = time.Now()
		m.done(m)
	}
}

// appendAnswer appends nothing if the message held only notifications.
func (m *message) appendAnswer(b []byte) []byte {
	start, separator := len(b), byte('[')
	for i := range m.calls {
		if c := &m.calls[i]; c.id != nil {
			if m.batch {
				b, separator = append(b, separator), ','
			}
			b = c.appendAnswer(b)
		}
	}
	if m.batch && len(b) > start {
		b = append(b, ']')
	}
	return b
}

type appender interface{ AppendJSON([]byte) []byte }

// Encoded is a result that is valid JSON already, and so skips encoding/json when it is sent or received.
type Encoded = rpcclient.Encoded

func (c *call) appendAnswer(b []byte) []byte {
	b = append(append(b, `{"jsonrpc":"2.0","id":`...), c.id...)
	result, ok := c.result.(appender)
	if !ok && c.err == nil {
		var text Encoded
		text, c.err = json.Marshal(c.result)
		result = text
	}
	if c.err != nil {
		return append(appendError(append(b, `,"error":`...), c.err), '}')
	}
	return append(result.AppendJSON(append(b, `,"result":`...)), '}')
}
