package transport

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const numberedBytes = 10_000

// numbered returns a message that a gateway may send to a sequencer. Its content follows from its number.
func numbered(number uint64) *protocol.Submit {
	return &protocol.Submit{Frame: number, Requests: bytes.Repeat([]byte{byte(number)}, numberedBytes)}
}

// An inbox is an unbuffered channel of received messages, so its node stops reading whenever the test does.
type inbox chan any

// next returns the number of the next message, and checks its content.
func (in inbox) next(t *testing.T) uint64 {
	t.Helper()
	select {
	case message := <-in:
		got, ok := message.(*protocol.Submit)
		if !ok || !bytes.Equal(got.Requests, numbered(got.Frame).Requests) {
			t.Fatalf("a %T is not a numbered message", message)
		}
		return got.Frame
	case <-time.After(time.Minute):
		t.Fatal("no message came")
		return 0
	}
}

// serveInbox runs a node at an address of its own, and tells the network of that address.
func serveInbox(t *testing.T, network *config.Network, name string) (*Transport, inbox) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	setAddress(network, name, listener.Addr().String())
	m := newTransport(t, network, name)
	in := make(inbox)
	go m.Serve(listener, func(_ string, messages []any) {
		for _, message := range messages {
			select {
			case in <- message:
			case <-m.ctx.Done():
			}
		}
	})
	return m, in
}

// awaitLink starts dialling a link, and returns the link's socket once it differs from old. It turns off TCP's user
// timeout, because a test that stops a reader cannot know how soon a busy machine lets it go on.
func awaitLink(m *Transport, to string, old *socket) *socket {
	l := m.linkTo(to)
	l.start.Do(l.open)
	for {
		l.mu.Lock()
		var current *socket
		if l.conn != nil {
			current = l.conn.stripes[0].socket()
		}
		l.mu.Unlock()
		if current != nil && current != old {
			current.raw.Control(func(fd uintptr) {
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0)
			})
			return current
		}
		time.Sleep(time.Millisecond)
	}
}

// fillBacklog sends messages from number 0 until the backlog is full, and returns how many it sent.
func fillBacklog(t *testing.T, m *Transport, to string, s *socket) (sent uint64) {
	for s.waitingBytes() < backlogBytes {
		inKernel := m.SendNow(to, numbered(sent))
		if inKernel && s.waitingBytes() > 0 {
			t.Fatalf("message %d is said to be in the kernel, but is in the backlog", sent)
		}
		sent++
	}
	return sent
}

func TestAStoppedReaderHoldsUpNeitherTheCallerNorAnotherPeer(t *testing.T) {
	network := createNetwork(t, "127.0.0.1:1")
	_, stopped := serveInbox(t, network, "sequencer")
	_, healthy := serveInbox(t, network, "replica")
	gateway := newTransport(t, network, "gateway")
	socket := awaitLink(gateway, "sequencer", nil)
	awaitLink(gateway, "replica", nil)

	sent := fillBacklog(t, gateway, "sequencer", socket)
	for number := range uint64(2 * backlogBytes / numberedBytes) {
		if gateway.SendNow("sequencer", numbered(sent+number)) {
			t.Fatal("a message is said to have passed a full backlog")
		}
		if !gateway.SendNow("replica", numbered(number)) || healthy.next(t) != number {
			t.Fatalf("message %d did not go straight to the healthy peer", number)
		}
	}
	if socket.waitingBytes() > backlogBytes+2*numberedBytes {
		t.Fatalf("the backlog has grown to %d bytes", socket.waitingBytes())
	}

	for number := range sent {
		got := stopped.next(t)
		if got != number {
			t.Fatalf("message %d came in the place of %d", got, number)
		}
	}
	// The dropped messages must have left no part of themselves in the stream.
	const last = 1 << 40
	gateway.Send("sequencer", numbered(last))
	for stopped.next(t) != last {
	}
}

func TestSendStillDropsWhatAStoppedReaderLeavesInTheQueue(t *testing.T) {
	network := createNetwork(t, "127.0.0.1:1")
	serveInbox(t, network, "sequencer")
	gateway := newTransport(t, network, "gateway")
	socket := awaitLink(gateway, "sequencer", nil)
	message := numbered(0)
	for range 10 {
		for range queueLength {
			gateway.Send("sequencer", message)
		}
		time.Sleep(10 * time.Millisecond) // A link that knows no bound would empty its queue meanwhile.
	}
	if socket.waitingBytes() > 2*writeBytes {
		t.Fatalf("Send has put %d bytes in the backlog", socket.waitingBytes())
	}
}

func TestSendAndSendNowEachKeepTheirOrderOnOneLink(t *testing.T) {
	const (
		count       = 5000
		window      = 150 // messages of each kind in flight: too few for any to be dropped
		firstQueued = 1 << 40
	)
	network := createNetwork(t, "127.0.0.1:1")
	_, in := serveInbox(t, network, "sequencer")
	gateway := newTransport(t, network, "gateway")
	awaitLink(gateway, "sequencer", nil).SetWriteBuffer(128 << 10) // A small buffer is often full.

	nextInstant, nextQueued := uint64(0), uint64(firstQueued)
	for nextInstant < count {
		var senders sync.WaitGroup
		senders.Go(func() {
			for i := range uint64(window) {
				gateway.Send("sequencer", numbered(nextQueued+i))
			}
		})
		for i := range uint64(window) {
			gateway.SendNow("sequencer", numbered(nextInstant+i))
		}
		senders.Wait()
		for range 2 * window {
			got := in.next(t)
			switch got {
			case nextInstant:
				nextInstant++
			case nextQueued:
				nextQueued++
			default:
				t.Fatalf("message %d came in the place of %d or %d", got, nextInstant, nextQueued)
			}
		}
	}
}

