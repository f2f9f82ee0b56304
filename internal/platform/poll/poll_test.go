package poll

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// testTimeout is how long a test waits for something that must happen.
const testTimeout = 20 * time.Second

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await[T any](t *testing.T, what string, events <-chan T) T {
	t.Helper()
	select {
	case event := <-events:
		return event
	case <-time.After(testTimeout):
		t.Fatalf("waited in vain for %s", what)
		panic("unreachable")
	}
}

// start returns a Poller, and a counter of its rounds.
func start(t *testing.T) (*Poller, *atomic.Int64) {
	rounds := new(atomic.Int64)
	p, err := Start(t.Context(), 100*time.Microsecond, func(handleSockets func()) Sequel {
		rounds.Add(1)
		handleSockets()
		return Sequel{}
	})
	must(t, err)
	return p, rounds
}

// connect returns a connection that has moved to p, and its other end.
func connect(t *testing.T, p *Poller) (*Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { peer.Close() })
	must(t, peer.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err := listener.Accept()
	must(t, err)
	c := NewConn(accepted.(*net.TCPConn))
	must(t, c.MoveTo(p))
	t.Cleanup(func() { c.Close() })
	return c, peer
}

// fill writes random bytes until c has a backlog, and returns them.
func fill(t *testing.T, c *Conn) (written []byte) {
	piece := make([]byte, MaxBacklog/4)
	for c.Backlog() == 0 {
		rand.Read(piece)
		_, err := c.Write(piece)
		must(t, err)
		written = append(written, piece...)
	}
	return written
}

// There are more sockets than one round takes, and each round reads only a part of what a socket has.
func TestEverySocketIsReadToItsEndByOneThreadAtATime(t *testing.T) {
	const text = "more than one read takes"
	p, _ := start(t)
	received := make(chan string, socketsPerRound+socketsPerThread)
	var watchers []func()
	for range cap(received) {
		c, peer := connect(t, p)
		_, err := io.WriteString(peer, text)
		must(t, err)
		must(t, peer.Close())
		var got []byte
		read := func() {
			var buffer [5]byte
			n, err := c.Read(buffer[:])
			got = append(got, buffer[:n]...)
			if err == io.EOF {
				c.Unwatch()
				received <- string(got)
			}
		}
		watchers = append(watchers, func() { must(t, c.Watch(read)) })
	}
	for _, watch := range watchers {
		watch()
	}
	for range cap(received) {
		got := await(t, "the end of a socket", received)
		if got != text {
			t.Fatalf("a socket gave %q", got)
		}
	}
}

func TestDataThatArrivesWhileNobodyWatchesIsNotMissed(t *testing.T) {
	p, _ := start(t)
	c, peer := connect(t, p)
	readable := make(chan struct{}, 1)
	buffer := make([]byte, 16)
	for number := range byte(200) {
		_, err := c.Read(buffer)
		if err != ErrWouldBlock {
			t.Fatalf("reading an empty socket returned %v", err)
		}
		_, err = peer.Write([]byte{number})
		must(t, err)
		must(t, c.Watch(func() {
			c.Unwatch()
			readable <- struct{}{}
		}))
		await(t, "a round", readable)
		n, err := c.Read(buffer)
		if n != 1 || buffer[0] != number {
			t.Fatalf("read %v and %v in the place of %d", buffer[:n], err, number)
		}
	}
}

func TestABrokenSocketThatNobodyWatchesCostsNoRounds(t *testing.T) {
	p, rounds := start(t)
	c, peer := connect(t, p)
	must(t, peer.(*net.TCPConn).SetLinger(0))
	must(t, peer.Close())
	seen := make(chan struct{}, 1)
	must(t, c.Watch(func() {
		c.Unwatch()
		seen <- struct{}{}
	}))
	await(t, "the reset", seen)
	time.Sleep(50 * time.Millisecond)
	if rounds.Load() != 1 {
		t.Errorf("the poller has had %d rounds", rounds.Load())
	}
}

func TestASlowPeerGetsEveryByteInOrder(t *testing.T) {
	p, _ := start(t)
	c, peer := connect(t, p)
	for range 3 {
		want := fill(t, c)
		got := make([]byte, len(want)+len("last"))
		// The kernel has room again, but the next write must still go behind the backlog.
		inKernel := len(want) - c.Backlog()
		_, err := io.ReadFull(peer, got[:inKernel])
		must(t, err)
		_, err = c.Write([]byte("last"))
		must(t, err)
		must(t, c.Drain(t.Context(), testTimeout))
		_, err = io.ReadFull(peer, got[inKernel:])
		must(t, err)
		if !bytes.Equal(got, append(want, "last"...)) {
			t.Fatal("the peer got other bytes than were written")
		}
	}
}

// clog leaves c with a backlog that the kernel will not take until the peer reads.
func clog(t *testing.T, c *Conn) {
	for {
		fill(t, c)
		err := c.Drain(t.Context(), 100*time.Millisecond)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		must(t, err)
	}
}

