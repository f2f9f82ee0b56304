package jsonrpc

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// These constants limit one HTTP request or one WebSocket.
const (
	// maxUnwritten is the most calls that may have started without their answers being written. It is about as many as
	// one connection can send in a second.
	maxUnwritten = 16 * MaxBatch
	// maxRunning is the most calls of one Method that may run at once.
	maxRunning = 128
	// maxResultBytes is the most bytes of results of Methods that may wait to be written. One result alone may be
	// larger, up to maxLoneResultBytes, which leaves room for the rest of its answer.
	maxResultBytes     = 64 << 20
	maxLoneResultBytes = rpcclient.MaxAnswerBytes - 1<<20
	// maxParamBytes limits the parameters of one call of a Method. The largest transaction takes about a quarter of it.
	maxParamBytes = 1 << 20
	// writeTimeout is how long a client may take to accept an HTTP answer, or may accept nothing on a WebSocket.
	writeTimeout = 10 * time.Second
)

const (
	// callsPerWorker is the fewest calls whose preparation is worth a goroutine.
	callsPerWorker = 8
	// maxPooledBytes is the size of the largest buffer that is reused, so that one large message does not keep its
	// memory alive.
	maxPooledBytes = 256 << 10
)

var parsers fastjson.ParserPool

// These errors take the place of a result for which the client has no room. The second is for an Unrepeatable method.
var (
	errNoRoomForResult = refusal.Overloaded.Because("too many results wait for this client, which should ask for less at once")
	errResultLost      = refusal.OutcomeUnknown.Because("the call has run, but its result is lost, because too many " +
		"results wait for this client")
)

// A dispatcher starts the calls of one HTTP request or one WebSocket, within the limits of its client.
type dispatcher struct {
	server *Server
	// ctx ends when no answer can be written any more.
	ctx context.Context
	// callCtx is the context of the calls. It ends with ctx, or earlier if the client seems to have gone; see hangUp.
	callCtx      context.Context
	abandonCalls context.CancelFunc
	client       *ratelimit.Client
	// task belongs to the goroutine that dispatches. It is nil on a gateway, where only Methods run as tasks.
	task *fairqueue.Task
	// done receives each message after its last reply. It must not block.
	done func(*message)
	// unwritten counts the calls that have started and whose answers are not written yet.
	unwritten atomic.Int64
	// capacityFreed wakes awaitCapacity.
	capacityFreed chan struct{}
	lanes         methodLanes
	companions    companionRuns
	// resultBytes is the sum of resultBytes over the messages whose answers are not written yet.
	resultBytes atomic.Int64
	// unread counts the calls of a WebSocket that have their reply and are queued for writing.
	unread atomic.Int64
}

// newDispatcher returns a dispatcher that hands each answered message to done, which must not block.
func (s *Server) newDispatcher(ctx context.Context, done func(*message)) *dispatcher {
	callCtx, abandonCalls := context.WithCancel(ctx)
	// Every call looks the client up, so callCtx has it in its outermost layer.
	client := ratelimit.Of(ctx)
	return &dispatcher{server: s, ctx: ctx, callCtx: ratelimit.With(callCtx, client), abandonCalls: abandonCalls,
		client: client, task: fairqueue.Of(ctx),
		done: done, capacityFreed: make(chan struct{}, 1)}
}

// dispatch starts the calls of a message in order, and keeps no reference to text. It waits while the client is at one
// of its limits.
func (d *dispatcher) dispatch(text []byte) error {
	if d.task != nil && d.ctx.Err() != nil { // The client left while its message waited for a turn.
		return d.ctx.Err()
	}
	parser := parsers.Get()
	if len(text) <= maxPooledBytes {
		defer parsers.Put(parser)
	}
	m, parsed := d.parse(parser, text)
	defer d.client.Release(parsed)
	return d.start(m, text)
}

// dispatchInline is dispatch for the poller's thread, which must never wait. It starts a message that has only a few
// small Ordered calls. For any other message it does nothing, and returns errNeedsGoroutine.
func (d *dispatcher) dispatchInline(text []byte) error {
	values, withinLimits := rpcclient.CountValues(text)
	if !withinLimits || values > freeValues {
		return errNeedsGoroutine
	}
	parser := parsers.Get()
	defer parsers.Put(parser)
	m := parse(parser, text)
	if len(m.calls) > maxInlineCalls || d.unwritten.Load()+int64(len(m.calls)) > freeAnswers {
		return errNeedsGoroutine
	}
	for i := range m.calls {
		if d.server.Ordered[string(m.calls[i].method)] == nil {
			return errNeedsGoroutine
		}
	}
	m.isInline = true
	return d.start(m, text)
}

// start charges for a message that was parsed from text, and starts its calls.
func (d *dispatcher) start(m *message, text []byte) error {
	units := max(len(m.calls), len(text)/ratelimit.UnitBytes)
	d.charge(m, units)
	if d.client.IsDismissed() {
		m.refuse(errDismissed)
	}
	if err := d.awaitCapacity(m); err != nil {
		return err
	}
	if err := d.holdAnswers(m); err != nil {
		return err
	}
	d.shed(m, int64(units))
	if m.load > 0 {
		defer d.server.LoadShedder.Started(m.load)
	}
	m.done = d.done
	m.unanswered.Store(int32(len(m.calls)))
	for i := range m.calls {
		m.calls[i].message = m
	}
	d.prepareAll(m.calls)
	for i := range m.calls {
		c := &m.calls[i]
		start := c.start
		c.method = nil
		c.params = nil
		c.start = nil
		if c.err != nil {
			c.reply(nil, c.err)
		} else {
			start(c.reply)
		}
	}
	return nil
}

