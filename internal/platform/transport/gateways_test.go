package transport

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestANewGatewayIsAnsweredOverItsOwnConnectionAndLeavesNothingBehind(t *testing.T) {
	network, sequencer, inbox := serveSequencer(t)
	added, err := config.AddNode(network.Dir, config.NewNode{Role: config.Gateway, Host: "unreachable.invalid", HTTPPort: 1})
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

// loadWithoutGateway returns the network as a node sees it whose network.toml says that "gateway" has been removed.
func loadWithoutGateway(t *testing.T, network *config.Network) *config.Network {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(network.Dir)); err != nil {
		t.Fatal(err)
	}
	_, err := config.AddNode(dir, config.NewNode{Role: config.Gateway, Host: "unreachable.invalid", HTTPPort: 1})
	if err := errors.Join(err, config.RemoveNode(dir, "gateway")); err != nil {
		t.Fatal(err)
	}
	updated, err := config.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return updated
}

func TestANodeWithAnOldFileLearnsOfARemovalFromAReplicaButNotFromAChain(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	updated := loadWithoutGateway(t, network)
	self, _ := network.Node("sequencer")
	for _, name := range []string{"chain", "replica"} {
		conn, err := newTransport(t, updated, name).dial(t.Context(), self, hello{})
		if err != nil {
			t.Fatal(err)
		}
		conn.close()
		<-inbox // This message is the Disconnected, so the hello has been read.
		if removed := network.IsRemoved("gateway"); removed != (name == "replica") {
			t.Fatalf("after a hello from the %s, the gateway is removed: %t", name, removed)
		}
	}
}

func TestARemovalReachesANodeThatIsAlreadyConnected(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	own, err := config.Load(network.Dir)
	if err != nil {
		t.Fatal(err)
	}
	newTransport(t, own, "replica").Send("sequencer", &protocol.Decided{})
	<-inbox
	own.LearnRemoved([]string{"gateway"})
	for began := time.Now(); !network.IsRemoved("gateway"); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatal("the sequencer has not been told")
		}
	}
	if len(inbox) > 0 {
		t.Errorf("the connection for messages was disturbed: %+v", <-inbox)
	}
}

func TestANodeWithAnOldFileAndNoPeerRefusesARemovedGateway(t *testing.T) {
	network, _, inbox := serveSequencer(t)
	loadWithoutGateway(t, network)
	knownbug.Expect(t, 39, func() error {
		newTransport(t, network, "gateway").Send("sequencer", &protocol.Submit{})
		select {
		case <-inbox:
			return errors.New("a sequencer accepts a gateway that the operator has removed (G32)")
		case <-time.After(time.Minute):
			return nil
		}
	})
}

func TestAGatewayLearnsThatARenewalMayHaveLostAnswers(t *testing.T) {
	t.Parallel()
	network, _, inbox := serveSequencer(t)
	gateway := newTransport(t, network, "gateway")
	hangups := make(chan struct{}, 64)
	gateway.DialSequencers(func(from string, messages []any) {
		if _, isHangup := messages[0].(*protocol.Disconnected); isHangup && from == "sequencer" {
			hangups <- struct{}{}
		}
	})
	gateway.Send("sequencer", &protocol.Submit{})
	<-inbox
	if err := config.RenewCertificates(network.Dir, "gateway"); err != nil {
		t.Fatal(err)
	}
	select {
	case <-hangups:
	case <-time.After(20 * time.Second):
		t.Error("the gateway would go on waiting for answers on its old connection")
	}
}
