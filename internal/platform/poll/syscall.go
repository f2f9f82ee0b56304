package poll

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive and Send never block, so they use raw system calls, of which Go's scheduler is not told. An ordinary system
// call wakes the scheduler's monitor thread whenever the process has been idle, which costs more than the call itself.

// Receive reads what has arrived on a socket. It returns ErrWouldBlock if nothing has, and io.EOF at the end.
func Receive(fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd,
		uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, ErrWouldBlock
	case errno != 0:
		return 0, errno
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// Send writes as much to a socket as the kernel takes at once, which may be nothing.
func Send(fd uintptr, p []byte) (int, error) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd,
		uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, errno
	}
	return int(n), nil
}

// ErrWouldBlock says that nothing has arrived yet. It is a temporary net.Error, after which crypto/tls can read again.
var ErrWouldBlock error = wouldBlock{}

type wouldBlock struct{}

func (wouldBlock) Error() string   { return "no data has arrived yet" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }
