package ratelimit

import (
	"net"
	"net/http"
	"syscall"
	"testing"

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

func TestACertificateDoesNotLiftTheBoundOnConnections(t *testing.T) {
	const files = 128
	var guard *PortGuard
	withOpenFiles(t, files, func() { guard = NewPortGuard(config.DefaultLimits(), nil) })
	port := serveNode(t, newNetwork(t), config.Settlement, guard)
	isServed := func(conn net.Conn) bool { return statusOn(conn) == http.StatusOK }
	var conns []net.Conn
	for range files {
		conn := port.dial(port.settingsOf(port.network, config.Gateway))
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
