// Package transport carries the messages of package protocol between nodes, over mutual TLS.
//
// Invariants:
//   - A peer is identified by the name in its certificate, and may send only what protocol.Routes allows its role.
//   - Sending never blocks. Messages are dropped while the peer is unreachable or far behind, and the protocols above
//     this package cope with the loss.
//   - Messages to one peer arrive in order, except across a redial. SendNow may overtake Send, because SendNow always
//     writes at once, while Send may leave a message to the link's goroutine.
//   - A connection carries messages only from the node that dialled it. A gateway's connection is the exception, and
//     carries messages both ways.
//
// From top to bottom, a message passes through these files:
//   - link.go has Send, SendNow, and the queue and redialling for one peer.
//   - envelope.go encodes and decodes messages.
//   - striped.go spreads one stream of bytes over several TLS connections.
//   - socket.go and sys_linux.go are the non-blocking TCP socket beneath TLS.
//
// transport.go dials, and serve.go accepts connections and delivers their messages. gateways.go has the two-way links
// of gateways, transfer.go streams data that is too large for a message, and fault.go injects failures for tests.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// version is the version of the wire format. The ALPN protocol name of every connection is the version followed by the
// hash of the genesis, so nodes that differ in either refuse each other.
const version = "keelhaul/9"

const (
	// handshakeTimeout bounds the TLS handshakes and hellos of all stripes of one connection.
	handshakeTimeout = 2 * time.Second
	// connectTimeout bounds one TCP connect. The kernel repeats a lost SYN only after a second, so a fresh attempt is
	// sooner.
	connectTimeout = 500 * time.Millisecond
	// unansweredTimeout ends a connection whose packets get no answer. Otherwise TCP would back off during a partition,
	// and stay quiet for about as long again after the partition has healed.
	unansweredTimeout = 1500 * time.Millisecond
	// unreadStripeTimeout ends a connection between replicas if one stripe stays full. A slow reader takes the stripes
	// in turn, so one may stay full for long while the connection makes progress.
	unreadStripeTimeout = time.Minute
)

// A Transport is one node's connections to the others.
type Transport struct {
	network  *config.Network
	self     config.Node
	identity *config.Identity
	tls      *tls.Config
	log      *slog.Logger
	ctx      context.Context
	close    context.CancelFunc
	// links has a link to each node with a peer port, by name. The map never changes after New.
	links map[string]*link
	// gateways holds the *gatewayLink of each connected gateway, by name.
	gateways sync.Map
	faults   faults
	// coalesceFor is the period given to CoalesceReads, or zero.
	coalesceFor time.Duration

	// mu guards the three maps below.
	mu sync.Mutex
	// offers holds the transfers that peers may fetch, by name.
	offers map[string]Transfer
	// inbound holds the newest connection on which each peer sends messages, by the peer's name.
	inbound map[string]*stripedConn
	// partial holds the accepted connections that still lack some of their stripes.
	partial map[partialKey]*partialConn
}

// New returns a Transport that sends and fetches under the given name, which is a node's name or config.OperatorName.
func New(network *config.Network, name string, log *slog.Logger) (*Transport, error) {
	identity, err := network.Identity(name)
	if err != nil {
		return nil, err
	}
	settings := identity.TLS()
	settings.NextProtos = []string{version + "/" + network.Genesis.Hash().Hex()}
	// Small TLS records let a browser start early, but a message is useful only when it is complete.
	settings.DynamicRecordSizingDisabled = true
	t := &Transport{
		network: network, identity: identity, tls: settings, log: log,
		links:   map[string]*link{},
		offers:  map[string]Transfer{},
		inbound: map[string]*stripedConn{},
		partial: map[partialKey]*partialConn{},
	}
	t.Offer(removalsTransfer, func(config.Node, []byte, io.Writer) error { return nil })
	t.self, _ = network.Node(name)
	t.ctx, t.close = context.WithCancel(context.Background())
	for _, peer := range network.Nodes {
		if peer.Role.HasPeerPort() {
			t.links[peer.Name] = &link{transport: t, peer: peer}
		}
	}
	return t, nil
}

