package jsonrpc

import (
	"context"
	"crypto/rand"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

const (
	// StreamBytes is about how much one call of a Stream's Next may return.
	StreamBytes = 128 << 10
	// streamCost is the memory that a client is charged for one subscription. The results exist three times: as they
	// arrived, as they were split, and in their WebSocket frames.
	streamCost = 3 * StreamBytes
	// maxStreams is the most subscriptions on one WebSocket.
	maxStreams = 64
)

var errTooManyStreams = refusal.Overloaded.Because("this client has too many subscriptions")

// A Stream is a result that turns its Method into a subscription, as in eth_subscribe. The client receives an ID, and
// then a notification for each result of Next.
type Stream struct {
	// Notification is the method name in the notifications.
	Notification string
	// Next returns the next results. It is not called again until these are written, so nothing queues up for a slow
	// reader. An error ends the subscription, and reaches the client as a last notification with "error" in place of
	// "result".
	Next func(context.Context) ([]json.RawMessage, error)
}

// A subscription is a Stream that a WebSocket has subscribed to.
type subscription struct {
	*Stream
	id string
	// answer is the message whose answer carries id. It is set to nil once that answer is written.
	answer *message
	ctx    context.Context
	cancel context.CancelFunc
}

// socketKey is the context key of the *socket on which a call arrived.
type socketKey struct{}

// NewID returns an ID for a subscription or a filter, which nobody else can guess.
func NewID() string {
	var random [16]byte
	rand.Read(random[:])
	random[0] |= 0x80 // An ID is a quantity, which has no leading zero.
	return hexutil.Encode(random[:])
}

// subscribe registers a stream, which starts once the answer to m is written.
func subscribe(ctx context.Context, m *message, stream *Stream) (id string, err error) {
	k, ok := ctx.Value(socketKey{}).(*socket)
	if !ok {
		return "", refusal.Malformed.Because("a subscription needs a WebSocket, at this same URL")
	}
	s := &subscription{Stream: stream, id: NewID(), answer: m}
	if !k.client.Hold(fairqueue.Of(ctx), streamCost) {
		return "", errTooManyStreams
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.subscriptions) == maxStreams {
		k.client.Release(streamCost)
		return "", errTooManyStreams
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	k.subscriptions[s.id] = s
	m.subscribed.Store(true)
	return s.id, nil
}

// Unsubscribe is the Method that ends one of its caller's subscriptions. No notification follows its answer.
func Unsubscribe(ctx context.Context, p Params) (any, error) {
	var id string
	if err := p.Bind(&id); err != nil {
		return nil, err
	}
	k, ok := ctx.Value(socketKey{}).(*socket)
	return ok && k.unsubscribe(id), nil
}

func (k *socket) unsubscribe(id string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	s, ok := k.subscriptions[id]
	if ok {
		s.cancel()
		delete(k.subscriptions, id)
		k.client.Release(streamCost)
	}
	return ok
}

// startStreams starts the subscriptions whose IDs the answer to m has delivered to the client.
func (k *socket) startStreams(m *message) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.subscriptions {
		if s.answer == m {
			s.answer = nil
			go k.stream(s)
		}
	}
}

// stream sends the notifications of a subscription until the subscription ends.
func (k *socket) stream(s *subscription) {
	defer k.unsubscribe(s.id)
	task := k.client.NewTask()
	ctx := fairqueue.With(s.ctx, task)
	task.Resume()
	defer task.Pause()
	for ctx.Err() == nil {
		task.Yield()
		results, err := s.Next(ctx)
		member := "result"
		if err != nil {
			member = "error"
			results = []json.RawMessage{appendError(nil, err)}
		}
		if k.notify(task, s, member, results) != nil {
			k.disconnect() // The write may have stopped in the middle of a WebSocket frame.
			return
		}
		if err != nil {
			return
		}
	}
}
