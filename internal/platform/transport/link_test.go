package transport

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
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

// fillSocket sends messages from number 0 until the socket is full, and returns how many it sent.
func fillSocket(m *Transport, to string, s *socket) (sent uint64) {
	for ; s.waitingBytes() == 0; sent++ {
		m.Send(to, numbered(sent))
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

	sent := fillSocket(gateway, "sequencer", socket)
	for number := range uint64(3 * queueLength) {
		gateway.Post("sequencer", numbered(sent+number))
		if gateway.Send("replica", numbered(number)); healthy.next(t) != number {
			t.Fatalf("message %d did not go straight to the healthy peer", number)
		}
	}
	if queued := gateway.QueuedBytes("sequencer"); queued <= 0 || queued > (queueLength+1)*numberedBytes {
		t.Fatalf("the queue has %d bytes", queued)
	}

	for number := range sent + queueLength/2 {
		got := stopped.next(t)
		if got != number {
			t.Fatalf("message %d came in the place of %d", got, number)
		}
	}
	// The dropped messages must have left no part of themselves in the stream.
	const last = 1 << 40
	for gateway.Send("sequencer", numbered(last)); stopped.next(t) != last; {
		gateway.Send("sequencer", numbered(last))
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

func TestALinkStartsAfreshAfterARedial(t *testing.T) {
	network := createNetwork(t, "127.0.0.1:1")
	sequencer, in := serveInbox(t, network, "sequencer")
	gateway := newTransport(t, network, "gateway")
	old := awaitLink(gateway, "sequencer", nil)
	sent := fillSocket(gateway, "sequencer", old)
	for ; gateway.QueuedBytes("sequencer") < queueLength*numberedBytes; sent++ {
		gateway.Send("sequencer", numbered(sent))
	}

	in.next(t) // The peer now knows the connection, and stops again at the second message.
	sequencer.mu.Lock()
	sequencer.inbound["gateway"].close()
	sequencer.mu.Unlock()
	awaitLink(gateway, "sequencer", old)
	if queued := gateway.QueuedBytes("sequencer"); queued != 0 {
		t.Fatalf("%d bytes are still queued", queued)
	}
	gateway.Send("sequencer", numbered(sent))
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

func TestALinkThatIsCutQueuesNothing(t *testing.T) {
	gateway := newTransport(t, createNetwork(t, "127.0.0.1:1"), "gateway")
	gateway.Inject(Fault{Block: []config.Role{config.Sequencer}})
	if gateway.Send("sequencer", numbered(0)); gateway.QueuedBytes("sequencer") > 0 {
		t.Error("a link that is cut took a message")
	}
}

func BenchmarkSend(b *testing.B) {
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
	b.ReportAllocs()
	for b.Loop() {
		gateway.Send("sequencer", message)
	}
}

func setAddress(network *config.Network, name, address string) {
	for i := range network.Nodes {
		if network.Nodes[i].Name == name {
			network.Nodes[i].Peer = address
		}
	}
}
