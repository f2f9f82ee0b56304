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
	// streamCost is the memory that a client is charged for a subscription's goroutine and filter. Results are charged
	// only while they wait to be written.
	streamCost = 16 << 10
	// maxStreams is the most subscriptions on one WebSocket.
	maxStreams = 64
)

var errTooManyStreams = refusal.Overloaded.Because("this client has too many subscriptions")

// A Stream is a result that turns its Method into a subscription, as in eth_subscribe. The client receives an ID, and
// then a notification for each result of Next.
type Stream struct {
	// Notification is the method name in the notifications.
	Notification string
	// First holds the results that come before those of Next, if there are any.
	First []json.RawMessage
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
	// held is the memory that the client is charged for the subscription. socket.mu guards it.
	held   int64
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
	s := &subscription{Stream: stream, id: NewID(), answer: m, held: streamCost + resultsMemory(stream.First)}
	if !k.client.Hold(fairqueue.Of(ctx), s.held) {
		return "", errTooManyStreams
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.subscriptions) == maxStreams {
		k.client.Release(s.held)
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
		k.client.Release(s.held)
		s.held = 0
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
	k.deliver(task, s, "result", s.First)
	k.releaseFirst(s)
	for ctx.Err() == nil {
		task.Yield()
		results, err := s.Next(ctx)
		bytes := resultsMemory(results)
		if !k.client.Hold(task, bytes) {
			bytes, err = 0, errNoRoomForResult
		}
		member := "result"
		if err != nil {
			member = "error"
			results = []json.RawMessage{appendError(nil, err)}
		}
		k.deliver(task, s, member, results)
		k.client.Release(bytes)
		if err != nil {
			return
		}
	}
}

// deliver is notify, and ends the socket if that fails, because the write may have stopped in the middle of a frame.
func (k *socket) deliver(task *fairqueue.Task, s *subscription, member string, values []json.RawMessage) {
	k.client.NoteActivity()
	if k.notify(task, s, member, values) != nil {
		k.disconnect()
	}
}

// releaseFirst lets go of a subscription's first results, which have been written.
func (k *socket) releaseFirst(s *subscription) {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := min(s.held, streamCost)
	k.client.Release(s.held - kept)
	s.First, s.held = nil, kept
}

// resultsMemory returns what a client is charged for a stream's results, whether or not other clients share them.
func resultsMemory(results []json.RawMessage) (bytes int64) {
	for _, result := range results {
		bytes += int64(bytesPerParam + len(result))
	}
	return bytes
}
