// Package memnet is a network in memory, for tests under testing/synctest. Time stands still in a bubble while any goroutine waits
// for a real socket, and a test on the real clock fails when its host pauses.
package memnet

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// addresses holds the network's addresses. They are on the loopback, so that no outgoing proxy applies to them.
var addresses = netip.MustParsePrefix("127.77.0.0/16")

var (
	// listeners maps each address, as a string, to its *listener.
	listeners sync.Map
	// issued counts the addresses. None is used twice, so that no test gets a connection of another from a pool.
	issued atomic.Uint32
)

func newAddress() *net.TCPAddr {
	n := issued.Add(1)
	return &net.TCPAddr{IP: net.IPv4(127, 77, byte(n>>8), byte(n)), Port: 1 + int(n>>16)}
}

// Dial connects to a listener of this package, and to any other address as net.Dialer does.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !addresses.Contains(parsed.Addr()) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	trace := httptrace.ContextClientTrace(ctx)
	if trace != nil && trace.ConnectStart != nil {
		trace.ConnectStart(network, address)
	}
	var err error = syscall.ECONNREFUSED
	var connected net.Conn
	if l, found := listeners.Load(address); found {
		connected, err = l.(*listener).connect(ctx)
	}
	if trace != nil && trace.ConnectDone != nil {
		trace.ConnectDone(network, address, err)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return connected, nil
}

type listener struct {
	address  *net.TCPAddr
	accepted chan net.Conn
	closed   chan struct{}
	close    func()
}

// Listen returns a listener with a new address, which closes when the test ends.
func Listen(t testing.TB) net.Listener {
	l := &listener{address: newAddress(), accepted: make(chan net.Conn), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() {
		listeners.Delete(l.address.String())
		close(l.closed)
	})
	listeners.Store(l.address.String(), l)
	t.Cleanup(l.close)
	return l
}

func (l *listener) connect(ctx context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	client := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}
	select {
	case l.accepted <- conn{far, l.address, client}:
		return conn{near, client, l.address}, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }

type conn struct {
	net.Conn
	local, remote net.Addr
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }

// NewUnstartedServer is httptest.NewUnstartedServer in this network. The server and its connections close when the test ends.
func NewUnstartedServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler}}
	t.Cleanup(func() {
		_ = server.Config.Close() // Only the listener can fail to close.
		server.Close()
	})
	return server
}

// NewServer is NewUnstartedServer, and starts the server.
func NewServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := NewUnstartedServer(t, handler)
	server.Start()
	return server
}
