package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/limit"
	"github.com/keelhaul/keelhaul/internal/protocol"
)

// A stranger's connection costs a goroutine and a handshake until it times out. A host's nodes need one for each
// peer and a few for transfers, and dial a dead peer 40 times a second.
var peerLimits = config.Limits{Connections: 8192, AddressConnections: 1024}

// Serve accepts peers until Close. It calls deliver on one goroutine for each peer.
func (m *Mesh) Serve(listener net.Listener, deliver func(from string, message any)) {
	listener = limit.NewGate(peerLimits, nil).Listen(listener)
	context.AfterFunc(m.ctx, func() { listener.Close() })
	for m.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors, perhaps
			continue
		}
		go func() {
			defer conn.Close()
			defer context.AfterFunc(m.ctx, func() { conn.Close() })()
			if err := m.welcome(tls.Server(conn, m.tls), deliver); err != nil && !errors.Is(err, io.EOF) && m.ctx.Err() == nil {
				m.log.Debug("connection ended", "from", conn.RemoteAddr(), "error", err)
			}
		}()
	}
}

func (m *Mesh) welcome(conn *tls.Conn, deliver func(string, any)) error {
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := conn.Handshake(); err != nil {
		return err
	}
	in := newFrameReader(conn)
	in.limit = smallFrameBytes
	var h hello
	if err := in.decode(&h); err != nil {
		return err
	}
	conn.SetDeadline(time.Time{})
	name := conn.ConnectionState().PeerCertificates[0].Subject.CommonName
	peer, known := m.network.Node(name)
	switch {
	case h.Transfer != "" && (known || name == config.OperatorName):
		peer.Name = name
		return m.serveTransfer(conn, peer, h)
	case known && name != m.self.Name:
		return m.receive(conn, in, peer, deliver)
	}
	return fmt.Errorf("%q is not a peer of this node", name)
}

// receive delivers a peer's messages until the connection ends, or a newer one of that peer replaces it.
func (m *Mesh) receive(conn net.Conn, in *frameReader, peer config.Node, deliver func(string, any)) error {
	m.mu.Lock()
	older := m.inbound[peer.Name]
	m.inbound[peer.Name] = conn
	m.mu.Unlock()
	if older != nil {
		older.SetDeadline(time.Now())
	}
	line := delayLine{faults: &m.faults, role: peer.Role, deliver: func(message any) { deliver(peer.Name, message) }}
	defer func() {
		m.mu.Lock()
		current := m.inbound[peer.Name] == conn
		m.mu.Unlock()
		if current {
			line.pass(&protocol.Hangup{})
		}
		line.close()
	}()
	if m.self.Role != config.Sequencer || peer.Role != config.Gateway && peer.Role != config.Rollup {
		in.limit = maxFrameBytes
	}
	allowed := func(route *protocol.Route) bool { return route.Allows(peer.Role, m.self.Role) }
	for {
		message, err := in.message(allowed)
		if err != nil {
			return err
		}
		line.pass(message)
	}
}
