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
	calls []call
	batch bool
	// isInline is set if dispatchInline started the message. Its answer may then be written without a goroutine.
	isInline bool
	// isShed is set if the LoadShedder has refused the message.
	isShed bool
	client *ratelimit.Client
	// load is what the message adds to its client's load until the last reply, in rate-limit units.
	load int64
	// unanswered counts the calls that have no reply yet.
	unanswered atomic.Int32
	// resultBytes is the size of the encoded results of the message's Methods.
	resultBytes atomic.Int64
	// answerBytes is the memory that holdAnswers has charged to the client for the answers.
	answerBytes int64
	// subscribed is set if the answer carries the ID of a new subscription.
	subscribed atomic.Bool
	// answered is the time of the last reply.
	answered time.Time
	// done is called after the last reply.
	done func(*message)
}

// A call is one call of a message, with its result or its error once it has been replied to.
type call struct {
	message *message
	id      []byte // It is nil for a notification, which gets no answer.

	// method and params point into a parser's memory, and so are cleared when the call starts.
	method []byte
	params []*fastjson.Value

	// pollWait is the call's entry in Server.Polls, if the call has yet to be charged for.
	pollWait time.Duration
	// isBeyondRate is set if the call is one of Server.Companions that its client cannot afford.
	isBeyondRate bool

	start  Start
	result any
	err    error
}

var null = []byte("null")

// failedMessage returns a message whose whole answer is err, for input that could not be read as calls.
func failedMessage(err error) *message { return &message{calls: []call{{id: null, err: err}}} }

// refuse makes err the answer to all calls of a message that has not started.
func (m *message) refuse(err error) {
	for i := range m.calls {
		m.calls[i].err = err
	}
}

var errNotJSON = newError(CodeParse, refusal.Malformed, "the message is not JSON; send a JSON-RPC 2.0 call or batch")

// parse parses text, which must have passed rpcclient.CountValues. A call that is malformed has its err set.
func parse(parser *fastjson.Parser, text []byte) *message {
	root, err := parser.ParseBytes(text)
	// The parser accepts malformed numbers and escapes, so the text must also be validated.
	if err != nil || !isJSON(text) {
		return failedMessage(errNotJSON)
	}
	m := &message{batch: root.Type() == fastjson.TypeArray}
	items := []*fastjson.Value{root}
	if m.batch {
		items = root.GetArray()
	}
	if len(items) == 0 {
		err := newError(CodeInvalidRequest, refusal.Malformed, "the batch is empty; send at least one call")
		return failedMessage(err)
	}
	if len(items) > MaxBatch {
		return oversizedBatch(items)
	}
	m.calls = make([]call, len(items))
	for i, item := range items {
		m.calls[i].err = m.calls[i].read(item)
	}
	return m
}

// oversizedBatch returns the message that refuses a batch of too many calls. As in go-ethereum, its answer is a list of
// one error, under the batch's first ID. Without an ID, go-ethereum's client would wait for ever.
func oversizedBatch(items []*fastjson.Value) *message {
	m := failedMessage(tooLarge("the batch has %d calls; send at most %d at once", len(items), MaxBatch))
	m.batch = true
	for _, item := range items {
		var c call
		_ = c.read(item) // A malformed call has an ID too.
		if c.id != nil {
			m.calls[0].id = c.id
			break
		}
	}
	return m
}

// read takes the ID, the method and the parameters from a parsed call, and returns an error if the call is malformed.
func (c *call) read(v *fastjson.Value) error {
	if id := v.Get("id"); id != nil {
		// The ID is copied before Type is called, because Type unescapes a string in place.
		c.id = id.MarshalTo(nil)
		t := id.Type()
		hasValidType := t == fastjson.TypeString || t == fastjson.TypeNumber || t == fastjson.TypeNull
		if !hasValidType || len(c.id) > maxIDBytes {
			c.id = null
			return newError(CodeInvalidRequest, refusal.Malformed,
				"make the id a number or a string, of at most %d bytes", maxIDBytes)
		}
	}
	c.method = v.GetStringBytes("method")
	if len(c.method) == 0 || string(v.GetStringBytes("jsonrpc")) != "2.0" {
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

// reply is the call's Reply. The last reply of a message passes the message on to be written.
func (c *call) reply(result any, err error) {
	c.result = result
	c.err = err
	if err != nil && isClientMistake(err) {
		c.message.client.ChargeMistake()
	}
	m := c.message
	unanswered := m.unanswered.Add(-1)
	if unanswered == 0 {
		m.client.End(m.load)
		m.answered = time.Now()
		m.done(m)
	}
}

// appendAnswer appends the answer to the message. It appends nothing if the message held only notifications.
func (m *message) appendAnswer(b []byte) []byte {
	start := len(b)
	separator := byte('[')
	for i := range m.calls {
		if c := &m.calls[i]; c.id != nil {
			if m.batch {
				b = append(b, separator)
				separator = ','
			}
			b = c.appendAnswer(b)
		}
	}
	if m.batch && len(b) > start {
		b = append(b, ']')
	}
	return b
}

// dropResults frees the results of a message whose answer has been encoded. The client is charged for only one copy.
func (m *message) dropResults() {
	for i := range m.calls {
		if reusable, ok := m.calls[i].result.(Reusable); ok {
			reusable.Release()
		}
		m.calls[i].result = nil
	}
}

// An appender is a result that encodes itself.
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
