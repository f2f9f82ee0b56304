package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

type received struct {
	from    string
	message any
}

// serveSequencer returns a network in which only the sequencer listens, and what it receives.
func serveSequencer(t *testing.T) (*config.Network, *Transport, <-chan received) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	network := createNetwork(t, listener.Addr().String())
	inbox := make(chan received, 4*queueLength)
	sequencer := newTransport(t, network, "sequencer")
	go sequencer.Serve(listener, func(from string, messages []any) {
		for _, message := range messages {
			inbox <- received{from, message}
		}
	})
	return network, sequencer, inbox
}

// createNetwork creates a network with one node of each role, named after the role, and two more sequencers, all at one
// address.
func createNetwork(t testing.TB, address string) *config.Network {
	g, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = string(config.ChainRole)
	for _, role := range config.Roles {
		node := config.Node{Name: string(role), Role: role, HTTP: address, Peer: address}
		topology.Nodes = append(topology.Nodes, node)
	}
	for _, name := range []string{"replica", "third"} {
		sequencer := config.Node{Name: name, Role: config.Sequencer, HTTP: address, Peer: address}
		topology.Nodes = append(topology.Nodes, sequencer)
	}
	network, err := config.Create(t.TempDir(), g, topology)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

// newTransport returns the Transport of a node, which is closed when the test ends.
func newTransport(t testing.TB, network *config.Network, name string) *Transport {
	m, err := New(network, name, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

func appendMessage(b []byte, message any) []byte { return thisRelease.appendMessage(b, message) }

func TestMessagesArriveInOrderAndThenAHangup(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	gateway := newTransport(t, network, "gateway")
	for i := range uint64(500) {
		gateway.Send("sequencer", &protocol.Submit{Frame: i, Requests: make([]byte, i*10)})
	}
	for i := range uint64(500) {
		if got := <-inbox; got.from != "gateway" || got.message.(*protocol.Submit).Frame != i {
			t.Fatalf("message %d is %+v", i, got)
		}
	}
	gateway.Close()
	if _, ok := (<-inbox).message.(*protocol.Disconnected); !ok {
		t.Fatal("no hangup")
	}
}

func TestARoleCannotSendAnothersMessages(t *testing.T) {
	for name, message := range map[string]any{
		"chain":      &protocol.Submit{},
		"gateway":    &protocol.Pong{},
		"settlement": &protocol.Raft{},
		"oracle":     &protocol.SettlementStatus{},
	} {
		network, _, inbox := serveSequencer(t)
		newTransport(t, network, name).Send("sequencer", message)
		if _, ok := (<-inbox).message.(*protocol.Disconnected); !ok {
			t.Errorf("a %s got %T through", name, message)
		}
	}
}

func TestAGatewayCannotFillTheLogWithOneFrame(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	newTransport(t, network, "gateway").Send("sequencer", &protocol.Submit{Requests: make([]byte, smallEnvelopeBytes)})
	if _, ok := (<-inbox).message.(*protocol.Disconnected); !ok {
		t.Fatal("the frame got through")
	}
}

// A node assumes that every peer is another node, so a peer with the node's own name would cause an index out of range.
func TestANodeRefusesAPeerWithItsOwnCertificate(t *testing.T) {
	network, _, _ := serveSequencer(t)
	self, _ := network.Node("sequencer")
	conn, err := newTransport(t, network, self.Name).dial(t.Context(), self, hello{})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.close()
	conn.setDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the connection was not closed: %v", err)
	}
}

func TestACertificateOfAnotherAuthorityIsRefused(t *testing.T) {
	network, sequencer, _ := serveSequencer(t)
	sequencer.Offer("secret", func(_ config.Node, _ []byte, w io.Writer) error {
		t.Error("an impostor was served")
		return nil
	})
	// The impostor has a well-formed certificate with a real node's name, from another authority.
	impostor := newTransport(t, createNetwork(t, network.Nodes[0].Peer), "gateway")
	impostor.tls.InsecureSkipVerify = true
	readAll := func(in *bufio.Reader) error {
		_, err := io.ReadAll(in)
		return err
	}
	if impostor.Fetch(t.Context(), "sequencer", "secret", nil, readAll) == nil {
		t.Fatal("the fetch succeeded")
	}
}

func TestATransferEndsWithTheSendersResult(t *testing.T) {
	network, sequencer, _ := serveSequencer(t)
	content := bytes.Repeat([]byte("keelhaul"), writeBytes/3)
	sequencer.Offer("file", func(asker config.Node, argument []byte, w io.Writer) error {
		if _, err := w.Write(content); err != nil || len(argument) == 0 {
			return err
		}
		return errors.New("failed for " + asker.Name)
	})
	var got []byte
	fetch := func(argument []byte) error {
		operator := newTransport(t, network, config.OperatorName)
		return operator.Fetch(t.Context(), "sequencer", "file", argument, func(in *bufio.Reader) (err error) {
			got, err = io.ReadAll(in)
			return err
		})
	}
	if err := fetch(nil); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("got %d bytes: %v", len(got), err)
	}
	if err := fetch([]byte{1}); err == nil || !strings.Contains(err.Error(), "failed for operator") {
		t.Fatalf("a failed transfer gave %v", err)
	}
}

func TestASlowTransferSendsWhatItHasBeforeTheReaderGivesUp(t *testing.T) {
	network, sequencer, _ := serveSequencer(t)
	received := make(chan struct{})
	defer close(received)
	sequencer.Offer("trickle", func(_ config.Node, _ []byte, w io.Writer) (err error) {
		for err == nil {
			select {
			case <-received:
				return nil
			case <-time.After(10 * time.Millisecond):
				_, err = w.Write([]byte{1})
			}
		}
		return err
	})
	operator := newTransport(t, network, config.OperatorName)
	err := operator.Fetch(t.Context(), "sequencer", "trickle", nil, func(in *bufio.Reader) error {
		_, err := in.ReadByte()
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestATransferThatWritesNoBytesOutlastsTheIdleTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, out := net.Pipe()
		defer in.Close()
		go func() {
			chunks := &chunkWriter{conn: out}
			w := &promptWriter{bufio.NewWriter(chunks), chunks, time.Now()}
			for range 30 {
				time.Sleep(time.Second)
				_, _ = w.Write(nil)
			}
			_ = chunks.chunk(chunkEnd, nil)
		}()
		envelopes := newEnvelopeReader(idlePipe{in})
		if data, err := io.ReadAll(&chunkReader{envelopes: envelopes}); err != nil || len(data) > 0 {
			t.Errorf("the reader got %x, and the error %v", data, err)
			in.Close()
			time.Sleep(time.Minute)
		}
	})
}

// An idlePipe fails a Read as an idleTimeoutConn does.
type idlePipe struct{ net.Conn }

func (c idlePipe) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(transferIdleTimeout))
	return c.Conn.Read(p)
}

