// Package transport carries the messages of package protocol between nodes, over mutual TLS.
//
// Invariants:
//   - A peer is identified by the name in its certificate, and may send only what protocol.Routes allows its role.
//   - Both ends of a connection speak the newest version that they share (handshake.go). A message or a field that the
//     receiver does not know is skipped.
//   - Sending never blocks. Messages are dropped while the peer is unreachable or far behind, and the protocols above
//     this package cope with the loss.
//   - Messages to one peer arrive in order, except across a redial.
//   - A connection carries messages only from the node that dialled it. A gateway's connection is the exception, and
//     carries messages both ways.
//
// From top to bottom, a message passes through these files:
//   - link.go has Send, and the queue and redialling for one peer.
//   - release.go knows the tag of each message, and envelope.go encodes and decodes it.
//   - striped.go spreads one stream of bytes over several TLS connections.
//   - socket.go and sys_linux.go are the non-blocking TCP socket beneath TLS.
//
// transport.go dials, and serve.go accepts connections and delivers their messages. peers.go adds and ends links as
// nodes join and leave, and gateways.go has the two-way links of gateways. transfer.go streams data that is too large
// for a message, moved.go ends the old process of a moved replica, and fault.go injects failures for tests.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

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
	release  *release
	tls      *tls.Config
	// tooOld is the ALPN name of the version before the oldest. This node offers it when it dials, only so that it can
	// tell a peer of that version from one of another network.
	tooOld []string
	log    *slog.Logger
	ctx    context.Context
	close  context.CancelFunc
	// links has a link to each node with a peer port, by name. The map is replaced under mu, and never changed.
	links atomic.Pointer[map[string]*link]
	// gateways holds the *gatewayLink of each connected gateway, by name.
	gateways sync.Map
	faults   faults
	usage
	// isDisplaced is set while the peers dial another process in place of this one (moved.go).
	isDisplaced atomic.Bool

	// mu guards the fields below.
	mu sync.Mutex
	// fromSequencers is the function given to DialSequencers, or nil.
	fromSequencers Deliver
	// offers holds the transfers that peers may fetch, by name.
	offers map[string]Transfer
	// inbound holds the newest connection on which each peer sends messages, by the peer's name.
	inbound map[string]*stripedConn
	// partial holds the accepted connections that still lack some of their stripes.
	partial map[partialKey]*partialConn
	// refusedAt holds when the refusal of each peer was last logged.
	refusedAt map[string]time.Time
}

// New returns a Transport that sends and fetches under the given name, which is a node's name or config.OperatorName.
func New(network *config.Network, name string, log *slog.Logger) (*Transport, error) {
	return newOfRelease(thisRelease, network, name, log)
}

func newOfRelease(own *release, network *config.Network, name string, log *slog.Logger) (*Transport, error) {
	identity, err := network.Identity(name)
	if err != nil {
		return nil, err
	}
	settings := identity.TLS()
	settings.NextProtos = protocolNames(own.oldest, own.newest, network.Genesis.Hash())
	// Small TLS records let a browser start early, but a message is useful only when it is complete.
	settings.DynamicRecordSizingDisabled = true
	t := &Transport{
		network: network, identity: identity, release: own, tls: settings, log: log,
		offers:    map[string]Transfer{},
		inbound:   map[string]*stripedConn{},
		partial:   map[partialKey]*partialConn{},
		refusedAt: map[string]time.Time{},
	}
	t.tooOld = protocolNames(own.oldest-1, own.oldest-1, network.Genesis.Hash())
	t.Offer(removalsTransfer, func(config.Node, []byte, io.Writer) error { return nil })
	t.self, _ = network.Node(name)
	t.ctx, t.close = context.WithCancel(context.Background())
	t.links.Store(&map[string]*link{})
	t.updateLinks(&network.Topology)
	go network.Follow(t.ctx.Done(), t.updateLinks)
	return t, nil
}

// Close ends every connection.
func (t *Transport) Close() { t.close() }

// dial opens a striped connection to a peer, at the address that network.toml now has.
func (t *Transport) dial(ctx context.Context, peer config.Node, h hello) (*stripedConn, error) {
	peer.Peer = t.network.Locate(peer.Name).Peer
	return t.dialAt(ctx, peer, h)
}

// dialAt is dial for the address in peer. It dials the first stripe alone, because a peer that is down is dialled
// many times a second. It then dials the other stripes in parallel.
func (t *Transport) dialAt(ctx context.Context, peer config.Node, h hello) (*stripedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := &stripedConn{stripes: make([]stripe, t.stripesTo(peer))}
	errs := make([]error, len(conn.stripes))
	h.ConnID = rand.Uint64()
	h.RemovedGateways = t.network.RemovedToTell()
	h.Members = t.membersSharedWith(peer)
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
	raw, err := dialer.DialContext(ctx, "tcp", peer.Peer)
	if err != nil {
		return stripe{}, err
	}
	settings, current := t.tls.Clone(), t.identity.TLS()
	settings.Certificates, settings.RootCAs = current.Certificates, current.RootCAs
	settings.ServerName = peer.Name
	settings.NextProtos = slices.Concat(settings.NextProtos, t.tooOld)
	conn := tls.Client(newSocket(raw), settings)
	err = conn.HandshakeContext(ctx)
	if err == nil {
		err = t.release.checkVersion(conn)
	}
	if err == nil {
		_, err = conn.Write(appendEnvelope(nil, 0, &h))
	}
	if err != nil {
		raw.Close()
		return stripe{}, t.release.explainMismatch(err)
	}
	return stripe{conn, bufio.NewReader(conn)}, nil
}
