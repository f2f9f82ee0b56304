package ratelimit

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// maxRelays bounds the calls that a gateway has under way at other nodes for its clients. Each takes a connection.
const maxRelays = 2048

// MaxRelays returns maxRelays, or less if the process has few file descriptors.
func MaxRelays() int64 { return min(maxRelays, descriptors(relayShare)) }

// maxNodeConnections bounds the memory for the connections of other nodes, where the limit on open files does not.
const maxNodeConnections = 8 * maxRelays

// maxHeaders bounds the names in a request's headers. Parsed, each takes over 100 bytes for as long as the request lasts.
const maxHeaders = 100

// responseTimeout is how long a client may take to read a response whose handler sets no deadlines, such as a genesis.
const responseTimeout = 10 * time.Minute

// A PortGuard enforces the limits on the clients of one port.
type PortGuard struct {
	limits    config.Limits
	isGateway bool
	// addresses holds the principals of client addresses, by addressKey.
	addresses table[[16]byte, principal]
	// nodePrincipals holds the principals of other nodes, and of the users for whom gateways relay calls.
	nodePrincipals table[string, principal]
	keys           atomic.Pointer[apiKeys]
	// clients counts the clients so far.
	clients atomic.Uint64

	connections     *pool // open connections of unauthenticated clients
	dismissed       *pool // connections that have lost their slot, and are kept for their answers
	nodeConnections *pool // open connections of other nodes
	relays          *pool // calls to other nodes that are under way for clients
	memory          *pool // bytes held for clients' requests
	nodeMemory      *pool // bytes held for other nodes' own requests
	reserve         reserve

	// proxies has the addresses of TrustProxies.
	proxies atomic.Pointer[[]netip.Addr]
	// nodes is nil unless AcceptNodes has been called.
	nodes *nodePort

	// scheduler shares the processor among clients. It is nil if their work is not scheduled.
	scheduler *fairqueue.Scheduler
	// schedulesConnections is set if all work for a connection is scheduled, from its first byte.
	schedulesConnections bool
}

// A principal holds the usage of one address, API key or node, over all its connections.
type principal struct {
	spent [allowances]bucket
	dials bucket
	// overdraft counts the part of ForCalls that was spent through Client.Overdraw.
	overdraft bucket
	// turns gives each call that waits in Client.AwaitPoll the time of its next attempt.
	turns bucket
	// load counts the units that have no answer yet: see Client.Begin.
	load gauge
	// waitingPolls counts the polls of an address that keep an HTTP connection: see Client.BeginLongWait.
	waitingPolls gauge
	// httpRequests and webSockets count those of an address that are being served.
	httpRequests, webSockets gauge
}

// NewPortGuard returns a guard that enforces limits and accepts the given API keys.
func NewPortGuard(limits config.Limits, keys []config.APIKey) *PortGuard {
	return newPortGuard(limits, keys, clientShare)
}

// NewGatewayGuard is NewPortGuard for a node that no other node calls, and whose clients may therefore have most of its
// file descriptors.
func NewGatewayGuard(limits config.Limits, keys []config.APIKey) *PortGuard {
	g := newPortGuard(limits, keys, gatewayClientShare)
	g.isGateway = true
	return g
}

func newPortGuard(limits config.Limits, keys []config.APIKey, descriptorShare int64) *PortGuard {
	memory, addressMemory := divideMemory(limits.MemoryMiB), limits.AddressMemoryMiB<<20
	maxConnections := min(limits.Connections, memory.connections, descriptors(descriptorShare))
	nodeConnections := min(maxNodeConnections, descriptors(nodeShare))
	relays := MaxRelays()
	g := &PortGuard{
		limits:          limits,
		addresses:       newTable[[16]byte, principal](1 << 16),
		nodePrincipals:  newTable[string, principal](1 << 16),
		connections:     newConnectionPool(maxConnections, limits.AddressConnections, slotScore),
		dismissed:       newConnectionPool(1+2*(maxConnections/connectionsPerDismissed), limits.AddressConnections, dismissedScore),
		nodeConnections: newPool(nodeConnections, nodeConnections, idleness),
		relays:          newPool(relays, relays, sizeWeightedByAge),
		memory:          newPool(memory.pool, addressMemory, sizeWeightedByAge),
		nodeMemory:      newPool(addressMemory, addressMemory, sizeWeightedByAge),
	}
	g.reserve.left.Store(memory.reserve)
	g.connections.prepareEviction = (*conn).stopCalls
	g.connections.mayEvict = mayReplace
	g.keys.Store(&apiKeys{})
	g.SetKeys(keys)
	return g
}

