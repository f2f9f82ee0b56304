// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSocket, and makes the calls that one node sends to another. The
// portable part of the calling side is in package rpcclient.
//
// A message is one call or one JSON-RPC batch of calls, which is the only kind of batch in this package. The calls of
// one batch, and of one WebSocket, start in the order in which they were sent, and no call waits for an earlier answer,
// unless maxRunning calls of its own Method are running. Replying to a call never blocks. The server stops reading from
// a client that does not read its answers, so such a client costs a bounded amount of memory and delays nobody else.
package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fasthex"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// These constants limit the size of one message.
const (
	// MaxBatch is the most calls in one message.
	MaxBatch = rpcclient.MaxBatch
	// MaxMessageBytes is four times the largest promise request: 16 transactions of 128 KiB, in hex.
	MaxMessageBytes = 16 << 20
)

// MaxPollWait bounds the sum of a poll's waits: for its lane, for its client's rate limit, and for other nodes. It ends
// before the 300 s after which ethers gives up an HTTP request.
const MaxPollWait = 4 * time.Minute

// lastRateWait is how much longer a poll may wait for the rate limit. The polls of a batch that have used up their time
// in their lane leave it all at once, which is more than a burst.
const lastRateWait = 10 * time.Second

type arrivalKey struct{}

// Age returns how long ago the call of a Method arrived. It is 0 for any other context.
func Age(ctx context.Context) time.Duration {
	if arrived, ok := ctx.Value(arrivalKey{}).(time.Time); ok {
		return time.Since(arrived)
	}
	return 0
}

// A Method answers a call on a goroutine of its own. Its result is encoded with encoding/json. A Method runs as a task
// of package fairqueue, so it must wrap anything that it waits for in fairqueue.Wait.
type Method func(ctx context.Context, p Params) (any, error)

// Methods holds methods by name.
type Methods map[string]Method

// An Ordered method answers a call in two steps, and needs no goroutine. The first step is this function, which does
// the work that depends on no other call, and which runs in parallel for the calls of a batch. The function must not
// keep params after it returns. The second step is the Start that the function returns.
type Ordered func(ctx context.Context, params []*fastjson.Value) (Start, error)

// A Start is the second step of an Ordered method. It is called once, in the order in which the calls were sent. It
// must arrange for reply to be called exactly once, at any time and on any goroutine.
type Start func(reply Reply)

// A Reply answers a call, and never blocks. The result is encoded later, so it must not be modified afterwards. A
// result that has a method AppendJSON([]byte) []byte is encoded by that method instead of encoding/json.
type Reply func(result any, err error)

// A Reusable is a result whose memory its method wants back. Release is called at most once, after the result has been
// encoded for the last time.
type Reusable interface{ Release() }

// A Server is an http.Handler for a set of methods. Its fields must not be modified once it serves.
type Server struct {
	Methods Methods
	Ordered map[string]Ordered
	// Companions has the Methods, without parameters, that a library calls along with an Ordered call, and whose refusal
	// it takes for that call's. Beyond the rate limit, the form given here answers, with a small result that
	// the calls of a connection share. It must cost little more than a refusal.
	Companions Methods
	// Polls names the Methods that clients call again and again while they wait, and says for how long a call may wait
	// for its client's rate limit. They are charged to ratelimit.ForPolls.
	Polls map[string]time.Duration
	// PollsEndWith has, for some of the Polls, the string that a call's last parameter must be. Other calls of them do not wait.
	PollsEndWith map[string]string
	// Unrepeatable names the Methods whose result a second call cannot get again. If there is no room for such a result,
	// the call's outcome is unknown, because a refusal would say that it had no effect.
	Unrepeatable map[string]bool
	// ParamBytes has the limit on the parameters of each of the Methods that may take more than the usual 1 MiB.
	ParamBytes map[string]int
	// Poller, if set, reads the server's WebSockets, and starts their small Ordered calls on its own thread.
	// The Ordered methods must then take microseconds, and wait for nothing.
	Poller *poll.Poller

	// Sockets, if set, keeps count of the server's WebSockets, so that they can be finished.
	Sockets *Sockets
	// LoadShedder, if set, decides about each message that has Ordered calls.
	LoadShedder LoadShedder
	// Written, if set, is called for each message with the time from its last reply until its answer was written.
	Written func(time.Duration)

	// pingInterval, if set, replaces the constant of that name. Only tests set it.
	pingInterval time.Duration
}

// A LoadShedder decides which messages a Server accepts in overload.
type LoadShedder interface {
	// Accept takes capacity for a message of that many rate-limit units and Ordered calls, or reports false. In that
	// case the calls are refused as overloaded, before any work is done. All of the message's calls are refused or
	// none, so that no gap appears in the nonces of a batch.
	Accept(load ratelimit.Load, units int64, calls int) bool
	// Started gives that capacity back, once the message's calls have started.
	Started(units int64)
	// RefusedUnparsed counts a message that the Server has refused by itself, for want of time to parse it.
	RefusedUnparsed()
}

// Handler returns a Server for methods whose calls need no order.
func Handler(methods Methods) http.Handler { return &Server{Methods: methods} }

// Params are the positional parameters of a call.
type Params []json.RawMessage

// Bind decodes the parameters into the variables that targets point to. A parameter may be absent or null only if its
// variable is itself a pointer, which then stays nil.
func (p Params) Bind(targets ...any) error {
	if len(p) > len(targets) {
		return refusal.Malformed.Because("the method takes at most %d parameters, not %d", len(targets), len(p))
	}
	for i, target := range targets {
		if i >= len(p) || string(p[i]) == "null" {
			if reflect.TypeOf(target).Elem().Kind() != reflect.Pointer {
				return refusal.Malformed.Because("parameter %d is missing", i+1)
			}
			continue
		}
		err := json.Unmarshal(p[i], target)
		if errors.Is(err, promise.ErrInvalidReceipt) {
			return refusal.InvalidReceipt.Because("parameter %d: %.200s", i+1, err)
		}
		if err != nil {
			return refusal.Malformed.Because("parameter %d: %.200s", i+1, err)
		}
	}
	return nil
}

// Any returns the parameters in the form that Call takes, so that a call can be relayed unchanged.
func (p Params) Any() []any {
	params := make([]any, len(p))
	for i := range p {
		params[i] = p[i]
	}
	return params
}

// Bytes decodes a parameter of an Ordered method that is a hex string with the prefix 0x. The result is newly
// allocated, so the method may keep it.
func Bytes(v *fastjson.Value) (data []byte, ok bool) { return AppendBytes(nil, v) }

// AppendBytes appends to b what Bytes returns.
func AppendBytes(b []byte, v *fastjson.Value) (data []byte, ok bool) {
	text := v.GetStringBytes()
	if len(text) < 2 || string(text[:2]) != "0x" {
		return nil, false
	}
	size := len(text)/2 - 1
	data = slices.Grow(b, size)[:len(b)+size]
	return data, fasthex.Decode(data[len(b):], text[2:])
}
