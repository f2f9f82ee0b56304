package transport

import (
	"errors"
	"net"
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

func TestAMovedNodesOldProcessDoesNotTakeItsLinkBack(t *testing.T) {
	t.Parallel()
	network, _, inbox := serveSequencer(t)
	isHeard := func(process *Transport, index uint64) bool {
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
			select {
			case got := <-inbox:
				if m, isDecided := got.message.(*protocol.Decided); isDecided && m.Index == index {
					return true
				}
			case <-time.After(20 * time.Millisecond):
				process.Send("sequencer", &protocol.Decided{Index: index})
			}
		}
		return false
	}
	old := newTransport(t, network, "replica")
	if !isHeard(old, 1) || !isHeard(newTransport(t, network, "replica"), 2) {
		t.Fatal("a process is not heard")
	}
	knownbug.Expect(t, 2070, func() error {
		if isHeard(old, 3) {
			return errors.New("the old process has ended its successor's connection")
		}
		return nil
	})
}
