package kernel

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An epoll reports which of its sockets are ready, for as long as they are.
type epoll struct {
	interests []interest
	// changed holds a value if a socket may have become ready.
	changed chan struct{}
}

type interest struct {
	socket *socket
	event  unix.EpollEvent
}

func newEpoll() *epoll { return &epoll{changed: make(chan struct{}, 1)} }

func (e *epoll) close() {}

func (e *epoll) wake() {
	select {
	case e.changed <- struct{}{}:
	default:
	}
}

func (e *epoll) forget(s *socket) {
	e.interests = slices.DeleteFunc(e.interests, func(i interest) bool { return i.socket == s })
	s.poller = nil
}

func (c *call) onEpoll(trap uintptr, e *epoll) (int, error) {
	if trap != unix.SYS_EPOLL_CTL { // The number of the call that waits depends on the processor.
		ready := e.await(time.Duration(c.int(3)) * time.Millisecond)
		return copy(unsafe.Slice(argument[unix.EpollEvent](c, 1), c.int(2)), ready), nil
	}
	s, ok := c.descriptor(c.int(2)).(*socket)
	if !ok {
		return 0, unix.EBADF
	}
	e.forget(s)
	if c.int(1) != unix.EPOLL_CTL_DEL {
		e.interests = append(e.interests, interest{s, *argument[unix.EpollEvent](c, 3)})
		s.poller = e
		e.wake()
	}
	return 0, nil
}

func (e *epoll) await(timeout time.Duration) []unix.EpollEvent {
	expired := time.After(timeout)
	for {
		if ready := e.ready(); len(ready) > 0 {
			return ready
		}
		select {
		case <-e.changed:
		case <-expired:
			return nil
		}
	}
}

func (e *epoll) ready() (events []unix.EpollEvent) {
	for _, i := range e.interests {
		if !i.socket.isReadable() {
			i.event.Events &^= unix.EPOLLIN
		}
		if !i.socket.isWritable() {
			i.event.Events &^= unix.EPOLLOUT
		}
		if i.event.Events != 0 {
			events = append(events, i.event)
		}
	}
	return events
}
