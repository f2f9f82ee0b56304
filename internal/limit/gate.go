package limit

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

// A Gate stands before one port.
type Gate struct {
	limits    config.Limits
	addresses table[[16]byte, account]
	keys      map[common.Hash]*keyAccount

	connections, memory gauge
}

type account struct {
	calls, dials              bucket
	connections, memory, load gauge
}

type keyAccount struct {
	account
	rate int64
}

// NewGate returns a gate that knows these API keys.
func NewGate(limits config.Limits, keys []config.APIKey) *Gate {
	g := &Gate{limits: limits, addresses: newTable[[16]byte, account](1 << 16), keys: map[common.Hash]*keyAccount{}}
	for _, key := range keys {
		g.keys[key.SHA256] = &keyAccount{rate: key.Rate}
	}
	return g
}

// Listen returns a listener that closes the connections of a TCP listener that exceed the limits.
func (g *Gate) Listen(l net.Listener) net.Listener { return listener{l, g} }

type listener struct {
	net.Listener
	gate *Gate
}

func (l listener) Accept() (net.Conn, error) {
	for g := l.gate; ; {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		a, most := g.addresses.slot(subscriber(raw.RemoteAddr().(*net.TCPAddr).IP)), g.limits.AddressConnections
		if a.dials.take(time.Now(), 1, most) && takeBoth(1, &a.connections, most, &g.connections, g.limits.Connections) {
			return &conn{TCPConn: raw.(*net.TCPConn), gate: g, address: a}, nil
		}
		raw.Close()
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
	*net.TCPConn
	gate    *Gate
	address *account
	pace    bucket
	load    gauge
	closed  sync.Once
}

func (c *conn) Close() error {
	c.closed.Do(func() {
		c.address.connections.Add(-1)
		c.gate.connections.Add(-1)
	})
	return c.TCPConn.Close()
}

type connKey struct{}

// Serve runs server on a TCP listener, with TLS unless settings is nil, and gives each request its Client.
func (g *Gate) Serve(server *http.Server, l net.Listener, settings *tls.Config) error {
	if l = g.Listen(l); settings != nil {
		l = tls.NewListener(l, settings)
	}
	server.ReadHeaderTimeout, server.ReadTimeout, server.IdleTimeout = 10*time.Second, 30*time.Second, 2*time.Minute
	server.MaxHeaderBytes = 16 << 10
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if secure, ok := c.(*tls.Conn); ok {
			c = secure.NetConn()
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.serve(w, r, next) })
	return server.Serve(l)
}

func (g *Gate) serve(w http.ResponseWriter, r *http.Request, next http.Handler) {
	conn := r.Context().Value(connKey{}).(*conn)
	c := &Client{gate: g, conn: conn, account: conn.address, rate: g.limits.AddressRate}
	defer c.close()
	c.Wait(r.Context())
	if key := presented(r); key != "" && len(g.keys) > 0 {
		known := g.keys[sha256.Sum256([]byte(key))]
		if known == nil {
			c.refuse(w, http.StatusUnauthorized, refusal.Malformed, "this API key is not known here; correct it, or send none")
			return
		}
		c.account, c.rate = &known.account, known.rate
	}
	// JSON-RPC charges for its own calls. The rest, such as /metrics, is rare and costs far more than a call.
	if !isRPC(r) && !c.Admit(mistakeUnits) {
		c.refuse(w, http.StatusTooManyRequests, refusal.RateLimited, refusal.RateLimited.Error())
		return
	}
	next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), clientKey{}, c)))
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
	c.Blame()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":null,"error":{"code":%d,"message":%q,"data":{"reason":%q}}}`, reason.Code(), message, reason.String())
}
