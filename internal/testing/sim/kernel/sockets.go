package kernel

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (m *Machine) newSocket() *socket {
	s := &socket{machine: m, descriptors: 1}
	s.options = options{
		retransmitDelay: defaultRetransmitDelay, keepIdle: 2 * time.Hour, keepInterval: 75 * time.Second, keepCount: 9,
	}
	m.sockets = append(m.sockets, s)
	return s
}

// newSocket opens a socket for plain TCP over IPv4. There are no others.
func (c *call) newSocket() (int, error) {
	if c.int(0) != unix.AF_INET {
		return 0, unix.EAFNOSUPPORT
	}
	if c.int(1)&^(unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC) != unix.SOCK_STREAM || c.int(2) == unix.IPPROTO_MPTCP {
		return 0, unix.EPROTONOSUPPORT
	}
	return c.open(c.machine.newSocket()), nil
}

func (s *socket) close() {
	s.waiters = nil
	s.descriptors--
	if s.descriptors > 0 {
		return
	}
	if s.poller != nil {
		s.poller.forget(s)
	}
	switch {
	case s.state == listening:
		delete(s.machine.listeners, s.local.Port())
		for _, waiting := range s.unaccepted {
			waiting.abort()
		}
	case s.state == connecting:
		s.fail(unix.ECONNABORTED)
	case len(s.unread) > 0 || s.abortsAtClose:
		s.abort()
	default:
		s.endStream()
	}
}

func (s *socket) abort() {
	if s.state == established {
		s.fail(unix.ECONNABORTED)
		s.sendReset()
	}
}

func (c *call) onSocket(trap uintptr, s *socket) (int, error) {
	switch trap {
	case unix.SYS_READ, unix.SYS_RECVFROM:
		return s.read(c.bytes(1))
	case unix.SYS_WRITE, unix.SYS_SENDTO:
		c.yield()
		return s.write(c.bytes(1))
	case unix.SYS_WRITEV:
		var joined []byte
		for _, piece := range unsafe.Slice(argument[unix.Iovec](c, 1), c.int(2)) {
			joined = append(joined, unsafe.Slice(piece.Base, piece.Len)...)
		}
		return s.write(joined)
	case unix.SYS_FCNTL:
		if c.int(1) == unix.F_DUPFD_CLOEXEC {
			s.descriptors++
			return c.open(s), nil
		}
	case unix.SYS_BIND:
		s.local = netip.AddrPortFrom(s.machine.Address, c.address().Port())
	case unix.SYS_LISTEN:
		if s.machine.listeners[s.local.Port()] != nil {
			return 0, unix.EADDRINUSE
		}
		s.state = listening
		s.machine.listeners[s.local.Port()] = s
	case unix.SYS_ACCEPT4:
		if len(s.unaccepted) == 0 {
			return 0, unix.EAGAIN
		}
		accepted := s.unaccepted[0]
		s.unaccepted = s.unaccepted[1:]
		c.setAddress(accepted.remote)
		return c.open(accepted), nil
	case unix.SYS_CONNECT:
		return 0, s.dial(c.address())
	case unix.SYS_GETSOCKNAME:
		c.setAddress(s.local)
	case unix.SYS_GETPEERNAME:
		if s.peer == nil {
			return 0, unix.ENOTCONN
		}
		c.setAddress(s.remote)
	case unix.SYS_SHUTDOWN:
		if c.int(1) != unix.SHUT_RD {
			s.endStream()
		}
	case unix.SYS_SETSOCKOPT:
		c.setOption(s)
	case unix.SYS_GETSOCKOPT:
		return 0, c.getOption(s)
	case unix.SYS_IOCTL:
		return 0, c.countBytes(s)
	default:
		return 0, errNotSimulated
	}
	return 0, nil
}

