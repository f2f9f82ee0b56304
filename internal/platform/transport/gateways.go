package transport

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// No node dials a gateway. A gateway dials every sequencer, and each sequencer answers over that connection. So a
// sequencer needs no prior knowledge of a gateway, and keeps no state for a gateway that is not connected.

// removalCheckInterval is how often a replica checks whether it knows of removals that a peer has not been told.
const removalCheckInterval = 250 * time.Millisecond

// removalsTransfer names the empty transfer that a replica fetches only so that the peer gets a new hello.
const removalsTransfer = "removals"

// gatewayKeepAlive lets a gateway detect a connection that the sequencer has lost, as in a partition or a power cut. An
// idle gateway writes nothing, and so would not notice otherwise. No probe is sent while the sequencer's heartbeats
// arrive.
var gatewayKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}

// A gatewayLink is a sequencer's link to a gateway, over the connection that the gateway dialled. The link ends with
// that connection.
type gatewayLink struct {
	link
	end context.CancelFunc
}

// DialSequencers keeps a gateway connected to every sequencer until Close. It calls deliver with the sequencers'
// messages, as Serve does. Call it before the first Send.
func (t *Transport) DialSequencers(deliver Deliver) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fromSequencers = deliver
	for _, peer := range t.network.CurrentTopology().Nodes {
		if l := t.linkTo(peer.Name); l != nil {
			t.dialIfSequencer(l)
		}
	}
}

// dialIfSequencer opens a gateway's two-way link to a sequencer. The caller holds t.mu.
func (t *Transport) dialIfSequencer(l *link) {
	if t.fromSequencers != nil && l.peer.Role == config.Sequencer {
		l.deliver = t.fromSequencers
		l.start.Do(l.open)
	}
}

// Gateways returns the names of the gateways that are connected to this node, in no order.
func (t *Transport) Gateways() (names []string) {
	for name := range t.gateways.Range {
		names = append(names, name.(string))
	}
	return names
}

// serveGateway carries messages both ways until the connection ends, the gateway dials again, or the gateway is
// removed.
func (t *Transport) serveGateway(conn *stripedConn, gateway config.Node, deliver Deliver) error {
	if t.self.Role != config.Sequencer {
		return fmt.Errorf("%s is a gateway, and may speak only to sequencers", gateway.Name)
	}
	if err := setTCPTimeouts(conn.stripes[0].socket().raw, unansweredTimeout); err != nil {
		return err
	}

	ctx, end := context.WithCancel(t.ctx)
	defer end()
	l := &gatewayLink{
		link: link{transport: t, peer: gateway, queue: make(chan queuedMessage, queueLength), deliver: deliver},
		end:  end,
	}
	l.start.Do(func() {}) // Using up the Once keeps Send from dialling the gateway.
	older, replaced := t.gateways.Swap(gateway.Name, l)
	if replaced {
		older.(*gatewayLink).end()
	}
	defer t.gateways.CompareAndDelete(gateway.Name, l)
	return l.serveConn(ctx, conn)
}

// vouchesForRemovals reports whether a node's word on removed gateways counts. A chain or a gateway is not trusted to
// shut out a gateway.
func vouchesForRemovals(node config.Node) bool { return isReplica(node) }

// tellOfRemovals passes on the removals that come after the first told ones, until ctx ends. The link's own connection
// could tell them only in a new hello, and dialling it again would lose messages.
func (l *link) tellOfRemovals(ctx context.Context, told int) {
	t := l.transport
	ticker := time.NewTicker(removalCheckInterval)
	defer ticker.Stop()
	awaitEnd := func(r *bufio.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	}
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if known := len(t.network.RemovedToTell()); known > told {
			if t.Fetch(ctx, l.peer.Name, removalsTransfer, nil, awaitEnd) == nil {
				told = known
			}
		}
	}
}
