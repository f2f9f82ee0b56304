package transport

import (
	"log/slog"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestANewGatewayIsAnsweredOverItsOwnConnectionAndLeavesNothingBehind(t *testing.T) {
	network, sequencer, inbox := serveSequencer(t)
	added, err := config.AddGateway(network.Dir, "unreachable.invalid", 1)
	if err != nil {
		t.Fatal(err)
	}
	sequencer.Send(added.Name, &protocol.Answer{Frame: 1}) // The gateway is not connected, so this message is dropped.

	reloaded, err := config.Load(network.Dir)
	if err != nil {
		t.Fatal(err)
	}
	gateway, err := New(reloaded, added.Name, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer gateway.Close()
	answers := make(chan *protocol.Answer, 2)
	gateway.DialSequencers(func(from string, messages []any) {
		for _, message := range messages {
			if answer, isAnswer := message.(*protocol.Answer); isAnswer && from == "sequencer" {
				answers <- answer
			}
		}
	})
	gateway.Send("sequencer", &protocol.Submit{})
	if got := <-inbox; got.from != added.Name {
		t.Fatalf("the message is from %s", got.from)
	}
	sequencer.Send(added.Name, &protocol.Answer{Frame: 2})
	if answer := <-answers; answer.Frame != 2 {
		t.Fatalf("the answer is to frame %d", answer.Frame)
	}

	gateway.Close()
	<-inbox // This message is the Disconnected.
	for deadline := time.Now().Add(time.Minute); len(sequencer.Gateways()) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the gateway still has a link")
		}
	}
	sequencer.mu.Lock()
	defer sequencer.mu.Unlock()
	if len(sequencer.inbound) > 0 {
		t.Fatal("the gateway's connection is still kept")
	}
}
