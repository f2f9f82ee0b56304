package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setTCPTimeouts makes the kernel end a connection whose data stays unacknowledged, or unread, for the given time.
func setTCPTimeouts(conn syscall.RawConn, timeout time.Duration) error {
	const retransmitMicros = 20_000
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		// By default a lost packet is resent after 200 ms, which is nearly an election timeout. This option exists
		// since Linux 6.15.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, retransmitMicros)
	})
}

// awaitsAnswer reports whether the kernel has sent a probe or a retransmission that the peer's kernel has not answered.
func awaitsAnswer(conn syscall.RawConn) (awaits bool) {
	_ = conn.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		awaits = err == nil && (info.Retransmits > 0 || info.Probes > 0)
	})
	return awaits
}

// unsentInKernel returns how many bytes the kernel has accepted for a TCP connection but not yet sent, or 0 if the
// kernel does not say.
func unsentInKernel(conn syscall.RawConn) (bytes int) {
	_ = conn.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
	return bytes
}
