//go:build linux

package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

func init() { rpcclient.Dial = memnet.Dial }

// inBubble runs a test on a clock of its own, which starts while network's chains are at block 500.
func inBubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(started.Add(1000 * time.Second)))
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A client's work in the background ends by itself.
		test(t)
	})
}

// handlerOf is jsonrpc.Handler for a bubble. That one's WebSockets need real sockets.
func handlerOf(methods jsonrpc.Methods) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") == "" {
			jsonrpc.Handler(methods).ServeHTTP(w, r)
			return
		}
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow()
		socket.SetReadLimit(-1)
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		for {
			_, message, err := socket.Read(ctx)
			if err != nil {
				return
			}
			go answerOnSocket(ctx, methods, message, func(text []byte) { _ = socket.Write(ctx, websocket.MessageText, text) })
		}
	})
}

// answerOnSocket sends the answer to a message, and then the notifications of its subscription, if it has one.
func answerOnSocket(ctx context.Context, methods jsonrpc.Methods, message []byte, send func([]byte)) {
	answer := func(methods jsonrpc.Methods) []byte {
		w := httptest.NewRecorder()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(message))
		request.Header.Set("Content-Type", "application/json")
		jsonrpc.Handler(methods).ServeHTTP(w, request)
		return w.Body.Bytes()
	}
	if !bytes.Contains(message, []byte(`"keelhaul_subscribe"`)) {
		send(answer(methods))
		return
	}
	var stream *jsonrpc.Stream
	send(answer(jsonrpc.Methods{"keelhaul_subscribe": func(ctx context.Context, p jsonrpc.Params) (any, error) {
		result, err := methods["keelhaul_subscribe"](ctx, p)
		stream, _ = result.(*jsonrpc.Stream)
		return "0x1", err
	}}))
	if stream == nil {
		return
	}
	var err error
	for results := stream.First; err == nil; results, err = stream.Next(ctx) {
		for _, result := range results {
			send(fmt.Appendf(nil, `{"params":{"result":%s}}`, result))
		}
	}
	send(fmt.Appendf(nil, `{"params":%s}`, answer(jsonrpc.Methods{"keelhaul_subscribe": scripted(err)})))
}