// NewPeerPortGuard returns the guard of a peer port, whose limits apply to connections until Trust is called for them.
func NewPeerPortGuard(limits config.Limits) *PortGuard {
	return newPortGuard(limits, nil, handshakeShare)
}

// Listen wraps the TCP listener of a port that speaks TLS. Beyond the limits on connections, each new connection evicts
// another. An address that asks for handshakes too often is refused.
func (g *PortGuard) Listen(l net.Listener) net.Listener {
	return listener{Listener: l, guard: g, limitDials: true}
}

// A listener accepts only the connections that its guard lets in.
type listener struct {
	net.Listener
	guard *PortGuard
	// limitDials turns on the limit on each address's rate of new connections.
	limitDials bool
}

func (l listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := l.takeSlot(raw.(*net.TCPConn)); c != nil {
			return c, nil
		}
		raw.Close()
	}
}

// takeSlot takes a slot in the pool of connections for raw, and evicts other connections if need be. It returns nil if
// the connection is refused.
func (l listener) takeSlot(raw *net.TCPConn) *conn {
	g := l.guard
	now := time.Now()
	ip := raw.RemoteAddr().(*net.TCPAddr).IP
	c := &conn{Conn: poll.NewConn(raw), guard: g, addressKey: addressKey(ip), isProxy: g.isProxy(ip)}
	if c.address = g.addresses.slot(c.addressKey); c.isProxy {
		c.address = new(principal)
	}
	if l.limitDials && !c.address.dials.take(now, 1, g.limits.AddressConnections) {
		return nil
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.calls.spend(now, 0, 1) // Spending nothing starts the connection's idle time, which idleness reads.
	c.slot = holding{pool: g.connections, principal: c.address, conn: c}
	c.nodeSlot = holding{pool: g.nodeConnections, conn: c}
	c.dismissedSlot = holding{pool: g.dismissed, principal: c.address, conn: c}
	evicted, ok := c.slot.take(1)
	for _, h := range evicted {
		h.conn.dismiss()
	}
	if !ok {
		c.cancel()
		return nil
	}
	if g.schedulesConnections || l.limitDials { // Thousands of handshakes at once must not take every core.
		c.task.Store(g.scheduler.NewTask(flowOf(c.address, c)))
	}
	return c
}

// Trust exempts a connection from the limits on its address. Call it once the peer has proved that it has that name.
func Trust(accepted net.Conn, name string) {
	if c, ok := accepted.(*conn); ok {
		c.countForNode(name)
		c.task.Swap(nil).End()
	}
}

// countForNode moves the connection from its address's share of the clients' connections to the named node's share of
// the nodes' connections. A node that opens too many loses its own, and can take nothing that others need. Call it
// only once for a connection.
func (c *conn) countForNode(name string) {
	c.nodeSlot.principal = c.guard.nodePrincipals.slot("node " + name)
	evicted, ok := c.nodeSlot.take(1)
	c.slot.end()
	for _, h := range evicted {
		h.conn.abort()
	}
	if !ok {
		c.abort()
	}
}

// addressKey returns the part of an IP address that its owner cannot vary: all of an IPv4 address, or the first 64 bits
// of an IPv6 address.
func addressKey(ip net.IP) [16]byte {
	if ip.To4() == nil {
		ip = ip.Mask(net.CIDRMask(64, 128))
	}
	return [16]byte(ip.To16())
}

// A conn is a connection that a PortGuard has let in.
type conn struct {
	*poll.Conn
	guard      *PortGuard
	addressKey [16]byte
	// address is the principal of the remote address. Each connection of a listed proxy has one of its own.
	address *principal
	isProxy bool
	// slot is the connection's holding in the pool of clients' connections. nodeSlot replaces it, and gets its
	// principal, once the connection is known to be another node's.
	slot, nodeSlot holding
	// isDismissed is set once the connection has lost its slot. It then has dismissedSlot, until its calls are answered.
	isDismissed   atomic.Bool
	dismissedSlot holding
	// session is nil while the connection owes its client nothing: see Client.Attach.
	session atomic.Pointer[Session]
	// caller is the gateway or oracle at the other end of an HTTP connection, or zero for any other client.
	caller config.Node
	// chain is the chain's node at the other end of a member's connection. It may be another team's, and keeps its address's limits.
	chain config.Node
	// unread holds the byte that showed whether the client speaks TLS, until Read has returned it.
	unread []byte
	// isPlain is set if negotiate has found no TLS.
	isPlain bool
	// calls measures the connection against its own rate.
	calls bucket
	load  gauge
	// isWebSocket is set if the connection's latest request asked for a WebSocket, and hasKey if it had a known API key.
	isWebSocket, hasKey atomic.Bool
	// isUnpaid is set from when net/http has read some of a request until something is charged for that request.
	isUnpaid atomic.Bool
	// ctx ends when the connection is closed, and ends the contexts of its requests.
	ctx    context.Context
	cancel context.CancelFunc
	// task is the task that does the TLS handshake and parses HTTP headers. It is nil while a handler runs, and if the
	// connection is not scheduled.
	task atomic.Pointer[fairqueue.Task]
}

func (c *conn) Close() error {
	c.cancel()
	c.slot.end()
	c.nodeSlot.end()
	c.dismissedSlot.end()
	defer c.task.Load().End()
	return c.Conn.Close()
}

// abort closes the connection, and drops what the kernel has not yet sent. Both steps fail only if the connection is
// closed already.
func (c *conn) abort() {
	_ = c.SetLinger(0)
	_ = c.Close()
}

type connKey struct{}

// Serve runs server on a TCP listener, with TLS unless settings is nil, and gives each request its Client. A port that
// accepts nodes also speaks plain HTTP.
func (g *PortGuard) Serve(server *http.Server, l net.Listener, settings *tls.Config) error {
	switch {
	case g.nodes != nil:
		// Its handshakes take turns, so dials need no limit.
		l = newGreetingListener(listener{Listener: l, guard: g}, func(c *conn) (net.Conn, error) { return c.negotiate(settings) })
	case settings != nil:
		l = newGreetingListener(listener{Listener: l, guard: g, limitDials: true}, func(c *conn) (net.Conn, error) {
			return c.secure(settings), nil
		})
	default:
		// A plain connection costs no more than a request. A limit on dials would only let one client shut out the
		// nodes and other clients that share its address.
		l = listener{Listener: l, guard: g}
	}
	server.ReadHeaderTimeout = greetingTimeout
	server.ReadTimeout = 30 * time.Second
	server.WriteTimeout = responseTimeout
	server.IdleTimeout = 2 * time.Minute
	server.MaxHeaderBytes = 16 << 10
	server.DisableGeneralOptionsHandler = true // net/http would answer "OPTIONS *" itself, free of any limit.
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		c := guarded(accepted)
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(c.ctx, cancel)
		return context.WithValue(ctx, connKey{}, c)
	}
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		switch c := guarded(accepted); state {
		case http.StateActive:
			c.isUnpaid.Store(true)
		case http.StateIdle:
			c.endSession()
		case http.StateClosed: // net/http closes the connection after each request that it answers itself.
			c.chargeIfUnpaid()
		}
	}
	next := g.serveInTurns(server.Handler)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.serve(w, r, next) })
	return server.Serve(l)
}

