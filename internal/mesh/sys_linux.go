package mesh

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// giveUpOnSilence ends a connection whose data goes unacknowledged. Otherwise TCP backs off during a partition,
// and stays quiet for about as long again after it has healed.
func giveUpOnSilence(_, _ string, conn syscall.RawConn) error {
	const silenceMs = 1500
	return conn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, silenceMs) })
}
