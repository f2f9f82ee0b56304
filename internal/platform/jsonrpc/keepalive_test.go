package jsonrpc

import (
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAQuietSocketIsPingedAndItsPongsAreFree(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		p.pingInterval = 100 * time.Millisecond
		limits := config.DefaultLimits()
		limits.ConnectionRate = 4 // If the pongs were charged, the call would be read after the client's deadline.
		p.serve(t, limits, echo)
		c := p.dial(t)
		for range 10 {
			frame, err := ws.ReadFrame(c.in)
			if must(t, err); frame.Header.OpCode != ws.OpPing {
				t.Fatalf("got %+v", frame.Header)
			}
			c.send(clientFrame(ws.OpPong, true, string(frame.Payload)))
		}
		c.ask()
	})
}
