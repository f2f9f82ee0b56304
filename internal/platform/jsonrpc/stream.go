package jsonrpc

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

const (
	// StreamBytes is about how much one call of a Stream's Next may return.
	StreamBytes = 128 << 10
	streamCost  = 3 * StreamBytes // the results as they came, as they were split, and in their frames
	maxStreams  = 64              // on one WebSocket
)

var errTooManyStreams = refusal.Overloaded.Because("this client has too many subscriptions")

// A Stream is a result that makes its Method a subscription, as in eth_subscribe: the client gets an id, and then a
// notification for each result of Next.
//
// Next is not called again until its last results are written, so nothing queues for a slow reader. Its error ends
// the subscription, and reaches the client as a last notification, with "error" in place of "result".
type Stream struct {
	Notification string // the notifications' method
	Next         func(context.Context) ([]json.RawMessage, error)
}

type subscription struct {
	*Stream
	id     string
	answer *message // the one that carries id, until that is written
	ctx    context.Context
	cancel context.CancelFunc
}

type socketKey struct{}

// subscribe registers a stream, which starts once m is written.
func subscribe(ctx context.Context, m *message, stream *Stream) (id string, err error) {
	k, ok := ctx.Value(socketKey{}).(*socket)
	if !ok {
		return "", refusal.Malformed.Because("a subscription needs a WebSocket, at this same URL")
	}
	var random [16]byte
	rand.Read(random[:])
	s := &subscription{Stream: stream, id: hexutil.Encode(random[:]), answer: m}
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

// startStreams starts the subscriptions whose ids m has taken to the client.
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

func (k *socket) stream(s *subscription) {
	defer k.unsubscribe(s.id)
	task := k.client.NewTask()
	ctx := fairqueue.With(s.ctx, task)
	for ctx.Err() == nil {
		task.Resume()
		results, err := s.Next(ctx)
		task.Pause()
		member := "result"
		if err != nil {
			member, results = "error", []json.RawMessage{appendError(nil, err)}
		}
		if k.notify(s, member, results) != nil {
			k.hangUp() // perhaps in the middle of a frame
			return
		}
		if err != nil {
			return
		}
	}
}

func (k *socket) notify(s *subscription, member string, values []json.RawMessage) error {
	const closing = "}}"
	opening := fmt.Sprintf(`{"jsonrpc":"2.0","method":%q,"params":{"subscription":%q,%q:`, s.Notification, s.id, member)
	size := 0
	for _, value := range values {
		size += maxFrameHeader + len(opening) + len(value) + len(closing)
	}
	frames := make([]byte, 0, size)
	for _, value := range values {
		frames = appendFrameHeader(frames, len(opening)+len(value)+len(closing))
		frames = append(append(append(frames, opening...), value...), closing...)
	}
	k.writing.Lock()
	defer k.writing.Unlock()
	if s.ctx.Err() != nil || len(frames) == 0 {
		return nil
	}
	return k.writeAndWait(frames)
}
