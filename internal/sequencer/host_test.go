package sequencer

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/internal/sequencer/deliver"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

// hostWithChain returns a running host with a link to the only chain. That chain passes its legs to take.
// The channel gets a value for each reply that the host passes on.
func hostWithChain(t *testing.T, take func(*protocol.Legs)) (*nodeHost, <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := genesis.Default(time.Now())
	topology := config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = string(config.ChainRole)
	address := listener.Addr().String()
	for _, role := range config.Roles {
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: string(role),
			Role: role,
			HTTP: address,
			Peer: address,
		})
	}
	network, err := config.Create(t.TempDir(), g, topology)
	if err != nil {
		t.Fatal(err)
	}
	join := func(role config.Role) *transport.Transport {
		m, err := transport.New(network, string(role), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(m.Close)
		return m
	}
	go join(config.ChainRole).Serve(listener, func(_ string, messages []any) {
		for _, message := range messages {
			if legs, isLegs := message.(*protocol.Legs); isLegs {
				take(legs)
			}
		}
	})

	h := &nodeHost{Node: &node.Node{Transport: join(config.Sequencer)}, checker: new(intake.Checker)}
	replied := make(chan struct{}, 1)
	h.Answerer = answer.NewAnswerer(h.Node, new(answer.Signer), signalingSender{h.Transport, replied})
	return h, replied
}

type signalingSender struct {
	protocol.Sender
	sent chan struct{}
}

func (s signalingSender) Send(to string, message any) {
	s.Sender.Send(to, message)
	s.sent <- struct{}{}
}

// The chain reads slowly. If the chain read nothing, its connection would time out, which would end any wait.
func TestAChainWhoseSocketIsFullDelaysNoReply(t *testing.T) {
	const messages = 400 // Half of them are far more than a socket holds.
	var read atomic.Int64
	h, replied := hostWithChain(t, func(*protocol.Legs) {
		read.Add(1)
		time.Sleep(50 * time.Millisecond)
	})
	legs := &protocol.Legs{Txs: [][]byte{make([]byte, deliver.LegsMessageBytes)}}
	for range messages {
		h.SendLegs(string(config.ChainRole), legs)
	}
	frame := intake.Frame{Gateway: "gateway", Submit: new(protocol.Submit)}
	h.Reply(&answer.Draft{Batch: order.Batch{Frame: frame, Decisions: new(admission.Decisions)}})
	<-replied
	if queued := h.Transport.QueuedBytes(string(config.ChainRole)); queued > maxQueuedLegBytes+deliver.LegsMessageBytes {
		t.Errorf("%d bytes wait for the chain", queued)
	}
	if count := read.Load(); count > messages/2 {
		t.Fatalf("the reply waited until the chain had read %d of %d messages", count, messages)
	}
}