func (s *socket) read(buffer []byte) (int, error) {
	switch {
	case len(s.unread) > 0:
		count := copy(buffer, s.unread)
		s.unread = s.unread[:copy(s.unread, s.unread[count:])]
		s.peer.transmit()
		return count, nil
	case s.peerHasEnded:
		return 0, nil
	case s.state == failed:
		return 0, s.failure
	}
	return 0, unix.EAGAIN
}

func (s *socket) write(data []byte) (int, error) {
	switch {
	case s.state == failed:
		return 0, s.failure
	case s.hasEndedStream:
		return 0, unix.EPIPE
	case !s.isWritable():
		return 0, unix.EAGAIN
	}
	taken := slices.Clone(data[:min(len(data), bufferBytes-s.unackedBytes)])
	for piece := range slices.Chunk(taken, packetBytes) {
		s.send(piece)
	}
	return len(taken), nil
}

func (s *socket) dial(to netip.AddrPort) error {
	const ephemeralPorts = 1 << 15
	m := s.machine
	remote := m.kernel.machines[to.Addr()]
	if remote == nil {
		return unix.ENETUNREACH
	}
	m.lastPort++
	s.state, s.local, s.remote = connecting, netip.AddrPortFrom(m.Address, m.lastPort|ephemeralPorts), to
	s.connect(remote, connectRetransmitDelay)
	return unix.EINPROGRESS
}

// address returns the address in a call's second argument. Ports are big-endian there, and the processor is not.
func (c *call) address() netip.AddrPort {
	raw := argument[unix.RawSockaddrInet4](c, 1)
	return netip.AddrPortFrom(netip.AddrFrom4(raw.Addr), bits.ReverseBytes16(raw.Port))
}

func (c *call) setAddress(a netip.AddrPort) {
	*argument[unix.RawSockaddrInet4](c, 1) = unix.RawSockaddrInet4{
		Family: unix.AF_INET, Port: bits.ReverseBytes16(a.Port()), Addr: a.Addr().As4(),
	}
	*argument[uint32](c, 2) = unix.SizeofSockaddrInet4
}

type option struct{ level, name int }

// setOption ignores the options that the model has no use for.
func (c *call) setOption(s *socket) {
	value := *argument[int32](c, 3)
	switch (option{c.int(1), c.int(2)}) {
	case option{unix.SOL_SOCKET, unix.SO_LINGER}:
		s.abortsAtClose = *argument[unix.Linger](c, 3) == unix.Linger{Onoff: 1}
	case option{unix.SOL_SOCKET, unix.SO_KEEPALIVE}:
		s.keepsAlive = value != 0
	case option{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}:
		s.keepIdle = time.Duration(value) * time.Second
	case option{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}:
		s.keepInterval = time.Duration(value) * time.Second
	case option{unix.IPPROTO_TCP, unix.TCP_KEEPCNT}:
		s.keepCount = int(value)
	case option{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT}:
		s.userTimeout = time.Duration(value) * time.Millisecond
	case option{unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US}:
		s.retransmitDelay = time.Duration(value) * time.Microsecond
	}
}

func (c *call) getOption(s *socket) error {
	switch (option{c.int(1), c.int(2)}) {
	case option{unix.SOL_SOCKET, unix.SO_ERROR}:
		*argument[int32](c, 3) = int32(s.failure)
	case option{unix.IPPROTO_TCP, unix.TCP_INFO}:
		*argument[unix.TCPInfo](c, 3) = unix.TCPInfo{
			Retransmits: uint8(s.retransmissions), Probes: uint8(s.probes),
			Last_data_recv: uint32((now() - s.dataAt).Milliseconds()), Bytes_acked: s.ackedBytes,
		}
	default:
		return errNotSimulated
	}
	return nil
}

func (c *call) countBytes(s *socket) error {
	switch c.int(1) {
	case unix.SIOCINQ:
		*argument[int32](c, 2) = int32(len(s.unread))
	case unix.SIOCOUTQNSD:
		*argument[int32](c, 2) = int32(s.unackedBytes - s.inFlightBytes)
	default:
		return errNotSimulated
	}
	return nil
}
