package transport

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// serveReplica returns the sequencer that listens, and another that can dial it.
func serveReplica(t *testing.T) (server, replica *Transport, inbox <-chan received) {
	network, server, inbox := serveSequencer(t)
	return server, newTransport(t, network, "replica"), inbox
}

// The test reads nothing until more has been written than one stripe can hold, so the writer has to use others.
func TestAStripedConnectionSpillsOverAndKeepsItsOrder(t *testing.T) {
	server, replica, _ := serveReplica(t)
	content := make([]byte, 64<<20)
	rand.Read(content)
	server.Offer("file", func(_ config.Node, _ []byte, w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
	conn, err := replica.dial(t.Context(), server.self, hello{Transfer: "file"})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.close()
	conn.setDeadline(time.Now().Add(time.Minute))
	if _, err := conn.stripes[1].in.Peek(1); err != nil {
		t.Fatalf("nothing came on the second connection: %v", err)
	}
	got, err := io.ReadAll(&chunkReader{envelopes: newEnvelopeReader(conn)})
	if err != nil || !bytes.Equal(got, content) {
		t.Fatalf("got %d bytes, not those that were sent: %v", len(got), err)
	}
}

// A connection that has been idle starts slowly, so traffic that one can carry should stay on it.
func TestAStripedConnectionUsesOneStripeWhileThatKeepsUp(t *testing.T) {
	server, replica, inbox := serveReplica(t)
	conn, err := replica.dial(t.Context(), server.self, hello{})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.close()
	for range 100 {
		_, err := conn.Write(appendMessage(nil, &protocol.Raft{Message: make([]byte, 30<<10)}))
		if err != nil || conn.writing != 0 {
			t.Fatalf("went to connection %d: %v", conn.writing, err)
		}
		<-inbox
	}
}

// The reader may be waiting on the stripe that ended, while the writer goes on with another stripe.
func TestALinkIsDialledAgainIfAnyOfItsConnectionsEnds(t *testing.T) {
	server, replica, first, inbox := connectReplica(t)
	first.stripes[replicaStripes/2].conn.NetConn().Close()
	awaitRedial(t, server, first, time.Minute)
	replica.Send("sequencer", new(protocol.Raft))
	got := <-inbox
	// Disconnected comes first, unless the new connection arrived before the old one ended.
	if _, ok := got.message.(*protocol.Disconnected); ok {
		got = <-inbox
	}
	if _, ok := got.message.(*protocol.Raft); !ok {
		t.Fatalf("the new link brought %T", got.message)
	}
}

func TestStripesThatFormNoCompleteConnectionAreClosed(t *testing.T) {
	server, replica, inbox := serveReplica(t)
	var all []stripe
	dial := func(from *Transport, h hello) {
		s, err := from.dialStripe(t.Context(), server.self, h, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.conn.Close() })
		all = append(all, s)
	}
	for i := range uint8(replicaStripes - 1) {
		dial(replica, hello{Stripe: i})
	}
	// None of the following stripes completes that connection.
	dial(replica, hello{Stripe: 3})
	dial(replica, hello{Stripe: replicaStripes})
	dial(replica, hello{Stripe: replicaStripes - 1, ConnID: 1})
	dial(newTransport(t, server.network, "third"), hello{Stripe: replicaStripes - 1})
	dial(newTransport(t, server.network, "gateway"), hello{Stripe: 1})
	for i, s := range all {
		s.conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err := s.in.ReadByte(); err != io.EOF {
			t.Fatalf("connection %d was not closed: %v", i, err)
		}
	}
	server.mu.Lock()
	defer server.mu.Unlock()
	if len(server.partial) > 0 || len(server.inbound) > 0 || len(inbox) > 0 {
		t.Errorf("%d connections are still waiting, and %d were served", len(server.partial), len(server.inbound))
	}
}

func TestASegmentCannotNameAStripeThatDoesNotExist(t *testing.T) {
	segments := []byte{1, 1, 0, 0, 'a', 0, 1, 0, 0, 'b'} // The first header names stripe 1.
	b := &stripedConn{stripes: []stripe{{in: bufio.NewReader(bytes.NewReader(segments))}}}
	if got, err := io.ReadAll(b); err == nil {
		t.Fatalf("read %q", got)
	}
}

// connectReplica returns a link between two replicas that is up, and the receiver's end of the link's connection.
func connectReplica(t *testing.T) (server, replica *Transport, inbound *stripedConn, inbox <-chan received) {
	server, replica, inbox = serveReplica(t)
	replica.Send("sequencer", new(protocol.Raft))
	<-inbox
	server.mu.Lock()
	defer server.mu.Unlock()
	return server, replica, server.inbound["replica"], inbox
}

func TestAReplicaThatReadsSlowlyLosesNoMessage(t *testing.T) {
	t.Parallel()
	_, replica, _, inbox := connectReplica(t)
	for range cap(inbox) { // The receiver stops reading once its inbox is full.
		replica.Send("sequencer", new(protocol.Raft))
	}
	const large = 64
	for range large {
		replica.Send("sequencer", &protocol.Raft{Message: make([]byte, 512<<10)})
	}
	time.Sleep(3 * unansweredTimeout)
	for count := 0; count < large; {
		select {
		case got := <-inbox:
			m, ok := got.message.(*protocol.Raft)
			if !ok {
				t.Fatalf("the connection ended after %d of %d large messages", count, large)
			}
			count += min(len(m.Message), 1)
		case <-time.After(30 * time.Second):
			t.Fatalf("only %d of %d large messages arrived", count, large)
		}
	}
}

func TestALinkIsDialledAgainIfAnIdleStripeIsDroppedSilently(t *testing.T) {
	t.Parallel()
	server, _, first, _ := connectReplica(t)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var filterErr error
	err := first.stripes[replicaStripes-1].socket().raw.Control(func(fd uintptr) {
		filterErr = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err != nil || filterErr != nil {
		t.Fatal(err, filterErr)
	}
	awaitRedial(t, server, first, 14*time.Second)
}

// awaitRedial waits until the replica has replaced its first connection. Between the two it has none, and a message
// that is sent then is dropped.
func awaitRedial(t *testing.T, server *Transport, first *stripedConn, limit time.Duration) {
	t.Helper()
	for now, began := first, time.Now(); now == first || now == nil; time.Sleep(redialDelay) {
		if time.Since(began) > limit {
			t.Fatal("the link was not dialled again")
		}
		server.mu.Lock()
		now = server.inbound["replica"]
		server.mu.Unlock()
	}
}
