package ratelimit

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// A greetingListener completes any TLS handshake before net/http gets the connection. Each connection is greeted on a
// goroutine of its own, so that a silent client holds up nobody.
type greetingListener struct {
	listener
	// negotiate returns the connection over which the client speaks HTTP.
	negotiate func(*conn) (net.Conn, error)
	// ctx ends when the listener is closed.
	ctx      context.Context
	cancel   context.CancelFunc
	accepted chan acceptance
}

type acceptance struct {
	conn net.Conn
	err  error
}

func newGreetingListener(inner listener, negotiate func(*conn) (net.Conn, error)) *greetingListener {
	l := &greetingListener{listener: inner, negotiate: negotiate, accepted: make(chan acceptance)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go func() {
		for l.ctx.Err() == nil {
			if c, err := inner.Accept(); err != nil {
				l.pass(acceptance{err: err})
			} else {
				go l.greet(c.(*conn))
			}
		}
	}()
	return l
}

func (l *greetingListener) Accept() (net.Conn, error) {
	select {
	case next := <-l.accepted:
		return next.conn, next.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *greetingListener) Close() error {
	l.cancel()
	return l.listener.Close()
}

// pass gives Accept its next result, and reports false if the listener has been closed.
func (l *greetingListener) pass(next acceptance) bool {
	select {
	case l.accepted <- next:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// greet passes a connection on once it is ready for HTTP, or else closes it.
func (l *greetingListener) greet(c *conn) {
	stopWatching := context.AfterFunc(l.ctx, c.abort)
	c.SetDeadline(time.Now().Add(greetingTimeout))
	ready, err := l.negotiate(c)
	c.SetDeadline(time.Time{})
	c.task.Load().Pause() // The server's goroutine takes the next turn.
	stopWatching()
	if err != nil || !l.pass(acceptance{conn: ready}) {
		c.Close()
	}
}

// handshake runs the handshake of secure, which is on top of c, in the connection's turns. It then ends the connection's
// task, because through TLS, Read could not recognize the read with which net/http watches for a hangup.
func (c *conn) handshake(secure *tls.Conn) error {
	err := secure.Handshake()
	c.task.Swap(nil).End()
	return err
}
