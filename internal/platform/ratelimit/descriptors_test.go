package ratelimit

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// withOpenFiles runs create while the process's limit on open files is lowered.
func withOpenFiles(t *testing.T, files uint64, create func()) {
	var before syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: before.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before)
	create()
}

func TestBothPortsTogetherLeaveDescriptorsForFiles(t *testing.T) {
	const files = 1024
	withOpenFiles(t, files, func() {
		public, peer := NewPortGuard(config.LoadTestLimits(), nil), NewPeerPortGuard(config.LoadTestLimits())
		var taken int64
		for _, p := range []*pool{
			public.connections, public.nodeConnections, public.relays, peer.connections, peer.nodeConnections,
		} {
			taken += p.capacity
		}
		if taken > files*3/4 {
			t.Errorf("connections may take %d of %d descriptors", taken, files)
		}
	})
}

func TestANodeTokenDoesNotLiftTheBoundOnConnections(t *testing.T) {
	useTokensOfALoneGateway(t)
	const files = 128
	var guard *PortGuard
	withOpenFiles(t, files, func() { guard = NewPortGuard(config.DefaultLimits(), nil) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.NotFoundHandler()}
	go guard.Serve(server, listener, nil)
	defer server.Close()
	isServed := func(conn net.Conn) bool {
		request := httptest.NewRequest(http.MethodGet, "http://gateway:1/", nil)
		AddNodeToken(request)
		conn.SetDeadline(time.Now().Add(time.Minute))
		request.Write(conn)
		_, err := http.ReadResponse(bufio.NewReader(conn), request)
		return err == nil
	}
	var conns []net.Conn
	for range files {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if !isServed(conn) {
			t.Fatal("a node's new connection is not served")
		}
		conns = append(conns, conn)
	}
	open := 0
	for _, conn := range conns {
		if isServed(conn) {
			open++
		}
	}
	if open > files/4 {
		t.Errorf("one node holds %d of %d descriptors", open, files)
	}
}
