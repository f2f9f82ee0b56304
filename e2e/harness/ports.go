package harness

import (
	"net"
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// FirstPort returns the first of a range of ports that belong to the test, for other processes to listen on. A port that
// the kernel has chosen would not do: any connection may get it before its server has started.
func FirstPort(t testing.TB) int {
	port, release, err := devnet.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return port
}

// FreeAddress returns an address on the loopback interface with such a port.
func FreeAddress(t testing.TB) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(FirstPort(t)))
}