// chargeIfUnpaid charges for a request that has ended before anything was charged for it, whoever has answered it.
func (c *conn) chargeIfUnpaid() {
	if c.isUnpaid.Swap(false) && c.caller.Name == "" {
		now, limits := time.Now(), &c.guard.limits
		c.calls.spend(now, mistakeUnits, limits.ConnectionRate)
		c.address.spent[ForCalls].take(now, 1, limits.AddressRate)
	}
}

// serve identifies the client of a request, applies its limits, and calls next with the Client in the request's
// context.
func (g *PortGuard) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	conn := r.Context().Value(connKey{}).(*conn)
	conn.isUnpaid.Store(true) // net/http reports no StateActive for a request that it had buffered already.
	defer conn.chargeIfUnpaid()
	c := g.nodeClient(r, conn)
	if g.schedulesConnections {
		reattach := conn.detachTask()
		defer reattach()
	}
	if c == nil {
		var known bool
		c, known = g.publicClient(r, conn)
		c.Wait(r.Context())
		if !known {
			const advice = "this API key is not known here; correct it, or send none"
			c.refuse(w, http.StatusUnauthorized, refusal.Malformed, advice)
			return
		}
	}
	defer c.close()
	if c.key != nil {
		defer context.AfterFunc(c.key.valid, conn.abort)()
	}
	conn.isWebSocket.Store(strings.EqualFold(r.Header.Get("Upgrade"), "websocket"))
	conn.hasKey.Store(c.key != nil)
	served := &conn.address.httpRequests
	if conn.isWebSocket.Load() {
		served = &conn.address.webSockets
	}
	served.Add(1)
	defer served.Add(-1)
	if !c.chargeRequest(r) {
		c.refuse(w, http.StatusTooManyRequests, refusal.RateLimited, refusal.RateLimited.Error())
		return
	}
	if len(r.Header)+len(r.Trailer) > maxHeaders {
		w.Header().Set("Connection", "close")
		c.refuse(w, http.StatusRequestHeaderFieldsTooLarge, refusal.TooLarge, fmt.Sprintf("send at most %d headers", maxHeaders))
		return
	}
	next.ServeHTTP(w, r.WithContext(With(r.Context(), c)))
}

