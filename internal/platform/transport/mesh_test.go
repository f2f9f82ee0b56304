package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"reflect"
	"strings"
	"testing"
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
	network := create(t, listener.Addr().String())
	inbox := make(chan received, 4*queueLength)
	sequencer := join(t, network, "sequencer")
	go sequencer.Serve(listener, func(from string, messages []any) {
		for _, message := range messages {
			inbox <- received{from, message}
		}
	})
	return network, sequencer, inbox
}

func create(t testing.TB, address string) *config.Network {
	g, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = string(config.ChainRole)
	for _, role := range config.Roles {
		topology.Nodes = append(topology.Nodes, config.Node{Name: string(role), Role: role, HTTP: address, Peer: address})
	}
	topology.Nodes = append(topology.Nodes, config.Node{Name: "replica", Role: config.Sequencer, HTTP: address, Peer: address})
	topology.Nodes = append(topology.Nodes, config.Node{Name: "third", Role: config.Sequencer, HTTP: address, Peer: address})
	network, err := config.Create(t.TempDir(), g, topology)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func join(t testing.TB, network *config.Network, name string) *Transport {
	m, err := New(network, name, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m
}

func appendMessage(b []byte, message any) []byte {
	out := bytes.NewBuffer(b)
	writeMessage(out, message)
	return out.Bytes()
}

func TestMessagesArriveInOrderAndThenAHangup(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	gateway := join(t, network, "gateway")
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
	for name, message := range map[string]any{"chain": &protocol.Submit{}, "gateway": &protocol.Pong{}, "settlement": &protocol.Raft{}, "oracle": &protocol.SettlementStatus{}} {
		network, _, inbox := serveSequencer(t)
		join(t, network, name).Send("sequencer", message)
		if _, ok := (<-inbox).message.(*protocol.Disconnected); !ok {
			t.Errorf("a %s got %T through", name, message)
		}
	}
}

func TestAGatewayCannotFillTheLogWithOneFrame(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	join(t, network, "gateway").Send("sequencer", &protocol.Submit{Requests: make([]byte, smallFrameBytes)})
	if _, ok := (<-inbox).message.(*protocol.Disconnected); !ok {
		t.Fatal("the frame got through")
	}
}

// A node takes its peers for others, so a copy of itself would be an index out of range.
func TestANodesOwnCertificateIsNoPeers(t *testing.T) {
	network, _, _ := serveSequencer(t)
	self, _ := network.Node("sequencer")
	conn, err := join(t, network, self.Name).dial(t.Context(), self, hello{})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.close()
	conn.setDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the connection was not closed: %v", err)
	}
}

func TestAStrangerIsTurnedAway(t *testing.T) {
	network, sequencer, _ := serveSequencer(t)
	sequencer.Offer("secret", func(_ config.Node, _ []byte, w io.Writer) error {
		t.Error("a stranger was served")
		return nil
	})
	// The stranger has a well-formed certificate with a real node's name, from another authority.
	stranger := join(t, create(t, network.Nodes[0].Peer), "gateway")
	stranger.tls.InsecureSkipVerify = true
	if stranger.Fetch(t.Context(), "sequencer", "secret", nil, func(in *bufio.Reader) error { _, err := io.ReadAll(in); return err }) == nil {
		t.Fatal("the fetch succeeded")
	}
}

func TestANodeOfAnotherVersionIsTurnedAway(t *testing.T) {
	network, _, _ := serveSequencer(t)
	self, _ := network.Node("sequencer")
	newer := join(t, network, "gateway")
	newer.tls.NextProtos = []string{"keelhaul/next"}
	if conn, err := newer.dial(t.Context(), self, hello{}); err == nil {
		conn.close()
		t.Fatal("it connected")
	}
}

func TestATransferEndsWithTheSendersVerdict(t *testing.T) {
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
		return join(t, network, config.OperatorName).Fetch(t.Context(), "sequencer", "file", argument, func(in *bufio.Reader) (err error) {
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

func FuzzFrames(f *testing.F) {
	for _, route := range protocol.Routes {
		f.Add(appendFrame(nil, tags[reflect.PointerTo(reflect.TypeOf(route.Message))], route.Message))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var message any
		var err error
		fuzztest.LimitAllocations(t, frame, func() {
			message, err = newFrameReader(bytes.NewReader(frame)).message(func(*protocol.Route) bool { return true })
		})
		if err == nil && !bytes.HasPrefix(frame, appendMessage(nil, message)) {
			t.Fatal("a frame has two encodings")
		}
	})
}
