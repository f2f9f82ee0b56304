package mesh

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

const (
	queueLength   = 1024 // messages; each protocol bounds its own bytes in flight
	writeBytes    = 256 << 10
	redialRest    = 25 * time.Millisecond
	redialsToWarn = 40
)

// A link is the way out to one peer. It is dialled at the first Send or SendNow, unless the peer is a gateway.
type link struct {
	mesh  *Mesh
	peer  config.Node
	start sync.Once
	queue chan any
	// deliver takes what the peer sends back. It is nil unless one end is a gateway.
	deliver func(from string, message any)

	// mu keeps the bytes of different messages apart. On a link that allows SendNow, it is never held while waiting
	// for the peer.
	mu     sync.Mutex
	conn   *braid       // is nil while the link is down
	socket *socket      // lies beneath the first strand of conn
	frame  bytes.Buffer // is where SendNow encodes
}

// Send queues a message for a node, or drops it.
func (m *Mesh) Send(to string, message any) {
	l := m.linkTo(to)
	if l == nil || m.faults.blocks(l.peer.Role) {
		return
	}
	l.start.Do(l.open)
	select {
	case l.queue <- message:
	default:
	}
}

// SendNow writes a message on the caller's goroutine, and never waits for the peer. It reports whether every byte is in
// the kernel, which sends them even if this process is killed or stopped the next instant.
//
// If the socket is full, the rest of the message waits in a backlog. The message is dropped whole if that backlog is
// full, if a fault cuts the link, or if the link is down, as it is until the first Send or SendNow has had it dialled.
//
// SendNow keeps no reference to the message. It is not for links between replicas, which have several connections.
func (m *Mesh) SendNow(to string, message any) bool {
	l := m.linkTo(to)
	if l == nil {
		return false
	}
	if !l.allowsSendNow() {
		panic("SendNow is not for links between replicas")
	}
	if m.faults.blocks(l.peer.Role) {
		return false
	}
	l.start.Do(l.open)

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil || l.socket.waitingBytes() >= backlogBytes {
		return false
	}
	l.frame.Reset()
	writeMessage(&l.frame, message)
	_, err := l.conn.Write(l.frame.Bytes())
	return err == nil && l.socket.waitingBytes() == 0
}

func (l *link) allowsSendNow() bool { return l.mesh.strandsTo(l.peer) == 1 }

func (l *link) open() {
	l.queue = make(chan any, queueLength)
	go l.run()
}

func (l *link) run() {
	m := l.mesh
	for failures := 1; m.ctx.Err() == nil; failures++ {
		conn, err := m.dial(m.ctx, l.peer, hello{})
		if err == nil {
			connected := time.Now()
			err = l.pump(m.ctx, conn)
			if time.Since(connected) > time.Second { // TLS reports a rejected certificate only after the dial has succeeded.
				failures = 0
			}
		}
		if failures == redialsToWarn {
			m.log.Warn("cannot reach a peer", "peer", l.peer.Name, "error", err)
		}
		time.Sleep(redialRest)
		for range len(l.queue) { // stale by now
			<-l.queue
		}
	}
}

// pump writes the queue and the socket's backlog until the connection fails.
func (l *link) pump(ctx context.Context, conn *braid) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, conn.close)
	socket := conn.strands[0].conn.NetConn().(*socket)
	if l.allowsSendNow() {
		err := socket.stopBlocking()
		if err != nil {
			return err
		}
	}
	l.setConnection(conn, socket)
	defer l.setConnection(nil, nil)
	for _, s := range conn.strands {
		go func() { cancel(l.read(conn, s)) }()
	}
	var batch bytes.Buffer
	for {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-socket.hasBacklog:
		case message := <-l.queue:
			err = l.writeBatch(&batch, message)
		}
		if err == nil {
			// Draining after each batch leaves a slow peer's messages in the queue, which is bounded.
			err = socket.drain()
		}
		if err != nil {
			return err
		}
	}
}

// read returns when the connection is gone.
func (l *link) read(conn *braid, s strand) error {
	if l.deliver != nil {
		return l.mesh.receive(conn, l.peer, l.deliver)
	}
	_, err := s.in.Peek(1) // This peer never writes.
	return err
}

func (l *link) setConnection(conn *braid, socket *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = conn
	l.socket = socket
}

// writeBatch writes a message together with those that are queued behind it.
func (l *link) writeBatch(batch *bytes.Buffer, first any) error {
	batch.Reset()
	writeMessage(batch, first)
	for len(l.queue) > 0 && batch.Len() < writeBytes {
		writeMessage(batch, <-l.queue)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.conn.Write(batch.Bytes())
	return err
}
