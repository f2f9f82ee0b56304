package geth

import (
	"context"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// A call is canceled by closing its connection. But the library's EVM notices that only at a jump, and a search of logs only between
// blocks. So a connection closes just its sending side, which cancels the call as well, and the engine closes the other once it has stopped.

// stopLimit is how long the engine may take to stop a call. The slowest contracts use up the gas of one in about 3 s.
const stopLimit = 10 * time.Second

// A lingeringConn is a connection to the engine that outlasts its Close until the engine has closed it too.
type lingeringConn struct {
	*net.TCPConn
	reading   sync.Mutex
	isClosing atomic.Bool
	closed    chan struct{}
}

func dialLingering(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &lingeringConn{TCPConn: conn.(*net.TCPConn), closed: make(chan struct{})}, nil
}

func (c *lingeringConn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.isClosing.Load() {
		return 0, net.ErrClosed
	}
	return c.TCPConn.Read(p)
}

// Close does not wait. An error of any of its steps means that the connection has ended.
func (c *lingeringConn) Close() error {
	if c.isClosing.Swap(true) {
		return nil
	}
	_ = c.SetDeadline(time.Now()) // That ends the reads and writes that are under way.
	_ = c.CloseWrite()
	go func() {
		c.reading.Lock()
		_ = c.SetReadDeadline(time.Now().Add(stopLimit))
		c.reading.Unlock()
		_, _ = io.Copy(io.Discard, c.TCPConn)
		_ = c.TCPConn.Close()
		close(c.closed)
	}()
	return nil
}

// WatchCalls returns a context for calls of a Client, one after another. Once they have returned, afterStop has a function called
// as soon as the engine works on none of them. It does not wait.
func WatchCalls(ctx context.Context) (_ context.Context, afterStop func(func())) {
	var last atomic.Pointer[lingeringConn]
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn, _ := got.Conn.(*lingeringConn)
		last.Store(conn)
	}}
	return httptrace.WithClientTrace(ctx, trace), func(f func()) {
		conn := last.Load()
		if conn == nil || !conn.isClosing.Load() {
			f()
			return
		}
		go func() {
			<-conn.closed
			f()
		}()
	}
}
