package transport

import (
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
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
	testOnlyTheOldProcessGivesWay(t, "replica", "sequencer")
}

func TestOnlyTheOldProcessOfAMovedChainGivesWay(t *testing.T) {
	testOnlyTheOldProcessGivesWay(t, string(config.ChainRole), "sequencer", "replica")
}

// testOnlyTheOldProcessGivesWay moves a node, beside two sequencers of three or its one living peer.
func testOnlyTheOldProcessGivesWay(t *testing.T, moved string, peers ...string) {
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
	ofPeers, ofOld, ofSuccessor := map[string]net.Listener{}, listen(), listen()
	for _, name := range peers {
		ofPeers[name] = listen()
	}
	original := createNetwork(t, ofPeers["sequencer"].Addr().String())
	start := func(name string, own, ofMoved net.Listener) (*Transport, <-chan error) {
		dir := t.TempDir()
		check(os.CopyFS(dir, os.DirFS(original.Dir)))
		check(config.EditTopology(dir, func(n *config.Network) error {
			for i, node := range n.Nodes {
				if node.Name == moved {
					n.Nodes[i].Peer = ofMoved.Addr().String()
				} else if listener := ofPeers[node.Name]; listener != nil {
					n.Nodes[i].Peer = listener.Addr().String()
				}
			}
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
	var peerEnded <-chan error
	for _, name := range peers {
		_, peerEnded = start(name, ofPeers[name], ofSuccessor)
	}
	successor, successorEnded := start(moved, ofSuccessor, ofSuccessor)
	old, oldEnded := start(moved, ofOld, ofOld)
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
