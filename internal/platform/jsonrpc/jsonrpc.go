// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSocket, and calls it over HTTP.
//
// The calls of one batch, and of one WebSocket, start in the order sent, and none waits for an earlier answer.
// Answering never blocks. A client that does not read is itself no longer read, so it costs a bounded amount of memory
// and delays nobody else.
package jsonrpc

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// Limits on one message, which is a call or a batch.
const (
	// MaxBatch is the most calls in one message.
	MaxBatch = rpcclient.MaxBatch
	// MaxMessageBytes is four times the largest promise request: 16 transactions of 128 KiB, in hex.
	MaxMessageBytes = 16 << 20
)

// A Method answers a call on a goroutine of its own. Its result goes through encoding/json.
// It runs in a turn of package fairqueue, so it must wrap whatever it waits for in fair.Wait.
type Method func(ctx context.Context, p Params) (any, error)

// Methods holds methods by name.
type Methods map[string]Method

// An Ordered method answers in two steps, and needs no goroutine. The first is this function, which does whatever
// depends on no other call: those of a batch run in parallel. It may not keep params. The second is the Start
// that it returns.
type Ordered func(ctx context.Context, params []*fastjson.Value) (Start, error)

// A Start is called once, in the order in which the calls were sent. It sees to it that reply is called once,
// sooner or later, on any goroutine.
type Start func(reply Reply)

// A Reply answers a call, and never blocks. The result is encoded later, so it must not change. One with a method
// AppendJSON([]byte) []byte is spared encoding/json.
type Reply func(result any, err error)

// A Server is an http.Handler. Its fields do not change once it serves.
type Server struct {
	Methods Methods
	Ordered map[string]Ordered
	// Poller, if set, reads the server's WebSockets, and starts their small Ordered calls on its own thread.
	// The Ordered methods must then take microseconds, and wait for nothing.
	Poller *poll.Poller

	// LoadShedder, if set, is asked about each message that has Ordered calls.
	LoadShedder LoadShedder
	// Written, if set, is told how long each message took from its last reply until it was written.
	Written func(time.Duration)
}

// A LoadShedder decides which messages a Server takes on in overload.
type LoadShedder interface {
	// Admit reserves room for a message of that many units and Ordered calls, or reports false. The calls are then
	// refused as overloaded, before any work and all together, so that a batch is left with no holes.
	Admit(load ratelimit.Load, units int64, calls int) bool
	// Started ends the reservation, once the message's calls have started.
	Started(units int64)
}

// Handler serves methods that need no order.
func Handler(methods Methods) http.Handler { return &Server{Methods: methods} }

// Params are the positional parameters of a call.
type Params []json.RawMessage

// Bind decodes the parameters into the variables that targets point to. A parameter may be absent or null only if
// its variable is itself a pointer, which then stays nil.
func (p Params) Bind(targets ...any) error {
	if len(p) > len(targets) {
		return refusal.Malformed.Because("the method takes at most %d parameters, not %d", len(targets), len(p))
	}
	for i, target := range targets {
		if i >= len(p) || string(p[i]) == "null" {
			if reflect.TypeOf(target).Elem().Kind() != reflect.Pointer {
				return refusal.Malformed.Because("parameter %d is missing", i+1)
			}
		} else if err := json.Unmarshal(p[i], target); errors.Is(err, promise.ErrInvalidReceipt) {
			return refusal.InvalidReceipt.Because("parameter %d: %.200s", i+1, err)
		} else if err != nil {
			return refusal.Malformed.Because("parameter %d: %.200s", i+1, err)
		}
	}
	return nil
}

// Any returns the parameters as Call takes them, to pass a call on unchanged.
func (p Params) Any() []any {
	params := make([]any, len(p))
	for i := range p {
		params[i] = p[i]
	}
	return params
}

// Bytes decodes a parameter of an Ordered method that is a string of 0x-hex, into new memory.
func Bytes(v *fastjson.Value) (data []byte, ok bool) {
	text := v.GetStringBytes()
	if len(text) < 2 || string(text[:2]) != "0x" {
		return nil, false
	}
	data, err := hex.AppendDecode(nil, text[2:])
	return data, err == nil
}
