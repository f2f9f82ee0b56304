package transport

import (
	"net"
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
