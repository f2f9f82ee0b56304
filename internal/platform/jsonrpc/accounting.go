package jsonrpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// These constants estimate how much of a node's memory a client uses. The client is charged for that memory.
const (
	// freeBytes is the size up to which a message is not charged, because it costs no more than its connection.
	freeBytes = 16 << 10
	// messageCopies is the memory for each byte of a message: two bytes in a buffer that doubles, and one in the
	// parser.
	messageCopies = 3
	// answerCopies is the same for another node's answer, which is read in pieces and then joined, but not parsed.
	answerCopies = 2
	// bytesPerValue is what the parser allocates for one JSON value.
	bytesPerValue = 80
	// freeValues is the number of JSON values up to which a message is not charged for its values.
	freeValues = 256
	// bytesPerMethod covers the goroutine of a running Method, and perhaps its connection to another node.
	bytesPerMethod = 64 << 10
	// bytesPerAnswer covers a call with its ID, and its receipt or error.
	bytesPerAnswer = 1 << 10
	// bytesPerParam is what a Method's parameter takes besides its text: a slice header, and the rounding of its size.
	bytesPerParam = 32
	// freeAnswers is the number of unread answers up to which a client is not charged for its answers.
	freeAnswers = 256
	// freeBatch is the most calls in one message whose answers can be free.
	freeBatch = 32
	// stalledBytes is charged while a WebSocket's client does not read: its free answers, and its connection's backlog.
	stalledBytes = freeAnswers*bytesPerAnswer + maxWriteBytes

	// messageTimeout is how long a client may take to finish a message once the message is charged for memory.
	messageTimeout = 30 * time.Second
)

// errOverClientLimit refuses a call whose client has used up its allowance of memory or of relayed calls.
var errOverClientLimit = refusal.Overloaded.Because(
	"this address or API key has more large messages or calls under way than this node has room for")

// A messageMemory charges the memory of one message to its client while the message arrives.
type messageMemory struct {
	// reader is the source of Read. It is nil for a WebSocket, which calls growTo itself.
	reader io.Reader
	client *ratelimit.Client
	// task belongs to the goroutine that reads the message.
	task *fairqueue.Task
	// isAnswer is set if the message is another node's answer.
	isAnswer bool

	// size is how many bytes of the message have arrived, and held is how many bytes the client is charged for them.
	size, held int64
}

// Read reads more of the message, and fails if the client has no memory left for it.
func (in *messageMemory) Read(p []byte) (int, error) {
	n, err := in.reader.Read(p)
	return n, cmp.Or(in.growTo(in.size+int64(n)), err)
}

// growTo records that size bytes of the message have arrived, and charges the client for them.
func (in *messageMemory) growTo(size int64) error {
	in.size = max(in.size, size)
	if in.size <= freeBytes {
		return nil
	}
	copies := int64(messageCopies)
	if in.isAnswer {
		copies = answerCopies
	}
	more := copies*in.size - in.held
	if !in.client.Hold(in.task, more) {
		return errOverClientLimit
	}
	in.held += more
	return nil
}

// release returns the memory to the client's allowance, and prepares for the next message.
func (in *messageMemory) release() {
	in.client.Release(in.held)
	in.size = 0
	in.held = 0
}

// memory returns how many bytes the parameters keep alive.
func (p Params) memory() (bytes int64) {
	for _, param := range p {
		bytes += int64(bytesPerParam + cap(param))
	}
	return bytes
}

// holdAnswers charges the client for the answers to a message, if these and the answers that the client has not yet
// read are more than freeAnswers. A Method can keep the other answers of its batch waiting for minutes, so for such a
// batch the calls that are under way count too.
func (d *dispatcher) holdAnswers(m *message) error {
	answers := d.unread.Load() + int64(len(m.calls))
	if len(m.calls) > 1 && d.callsMethod(m) {
		answers = d.unwritten.Load()
	}
	if answers <= freeAnswers && len(m.calls) <= freeBatch {
		return nil
	}
	bytes := int64(len(m.calls)) * bytesPerAnswer
	switch {
	case d.client.Hold(d.task, bytes):
		m.answerBytes = bytes
	case d.unread.Load() > freeAnswers: // The client does not read, so refusals would pile up too.
		return errOverClientLimit
	default:
		m.refuse(errOverClientLimit)
	}
	return nil
}

