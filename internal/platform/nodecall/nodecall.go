// Package nodecall sends the HTTP requests that one node makes to another, such as a gateway's relayed reads and an
// oracle's fetches of the record. They go to the receiver's HTTP port, over TLS with the certificates of both nodes. The
// same port serves HTTP or HTTPS to everybody else; see ratelimit.PortGuard.AcceptNodes.
//
// A request is for a node if its URL has config.AddresseeParameter. A process that has an identity never sends such a
// request in plain text. A process without one, such as a command or an outsider's oracle, is an ordinary client.
package nodecall

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/process"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// maxHandshakes bounds the handshakes under way with one node. Until its handshake has ended, a connection counts
	// against the 100 that the receiver allows an address by default.
	maxHandshakes = 32
	// handshakeGrace is how long a handshake goes on after its request has ended.
	handshakeGrace = 5 * time.Second
	// idleTimeout is how long a connection is kept for later calls. The receiver keeps it for two minutes.
	idleTimeout = 90 * time.Second
	// firstPause and lastPause bound the pauses of DoRepeatable, which double. They add up to 1.3 s.
	firstPause, lastPause = 5 * time.Millisecond, 640 * time.Millisecond
)

// A caller has the clients with which a process calls the network's nodes.
type caller struct {
	network  *config.Network
	identity *config.Identity
	// clients holds the *http.Client of each node that has been called, by its config.Network.Addressee.
	clients sync.Map
}

// own returns the caller of this process, which is nil until Identify.
var own = process.Local(func() *atomic.Pointer[caller] { return new(atomic.Pointer[caller]) })

// Identify makes this process call the network's nodes with that identity.
func Identify(network *config.Network, identity *config.Identity) {
	own().Store(&caller{network: network, identity: identity})
}

// clientFor returns the client that sends a request over mutual TLS, or nil if the request is not between two nodes.
func clientFor(request *http.Request) *http.Client {
	return clientOf(request.URL.Query().Get(config.AddresseeParameter))
}

func clientOf(addressee string) *http.Client {
	c := own().Load()
	if c == nil || addressee == "" {
		return nil
	}
	client, exists := c.clients.Load(addressee)
	if !exists {
		name, isOfNetwork := strings.CutSuffix(addressee, c.network.Addressee(""))
		// A gateway's port is only for the public, and its certificate only for dialling.
		if role := c.network.Locate(name).Role; !isOfNetwork || role == "" || role == config.Gateway {
			return nil
		}
		d := &dialler{identity: c.identity, node: name, handshakes: fairqueue.NewQueue(maxHandshakes)}
		client, _ = c.clients.LoadOrStore(addressee, &http.Client{Transport: &http.Transport{
			DialContext:         d.dial,
			DialTLSContext:      d.dial,
			MaxIdleConnsPerHost: rpcclient.MaxIdleConnections,
			IdleConnTimeout:     idleTimeout,
		}})
	}
	return client.(*http.Client)
}

// URL returns the URL of a path at a node. It names the node only if this process would call it over mutual TLS.
func URL(network *config.Network, node config.Node, path string) string {
	if clientOf(network.Addressee(node.Name)) == nil {
		return node.URL() + path
	}
	return node.URL() + path + "?" + network.AddresseeQuery(node.Name)
}

// Dial opens a connection to a node's HTTP port, as a call would.
func Dial(ctx context.Context, network *config.Network, name string) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if client := clientOf(network.Addressee(name)); client != nil {
		dial = client.Transport.(*http.Transport).DialContext
	}
	return dial(withDialOrder(ctx, 0), "tcp", network.Locate(name).HTTP)
}

// Do sends a request once. It is sent with the plain client if it is not between two nodes.
func Do(request *http.Request, plain *http.Client) (*http.Response, error) {
	response, err := Probe(request, plain)
	if err != nil {
		return retryAsOperator(request, err)
	}
	return response, nil
}