func TestDrainWaitsUntilThePeerReadsOrSomethingEnds(t *testing.T) {
	for name, end := range map[string]func(c *Conn, peer net.Conn, cancel func()) (succeeds bool){
		"the peer reads":   func(_ *Conn, peer net.Conn, _ func()) bool { go io.Copy(io.Discard, peer); return true },
		"the peer resets":  func(_ *Conn, peer net.Conn, _ func()) bool { peer.Close(); return false },
		"it is closed":     func(c *Conn, _ net.Conn, _ func()) bool { c.Close(); return false },
		"its context ends": func(_ *Conn, _ net.Conn, cancel func()) bool { cancel(); return false },
	} {
		t.Run(name, func(t *testing.T) {
			p, _ := start(t)
			c, peer := connect(t, p)
			// With fixed buffers, the kernel finds no more room by itself.
			must(t, unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10))
			clog(t, c)
			c.backlog = make([]byte, 32<<20)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			drained := make(chan error, 1)
			go func() { drained <- c.Drain(ctx, time.Hour) }()
			time.Sleep(10 * time.Millisecond) // Drain is most likely waiting by then.
			succeeds := end(c, peer, cancel)
			err := await(t, "Drain", drained)
			if (err == nil) != succeeds {
				t.Errorf("Drain returned %v", err)
			}
		})
	}
}

func TestTheBacklogIsBounded(t *testing.T) {
	p, _ := start(t)
	c, _ := connect(t, p)
	fill(t, c)
	keyUpdate := make([]byte, 27)
	for c.Backlog() < 2*MaxBacklog {
		_, err := c.Write(keyUpdate)
		if err == ErrBacklogFull {
			return
		}
		must(t, err)
	}
	t.Errorf("the backlog has grown to %d bytes", c.Backlog())
}

func TestCloseEndsTheSocketAndLeavesItsDescriptorAlone(t *testing.T) {
	p, _ := start(t)
	c, peer := connect(t, p)
	must(t, c.Watch(func() {}))
	var closers sync.WaitGroup
	for range 4 {
		closers.Go(func() { c.Close() })
	}
	closers.Wait()
	_, err := peer.Read(make([]byte, 1))
	if err != io.EOF {
		t.Errorf("the peer read %v, so some descriptor of the socket is still open", err)
	}
	if len(p.conns) > 0 {
		t.Error("the poller still has the connection")
	}

	// The descriptor's number may belong to another socket by now.
	_, readErr := c.Read(make([]byte, 1))
	_, writeErr := c.Write([]byte{0})
	watchErr := c.Watch(func() {})
	drainErr := c.Drain(t.Context(), 0)
	for _, err := range []error{readErr, writeErr, watchErr, drainErr, c.SetLinger(0), c.Close()} {
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("a closed connection returned %v", err)
		}
	}
}

// TestDrainOutlastsItsTimeoutWhileThePeerReads lets the peer read so slowly that the whole takes several timeouts.
func TestDrainOutlastsItsTimeoutWhileThePeerReads(t *testing.T) {
	const silence, pieces, pieceBytes = time.Second, 100, 64 << 10
	p, _ := start(t)
	c, peer := connect(t, p)
	must(t, unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, pieceBytes))
	must(t, peer.(*net.TCPConn).SetReadBuffer(pieceBytes))
	c.backlog = make([]byte, pieces*pieceBytes)
	go func() {
		for {
			time.Sleep(3 * silence / pieces)
			if _, err := io.CopyN(io.Discard, peer, pieceBytes); err != nil {
				return
			}
		}
	}()
	must(t, c.Drain(t.Context(), silence))
}

func TestRoundsGoOnDuringLongWorkAndComeWhenTheyAreWanted(t *testing.T) {
	secondRound, workEnded := make(chan struct{}), make(chan struct{})
	rounds := 0
	p, err := Start(t.Context(), 0, func(handleSockets func()) Sequel {
		handleSockets()
		if rounds++; rounds > 1 {
			close(secondRound)
			return Sequel{}
		}
		return Sequel{Work: func() { <-secondRound; close(workEnded) }, IsLong: true, WantsRound: true}
	})
	must(t, err)
	c, peer := connect(t, p)
	must(t, c.Watch(c.Unwatch)) // No socket is ready after the first round.
	_, err = peer.Write([]byte("a"))
	must(t, err)
	await(t, "a second round", workEnded)
}

func TestAHelperThatStandsStillHoldsUpOnlyItsOwnSocket(t *testing.T) {
	const sockets = 2 * socketsPerThread
	isSent, helperStands := make(chan struct{}), make(chan struct{})
	var rounds, helped atomic.Int64
	p, err := Start(t.Context(), 100*time.Microsecond, func(handleSockets func()) Sequel {
		if <-isSent; rounds.Add(1) > 1 { // The first round may have found only some of the sockets.
			handleSockets()
		}
		return Sequel{}
	})
	must(t, err)
	read := make(chan struct{}, 2*sockets)
	var peers []net.Conn
	var conns []*Conn
	for range sockets {
		c, peer := connect(t, p)
		conns, peers = append(conns, c), append(peers, peer)
		must(t, c.Watch(func() {
			if isHelper := !bytes.Contains(debug.Stack(), []byte("makeRound")); !isHelper {
				<-helperStands
			} else if helped.Add(1) == 1 {
				close(helperStands)
				<-t.Context().Done()
			}
			if n, _ := c.Read(make([]byte, 1)); n > 0 {
				read <- struct{}{}
			}
		}))
	}
	sendToAll := func() {
		for _, peer := range peers {
			_, err := peer.Write([]byte{1})
			must(t, err)
		}
	}
	sendToAll()
	for _, c := range conns {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLIN}}, int(testTimeout.Milliseconds()))
	}
	close(isSent)
	for range sockets - 1 {
		await(t, "the first round", read)
	}
	sendToAll()
	for range sockets - 1 {
		await(t, "a later round", read)
	}
	for later := rounds.Load() + 3; rounds.Load() < later && len(read) == 0; { // The helper's socket is still ready, so rounds go on.
		time.Sleep(time.Millisecond)
	}
	if len(read) > 0 {
		t.Error("another thread has read the helper's socket")
	}
}
