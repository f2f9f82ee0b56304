package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setTCPTimeouts makes the kernel end a connection whose data stays unacknowledged for 1.5 s. Otherwise TCP would back
// off during a partition, and stay quiet for about as long again after the partition has healed. The function has the
// signature of net.Dialer.Control.
func setTCPTimeouts(_, _ string, conn syscall.RawConn) error {
	const userTimeoutMs, retransmitMicros = 1500, 20_000
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMs)
		// By default a lost packet is resent after 200 ms, which is nearly an election timeout. This option exists
		// since Linux 6.15.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, retransmitMicros)
	})
}

// unsentInKernel returns how many bytes the kernel has accepted for a TCP connection but not yet sent, or 0 if the
// kernel does not say.
func unsentInKernel(conn syscall.RawConn) (bytes int) {
	_ = conn.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
	return bytes
}

// setLowWater sets how many bytes must have arrived before the kernel reports a socket as readable.
func setLowWater(conn syscall.RawConn, bytes int) {
	_ = conn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
}
