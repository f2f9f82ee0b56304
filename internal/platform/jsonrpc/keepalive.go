package jsonrpc

import (
	"cmp"
	"context"
	"time"

	"github.com/gobwas/ws"
)

// pingInterval is below the 30 or 60 s after which proxies and load balancers commonly close a silent connection.
const pingInterval = 25 * time.Second

// keepAlive pings the client regularly until the socket ends.
func (k *socket) keepAlive() {
	interval := cmp.Or(k.server.pingInterval, pingInterval)
	k.writing.Lock() // The first ping must find the timer.
	defer k.writing.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(interval, func() {
		k.writing.Lock()
		defer k.writing.Unlock()
		k.owesPong.Store(true)
		if k.writeAndWait(ws.CompiledPing) != nil {
			k.disconnect()
			return
		}
		timer.Reset(interval)
	})
	context.AfterFunc(k.ctx, func() { timer.Stop() })
}
