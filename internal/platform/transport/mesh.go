// Package transport carries package protocol's messages between nodes, over mutual TLS. A peer is the name in its
// certificate, and may send only what protocol.Routes allows its role.
//
// Sending never blocks. Messages to one peer arrive in order, except across a redial, and are dropped while it is
// unreachable or far behind; the protocols above cope with both. Send writes a small message at once if
// the link is free, and leaves any other to a goroutine. SendNow always writes at once, and so may overtake Send.
//
// A connection carries messages from the node that dialled it. Only a gateway's carries them both ways; see gateways.go.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// version opens every connection, so that nodes with different formats refuse each other.
const version = "keelhaul/6"

const (
	handshakeTimeout = 2 * time.Second
	connectTimeout   = 500 * time.Millisecond // A lost SYN is repeated only after a second; a fresh attempt is sooner.
)

// A Transport is one node's connections to the others.
type Transport struct {
	network   *config.Network
	self      config.Node
	identity  *config.Identity
	tls       *tls.Config
	log       *slog.Logger
	ctx       context.Context
	close     context.CancelFunc
	links     map[string]*link // to the nodes that have a peer port
	gateways  sync.Map         // the *gatewayLink of each gateway that is connected, by name
	faults    faults
	gatherFor time.Duration // see Gather

	mu      sync.Mutex
	offers  map[string]Transfer
	inbound map[string]*stripedConn
	loose   map[looseKey]*looseBraid
}

// New returns a mesh that can send and fetch as name, which is a node or config.OperatorName.
func New(network *config.Network, name string, log *slog.Logger) (*Transport, error) {
	identity, err := network.Identity(name)
	if err != nil {
		return nil, err
	}
	settings := identity.TLS()
	settings.NextProtos = []string{version}
	settings.DynamicRecordSizingDisabled = true // Small records help a browser to begin, and a message is of use only whole.
	m := &Transport{
		network: network, identity: identity, tls: settings, log: log,
		links: map[string]*link{}, offers: map[string]Transfer{}, inbound: map[string]*stripedConn{}, loose: map[looseKey]*looseBraid{},
	}
	m.self, _ = network.Node(name)
	m.ctx, m.close = context.WithCancel(context.Background())
	for _, peer := range network.Nodes {
		if peer.Role.HasPeerPort() {
			m.links[peer.Name] = &link{mesh: m, peer: peer}
		}
	}
	return m, nil
}

// CoalesceReads makes a busy connection rest for that long after each read, so that its messages are delivered in batches,
// and cost few wake-ups. It is for a node for whose reading nobody waits. Call it before Serve.
func (m *Transport) CoalesceReads(period time.Duration) { m.gatherFor = period }

// Close ends every connection.
func (m *Transport) Close() { m.close() }

// A hello opens each connection. It says what the braid is for: a transfer, or messages if it names none.
type hello struct {
	Transfer string
	Argument []byte
	Braid    uint64 // random, and the same on all its strands
	Strand   uint8
}

// dial tries one connection before the others, since a peer that is down is dialled many times a second.
func (m *Transport) dial(ctx context.Context, peer config.Node, h hello) (*stripedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	b := &stripedConn{strands: make([]stripe, m.strandsTo(peer))}
	errs := make([]error, len(b.strands))
	h.Braid = rand.Uint64()
	began := time.Now()
	b.strands[0], errs[0] = m.dialStrand(ctx, peer, h, connectTimeout)
	patience := min(redialRest+2*time.Since(began), connectTimeout) // The first has shown how near the peer is.
	var dialling sync.WaitGroup
	for i := 1; i < len(b.strands) && errs[0] == nil; i++ {
		h := h
		h.Strand = uint8(i)
		dialling.Go(func() {
			for again := true; again; again = os.IsTimeout(errs[i]) && ctx.Err() == nil {
				b.strands[i], errs[i] = m.dialStrand(ctx, peer, h, patience)
			}
		})
	}
	dialling.Wait()
	if err := cmp.Or(errs...); err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (m *Transport) dialStrand(ctx context.Context, peer config.Node, h hello, patience time.Duration) (stripe, error) {
	dialer := net.Dialer{Timeout: patience, Control: giveUpOnSilence}
	if m.strandsTo(peer) > 1 {
		dialer.KeepAlive = -1 // One lost probe would count as silence, and end the braid. The peer still sends its own.
	}
	if m.self.Role == config.Gateway {
		dialer.KeepAliveConfig = gatewayKeepAlive
	}
	raw, err := dialer.DialContext(ctx, "tcp", m.network.Locate(peer.Name).Peer)
	if err != nil {
		return stripe{}, err
	}
	settings := m.tls.Clone()
	settings.ServerName = peer.Name
	conn := tls.Client(newSocket(raw), settings)
	if err = conn.HandshakeContext(ctx); err == nil {
		_, err = conn.Write(appendFrame(nil, 0, &h))
	}
	if err != nil {
		raw.Close()
		return stripe{}, err
	}
	return stripe{conn, bufio.NewReader(conn)}, nil
}