// chargeRequest charges for an HTTP request before it is routed, and reports whether the client can afford it.
func (c *Client) chargeRequest(r *http.Request) bool {
	switch isRPC := c.guard.hasRPCPath(r); {
	case isRPC && r.Method == http.MethodPost: // The JSON-RPC server charges for its own calls.
		return true
	case isRPC && c.conn.isWebSocket.Load():
		return c.ChargeTo(forFraming, 1)
	case r.URL.Path == "/": // This is the empty request with which clients probe.
		return c.Charge(1)
	}
	return c.Charge(mistakeUnits) // Any other request, such as /metrics, is rare and costs far more than a call.
}

// publicClient returns the client of a request that comes from no node. It reports false if the request has an unknown
// API key, and the client is then that of the address.
func (g *PortGuard) publicClient(r *http.Request, conn *conn) (c *Client, ok bool) {
	text, keys := apiKeyOf(r), *g.keys.Load()
	hasKey := text != "" && len(keys) > 0
	if hasKey {
		if key := keys[sha256.Sum256([]byte(text))]; key != nil {
			c = g.newClient(conn, &key.principal, g.memory)
			c.key = key
			c.rate = key.rate
			return c, true
		}
	}
	key, address := g.addressOf(r, conn)
	c = g.newClient(conn, address, g.memory)
	c.addressKey, c.rate = key, g.limits.AddressRate
	return c, !hasKey
}

// hasRPCPath reports whether a request is for a path at which JSON-RPC is served.
func (g *PortGuard) hasRPCPath(r *http.Request) bool {
	name, isChain := strings.CutPrefix(strings.TrimSuffix(r.URL.Path, "/"), "/chain/")
	name = strings.TrimSuffix(name, "/early")
	// The router redirects a path with dots for a name, and takes no escaped slash for a separator.
	isName := name != "" && name != "." && name != ".." && !strings.Contains(name, "/") && r.URL.RawPath == ""
	return r.URL.Path == "/" || (g.isGateway && isChain && isName)
}

// apiKeyOf returns the request's API key, or "". The key may be in the URL, because wallets and browsers' WebSockets
// let their users set nothing else.
func apiKeyOf(r *http.Request) string {
	if key, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); ok {
		return key
	}
	return r.URL.Query().Get("key")
}

// refuse answers an HTTP request with a JSON-RPC error, and charges the connection for a mistake.
func (c *Client) refuse(w http.ResponseWriter, status int, reason refusal.Reason, message string) {
	c.ChargeMistake()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":null,"error":{"code":%d,"message":%q,"data":{"reason":%q}}}`,
		reason.Code(), message, reason.String())
}
