package ratelimit

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// maxRelays bounds the calls that a gateway has under way at other nodes for its clients. Each takes a connection.
const maxRelays = 2048

// A PortGuard stands before one port.
type PortGuard struct {
	limits      config.Limits
	addresses   table[[16]byte, account]
	behindNodes table[string, account] // other nodes, and the users for whom they relay
	keys        map[common.Hash]*keyAccount

	connections, relays *pool
	memory, nodeMemory  *pool

	scheduler            *fairqueue.Scheduler // nil if nothing takes turns
	schedulesConnections bool
}

// An account is an address, an API key or a node.
type account struct {
	calls, dials bucket
	refusals     bucket // see NoteRefusal
	load         gauge
}

type keyAccount struct {
	account
	name string
	rate int64
}

// NewPortGuard returns a gate that knows these API keys.
func NewPortGuard(limits config.Limits, keys []config.APIKey) *PortGuard {
	memory, addressMemory := limits.MemoryMiB<<20, limits.AddressMemoryMiB<<20
	g := &PortGuard{
		limits:      limits,
		addresses:   newTable[[16]byte, account](1 << 16),
		behindNodes: newTable[string, account](1 << 16),
		keys:        map[common.Hash]*keyAccount{},
		connections: newPool(min(limits.Connections, spareDescriptors()), limits.AddressConnections, silenceOrDebt),
		relays:      newPool(maxRelays, maxRelays, sizeOnceGrown),
		memory:      newPool(memory, addressMemory, sizeOnceGrown),
		nodeMemory:  newPool(addressMemory, addressMemory, sizeOnceGrown),
	}
	for _, key := range keys {
		g.keys[key.SHA256] = &keyAccount{name: fmt.Sprintf("key %x", key.SHA256[:8]), rate: key.Rate}
	}
	return g
}

// spareDescriptors returns how many connections clients may have. The node needs the rest for its files and its peers.
func spareDescriptors() int64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt64
	}
	return int64(files.Cur / 2)
}

// Listen wraps the TCP listener of a port that speaks TLS. Beyond the limits on connections, each new one evicts
// another. An address that asks for handshakes too often is refused.
func (g *PortGuard) Listen(l net.Listener) net.Listener {
	return listener{Listener: l, gate: g, limitDials: true}
}

type listener struct {
	net.Listener
	gate       *PortGuard
	limitDials bool
}

func (l listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := l.admit(raw.(*net.TCPConn)); c != nil {
			return c, nil
		}
		raw.Close()
	}
}

