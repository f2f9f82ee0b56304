package jsonrpc

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// releaseBuffer returns a buffer to the pool, unless the buffer has grown too large to keep.
func releaseBuffer(b *bytes.Buffer) {
	if b.Cap() <= maxPooledBytes {
		b.Reset()
		buffers.Put(b)
	}
}

// ServeHTTP serves a POST request or a WebSocket. It allows web pages of any origin, because no method trusts a cookie
// or the caller's IP address.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Access-Control-Allow-Origin", "*")
	switch {
	case r.Method == http.MethodPost:
		s.servePost(w, r)
	case strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s.serveSocket(w, r)
	case r.Method == http.MethodOptions:
		header.Set("Access-Control-Allow-Methods", "POST")
		header.Set("Access-Control-Allow-Headers", "*, Authorization")
		header.Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	default:
		header.Set("Allow", "POST, OPTIONS")
		err := newError(CodeInvalidRequest, refusal.Malformed, "this is JSON-RPC; POST a call, or open a WebSocket")
		respond(w, http.StatusMethodNotAllowed, failedMessage(err))
	}
}

func (s *Server) servePost(w http.ResponseWriter, r *http.Request) {
	body := buffers.Get().(*bytes.Buffer)
	defer releaseBuffer(body)
	in := messageMemory{
		reader: http.MaxBytesReader(w, r.Body, MaxMessageBytes),
		client: ratelimit.Of(r.Context()),
		task:   fairqueue.Of(r.Context()),
	}
	if _, err := body.ReadFrom(&in); err != nil {
		in.client.Charge(int(in.size / ratelimit.UnitBytes))
		// The connection is closed, because to reuse it net/http would wait for the rest of the body, and the client
		// would keep its memory meanwhile.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // This fails only if the client is gone.
		if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
			err = tooLarge("send at most %d MiB at once", MaxMessageBytes>>20)
			respond(w, http.StatusRequestEntityTooLarge, failedMessage(err))
		} else if errors.Is(err, errOverClientLimit) {
			respond(w, http.StatusServiceUnavailable, failedMessage(err))
		} else {
			err = newError(CodeParse, refusal.Malformed, "the body was cut short; send it again")
			respond(w, http.StatusBadRequest, failedMessage(err))
		}
		return
	}
	answered := make(chan *message, 1)
	// net/http ends the request's context when the client closes its sending side, though the client may still read.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	defer context.AfterFunc(in.client.Connection(), cancel)()
	d := s.newDispatcher(ctx, func(m *message) { answered <- m })
	defer context.AfterFunc(r.Context(), func() { d.hangUp(cancel) })()
	in.client.Attach(ratelimit.Session{IsBusy: func() bool { return true }, Finish: d.hurry})
	switch err := d.dispatchPost(body.Bytes()); err {
	case errNotParsed:
		in.client.Charge(body.Len() / ratelimit.UnitBytes)
		respond(w, http.StatusServiceUnavailable, failedMessage(err))
		return
	case nil:
		d.task.Pause()
		select {
		case m := <-answered:
			d.task.Resume()
			if in.client.IsDismissed() {
				w.Header().Set("Connection", "close")
			}
			respond(w, http.StatusOK, m)
			d.written(m)
			return
		case <-ctx.Done():
		}
	}
	// The client has left, or the node is stopping. Returning would send an empty 200.
	panic(http.ErrAbortHandler)
}

// respond writes the answer to a message as an HTTP response.
func respond(w http.ResponseWriter, status int, m *message) {
	buffer := buffers.Get().(*bytes.Buffer)
	defer releaseBuffer(buffer)
	answer := m.appendAnswer(buffer.AvailableBuffer())
	m.dropResults()
	if len(answer) == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	w.WriteHeader(status)
	// These two calls fail only if the client is gone, and then the error cannot be reported to anyone.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	_, _ = w.Write(answer)
}
