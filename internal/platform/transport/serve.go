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

// peerLimits bound the connections whose TLS handshake has not finished. Each costs a goroutine until it times out or
// is evicted. The limits allow for the nodes of one host, which open one connection to each peer, or eight between
// replicas, and which redial a dead peer 40 times a second.
var peerLimits = config.Limits{Connections: 2048, AddressConnections: 1024}

// handshakeCores is how many cores the TLS handshakes of all unauthenticated clients may use together.
const handshakeCores = 0.5

// Deliver receives the messages of one peer, in order. The peer's connection is not read until the function returns.
// The function may keep the messages, but not the slice.
type Deliver func(from string, messages []any)

// A batch of messages is delivered when nothing more has arrived, or when it has reached one of these bounds.
const (
	batchMessages = 256
	batchBytes    = 512 << 10
)

// Serve accepts peers until Close. It calls deliver on one goroutine for each connection. A peer that has just
// redialled has two connections for a moment, so calls for one peer can overlap.
func (t *Transport) Serve(listener net.Listener, deliver Deliver) {
	guard := ratelimit.NewPeerPortGuard(peerLimits)
	guard.Schedule(fairqueue.NewScheduler(handshakeCores))
	listener = guard.Listen(listener)
	context.AfterFunc(t.ctx, func() { listener.Close() })
	for t.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // The process may be out of file descriptors.
			continue
		}
		go func() {
			defer conn.Close()
			defer context.AfterFunc(t.ctx, func() { conn.Close() })()
			err := t.authenticateAndServe(tls.Server(newSocket(conn), t.tls), deliver)
			if err != nil && !errors.Is(err, io.EOF) && t.ctx.Err() == nil {
				t.log.Debug("connection ended", "from", conn.RemoteAddr(), "error", err)
			}
		}()
	}
}

// authenticateAndServe completes the TLS handshake of an accepted stripe, reads its hello and identifies the peer. It
// returns when the stripe's connection has been served or abandoned.
func (t *Transport) authenticateAndServe(conn *tls.Conn, deliver Deliver) error {
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	s := conn.NetConn().(*socket)
	s.reader = io.LimitReader(s.tcpConn, ratelimit.HandshakeBytes)
	if err := conn.Handshake(); err != nil {
		return err
	}
	if err := t.release.checkVersion(conn); err != nil {
		return err
	}
	s.reader = s.tcpConn
	ratelimit.Trust(s.tcpConn, conn.ConnectionState().PeerCertificates[0].Subject.CommonName)
	in := newEnvelopeReader(conn)
	in.limit = smallEnvelopeBytes
	var h hello
	if err := in.decode(&h); err != nil {
		return err
	}
	conn.SetDeadline(time.Time{})
	peer, err := t.identity.Recognize(conn.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	if err := t.checkMembers(peer, h.Members); err != nil {
		return err
	}
	if vouchesForRemovals(peer) {
		t.network.HearRemoved(peer.Name, h.RemovedGateways)
	}
	if h.Stripe == 0 {
		defer t.closeAtRevocation(peer.Name, stripe{conn, in.in})()
	}
	var serve func(*stripedConn) error
	switch {
	case h.Transfer != "":
		serve = func(conn *stripedConn) error { return t.serveTransfer(conn, peer, h) }
	case peer.Name == config.OperatorName || peer.Name == t.self.Name:
		return fmt.Errorf("%q is not a peer of this node", peer.Name)
	case peer.Role == config.Gateway:
		serve = func(conn *stripedConn) error { return t.serveGateway(conn, peer, deliver) }
	default:
		serve = func(conn *stripedConn) error { return t.receive(conn, peer, deliver) }
	}
	return t.assemble(peer, h, stripe{conn, in.in}, serve)
}

// A partialConn is an accepted connection that is waiting for the rest of its stripes.
type partialConn struct {
	stripedConn
	// missing is how many stripes have yet to arrive.
	missing int
	// done is closed when the connection has been served or abandoned.
	done chan struct{}
}

type partialKey struct {
	peer   string
	connID uint64
}

// assemble adds a stripe to its connection, and returns when that connection has been served or abandoned. The
// goroutine of the last stripe to arrive calls serve.
func (t *Transport) assemble(peer config.Node, h hello, s stripe, serve func(*stripedConn) error) error {
	key := partialKey{peer.Name, h.ConnID}
	count := t.stripesTo(peer)
	t.mu.Lock()
	conn := t.partial[key]
	inRange := int(h.Stripe) < count
	isDuplicate := inRange && conn != nil && conn.stripes[h.Stripe].conn != nil
	if !inRange || isDuplicate {
		t.mu.Unlock()
		return fmt.Errorf("%s has one connection too many", peer.Name)
	}
	if conn == nil {
		conn = &partialConn{stripedConn{stripes: make([]stripe, count)}, count, make(chan struct{})}
		t.partial[key] = conn
		abandonment := time.AfterFunc(handshakeTimeout, func() { t.abandon(key, conn) })
		defer abandonment.Stop()
	}
	conn.stripes[h.Stripe] = s
	conn.missing--
	if conn.missing > 0 {
		t.mu.Unlock()
		<-conn.done
		return nil
	}
	delete(t.partial, key)
	t.mu.Unlock()
	defer close(conn.done)
	return serve(&conn.stripedConn)
}

// abandon releases the stripes of a connection, unless the connection has become complete meanwhile.
func (t *Transport) abandon(key partialKey, conn *partialConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.partial[key] == conn {
		delete(t.partial, key)
		close(conn.done)
	}
}

// receive delivers a peer's messages until the connection ends, or a newer connection of that peer replaces it. Unless
// it was replaced, its last delivery is a protocol.Disconnected.
func (t *Transport) receive(conn *stripedConn, peer config.Node, deliver Deliver) error {
	t.mu.Lock()
	older := t.inbound[peer.Name]
	t.inbound[peer.Name] = conn
	t.mu.Unlock()
	if older != nil {
		older.setDeadline(time.Now())
	}
	filter := faultFilter{
		faults:  &t.faults,
		peer:    peer,
		deliver: func(messages []any) { deliver(peer.Name, messages) },
	}
	var batch []any
	var bytes int
	deliverBatch := func() {
		if len(batch) > 0 {
			if l := (*t.links.Load())[peer.Name]; l != nil {
				l.wasHeard.Store(true)
			}
			filter.forward(batch, bytes)
			clear(batch)
			batch = batch[:0]
		}
		bytes = 0
	}
	for _, s := range conn.stripes {
		s.socket().beforeWaiting = deliverBatch
	}
	defer func() {
		deliverBatch()
		t.mu.Lock()
		current := t.inbound[peer.Name] == conn
		if current {
			delete(t.inbound, peer.Name)
		}
		t.mu.Unlock()
		if current {
			filter.forward([]any{&protocol.Disconnected{}}, 0)
		}
		filter.close()
	}()
	in := newEnvelopeReader(conn)
	isGatewayOrChain := peer.Role == config.Gateway || peer.Role == config.ChainRole
	if t.self.Role == config.Sequencer && isGatewayOrChain {
		in.limit = smallEnvelopeBytes
	}
	allowed := func(route *protocol.Route) bool { return route.Allows(peer.Role, t.self.Role) }
	for {
		message, err := in.message(t.release, allowed)
		if err != nil {
			return err
		}
		if message != nil {
			batch = append(batch, message)
		}
		bytes += in.body.Len()
		if len(batch) == batchMessages || bytes >= batchBytes {
			deliverBatch()
		}
	}
}