// admit finds a place for a new connection, or returns nil.
func (l listener) admit(raw *net.TCPConn) *conn {
	g, now := l.gate, time.Now()
	c := &conn{Conn: poll.NewConn(raw), subscriber: subscriber(raw.RemoteAddr().(*net.TCPAddr).IP)}
	c.address = g.addresses.slot(c.subscriber)
	if l.limitDials && !c.address.dials.take(now, 1, g.limits.AddressConnections) {
		return nil
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.pace.spend(now, 0, 1) // Its silence starts now.
	c.place = holding{pool: g.connections, account: c.address, conn: c}
	evicted, ok := c.place.take(1)
	for _, h := range evicted {
		h.conn.abort()
	}
	if !ok {
		c.cancel()
		return nil
	}
	if g.schedulesConnections {
		c.task.Store(g.scheduler.NewTask(flowOf(c.address, c)))
	}
	return c
}

// Trust exempts a connection from the limits of the gate that accepted it, because its peer has proved who it is.
func Trust(accepted net.Conn) {
	if c, ok := accepted.(*conn); ok {
		c.place.end()
		c.task.Swap(nil).End()
	}
}

// subscriber returns the part of an address that its owner cannot vary: in IPv6, the first 64 bits.
func subscriber(ip net.IP) [16]byte {
	if ip.To4() == nil {
		ip = ip.Mask(net.CIDRMask(64, 128))
	}
	return [16]byte(ip.To16())
}

type conn struct {
	*poll.Conn
	subscriber [16]byte
	address    *account
	place      holding // in the pool of connections
	pace       bucket
	load       gauge
	ctx        context.Context // of its requests; it ends when the connection is closed
	cancel     context.CancelFunc
	// task parses the handshake or the HTTP headers. It is nil while a handler runs, and if the connection takes no turns.
	task atomic.Pointer[fairqueue.Task]
}

func (c *conn) Close() error {
	c.cancel()
	c.place.end()
	defer c.task.Load().End()
	return c.Conn.Close()
}

// abort closes the connection, and drops what the kernel has not yet sent. Both fail only if it is closed already.
func (c *conn) abort() {
	_ = c.SetLinger(0)
	_ = c.Close()
}

type connKey struct{}

// Serve runs server on a TCP listener, with TLS unless settings is nil, and gives each request its Client.
func (g *PortGuard) Serve(server *http.Server, l net.Listener, settings *tls.Config) error {
	if settings != nil {
		l = tls.NewListener(g.Listen(l), settings)
	} else {
		// A plain connection costs no more than a request. A limit on dials would only let a stranger shut out the nodes
		// and clients that share its address.
		l = listener{Listener: l, gate: g}
	}
	server.ReadHeaderTimeout, server.ReadTimeout, server.IdleTimeout = 10*time.Second, 30*time.Second, 2*time.Minute
	server.MaxHeaderBytes = 16 << 10
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if secure, ok := c.(*tls.Conn); ok {
			c = secure.NetConn()
		}
		ctx, cancel := context.WithCancel(ctx)
		context.AfterFunc(c.(*conn).ctx, cancel)
		return context.WithValue(ctx, connKey{}, c)
	}
	next := g.serveInTurns(server.Handler)
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.serve(w, r, next) })
	return server.Serve(l)
}

func (g *PortGuard) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	conn := r.Context().Value(connKey{}).(*conn)
	c := g.nodeClient(r, conn)
	if g.schedulesConnections {
		takeBack := conn.handOver()
		defer takeBack()
	}
	if c == nil {
		var known bool
		c, known = g.publicClient(r, conn)
		c.Wait(r.Context())
		if !known {
			c.refuse(w, http.StatusUnauthorized, refusal.Malformed, "this API key is not known here; correct it, or send none")
			return
		}
	}
	defer c.close()
	// JSON-RPC charges for its own calls. The rest, such as /metrics, is rare and costs far more than a call.
	if !isRPC(r) && !c.Admit(mistakeUnits) {
		c.refuse(w, http.StatusTooManyRequests, refusal.RateLimited, refusal.RateLimited.Error())
		return
	}
	next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), clientKey{}, c)))
}

// publicClient returns the client of a request that has no pass. It reports false for an API key that is not known.
func (g *PortGuard) publicClient(r *http.Request, conn *conn) (c *Client, ok bool) {
	text := presented(r)
	hasKey := text != "" && len(g.keys) > 0
	if hasKey {
		if key := g.keys[sha256.Sum256([]byte(text))]; key != nil {
			c = g.newClient(conn, &key.account, g.memory)
			c.key, c.rate = key, key.rate
			return c, true
		}
	}
	c = g.newClient(conn, conn.address, g.memory)
	c.rate = g.limits.AddressRate
	return c, !hasKey
}

func isRPC(r *http.Request) bool {
	return (r.Method == http.MethodPost || r.Header.Get("Upgrade") != "") && (r.URL.Path == "/" || strings.HasPrefix(r.URL.Path, "/chain/"))
}

// presented returns the request's API key. It may be in the URL, which is all that wallets and browsers' WebSockets
// let their users set.
func presented(r *http.Request) string {
	if key, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); ok {
		return key
	}
	return r.URL.Query().Get("key")
}

func (c *Client) refuse(w http.ResponseWriter, status int, reason refusal.Reason, message string) {
	c.ChargeMistake()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":null,"error":{"code":%d,"message":%q,"data":{"reason":%q}}}`, reason.Code(), message, reason.String())
}
