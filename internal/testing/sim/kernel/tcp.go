package kernel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TCP is modelled as far as a program can tell: order, full buffers, retransmission that backs off, keep-alive probes,
// timeouts and resets. To save events, an acknowledgement takes no time, although it can be lost.

const (
	// bufferBytes is the size of a socket's buffer for sending, and of that for receiving.
	bufferBytes = 256 << 10
	packetBytes = 16 << 10
	// These are Linux's defaults.
	defaultRetransmitDelay = 200 * time.Millisecond
	connectRetransmitDelay = time.Second
)

type socketState int

const (
	unconnected socketState = iota
	listening
	connecting
	established
	// failed is the state after a reset or a timeout. The machine answers the peer's packets with a reset.
	failed
	// vanished is the state after a power cut. It is like failed, but the socket's packets in flight are lost too.
	vanished
)

// A socket is a listener, or one end of a connection.
type socket struct {
	machine       *Machine
	state         socketState
	failure       unix.Errno
	local, remote netip.AddrPort
	// descriptors counts the descriptors that refer to the socket. At zero, it only sends what is left.
	descriptors int
	// waiters are the runtime's goroutines that wait for the socket, and poller is an epoll that watches it.
	waiters unsafe.Pointer
	poller  *epoll

	// unaccepted holds the connections that wait at a listener.
	unaccepted []*socket

	peer      *socket
	out, back *Link
	sender
	receiver
	options
}

// A packet carries data, or without data the end of the stream.
type packet struct {
	number int
	data   []byte
}

type sender struct {
	// unacked holds the packets that the peer has not acknowledged. The first inFlight of them have been sent.
	unacked                     []packet
	inFlight                    int
	unackedBytes, inFlightBytes int
	ackedBytes                  uint64
	nextNumber                  int
	hasEndedStream              bool
	// lastArrival keeps the packets in order, whatever their delays.
	lastArrival instant
	// awaitsRetransmission is set from a loss until the packets are sent again.
	awaitsRetransmission bool
	// retransmissions counts those that have had no answer since lostAt.
	retransmissions int
	lostAt          instant
	// probes counts the keep-alive probes that have had no answer.
	probes int
}

type receiver struct {
	unread         []byte
	expectedNumber int
	peerHasEnded   bool
	// dataAt and heardAt are when data, and when anything, last came from the peer.
	dataAt, heardAt instant
}

type options struct {
	retransmitDelay, userTimeout time.Duration
	abortsAtClose, keepsAlive    bool
	keepIdle, keepInterval       time.Duration
	keepCount                    int
}

func (s *socket) after(d time.Duration, f func()) { s.machine.kernel.after(d, f) }

func (s *socket) isReadable() bool {
	return len(s.unread) > 0 || s.peerHasEnded || len(s.unaccepted) > 0 || s.state == failed
}

func (s *socket) isWritable() bool {
	return s.state == failed || (s.state == established && s.unackedBytes < bufferBytes)
}

// notify wakes whoever waits for what the socket can now do.
func (s *socket) notify() {
	if s.waiters != nil && s.isReadable() {
		s.machine.kernel.runtime.Wake(s.waiters, 'r')
	}
	if s.waiters != nil && s.isWritable() {
		s.machine.kernel.runtime.Wake(s.waiters, 'w')
	}
	if s.poller != nil {
		s.poller.wake()
	}
}

func (s *socket) fail(failure unix.Errno) {
	if s.state == connecting || s.state == established {
		s.state, s.failure = failed, failure
		s.notify()
	}
}

// connect asks the remote machine for a connection, and asks again after retry if no answer comes.
func (s *socket) connect(remote *Machine, retry time.Duration) {
	if s.state != connecting {
		return
	}
	s.out, s.back = s.machine.LinkTo(remote), remote.LinkTo(s.machine)
	s.after(s.out.enqueue(0)+s.back.enqueue(0), func() {
		listener := remote.listeners[s.remote.Port()]
		switch {
		case s.state != connecting:
		case remote.isOff || s.out.drops() || s.back.drops():
			s.after(retry, func() { s.connect(remote, 2*retry) })
		case listener == nil:
			s.fail(unix.ECONNREFUSED)
		default:
			accepted := remote.newSocket()
			accepted.local, accepted.remote = s.remote, s.local
			accepted.out, accepted.back = s.back, s.out
			accepted.establish(s)
			s.establish(accepted)
			listener.unaccepted = append(listener.unaccepted, accepted)
			listener.notify()
		}
	})
}

func (s *socket) establish(peer *socket) {
	s.state, s.peer = established, peer
	s.dataAt, s.heardAt = now(), now()
	s.after(time.Second, s.keepAlive)
	s.notify()
}

// send queues a packet.
func (s *socket) send(data []byte) {
	s.unacked = append(s.unacked, packet{s.nextNumber, data})
	s.unackedBytes += len(data)
	s.nextNumber++
	s.transmit()
}

