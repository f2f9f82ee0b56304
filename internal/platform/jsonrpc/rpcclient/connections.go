package rpcclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// MaxIdleConnections is how many connections to one server are kept open for later calls.
const MaxIdleConnections = 256

// HTTPClient holds the connections that every Transport shares.
var HTTPClient = &http.Client{Transport: new(Connections), CheckRedirect: checkRedirect}

// Dial opens each connection that has no TLS. A test may replace it, before any call, by memnet.Dial.
var Dial = new(net.Dialer).DialContext

// Connections is an http.RoundTripper that never has more connections to a server than it has had calls under way there
// at once, and that makes no call wait for another. Its zero value is ready for use.
//
// One http.Transport would not do. In it, a call that has begun to dial takes any connection that is free sooner, and
// its dial goes on. So each connection has an http.Transport to itself, which one call uses at a time.
type Connections struct {
	mu sync.Mutex
	// idle holds each server's unused transports. The last was used most recently, and is the likeliest to be connected.
	idle map[route][]*http.Transport
}

// A route is a server, and whether it is reached through the environment's proxy.
type route struct {
	scheme, host string
	isProxied    bool
}

// RoundTrip implements http.RoundTripper.
func (c *Connections) RoundTrip(request *http.Request) (*http.Response, error) {
	proxy, err := proxyFor(request)
	if err != nil {
		return nil, err
	}
	server := route{request.URL.Scheme, request.URL.Host, proxy != nil}
	transport := c.take(server)
	if transport == nil {
		transport = newTransport(request.Context(), proxy)
	}
	response, err := transport.RoundTrip(asCall(request))
	release := sync.OnceFunc(func() { c.put(server, transport) })
	if err != nil {
		release()
		return nil, err
	}
	response.Body = releasingBody{response.Body, release}
	return response, nil
}

// take returns an idle transport, or nil.
func (c *Connections) take(server route) *http.Transport {
	c.mu.Lock()
	defer c.mu.Unlock()
	if idle := c.idle[server]; len(idle) > 0 {
		c.idle[server] = idle[:len(idle)-1]
		return idle[len(idle)-1]
	}
	return nil
}

// newTransport returns the transport of one connection, for a call with that context. proxy may be nil.
func newTransport(ctx context.Context, proxy *url.URL) *http.Transport {
	settings, _ := ctx.Value(trustKey{}).(*tls.Config)
	return &http.Transport{
		// Behind a proxy, net/http makes the handshake by itself.
		Proxy:               http.ProxyURL(proxy),
		TLSClientConfig:     settings,
		TLSHandshakeTimeout: 10 * time.Second,

		DialContext:     duringCall(Dial),
		DialTLSContext:  duringCall(dialTLS),
		MaxConnsPerHost: 1,
		IdleConnTimeout: 30 * time.Second,
	}
}

func (c *Connections) put(server route, transport *http.Transport) {
	c.mu.Lock()
	if c.idle == nil {
		c.idle = map[route][]*http.Transport{}
	}
	hasRoom := len(c.idle[server]) < MaxIdleConnections
	if hasRoom {
		c.idle[server] = append(c.idle[server], transport)
	}
	c.mu.Unlock()
	if !hasRoom {
		transport.CloseIdleConnections()
	}
}

// A releasingBody is the body of a response, which frees its connection for the next call when it is closed.
type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// callContextKey is the context key of the context of the call for which a connection is dialed.
type callContextKey struct{}

// asCall returns a request whose context duringCall can find.
func asCall(request *http.Request) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), callContextKey{}, request.Context()))
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// duringCall returns a dial that ends with its call, TLS handshake included. By itself net/http goes on: for two minutes
// if the server is silent, and for ever if it is silent only in the handshake.
func duringCall(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return dial(ctx.Value(callContextKey{}).(context.Context), network, address)
	}
}

type trustKey struct{}

// Trusting returns a context whose calls trust these PEM certificates, beside the system's.
func Trusting(ctx context.Context, certificates []byte) context.Context {
	return context.WithValue(ctx, trustKey{}, SettingsTrusting(certificates))
}

// SettingsTrusting returns a client's settings that trust these PEM certificates, beside the system's.
func SettingsTrusting(certificates []byte) *tls.Config {
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool()
	}
	roots.AppendCertsFromPEM(certificates)
	return &tls.Config{RootCAs: roots}
}

func dialTLS(ctx context.Context, network, address string) (net.Conn, error) {
	settings, _ := ctx.Value(trustKey{}).(*tls.Config)
	return (&tls.Dialer{Config: settings}).DialContext(ctx, network, address)
}