// Probe is Do, but fails as any public client would at a node that has yet to restart with HTTPS.
func Probe(request *http.Request, plain *http.Client) (*http.Response, error) {
	client := clientFor(request)
	if client == nil {
		return doAsPublic(request, plain)
	}
	ratelimit.NameClient(request)
	var wasKept atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { wasKept.Store(got.Reused) }}
	ctx := withDialOrder(httptrace.WithClientTrace(request.Context(), trace), handshakeGrace)
	response, err := client.Do(request.WithContext(ctx))
	if wasKept.Load() && wasCut(err) {
		// A host that has lost power has forgotten the others too, and each would fail one more call.
		client.CloseIdleConnections()
	}
	return response, err
}

// DoRepeatable is Do for a request that is safe to repeat. Between two nodes, it sends the request again if the
// connection ends before an answer begins. The receiver may have restarted, or may have evicted the connection for other
// clients of this address before it had checked the certificate.
func DoRepeatable(request *http.Request, plain *http.Client) (*http.Response, error) {
	for pause := firstPause; ; pause *= 2 {
		response, err := Do(request, plain)
		if err == nil || clientFor(request) == nil {
			return response, err
		}
		if isRefusal(err) || errors.Is(err, errNoConnectionInTime) || request.Context().Err() != nil || pause > lastPause {
			return nil, err
		}
		rpcclient.Sleep(request.Context(), pause)
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

// isRefusal reports whether err says that no connection could be made, or that either end has refused the other's
// certificate. An eviction can end a dial too, but only by closing or resetting the connection.
func isRefusal(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return ok && !wasCut(err) && (failed.Op == "dial" || failed.Op == "remote error")
}

// wasCut reports whether err says that the other end has closed or reset the connection.
func wasCut(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// A dialOrder has the context of the request for which a connection is dialled, and says for how long the handshake may
// outlast that.
type dialOrder struct {
	request context.Context
	grace   time.Duration
	// giveUp ends the request unless it has a connection. It is nil if the request has no deadline.
	giveUp func()
}

type dialOrderKey struct{}

// withDialOrder returns the context for a request that may need a dialler.
func withDialOrder(request context.Context, grace time.Duration) context.Context {
	order := dialOrder{request: request, grace: grace}
	if _, hasDeadline := request.Deadline(); hasDeadline {
		order.request, order.giveUp = untilConnected(request)
	}
	return context.WithValue(order.request, dialOrderKey{}, order)
}

// A dialler opens the connections to one node.
type dialler struct {
	identity   *config.Identity
	node       string
	handshakes *fairqueue.Queue
	crowd      crowd
}

// dial opens a connection. A client that abandons its calls makes this node dial again and again, so a handshake takes that
// client's turns, and its share of maxHandshakes.
func (d *dialler) dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	order := ctx.Value(dialOrderKey{}).(dialOrder)
	ctx = order.request
	task := fairqueue.Of(ctx).Fork()
	defer task.End()
	defer d.crowd.join(order)()
	err = d.handshakes.Do(fairqueue.With(ctx, task), func() error {
		var raw net.Conn
		task.Wait(func() { raw, err = d.crowd.connect(order, network, address) })
		if err == nil {
			conn, err = d.shakeHands(order, raw, task)
		}
		return err
	})
	return conn, err
}

// shakeHands may outlast its request, and the connection then serves a later one. The receiver works on a handshake even if it
// has been abandoned. So on a busy node, new ones would pile up until none ended within the time of its request.
func (d *dialler) shakeHands(order dialOrder, raw net.Conn, task *fairqueue.Task) (net.Conn, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(order.request))
	defer cancel()
	defer context.AfterFunc(order.request, func() { time.AfterFunc(order.grace, cancel) })()
	settings := d.identity.TLS()
	settings.ServerName = d.node
	conn := tls.Client(turnTakingConn{raw, task}, settings)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: raw.RemoteAddr(), Err: err}
	}
	return conn, nil
}

// A turnTakingConn gives up a task's turn while it waits for the peer. Once the task has ended, it adds nothing.
type turnTakingConn struct {
	net.Conn
	task *fairqueue.Task
}

func (c turnTakingConn) Read(p []byte) (int, error)  { return c.task.Read(c.Conn, p) }
func (c turnTakingConn) Write(p []byte) (int, error) { return c.task.Write(c.Conn, p) }
