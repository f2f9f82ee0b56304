package transport

import (
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestALinkDialsAMovedNodeAlthoughItsOldProcessRuns(t *testing.T) {
	t.Parallel()
	network, _, inbox := serveSequencer(t)
	newTransport(t, network, "replica").Send("sequencer", &protocol.Decided{})
	<-inbox
	moved, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer moved.Close()
	err = config.EditTopology(network.Dir, func(n *config.Network) error {
		n.Nodes[slices.IndexFunc(n.Nodes, func(n config.Node) bool { return n.Name == "sequencer" })].Peer = moved.Addr().String()
		return moved.SetDeadline(time.Now().Add(20 * time.Second))
	})
	if err != nil {
		t.Fatal(err)
	}
	conn, err := moved.Accept()
	if err != nil {
		t.Fatal("the link stays with the old process:", err)
	}
	conn.Close()
}

func TestOnlyTheOldProcessOfAMovedNodeGivesWay(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listen := func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(err)
		return listener
	}
	ofPeer, ofOld, ofSuccessor := listen(), listen(), listen()
	original := createNetwork(t, ofPeer.Addr().String())
	start := func(name string, own, ofReplica net.Listener) (*Transport, <-chan error) {
		dir := t.TempDir()
		check(os.CopyFS(dir, os.DirFS(original.Dir)))
		check(config.EditTopology(dir, func(n *config.Network) error {
			n.Nodes[slices.IndexFunc(n.Nodes, func(n config.Node) bool { return n.Name == "replica" })].Peer = ofReplica.Addr().String()
			return nil
		}))
		network, err := config.Load(dir)
		check(err)
		process, ended := newTransport(t, network, name), make(chan error, 1)
		go process.Serve(own, func(string, []any) {})
		go func() { ended <- process.AwaitDisplacement() }()
		return process, ended
	}
	// The third sequencer is down, and nobody hears anybody.
	_, peerEnded := start("sequencer", ofPeer, ofSuccessor)
	successor, successorEnded := start("replica", ofSuccessor, ofSuccessor)
	old, oldEnded := start("replica", ofOld, ofOld)
	select {
	case err := <-oldEnded:
		if _, refused := old.linkTo("sequencer").dialUnlessDisplaced(); err == nil || refused == nil {
			t.Errorf("the old process ends with %v, and its dial with %v", err, refused)
		}
	case err := <-successorEnded:
		t.Error("the successor has stopped:", err)
	case err := <-peerEnded:
		t.Error("a node that has not moved has stopped:", err)
	case <-time.After(2 * time.Minute):
		t.Error("the old process runs on")
	}
	if successor.isDisplaced.Load() {
		t.Error("the successor dials nobody")
	}
}

func TestTheNodeOfAChainWatchesForItsSuccessor(t *testing.T) {
	t.Parallel()
	node := newTransport(t, createNetwork(t, "127.0.0.1:1"), string(config.ChainRole))
	ended := make(chan error, 1)
	go func() { ended <- node.AwaitDisplacement() }()
	knownbug.Expect(t, 2166, func() error {
		select {
		case <-ended:
			return errors.New("it has stopped watching at once")
		case <-time.After(time.Minute):
			return nil
		}
	})
}
