package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// TestAClientThatClosesItsSendingSideIsAnswered uses a method that answers only once its call has been abandoned.
func TestAClientThatClosesItsSendingSideIsAnswered(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		p.serve(t, config.DefaultLimits(), func(ctx context.Context, _ []*fastjson.Value) (Start, error) {
			return func(reply Reply) { context.AfterFunc(ctx, func() { reply("late", nil) }) }, nil
		})
		call := echoCall(0, "")
		c := p.dial(t)
		c.send(textFrame(call))
		must(t, c.tcp.Conn.(*net.TCPConn).CloseWrite())
		c.expectEchoes(1, func(int) string { return "late" })
		c.expectEnd()
		if p.hasTLS {
			return
		}

		conn, err := net.Dial("tcp", p.address)
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
		fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(call), call)
		must(t, conn.(*net.TCPConn).CloseWrite())
		if response, err := io.ReadAll(conn); !strings.Contains(string(response), `"result":"late"`) {
			t.Errorf("over HTTP, got %q, %v", response, err)
		}
	})
}

func TestAFinishingWebSocketWaitsForItsClientToRead(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		p.sockets = NewSockets()
		p.serve(t, config.DefaultLimits(), echo)
		c := p.dial(t)
		c.ask()
		p.sockets.beginFinishing()
		c.next(ws.OpClose)
		for range 3 { // A client that is behind in reading has not seen the close frame, and goes on sending.
			time.Sleep(100 * time.Millisecond)
			c.send(textFrame(echoCall(1, "ignored")))
		}
		c.send(clientFrame(ws.OpClose, true, ""))
		c.expectEnd()
	})
}