func (s *socket) endStream() {
	if s.state == established && !s.hasEndedStream {
		s.hasEndedStream = true
		s.send(nil)
	}
}

// transmit sends the queued packets for which the peer has room. After a retransmission it sends only one.
func (s *socket) transmit() {
	for s.state == established && s.inFlight < len(s.unacked) {
		peerIsFull := s.peer.state == established && len(s.peer.unread)+s.inFlightBytes >= bufferBytes
		if peerIsFull || (s.retransmissions > 0 && s.inFlight > 0) {
			return
		}
		p := s.unacked[s.inFlight]
		s.inFlight++
		s.inFlightBytes += len(p.data)
		current := now()
		s.lastArrival = max(s.lastArrival, current+s.out.enqueue(len(p.data)))
		s.after(s.lastArrival-current, func() { s.arrive(p) })
	}
}

// arrive decides what becomes of a packet at the far end of the link.
func (s *socket) arrive(p packet) {
	peer := s.peer
	if s.state == vanished {
		return
	}
	if peer.machine.isOff || s.out.drops() {
		s.noteLoss()
		return
	}
	if s.out.Resets > 0 && rand.Float64() < s.out.Resets {
		peer.fail(unix.ECONNRESET)
	}
	if peer.descriptors == 0 && p.data != nil && len(peer.unacked) == 0 {
		peer.fail(unix.ECONNRESET)
	}
	if peer.state != established {
		peer.sendReset()
		s.noteLoss()
		return
	}
	if p.number == peer.expectedNumber {
		peer.receive(p)
	}
	if s.back.drops() || p.number >= peer.expectedNumber {
		s.noteLoss()
		return
	}
	s.acknowledge(peer.expectedNumber)
}

func (s *socket) receive(p packet) {
	s.expectedNumber++
	s.heardAt, s.probes = now(), 0
	if p.data == nil {
		s.peerHasEnded = true
	} else if s.descriptors > 0 {
		s.dataAt = s.heardAt
		s.unread = append(s.unread, p.data...)
	}
	s.notify()
}

// acknowledge drops the packets before the given number.
func (s *socket) acknowledge(number int) {
	wasFull := !s.isWritable()
	for len(s.unacked) > 0 && s.unacked[0].number < number {
		size := len(s.unacked[0].data)
		s.unacked = slices.Delete(s.unacked, 0, 1)
		s.unackedBytes -= size
		s.ackedBytes += uint64(size)
		if s.inFlight > 0 {
			s.inFlight--
			s.inFlightBytes -= size
		}
	}
	s.heardAt, s.retransmissions, s.probes = now(), 0, 0
	s.transmit()
	if wasFull {
		s.notify()
	}
}

// noteLoss arranges for the unacknowledged packets to be sent again, or for the connection to time out.
func (s *socket) noteLoss() {
	if s.awaitsRetransmission {
		return
	}
	s.awaitsRetransmission = true
	if s.retransmissions == 0 {
		s.lostAt = now()
	}
	wait := (s.retransmitDelay + s.out.Delay + s.back.Delay) << s.retransmissions
	left := s.lostAt + s.userTimeout - now()
	timesOut := s.userTimeout > 0 && s.retransmissions > 0 && left <= wait
	if timesOut {
		wait = max(0, left)
	}
	s.after(wait, func() {
		s.awaitsRetransmission = false
		if timesOut && s.retransmissions > 0 {
			s.fail(unix.ETIMEDOUT)
		} else if len(s.unacked) > 0 {
			s.retransmissions++
			s.inFlight, s.inFlightBytes = 0, 0
			s.transmit()
		}
	})
}

// sendReset tells the peer that the connection no longer exists.
func (s *socket) sendReset() {
	s.after(max(s.lastArrival-now(), s.out.enqueue(0)), func() {
		if !s.machine.isOff && !s.out.drops() {
			s.peer.fail(unix.ECONNRESET)
		}
	})
}

// keepAlive probes the peer if the connection is idle, and arranges its own next call.
func (s *socket) keepAlive() {
	if s.state != established || !s.keepsAlive || s.descriptors == 0 {
		return
	}
	silence := now() - s.heardAt
	hasTimedOut := s.probes >= s.keepCount
	if s.userTimeout > 0 {
		hasTimedOut = s.probes > 0 && silence >= s.userTimeout
	}
	switch {
	case silence < s.keepIdle || s.inFlight > 0:
	case hasTimedOut:
		s.fail(unix.ETIMEDOUT)
	case s.peer.machine.isOff || s.out.drops() || s.back.drops():
		s.probes++
	case s.peer.state != established:
		s.peer.sendReset()
	default:
		s.heardAt, s.probes, silence = now(), 0, 0
	}
	if silence < s.keepIdle {
		s.after(s.keepIdle-silence, s.keepAlive)
	} else {
		s.after(s.keepInterval, s.keepAlive)
	}
}
