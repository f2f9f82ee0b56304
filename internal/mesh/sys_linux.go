package mesh

import (
	"net"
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

// unsent returns how much of what was written to a TCP connection has yet to leave, or 0 if it cannot tell.
func unsent(conn net.Conn) (bytes int) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
		}
	}
	return bytes
}