// awaitCapacity waits until the client has read enough answers for a message to start.
func (d *dispatcher) awaitCapacity(m *message) error {
	d.unwritten.Add(int64(len(m.calls)))
	for d.unwritten.Load() > maxUnwritten {
		d.task.Wait(func() {
			select {
			case <-d.capacityFreed:
			case <-d.ctx.Done():
			}
		})
		if d.ctx.Err() != nil {
			return d.ctx.Err()
		}
	}
	return nil
}

// written is called when the answer to a message has been written. It frees the capacity and the memory that the
// message took.
func (d *dispatcher) written(m *message) {
	calls := int64(len(m.calls))
	if d.unwritten.Load() == calls {
		d.client.NoteActivity() // A connection is idle from its last answer on.
	}
	wasFull := d.unwritten.Add(-calls)+calls > maxUnwritten
	if wasFull {
		select {
		case d.capacityFreed <- struct{}{}:
		default:
		}
	}
	d.resultBytes.Add(-m.resultBytes.Load())
	d.client.Release(m.resultBytes.Load() + m.answerBytes)
	if d.server.Written != nil {
		d.server.Written(time.Since(m.answered))
	}
}

// prepareAll prepares the calls of a message, in parallel if there are enough of them.
func (d *dispatcher) prepareAll(calls []call) {
	onlyCopiesParams := len(d.server.Ordered) == 0
	if onlyCopiesParams || len(calls) < 2*callsPerWorker {
		for i := range calls {
			d.prepare(&calls[i])
		}
		return
	}
	var taken atomic.Int32
	var workers sync.WaitGroup
	for range min(len(calls)/callsPerWorker, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for {
				next := int(taken.Add(1)) - 1
				if next >= len(calls) {
					return
				}
				d.prepare(&calls[next])
			}
		})
	}
	workers.Wait()
}

// prepare finds the method of a call, and sets the call's start or its error. For an Ordered method, it runs the first
// step.
func (d *dispatcher) prepare(c *call) {
	if c.err != nil {
		return
	}
	if ordered, ok := d.server.Ordered[string(c.method)]; ok {
		c.start, c.err = ordered(d.callCtx, c.params)
		return
	}
	method, ok := d.server.Methods[string(c.method)]
	if !ok {
		text := fmt.Sprintf("the method %.64s does not exist here; check its name and the URL", c.method)
		c.err = &Error{Code: CodeNoMethod, Message: text}
		return
	}
	if c.isBeyondRate {
		name := string(c.method)
		c.start = func(reply Reply) { d.startCompanion(c.message, name, reply) }
		return
	}
	if c.pollWait > 0 {
		method = paced(method, c.pollWait)
	}
	params := make(Params, len(c.params))
	paramBytes := 0
	for i, v := range c.params {
		params[i] = v.MarshalTo(nil)
		paramBytes += len(params[i])
	}
	if limit := max(maxParamBytes, d.server.ParamBytes[string(c.method)]); paramBytes > limit {
		c.err = tooLarge("the parameters of this method take at most %d MiB", limit>>20)
		return
	}
	name, queuedBytes := string(c.method), bytesPerAnswer+params.memory()
	c.start = func(reply Reply) {
		if !d.client.Hold(d.task, queuedBytes) {
			reply(nil, errOverClientLimit)
			return
		}
		ctx := d.contextOfArrival()
		d.lanes.start(name, func() {
			d.client.Release(queuedBytes)
			result, err := d.run(ctx, c.message, method, params)
			if err == errNoRoomForResult && d.server.Unrepeatable[name] {
				err = errResultLost
			}
			reply(result, err)
		})
	}
}

// contextOfArrival returns the context of a Method's call that arrives now.
func (d *dispatcher) contextOfArrival() context.Context {
	return context.WithValue(d.callCtx, arrivalKey{}, time.Now())
}

// run calls a Method, and encodes its result at once to learn its size.
func (d *dispatcher) run(ctx context.Context, m *message, method Method, params Params) (result any, err error) {
	// No input from a client may crash the node, so a panic is recovered, as net/http would do.
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a method panicked", "cause", cause, "stack", string(debug.Stack()))
			result = nil
			err = &Error{Code: CodeInternal, Message: "the method failed through a bug; report it to the operator"}
		}
	}()
	running := bytesPerMethod + params.memory()
	if !d.client.Hold(nil, running) {
		return nil, errOverClientLimit
	}
	defer d.client.Release(running)
	task := d.client.NewTask()
	task.Resume()
	defer task.End()
	if ctx.Err() != nil { // The client left while the call waited for its turn.
		return nil, refusal.Unavailable
	}
	room := &resultRoom{dispatcher: d, message: m, task: task}
	ctx = context.WithValue(fairqueue.With(ctx, task), resultRoomKey{}, room)
	result, err = method(ctx, params)
	if err != nil {
		return nil, err
	}
	if stream, ok := result.(*Stream); ok {
		return subscribe(ctx, m, stream)
	}
	text, err := room.take(result)
	if err != nil {
		return nil, err
	}
	return text, nil
}

// CheckResultSize returns an error if a result of that many bytes can never be sent.
func CheckResultSize(bytes int) error {
	if bytes > maxLoneResultBytes {
		return tooLarge("the result is over %d MiB; ask for it in parts, such as one transaction of a block at a time",
			maxLoneResultBytes>>20)
	}
	return nil
}
