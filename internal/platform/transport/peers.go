package transport

import (
	"context"
	"maps"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// updateLinks adds a link to each new node with a peer port, and ends the links to removed nodes. A node that the file
// merely lacks keeps its link, because the file may be an old copy.
func (t *Transport) updateLinks(topology *config.Topology) {
	removed := t.network.Removed()
	t.mu.Lock()
	defer t.mu.Unlock()
	links := maps.Clone(*t.links.Load())
	for _, peer := range topology.Nodes {
		if peer.Role.HasPeerPort() && links[peer.Name] == nil {
			links[peer.Name] = &link{transport: t, peer: peer}
			t.dialIfSequencer(links[peer.Name])
		}
	}
	for _, name := range removed {
		if l := links[name]; l != nil {
			l.isRemoved.Store(true)
			delete(links, name)
		}
	}
	t.links.Store(&links)
}

// linkTo returns the link to a node, or nil if the node is unknown or is a gateway that is not connected.
func (t *Transport) linkTo(name string) *link {
	if l := (*t.links.Load())[name]; l != nil {
		return l
	}
	if connected, ok := t.gateways.Load(name); ok {
		return &connected.(*gatewayLink).link
	}
	return nil
}

// closeAtRevocation closes a stripe, which ends its connection, once the peer's certificate is no longer valid. The
// caller must call stop when the stripe has been served.
func (t *Transport) closeAtRevocation(peer string, s stripe) (stop func()) {
	ctx, stop := context.WithCancel(t.ctx)
	go func() {
		if t.identity.AwaitRevocation(ctx, s.conn) {
			t.log.Warn("closing the connection of a peer that has been removed, or whose certificate is revoked", "peer", peer)
			s.socket().Close()
		}
	}()
	return stop
}

// renew dials a successor for a connection, once this node has a new certificate or the peer's has been revoked. A link
// that was down for a moment would look like the death of its node.
func (l *link) renew(ctx context.Context, conn *stripedConn, renewed chan<- *stripedConn) {
	if !l.transport.identity.AwaitRenewal(ctx, conn.stripes[0].conn) {
		return
	}
	next, err := l.transport.dial(ctx, l.peer, hello{})
	if err != nil {
		conn.close()
		return
	}
	passOn(ctx, next, renewed)
}

// moveCheckInterval is how often a connected link looks whether its peer has another address.
const moveCheckInterval = time.Second

// followMove dials a successor for a connection, once the peer answers at a new address. Its old process may still run,
// and keep the connection open.
func (l *link) followMove(ctx context.Context, renewed chan<- *stripedConn) {
	t := l.transport
	address := t.network.Locate(l.peer.Name).Peer
	ticker := time.NewTicker(moveCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if t.network.Locate(l.peer.Name).Peer == address {
			continue
		}
		if next, err := t.dial(ctx, l.peer, hello{}); err == nil {
			passOn(ctx, next, renewed)
			return
		}
	}
}

func passOn(ctx context.Context, next *stripedConn, renewed chan<- *stripedConn) {
	select {
	case renewed <- next:
	case <-ctx.Done():
		next.close()
	}
}
