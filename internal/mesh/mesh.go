// Package mesh carries package protocol's messages between nodes, over mutual TLS. A peer is the name in its
// certificate, and may send only what protocol.Routes allows its role.
//
// Sending never blocks. Messages to one peer arrive in order, but are dropped while it is unreachable or far
// behind; the protocols above cope with that.
package mesh

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
)

// version opens every connection, so that nodes with different formats refuse each other.
const version = "keelhaul/2"

const handshakeTimeout = 2 * time.Second

// A Mesh is one node's connections to the others.
type Mesh struct {
	network *config.Network
	self    config.Node
	tls     *tls.Config
	log     *slog.Logger
	ctx     context.Context
	close   context.CancelFunc
	links   map[string]*link
	faults  faults

	mu      sync.Mutex
	offers  map[string]Transfer
	inbound map[string]net.Conn
}

// New returns a mesh that can send and fetch as name, which is a node or config.OperatorName.
func New(network *config.Network, name string, log *slog.Logger) (*Mesh, error) {
	settings, err := network.TLS(name)
	if err != nil {
		return nil, err
	}
	settings.NextProtos = []string{version}
	m := &Mesh{network: network, tls: settings, log: log, links: map[string]*link{}, offers: map[string]Transfer{}, inbound: map[string]net.Conn{}}
	m.self, _ = network.Node(name)
	m.ctx, m.close = context.WithCancel(context.Background())
	for _, peer := range network.Nodes {
		m.links[peer.Name] = &link{mesh: m, peer: peer}
	}
	return m, nil
}

// Close ends every connection.
func (m *Mesh) Close() { m.close() }

// A hello says what a connection is for: a transfer, or messages if it names none.
type hello struct {
	Transfer string
	Argument []byte
}

func (m *Mesh) dial(ctx context.Context, peer config.Node, h hello) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	// A lost SYN is repeated only after a second; a fresh attempt is sooner.
	dialer := net.Dialer{Timeout: 500 * time.Millisecond, Control: giveUpOnSilence}
	raw, err := dialer.DialContext(ctx, "tcp", m.network.Locate(peer.Name).Peer)
	if err != nil {
		return nil, err
	}
	settings := m.tls.Clone()
	settings.ServerName = peer.Name
	conn := tls.Client(raw, settings)
	if err = conn.HandshakeContext(ctx); err == nil {
		_, err = conn.Write(appendFrame(nil, 0, &h))
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}