func TestSendNowStartsAfreshAfterARedial(t *testing.T) {
	network := createNetwork(t, "127.0.0.1:1")
	sequencer, in := serveInbox(t, network, "sequencer")
	gateway := newTransport(t, network, "gateway")
	old := awaitLink(gateway, "sequencer", nil)
	sent := fillBacklog(t, gateway, "sequencer", old)

	in.next(t) // The peer now knows the connection, and stops again at the second message.
	sequencer.mu.Lock()
	sequencer.inbound["gateway"].close()
	sequencer.mu.Unlock()
	awaitLink(gateway, "sequencer", old)
	if !gateway.SendNow("sequencer", numbered(sent)) {
		t.Fatal("the new connection did not take a message")
	}
	for message := range in {
		got, ok := message.(*protocol.Submit)
		if ok && got.Frame == sent {
			break
		}
		if ok && got.Frame == sent-1 {
			t.Fatal("the old backlog was sent on the new connection")
		}
	}
}

func TestSendNowDropsAMessageWithoutEncodingIt(t *testing.T) {
	const unencodable = "Encoding this would panic."
	network := createNetwork(t, "127.0.0.1:1")
	_, in := serveInbox(t, network, "sequencer")
	gateway := newTransport(t, network, "gateway")
	if gateway.SendNow("replica", unencodable) {
		t.Error("a link that is down took a message")
	}

	for !gateway.SendNow("sequencer", numbered(0)) { // SendNow alone must get the link dialled.
		time.Sleep(time.Millisecond)
	}
	in.next(t)
	gateway.Inject(Fault{Block: []config.Role{config.Sequencer}})
	if gateway.SendNow("sequencer", unencodable) {
		t.Error("a link that is cut took a message")
	}
}

// The parent reads nothing until the child is dead. One child dies right after its first message. The other first fills
// its socket, so that most of its messages have yet to leave its kernel.
func TestWhatSendNowConfirmedOutlivesTheProcess(t *testing.T) {
	const variable = "TRANSPORT_TEST_CHILD"
	for name, limit := range map[string]uint64{"one": 1, "all": 10_000} {
		t.Run(name, func(t *testing.T) {
			directory, address, isChild := strings.Cut(os.Getenv(variable), "\n")
			if isChild {
				sendAndDie(t, directory, address, limit)
			}

			network := createNetwork(t, "127.0.0.1:1")
			_, in := serveInbox(t, network, "sequencer")
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), variable+"="+network.Dir+"\n"+network.Locate("sequencer").Peer)
			output, err := child.Output()
			if child.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
				t.Fatalf("the child was not killed: %v\n%s", err, output)
			}
			confirmed, err := strconv.ParseUint(string(output), 10, 64)
			if err != nil || confirmed == 0 {
				t.Fatalf("the child confirmed %q messages", output)
			}
			for number := range confirmed {
				got := in.next(t)
				if got != number {
					t.Fatalf("message %d came in the place of %d", got, number)
				}
			}
		})
	}
}

// sendAndDie sends until SendNow returns false or the limit is reached, prints how often it returned true, and
// kills the process.
func sendAndDie(t *testing.T, directory, address string, limit uint64) {
	loaded, err := config.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	// A loaded network would take its addresses from the file.
	network := &config.Network{Dir: directory, Genesis: loaded.Genesis, Topology: loaded.Topology}
	setAddress(network, "sequencer", address)
	gateway := newTransport(t, network, "gateway")
	awaitLink(gateway, "sequencer", nil)
	confirmed := uint64(0)
	for confirmed < limit && gateway.SendNow("sequencer", numbered(confirmed)) {
		confirmed++
	}
	fmt.Print(confirmed)
	syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

func BenchmarkSendNow(b *testing.B) {
	network := createNetwork(b, "127.0.0.1:1")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	setAddress(network, "sequencer", listener.Addr().String())
	settings := newTransport(b, network, "sequencer").tls
	go func() { // This reader neither decrypts nor decodes, so the allocations are the sender's.
		conn, err := listener.Accept()
		if err == nil && tls.Server(conn, settings).Handshake() == nil {
			io.Copy(io.Discard, conn)
		}
	}()
	gateway := newTransport(b, network, "gateway")
	awaitLink(gateway, "sequencer", nil)
	message := numbered(0)
	confirmed := 0
	b.ReportAllocs()
	for b.Loop() {
		if gateway.SendNow("sequencer", message) {
			confirmed++
		}
	}
	b.ReportMetric(float64(confirmed)/float64(b.N), "confirmed/op")
}

func setAddress(network *config.Network, name, address string) {
	for i := range network.Nodes {
		if network.Nodes[i].Name == name {
			network.Nodes[i].Peer = address
		}
	}
}
