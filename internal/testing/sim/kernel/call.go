package kernel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A call is one system call.
//
// An argument may point into the caller's stack, which moves when it grows. So what pointer, bytes and argument return
// must stay in local variables, and must never be stored.
type call struct {
	*Process
	arguments [6]uintptr
	stack     [2]uintptr
}

func (c *call) int(i int) int { return int(c.arguments[i]) }

func (c *call) pointer(i int) unsafe.Pointer {
	return c.machine.kernel.runtime.Pointer(c.arguments[i], c.stack)
}

// bytes returns the buffer that the arguments i and i+1 describe.
func (c *call) bytes(i int) []byte { return unsafe.Slice((*byte)(c.pointer(i)), c.int(i+1)) }

func argument[T any](c *call, i int) *T { return (*T)(c.pointer(i)) }

func (k *Kernel) call(owner any, trap uintptr, arguments [6]uintptr, stack [2]uintptr) (result, errno uintptr) {
	c := call{owner.(*Process), arguments, stack}
	count, err := c.dispatch(trap)
	if err != nil {
		number, ok := errors.AsType[unix.Errno](err)
		if !ok {
			panic(fmt.Sprintf("system call %d%v: %v", trap, arguments, err))
		}
		count, errno = -1, uintptr(number)
	}
	const prime = 1099511628211
	for _, word := range [...]uint64{uint64(now()), uint64(trap), uint64(count), uint64(errno)} {
		k.Trace = (k.Trace ^ word) * prime
	}
	return uintptr(count), errno
}

var errNotSimulated = errors.New("this is not simulated; add it to package kernel")

func (c *call) dispatch(trap uintptr) (int, error) {
	switch trap {
	case unix.SYS_GETRANDOM:
		buffer := c.bytes(0)
		for i := range buffer {
			buffer[i] = byte(rand.Uint32())
		}
		return len(buffer), nil
	case unix.SYS_NANOSLEEP:
		time.Sleep(time.Duration(argument[unix.Timespec](c, 0).Nano()))
		return 0, nil
	case unix.SYS_GETCWD:
		return copy(c.bytes(0), "/\x00"), nil
	case unix.SYS_PRLIMIT64, unix.SYS_STATFS, unix.SYS_UNAME,
		unix.SYS_COPY_FILE_RANGE, unix.SYS_SPLICE, unix.SYS_SENDFILE:
		return 0, unix.ENOSYS // The callers can do without.
	case unix.SYS_SOCKET:
		return c.newSocket()
	case unix.SYS_EPOLL_CREATE1:
		return c.open(newEpoll()), nil
	case unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT,
		unix.SYS_RENAMEAT2, unix.SYS_LINKAT, unix.SYS_FCHMODAT, unix.SYS_READLINKAT:
		return c.onPath(trap)
	}
	return c.onDescriptor(trap)
}

// onDescriptor runs a call whose first argument is a descriptor.
func (c *call) onDescriptor(trap uintptr) (int, error) {
	fd := c.int(0)
	if trap == unix.SYS_WRITE && (fd == unix.Stdout || fd == unix.Stderr) {
		return c.output.Write(append([]byte(nil), c.bytes(1)...))
	}
	d := c.descriptor(fd)
	if d != nil && trap == unix.SYS_CLOSE {
		c.descriptors[fd-firstDescriptor] = nil
		d.close()
		return 0, nil
	}
	switch d := d.(type) {
	case *file:
		return c.onFile(trap, d)
	case *socket:
		return c.onSocket(trap, d)
	case *epoll:
		return c.onEpoll(trap, d)
	}
	return 0, unix.EBADF
}

func (k *Kernel) watch(owner any, fd uintptr, waiters unsafe.Pointer) (errno uintptr) {
	s, ok := owner.(*Process).descriptor(int(fd)).(*socket)
	if !ok {
		return uintptr(unix.EPERM)
	}
	s.waiters = waiters
	s.notify()
	return 0
}