func FuzzEnvelopes(f *testing.F) {
	for _, route := range protocol.Routes {
		f.Add(appendMessage(nil, filledMessage(route)))
	}
	read := func(envelope []byte) (any, error) {
		return newEnvelopeReader(bytes.NewReader(envelope)).message(thisRelease, func(*protocol.Route) bool { return true })
	}
	f.Fuzz(func(t *testing.T, envelope []byte) {
		var message any
		var err error
		fuzztest.LimitAllocations(t, envelope, func() { message, err = read(envelope) })
		if err != nil || message == nil {
			return
		}
		passedOn := appendMessage(nil, message)
		if again, err := read(passedOn); err != nil || !bytes.Equal(appendMessage(nil, again), passedOn) {
			t.Fatalf("%+v is passed on as %+v, with the error %v", message, again, err)
		}
	})
}

func TestNodesWithDifferentGenesisFilesRefuseEachOther(t *testing.T) {
	network, sequencer, _ := serveSequencer(t)
	sequencer.Offer("nothing", func(config.Node, []byte, io.Writer) error { return nil })
	other, err := config.Load(network.Dir)
	if err != nil {
		t.Fatal(err)
	}
	other.Genesis = new(*other.Genesis) // The loaded one is frozen.
	other.Genesis.PenaltyMultiple++
	err = newTransport(t, other, "replica").Fetch(t.Context(), "sequencer", "nothing", nil,
		func(*bufio.Reader) error { return nil })
	if err == nil || !strings.Contains(err.Error(), config.GenesisFile) {
		t.Fatalf("a node with another genesis got the error %v", err)
	}
}
