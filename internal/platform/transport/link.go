package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
)

const (
	// queueLength is how many messages may wait for one link. Each protocol bounds its own bytes in flight.
	queueLength = 1024
	// writeBytes is how many bytes of queued messages are collected for one write. It is also the unit of other bulk
	// writes.
	writeBytes = 256 << 10
	// smallBytes is the largest payload that Send writes on its caller's goroutine. Encrypting a larger one takes
	// longer than waking the link's goroutine.
	smallBytes = 64 << 10
	// redialDelay is the wait between two attempts to reach a peer.
	redialDelay = 25 * time.Millisecond
	// redialsToWarn is the number of consecutive failed attempts at which a warning is logged.
	redialsToWarn = 40
)

// A link sends messages to one peer. It is dialled at the first Send, unless the peer is a gateway.
type link struct {
	transport *Transport
	peer      config.Node
	// start runs open once.
	start sync.Once
	// queue holds the messages that Send has left to the link's goroutine.
	queue chan queuedMessage
	// queued counts the messages in queue, plus those that have been taken from queue but not yet written. While it is
	// above zero, Send must not write directly, or a message would overtake an earlier one.
	queued atomic.Int32
	// queuedBytes is the payload of the messages in queue.
	queuedBytes atomic.Int64
	// deliver receives the messages that the peer sends back. It is nil unless one end of the link is a gateway.
	deliver Deliver
	// isRemoved is set once the peer has left the network, and ends the dialling.
	isRemoved atomic.Bool
	// wasHeard is set when a message of the peer arrives, and cleared by findRival.
	wasHeard atomic.Bool
	// downSince is when the link began to dial, or nil while it is connected or unused.
	downSince atomic.Pointer[time.Time]

	// mu keeps the bytes of different messages from interleaving. It is never held while waiting for the peer.
	mu sync.Mutex
	// conn is nil while the link is down.
	conn *stripedConn
	// version is the one on which conn has agreed, or 0.
	version protocol.Version
	// encoded is the buffer in which write encodes a message.
	encoded []byte
	// busy is how long the link has encoded and written messages.
	busy time.Duration
}

// Send sends a message to a node without blocking. It drops the message if the node is unreachable or its queue is
// full. The message may be queued, so the caller must not change it afterwards.
func (t *Transport) Send(to string, message any) {
	l := t.openLink(to)
	if l != nil && !l.writeIfFree(message) {
		l.enqueue(queuedMessage{message: message})
	}
}

// SendNow is Send if the message need not be queued, and reports whether that was so. It keeps nothing of the message, so
// the caller may reuse that.
func (t *Transport) SendNow(to string, message any) bool {
	l := t.openLink(to)
	return l != nil && l.writeIfFree(message)
}

// Post is Send for an event loop that has no time to spare. It always leaves encoding and writing to the link's
// goroutine, which takes all waiting messages in one system call.
func (t *Transport) Post(to string, message any) {
	if l := t.openLink(to); l != nil {
		l.enqueue(queuedMessage{message: message})
	}
}

// PostUnfinished is Post for a message that still needs costly work. The link's goroutine calls finish, which may change
// the message, just before it encodes the message.
func (t *Transport) PostUnfinished(to string, message any, finish func()) {
	if l := t.openLink(to); l != nil {
		l.enqueue(queuedMessage{message, finish})
	}
}

type queuedMessage struct {
	message any
	finish  func() // may be nil
}

// QueuedBytes returns the protocol.PayloadBytes of the messages that wait in the queue for a node.
func (t *Transport) QueuedBytes(to string) int {
	if l := t.linkTo(to); l != nil {
		return int(l.queuedBytes.Load())
	}
	return 0
}

// enqueue leaves a message to the link's goroutine, or drops it if the queue is full.
func (l *link) enqueue(m queuedMessage) {
	bytes := int64(protocol.PayloadBytes(m.message))
	l.queued.Add(1)
	select {
	case l.queue <- m:
		l.queuedBytes.Add(bytes)
		cores.ShareWoken()
	default:
		l.queued.Add(-1)
	}
}

// dequeued accounts for a message that has been taken from the queue, and returns it finished.
func (l *link) dequeued(m queuedMessage) any {
	l.queuedBytes.Add(-int64(protocol.PayloadBytes(m.message)))
	if m.finish != nil {
		m.finish()
	}
	return m.message
}

// openLink returns the link to a node, and starts dialling it if need be. It returns nil if there is no such link, or
// if a fault blocks it.
func (t *Transport) openLink(to string) *link {
	l := t.linkTo(to)
	if l == nil || t.faults.blocks(l.peer.Role) {
		return nil
	}
	l.start.Do(l.open)
	return l
}

