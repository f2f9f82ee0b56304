package ratelimit

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// connect gives an address a connection that has no socket. It returns the connections that had to make room.
func (g *PortGuard) connect(address *principal, isWebSocket, isBusy bool) (evicted []*holding, ok bool) {
	c := &conn{guard: g, address: address}
	c.slot = holding{pool: g.connections, principal: address, conn: c}
	c.dismissedSlot = holding{pool: g.dismissed, principal: address, conn: c}
	c.isWebSocket.Store(isWebSocket)
	c.session.Store(&Session{IsBusy: func() bool { return isBusy }})
	evicted, ok = c.slot.take(1)
	for _, h := range evicted {
		h.conn.dismissedSlot.take(1)
	}
	return evicted, ok
}

func TestManyAddressesWithOneBusyConnectionKeepNoNewcomerOut(t *testing.T) {
	limits := config.DefaultLimits()
	limits.Connections = 32
	guard := NewGatewayGuard(limits, nil)
	knownbug.Expect(t, 1591, func() error {
		for range 2 * limits.Connections {
			if _, ok := guard.connect(new(principal), false, true); !ok {
				return errors.New("a newcomer is turned away")
			}
		}
		return nil
	})
}

func TestTheFirstPollsCostAnAddressWithManyWebSocketsNone(t *testing.T) {
	guard, address := NewGatewayGuard(config.DefaultLimits(), nil), new(principal)
	for range 60 {
		guard.connect(address, true, false)
		address.webSockets.Add(1)
	}
	knownbug.Expect(t, 1923, func() error {
		for range 41 {
			if evicted, _ := guard.connect(address, false, true); len(evicted) > 0 && evicted[0].conn.isWebSocket.Load() {
				return errors.New("a WebSocket makes room for a poll")
			}
			address.httpRequests.Add(1)
		}
		return nil
	})
}
