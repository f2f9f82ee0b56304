package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// giveUpOnSilence ends a connection whose data goes unacknowledged. Otherwise TCP backs off during a partition,
// and stays quiet for about as long again after it has healed.
func giveUpOnSilence(_, _ string, conn syscall.RawConn) error {
	const silenceMs, retransmitMicros = 1500, 20_000
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, silenceMs)
		// By default a lost packet waits 200 ms, nearly an election's worth. Linux has this setting since 6.15.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, retransmitMicros)
	})
}

// unsentInKernel returns how much of what was written to a TCP connection has yet to leave, or 0 if it cannot tell.
func unsentInKernel(conn syscall.RawConn) (bytes int) {
	_ = conn.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
	return bytes
}

// setLowWater sets how many bytes must have arrived before the kernel reports a socket as readable.
func setLowWater(conn syscall.RawConn, bytes int) {
	_ = conn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
}