// writeIfFree writes a small message on the caller's goroutine, if the link is up and no earlier message is waiting. It
// reports whether it wrote the message.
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

// write sends a message, and closes the connection if that fails. The caller holds l.mu.
func (l *link) write(message any) {
	began := time.Now()
	l.encoded = l.transport.release.appendMessage(l.encoded[:0], message)
	_, err := l.conn.Write(l.encoded)
	l.noteWrite(began, len(l.encoded))
	if err != nil {
		l.conn.close()
	}
}

// open starts the link's goroutine.
func (l *link) open() {
	l.queue = make(chan queuedMessage, queueLength)
	go l.run()
}

// run dials the peer and serves the connection, again and again, until the Transport is closed.
func (l *link) run() {
	t := l.transport
	for failures := 1; t.ctx.Err() == nil && !l.isRemoved.Load(); failures++ {
		told := len(t.network.RemovedToTell())
		l.downSince.CompareAndSwap(nil, new(time.Now()))
		conn, err := l.dialUnlessDisplaced()
		if err == nil {
			l.downSince.Store(nil)
			connected := time.Now()
			ctx, end := context.WithCancel(t.ctx)
			if vouchesForRemovals(t.self) {
				go l.tellOfRemovals(ctx, told)
			}
			err = l.serveConn(ctx, conn)
			end()
			// TLS reports a rejected certificate only after the dial has succeeded, so a short-lived connection
			// counts as a failure.
			if time.Since(connected) > time.Second {
				failures = 0
			}
		}
		if failures == redialsToWarn {
			t.log.Warn("cannot reach a peer", "peer", l.peer.Name, "error", err)
		}
		time.Sleep(redialDelay)
		for range len(l.queue) { // The messages that were queued meanwhile are stale.
			l.dequeued(<-l.queue)
			l.queued.Add(-1)
		}
	}
}

// serveConn writes queued messages to conn until the connection fails or serving ends. If either end gets a new
// certificate, a new connection takes over, and the peer closes the old one.
func (l *link) serveConn(serving context.Context, conn *stripedConn) error {
	ctx, cancel := context.WithCancelCause(serving)
	defer cancel(nil)
	context.AfterFunc(ctx, conn.close)
	for _, s := range conn.stripes {
		s.socket().stopBlocking()
	}
	l.setConnection(conn, versionOf(conn.stripes[0].conn))
	defer l.setConnection(nil, 0)
	for _, s := range conn.stripes {
		go func() { cancel(l.read(conn, s)) }()
	}
	if len(conn.stripes) > 1 {
		go func() { cancel(conn.watch(ctx)) }()
	}
	renewed := make(chan *stripedConn)
	moving, stopMoving := context.WithCancel(ctx)
	defer stopMoving()
	if l.peer.Role.HasPeerPort() {
		go l.renew(ctx, conn, renewed)
		go l.followMove(moving, renewed)
	}
	var batch []byte
	for {
		select {
		case next := <-renewed:
			stopMoving()
			time.AfterFunc(handshakeTimeout, conn.close) // A revoked or replaced peer may not do so.
			if l.deliver != nil {                        // A sequencer ends a gateway's old connection at once, with the answers that are on it.
				l.deliver(l.peer.Name, []any{&protocol.Disconnected{}})
			}
			return l.serveConn(serving, next)
		case <-ctx.Done():
			return context.Cause(ctx)
		case message := <-l.queue:
			err := l.writeBatch(&batch, message)
			if err != nil {
				return err
			}
		}
		// Waiting here leaves a slow peer's messages in the queue, which is bounded, and not in the backlog.
		for _, s := range conn.stripes {
			s.socket().awaitDrained()
		}
	}
}

// read delivers the peer's messages, if the link is two-way, and returns when the stripe has failed or closed.
func (l *link) read(conn *stripedConn, s stripe) error {
	if l.deliver != nil {
		return l.transport.receive(conn, l.peer, l.deliver)
	}
	_, err := s.in.Peek(1) // The peer of a one-way link never writes, so Peek only detects the end.
	return err
}

func (l *link) setConnection(conn *stripedConn, version protocol.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.version = conn, version
}

// writeBatch writes first, together with the messages that are queued behind it, up to about writeBytes.
func (l *link) writeBatch(batch *[]byte, first queuedMessage) error {
	began := time.Now()
	*batch = l.transport.release.appendMessage((*batch)[:0], l.dequeued(first))
	taken := int32(1)
	for ; len(l.queue) > 0 && len(*batch) < writeBytes; taken++ {
		*batch = l.transport.release.appendMessage(*batch, l.dequeued(<-l.queue))
	}
	defer l.queued.Add(-taken)
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.conn.Write(*batch)
	l.noteWrite(began, len(*batch))
	return err
}
