package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// peerLimits count connections until their handshake ends. A stranger's costs a goroutine until it times out or is
// evicted. A host's nodes open one for each peer, or eight between replicas, and dial a dead peer 40 times a second.
var peerLimits = config.Limits{Connections: 2048, AddressConnections: 1024}

// handshakeCores is the processor time that all who have yet to show a certificate may use together.
const handshakeCores = 0.5

// Deliver takes the messages that have come from a peer, in order. The peer is not read until it returns.
// It may keep the messages, but not the slice.
type Deliver func(from string, messages []any)

// A batch of messages is delivered when nothing more has arrived, or when it has reached one of these bounds.
const (
	batchMessages = 256
	batchBytes    = 512 << 10
)

// Serve accepts peers until Close. It calls deliver on one goroutine for each link, of which a peer that has just redialled has two.
func (m *Transport) Serve(listener net.Listener, deliver Deliver) {
	gate := ratelimit.NewPortGuard(peerLimits, nil)
	gate.Schedule(fairqueue.NewScheduler(handshakeCores))
	listener = gate.Listen(listener)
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
			if err := m.welcome(tls.Server(newSocket(conn), m.tls), deliver); err != nil && !errors.Is(err, io.EOF) && m.ctx.Err() == nil {
				m.log.Debug("connection ended", "from", conn.RemoteAddr(), "error", err)
			}
		}()
	}
}

func (m *Transport) welcome(conn *tls.Conn, deliver Deliver) error {
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := conn.Handshake(); err != nil {
		return err
	}
	ratelimit.Trust(conn.NetConn().(*socket).tcpConn)
	in := newFrameReader(conn)
	in.limit = smallFrameBytes
	var h hello
	if err := in.decode(&h); err != nil {
		return err
	}
	conn.SetDeadline(time.Time{})
	peer, err := m.identity.Recognize(conn.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	var serve func(*stripedConn) error
	switch {
	case h.Transfer != "":
		serve = func(b *stripedConn) error { return m.serveTransfer(b, peer, h) }
	case peer.Name == config.OperatorName || peer.Name == m.self.Name:
		return fmt.Errorf("%q is not a peer of this node", peer.Name)
	case peer.Role == config.Gateway:
		serve = func(b *stripedConn) error { return m.serveGateway(b, peer, deliver) }
	default:
		serve = func(b *stripedConn) error { return m.receive(b, peer, deliver) }
	}
	return m.gather(peer, h, stripe{conn, in.in}, serve)
}

// A looseBraid waits for the rest of its strands.
type looseBraid struct {
	stripedConn
	missing int
	over    chan struct{} // closed when it has been served, or given up
}

type looseKey struct {
	peer  string
	braid uint64
}

// gather adds a strand to its braid, and returns when that is over. The last strand to come serves it.
func (m *Transport) gather(peer config.Node, h hello, s stripe, serve func(*stripedConn) error) error {
	key, count := looseKey{peer.Name, h.Braid}, m.strandsTo(peer)
	m.mu.Lock()
	b := m.loose[key]
	if int(h.Strand) >= count || b != nil && b.strands[h.Strand].conn != nil {
		m.mu.Unlock()
		return fmt.Errorf("%s has one connection too many", peer.Name)
	}
	if b == nil {
		b = &looseBraid{stripedConn{strands: make([]stripe, count)}, count, make(chan struct{})}
		m.loose[key] = b
		defer time.AfterFunc(handshakeTimeout, func() { m.giveUp(key, b) }).Stop()
	}
	b.strands[h.Strand] = s
	if b.missing--; b.missing > 0 {
		m.mu.Unlock()
		<-b.over
		return nil
	}
	delete(m.loose, key)
	m.mu.Unlock()
	defer close(b.over)
	return serve(&b.stripedConn)
}

func (m *Transport) giveUp(key looseKey, b *looseBraid) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loose[key] == b {
		delete(m.loose, key)
		close(b.over)
	}
}

// receive delivers a peer's messages until the connection ends, or a newer one of that peer replaces it.
func (m *Transport) receive(conn *stripedConn, peer config.Node, deliver Deliver) error {
	m.mu.Lock()
	older := m.inbound[peer.Name]
	m.inbound[peer.Name] = conn
	m.mu.Unlock()
	if older != nil {
		older.setDeadline(time.Now())
	}
	line := delayLine{faults: &m.faults, role: peer.Role, deliver: func(messages []any) { deliver(peer.Name, messages) }}
	var batch []any
	var bytes int
	deliverBatch := func() {
		if len(batch) > 0 {
			line.pass(batch)
			clear(batch)
			batch, bytes = batch[:0], 0
		}
	}
	for _, s := range conn.strands {
		s.socket().beforeWaiting = m.beforeWaiting(s.socket(), deliverBatch)
	}
	defer func() {
		deliverBatch()
		m.mu.Lock()
		current := m.inbound[peer.Name] == conn
		if current {
			delete(m.inbound, peer.Name)
		}
		m.mu.Unlock()
		if current {
			line.pass([]any{&protocol.Disconnected{}})
		}
		line.close()
	}()
	in := newFrameReader(conn)
	if m.self.Role == config.Sequencer && (peer.Role == config.Gateway || peer.Role == config.ChainRole) {
		in.limit = smallFrameBytes
	}
	allowed := func(route *protocol.Route) bool { return route.Allows(peer.Role, m.self.Role) }
	for {
		message, err := in.message(allowed)
		if err != nil {
			return err
		}
		batch = append(batch, message)
		bytes += in.body.Len()
		if len(batch) == batchMessages || bytes >= batchBytes {
			deliverBatch()
		}
	}
}

// beforeWaiting returns what a socket does when it has been read to the end.
func (m *Transport) beforeWaiting(s *socket, deliverBatch func()) func() {
	if m.gatherFor == 0 {
		return deliverBatch
	}
	var lastWaitBegan time.Time
	return func() {
		now := time.Now()
		deliverBatch()
		isBusy := now.Sub(lastWaitBegan) < m.gatherFor
		hasKeptUp := time.Since(now) < m.gatherFor
		if isBusy && hasKeptUp {
			s.rest(m.gatherFor - time.Since(now))
		}
		lastWaitBegan = time.Now()
	}
}
