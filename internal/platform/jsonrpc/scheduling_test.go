package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// serveInTurns serves methods with a fair scheduler that runs one task at a time, and returns the address.
func serveInTurns(t *testing.T, methods Methods) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	guard := ratelimit.NewPortGuard(config.DefaultLimits(), nil)
	server := &http.Server{Handler: Handler(methods)}
	guard.Schedule(fairqueue.NewScheduler(1))
	go guard.Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func TestMethodsRunOneAtATime(t *testing.T) {
	var running atomic.Int32
	address := serveInTurns(t, Methods{"work": func(context.Context, Params) (any, error) {
		defer running.Add(-1)
		if running.Add(1) > 1 {
			t.Error("two methods ran at once")
		}
		time.Sleep(time.Millisecond)
		return true, nil
	}})
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			if _, err := nodeTransport.Batch(t.Context(), "http://"+address, "work", make([][]any, 8)); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}

// Each client stops at a point where the server has to wait for it. The server's shortest timeout is 10 s.
func TestNoStalledClientHoldsTheTurn(t *testing.T) {
	address := serveInTurns(t, Methods{
		"small": func(context.Context, Params) (any, error) { return true, nil },
		"large": func(context.Context, Params) (any, error) { return strings.Repeat("x", 8<<20), nil },
		"wait": func(ctx context.Context, _ Params) (any, error) {
			fairqueue.Wait(ctx, func() { <-ctx.Done() })
			return nil, nil
		},
	})
	const opening = "POST / HTTP/1.1\r\nHost: node\r\n"
	const chunked = opening + "Transfer-Encoding: chunked\r\n\r\n"
	const upgrade = "GET / HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
	call := func(method string) string { return `{"jsonrpc":"2.0","id":1,"method":"` + method + `"}` }
	post := func(body string) string {
		return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", opening, len(body), body)
	}
	frame := func(text string) string { return string([]byte{0x81, 0x80 + byte(len(text)), 0, 0, 0, 0}) + text }
	tooManyWaits := "[" + strings.Repeat(call("wait")+",", maxRunning) + call("wait") + "]"
	for name, sent := range map[string]string{
		"half a header":                   opening,
		"a line that fills the buffer":    opening + strings.Repeat("x", 4095),
		"half a body":                     opening + "Content-Length: 100\r\n\r\n{",
		"half a chunk's length":           chunked + strings.Repeat("0", 4095),
		"a body that no handler reads":    "PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n{",
		"an idle connection":              post(call("small")),
		"an unread answer":                post(call("large")),
		"a call that waits":               post(call("wait")),
		"more waiting calls than may run": post(tooManyWaits),
		"an idle WebSocket":               upgrade,
		"half a frame":                    upgrade + frame(call("small"))[:10],
		"an unread frame":                 upgrade + frame(call("large")),
	} {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, sent)
		time.Sleep(50 * time.Millisecond)
		io.WriteString(conn, "0") // net/http reads this in the background if a handler is running.
		time.Sleep(10 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		if err := Call(ctx, "http://"+address, nil, "small"); err != nil {
			t.Fatalf("beside %s: %v", name, err)
		}
	}
}
