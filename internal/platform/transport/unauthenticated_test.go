package transport

import (
	"net"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Unauthenticated clients at the peer's own address open more connections than the port allows, so some are evicted.
func TestUnauthenticatedClientsEvictNoPeer(t *testing.T) {
	defer func(before int64) { peerLimits.Connections = before }(peerLimits.Connections)
	peerLimits.Connections = 20
	network, _, inbox := serveSequencer(t)
	sendFrom := func(m *Transport) {
		t.Helper()
		m.Send("sequencer", &protocol.Submit{})
		if got := <-inbox; got.from != "gateway" || !isSubmit(got.message) {
			t.Fatalf("the sequencer got %T from %s", got.message, got.from)
		}
	}
	gateway := newTransport(t, network, "gateway")
	sendFrom(gateway)
	var unauthenticated []net.Conn
	for range 100 {
		conn, err := net.Dial("tcp", network.Locate("sequencer").Peer)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		unauthenticated = append(unauthenticated, conn)
	}
	unauthenticated[0].Read(make([]byte, 1)) // Read returns when the oldest of these connections is evicted.
	sendFrom(gateway)
}

func isSubmit(message any) bool {
	_, ok := message.(*protocol.Submit)
	return ok
}
