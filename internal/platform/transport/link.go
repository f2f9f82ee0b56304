package transport

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const (
	queueLength = 1024 // messages; each protocol bounds its own bytes in flight
	writeBytes  = 256 << 10
	// Send leaves a message above smallBytes to the link's goroutine, since to encrypt it takes longer than to wake that.
	smallBytes    = 64 << 10
	redialRest    = 25 * time.Millisecond
	redialsToWarn = 40
)

// A link is the way out to one peer. It is dialled at the first Send or SendNow, unless the peer is a gateway.
type link struct {
	mesh  *Transport
	peer  config.Node
	start sync.Once
	queue chan any
	// queued counts the messages in queue, and those that have been taken from it but not yet written.
	queued atomic.Int32
	// deliver takes what the peer sends back. It is nil unless one end is a gateway.
	deliver Deliver

	// mu keeps the bytes of different messages apart. It is never held while waiting for the peer.
	mu    sync.Mutex
	conn  *stripedConn // is nil while the link is down
	frame bytes.Buffer // is where write encodes
}

// Send sends a message to a node, or drops it.
func (m *Transport) Send(to string, message any) {
	l := m.openLink(to)
	if l == nil || l.writeIfFree(message) {
		return
	}
	l.queued.Add(1)
	select {
	case l.queue <- message:
	default:
		l.queued.Add(-1)
	}
}

// SendNow writes a message on the caller's goroutine, and never waits for the peer. It reports whether every byte is in
// the kernel, which sends them even if this process is killed or stopped the next instant.
//
// If the socket is full, the rest of the message waits in a backlog. The message is dropped whole if that backlog is
// full, if a fault cuts the link, or if the link is down, as it is until the first Send or SendNow has had it dialled.
//
// SendNow keeps no reference to the message.
func (m *Transport) SendNow(to string, message any) bool {
	l := m.openLink(to)
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil || l.conn.waitingBytes() >= backlogBytes {
		return false
	}
	l.write(message)
	return l.conn.waitingBytes() == 0
}

// openLink returns the link to a node, and has it dialled. It returns nil if there is none, or a fault cuts it.
func (m *Transport) openLink(to string) *link {
	l := m.linkTo(to)
	if l == nil || m.faults.blocks(l.peer.Role) {
		return nil
	}
	l.start.Do(l.open)
	return l
}

// writeIfFree writes a small message on the caller's goroutine, if no other is before it. It reports whether it did.
func (l *link) writeIfFree(message any) bool {
	if l.queued.Load() > 0 || protocol.PayloadBytes(message) > smallBytes {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil || l.conn.waitingBytes() > 0 {
		return false
	}
	l.write(message)
	return true
}

// write sends a message, and closes a connection that fails. The caller holds mu.
func (l *link) write(message any) {
	l.frame.Reset()
	writeMessage(&l.frame, message)
	_, err := l.conn.Write(l.frame.Bytes())
	if err != nil {
		l.conn.close()
	}
}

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
			l.queued.Add(-1)
		}
	}
}

// pump writes the queue until the connection fails.
func (l *link) pump(ctx context.Context, conn *stripedConn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, conn.close)
	for _, s := range conn.strands {
		s.socket().stopBlocking()
	}
	l.setConnection(conn)
	defer l.setConnection(nil)
	for _, s := range conn.strands {
		go func() { cancel(l.read(conn, s)) }()
	}
	var batch bytes.Buffer
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case message := <-l.queue:
			err := l.writeBatch(&batch, message)
			if err != nil {
				return err
			}
		}
		// This wait leaves a slow peer's messages in the queue, which is bounded.
		for _, s := range conn.strands {
			s.socket().awaitDrained()
		}
	}
}

// read returns when the connection is gone.
func (l *link) read(conn *stripedConn, s stripe) error {
	if l.deliver != nil {
		return l.mesh.receive(conn, l.peer, l.deliver)
	}
	_, err := s.in.Peek(1) // This peer never writes.
	return err
}

func (l *link) setConnection(conn *stripedConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = conn
}

// writeBatch writes a message together with those that are queued behind it.
func (l *link) writeBatch(batch *bytes.Buffer, first any) error {
	batch.Reset()
	writeMessage(batch, first)
	taken := int32(1)
	for ; len(l.queue) > 0 && batch.Len() < writeBytes; taken++ {
		writeMessage(batch, <-l.queue)
	}
	defer l.queued.Add(-taken)
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.conn.Write(batch.Bytes())
	return err
}