// CoalesceReads makes a busy connection sleep for up to period after each read, so that its messages are delivered in
// batches and cost few wake-ups. It is off by default because it adds latency; turn it on for a node that is not on the
// hot path (journal/legs-first.md). Call it before Serve.
func (t *Transport) CoalesceReads(period time.Duration) { t.coalesceFor = period }

// Close ends every connection.
func (t *Transport) Close() { t.close() }

// A hello is the first envelope on each stripe. It says what the connection is for, and which stripe this is.
type hello struct {
	// Transfer names the transfer that the dialler fetches. It is empty if the connection carries messages.
	Transfer string
	// Argument is passed to the Transfer function.
	Argument []byte
	// ConnID is a random number that all stripes of one connection share.
	ConnID uint64
	// Stripe is the index of this stripe in its connection.
	Stripe uint8
	// RemovedGateways are the removed gateways that the dialler knows of. A node is dialled as soon as it starts, so
	// it learns them even if it starts with an old network.toml.
	RemovedGateways []string
}

// dial opens a striped connection to a peer. It dials the first stripe alone, because a peer that is down is dialled
// many times a second. It then dials the other stripes in parallel.
func (t *Transport) dial(ctx context.Context, peer config.Node, h hello) (*stripedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := &stripedConn{stripes: make([]stripe, t.stripesTo(peer))}
	errs := make([]error, len(conn.stripes))
	h.ConnID = rand.Uint64()
	h.RemovedGateways = t.network.Removed()
	began := time.Now()
	conn.stripes[0], errs[0] = t.dialStripe(ctx, peer, h, connectTimeout)
	// The first stripe has shown how near the peer is, so a lost SYN can be retried after about two such dials.
	timeout := min(redialDelay+2*time.Since(began), connectTimeout)
	var dialling sync.WaitGroup
	for i := 1; i < len(conn.stripes) && errs[0] == nil; i++ {
		h := h
		h.Stripe = uint8(i)
		dialling.Go(func() {
			for {
				conn.stripes[i], errs[i] = t.dialStripe(ctx, peer, h, timeout)
				if !os.IsTimeout(errs[i]) || ctx.Err() != nil {
					return
				}
			}
		})
	}
	dialling.Wait()
	if err := cmp.Or(errs...); err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

// dialStripe opens one TLS connection and sends the hello. The timeout applies only to the TCP connect.
func (t *Transport) dialStripe(ctx context.Context, peer config.Node, h hello, timeout time.Duration) (stripe, error) {
	dialer := net.Dialer{Timeout: timeout}
	kernelTimeout := unansweredTimeout
	if t.stripesTo(peer) > 1 {
		// The kernel has one timeout for unanswered and for unread data, so stripedConn.watch applies the shorter one.
		kernelTimeout = unreadStripeTimeout
		dialer.KeepAliveConfig = stripeKeepAlive
	}
	dialer.Control = func(_, _ string, conn syscall.RawConn) error { return setTCPTimeouts(conn, kernelTimeout) }
	if t.self.Role == config.Gateway {
		dialer.KeepAliveConfig = gatewayKeepAlive
	}
	raw, err := dialer.DialContext(ctx, "tcp", t.network.Locate(peer.Name).Peer)
	if err != nil {
		return stripe{}, err
	}
	settings := t.tls.Clone()
	settings.ServerName = peer.Name
	conn := tls.Client(newSocket(raw), settings)
	err = conn.HandshakeContext(ctx)
	if err == nil {
		_, err = conn.Write(appendEnvelope(nil, 0, &h))
	}
	if err != nil {
		raw.Close()
		return stripe{}, explainMismatch(err)
	}
	return stripe{conn, bufio.NewReader(conn)}, nil
}

// explainMismatch says what to do if a peer has refused the ALPN protocol name, and returns any other error unchanged.
// Package tls does not export the type of the alerts that it receives, so only the text identifies this one.
func explainMismatch(err error) error {
	if !strings.HasSuffix(err.Error(), "no application protocol") {
		return err
	}
	return fmt.Errorf("the peer has another %s or runs another version; give every node the same: %w",
		config.GenesisFile, err)
}
