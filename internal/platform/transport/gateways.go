package transport

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Nobody dials a gateway. It dials every sequencer, and each answers over that connection. So a sequencer needs to know
// nothing of a gateway beforehand, and keeps nothing for one that is not connected.

// removalCheck is how often a connected gateway is looked up among the removed ones.
const removalCheck = 250 * time.Millisecond

// gatewayKeepAlive finds a connection that the sequencer has lost, as in a partition or a power cut. An idle gateway
// writes nothing, so it would not notice otherwise. No probe is sent while the sequencer's heartbeats arrive.
var gatewayKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}

// A gatewayLink is a link over a connection that a gateway has dialled. It ends with that connection.
type gatewayLink struct {
	link
	end context.CancelFunc
}

// DialSequencers keeps a gateway connected to every sequencer until Close, and calls deliver with what they send, as
// Serve does. It must come before the first Send.
func (m *Transport) DialSequencers(deliver Deliver) {
	for _, name := range m.network.Names(config.Sequencer) {
		l := m.links[name]
		l.deliver = deliver
		l.start.Do(l.open)
	}
}

// Gateways returns the names of the gateways that are connected to this node, in no order.
func (m *Transport) Gateways() (names []string) {
	for name := range m.gateways.Range {
		names = append(names, name.(string))
	}
	return names
}

// linkTo returns nil for a gateway that is not connected.
func (m *Transport) linkTo(name string) *link {
	if l := m.links[name]; l != nil {
		return l
	}
	if connected, ok := m.gateways.Load(name); ok {
		return &connected.(*gatewayLink).link
	}
	return nil
}

// serveGateway carries messages both ways until the connection ends, the gateway dials anew, or it is removed.
func (m *Transport) serveGateway(conn *stripedConn, gateway config.Node, deliver Deliver) error {
	if m.self.Role != config.Sequencer {
		return fmt.Errorf("%s is a gateway, and may speak only to sequencers", gateway.Name)
	}
	if err := giveUpOnSilence("", "", conn.strands[0].socket().raw); err != nil {
		return err
	}

	ctx, end := context.WithCancel(m.ctx)
	defer end()
	l := &gatewayLink{link{mesh: m, peer: gateway, queue: make(chan any, queueLength), deliver: deliver}, end}
	l.start.Do(func() {}) // Send must not dial it.
	if older, replaced := m.gateways.Swap(gateway.Name, l); replaced {
		older.(*gatewayLink).end()
	}
	defer m.gateways.CompareAndDelete(gateway.Name, l)
	go l.endAtRemoval(ctx)
	return l.pump(ctx, conn)
}

func (l *gatewayLink) endAtRemoval(ctx context.Context) {
	ticker := time.NewTicker(removalCheck)
	defer ticker.Stop()
	for !l.mesh.network.IsRemoved(l.peer.Name) {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
	l.mesh.log.Warn("closing the connection of a gateway that has been removed", "peer", l.peer.Name)
	l.end()
}
