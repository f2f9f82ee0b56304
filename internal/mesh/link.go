package mesh

import (
	"context"
	"io"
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

// A link is the way out to one peer. It is dialled at the first Send.
type link struct {
	mesh  *Mesh
	peer  config.Node
	start sync.Once
	queue chan any
}

// Send queues a message for a node, or drops it.
func (m *Mesh) Send(to string, message any) {
	l := m.links[to]
	if m.faults.blocks(l.peer.Role) {
		return
	}
	l.start.Do(func() {
		l.queue = make(chan any, queueLength)
		go l.run()
	})
	select {
	case l.queue <- message:
	default:
	}
}

func (l *link) run() {
	m := l.mesh
	for failures := 1; m.ctx.Err() == nil; failures++ {
		conn, err := m.dial(m.ctx, l.peer, hello{})
		if err == nil {
			failures, err = 0, l.pump(conn)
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

func (l *link) pump(conn *braid) error {
	ctx, cancel := context.WithCancel(l.mesh.ctx)
	defer cancel()
	context.AfterFunc(ctx, conn.close)
	for _, s := range conn.strands {
		go func() { // The peer never writes, so this returns when the connection is gone.
			s.in.Peek(1)
			cancel()
		}()
	}
	var buffer []byte
	for {
		select {
		case <-ctx.Done():
			return io.EOF
		case message := <-l.queue:
			buffer = appendMessage(buffer[:0], message)
		}
		for len(l.queue) > 0 && len(buffer) < writeBytes {
			buffer = appendMessage(buffer, <-l.queue)
		}
		if _, err := conn.Write(buffer); err != nil {
			return err
		}
	}
}
