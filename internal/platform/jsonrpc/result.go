package jsonrpc

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// A resultRoom is the memory that a client is charged for the result of one call, until its message is answered.
type resultRoom struct {
	dispatcher *dispatcher
	message    *message
	task       *fairqueue.Task
	bytes      int64
}

type resultRoomKey struct{}

// take encodes a result, and makes the room large enough for it.
func (r *resultRoom) take(result any) (text Encoded, err error) {
	text, ok := result.(Encoded)
	if !ok {
		if text, err = json.Marshal(result); err != nil {
			return nil, err
		}
	}
	if err := CheckResultSize(len(text)); err != nil {
		return nil, err
	}
	if spare := cap(text) - len(text); spare > max(len(text)/8, flushBytes) { // Nobody would be charged for it.
		text = slices.Clone(text)
	}
	d, size := r.dispatcher, int64(len(text))
	if more := size - r.bytes; more > 0 {
		if d.resultBytes.Add(more) > max(maxResultBytes, size) || !d.client.Hold(r.task, more) {
			d.resultBytes.Add(-more)
			return nil, errNoRoomForResult
		}
		r.message.resultBytes.Add(more)
		r.bytes = size
	}
	return text, nil
}

// ReserveResult is for a Method that can give a result only once. It fails if the client has left, or has no room for the
// result. Otherwise it returns an encoding that the server will not refuse to send.
func ReserveResult(ctx context.Context, result any) (Encoded, error) {
	if ctx.Err() != nil {
		return nil, refusal.Unavailable
	}
	return ctx.Value(resultRoomKey{}).(*resultRoom).take(result)
}