// callsMethod reports whether a message that has not started has a call of a Method.
func (d *dispatcher) callsMethod(m *message) bool {
	for i := range m.calls {
		if d.server.Methods[string(m.calls[i].method)] != nil {
			return true
		}
	}
	return false
}

// parse parses a message, and charges the client for the parser's memory for its values. The caller must release the
// held bytes once it is done with the parser.
func (d *dispatcher) parse(parser *fastjson.Parser, text []byte) (m *message, held int64) {
	values, ok := rpcclient.CountValues(text)
	if !ok {
		return failedMessage(tooLarge("the message is nested too deeply or has too many values; send less at once")), 0
	}
	if values > freeValues {
		held = int64(values) * bytesPerValue
		if !d.client.Hold(d.task, held) {
			return failedMessage(errOverClientLimit), 0
		}
	}
	return parse(parser, text), held
}

// charge counts a message against the client's rate limit. If the client is over the limit, all the calls of the
// message are refused before any work is done, except the Server's Companions, which slow their connection. The
// Server's Polls are charged later, by paced, unless the message is charged for its size.
func (d *dispatcher) charge(m *message, units int) {
	m.client = d.client
	if units == len(m.calls) {
		for i := range m.calls {
			if c := &m.calls[i]; c.err == nil && d.server.isPoll(c) {
				c.pollWait = d.server.Polls[string(c.method)]
				units--
			}
		}
	}
	if units == 0 || d.client.ChargeTo(m.allowance(), units) {
		return
	}
	for i := range m.calls {
		c := &m.calls[i]
		switch {
		case c.pollWait > 0:
		case d.server.Companions[string(c.method)] != nil && len(c.params) == 0:
			c.isBeyondRate = true
			d.client.ChargeMistake()
		default:
			c.err = refusal.RateLimited
		}
	}
}

// isPoll reports whether a call that has not started is one of the Polls.
func (s *Server) isPoll(c *call) bool {
	if s.Polls[string(c.method)] <= 0 {
		return false
	}
	last, isNeeded := s.PollsEndWith[string(c.method)]
	return !isNeeded || len(c.params) > 0 && string(c.params[len(c.params)-1].GetStringBytes()) == last
}

// allowances names the methods with which clients wait for verdicts, at any node.
var allowances = map[string]ratelimit.Allowance{
	"keelhaul_getVerdict": ratelimit.ForPolls, "keelhaul_getEvents": ratelimit.ForEvents,
	"keelhaul_claim": ratelimit.ForClaims,
}

// allowance returns the allowance that all calls of the message have, or else ForCalls.
func (m *message) allowance() ratelimit.Allowance {
	first := allowances[string(m.calls[0].method)]
	for i := 1; i < len(m.calls) && first != ratelimit.ForCalls; i++ {
		if allowances[string(m.calls[i].method)] != first {
			return ratelimit.ForCalls
		}
	}
	return first
}

// paced returns a Method that runs method once its client's allowance for polls has a unit.
func paced(method Method, patience time.Duration) Method {
	return func(ctx context.Context, p Params) (any, error) {
		if !ratelimit.Of(ctx).AwaitPoll(ctx, min(patience, MaxPollWait+lastRateWait-Age(ctx))) {
			return nil, refusal.RateLimited
		}
		return method(ctx, p)
	}
}

// shed asks the LoadShedder about a message's Ordered calls. It refuses the calls if they are not accepted, and
// otherwise adds them to the client's load.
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
	if d.server.LoadShedder.Accept(d.client.Begin(units), units, count) {
		m.load = units
		return
	}
	d.client.End(units)
	m.isShed = true
	for i := range m.calls {
		if c := &m.calls[i]; ordered(c) {
			c.err = refusal.Overloaded
		}
	}
}

// isClientMistake reports whether the client caused the error, as opposed to the state of the network.
func isClientMistake(err error) bool {
	code := CodeInternal
	if e, ok := errors.AsType[*Error](err); ok {
		code = e.Code
	} else if reason, ok := errors.AsType[refusal.Reason](err); ok {
		code = reason.Code()
		if reason == refusal.RateLimited || errors.Is(err, errOverClientLimit) {
			return true
		}
	}
	breaksProtocol := code == CodeParse || code == CodeInvalidRequest || code == CodeNoMethod
	return breaksProtocol || code == refusal.Malformed.Code()
}
