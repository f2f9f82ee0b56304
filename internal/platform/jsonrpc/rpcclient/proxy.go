package rpcclient

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"
)

type withoutProxyKey struct{}

// WithoutProxy returns a context whose calls ignore HTTP_PROXY and HTTPS_PROXY.
func WithoutProxy(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutProxyKey{}, true)
}

// proxyFor returns the outgoing proxy that the environment names for a request, or nil.
func proxyFor(request *http.Request) (*url.URL, error) {
	if request.Context().Value(withoutProxyKey{}) != nil {
		return nil, nil
	}
	return http.ProxyFromEnvironment(request)
}

// dialSocket opens a WebSocket, by the same way as a call to that URL. If the server refuses, it returns its answer too.
func dialSocket(ctx context.Context, address string) (*websocket.Conn, *http.Response, error) {
	client := &http.Client{Transport: handshakes{}, CheckRedirect: checkRedirect}
	socket, refused, err := websocket.Dial(ctx, address, &websocket.DialOptions{HTTPClient: client})
	switch { // The text of err would show the whole URL.
	case err == nil:
		return socket, nil, nil
	case refused != nil:
		return nil, refused, fmt.Errorf("cannot open a WebSocket to %s, which answered %s", Origin(address), refused.Status)
	}
	return nil, nil, fmt.Errorf("cannot open a WebSocket to %s", Origin(address))
}

// handshakes is the http.RoundTripper of the requests that open WebSockets.
type handshakes struct{}

func (handshakes) RoundTrip(request *http.Request) (*http.Response, error) {
	proxy, err := proxyFor(request)
	if err != nil {
		return nil, err
	}
	transport := newTransport(request.Context(), proxy)
	defer transport.CloseIdleConnections()
	// net/http asks for a tunnel only for HTTPS, and few proxies pass an upgrade on without one.
	if proxy != nil && request.URL.Scheme == "http" && (proxy.Scheme == "http" || proxy.Scheme == "https") {
		transport.Proxy = nil
		transport.DialContext = duringCall(func(ctx context.Context, _, address string) (net.Conn, error) {
			return dialTunnel(ctx, proxy, address)
		})
	}
	return transport.RoundTrip(asCall(request))
}

// dialTunnel asks a proxy for a connection to an address.
func dialTunnel(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	dial, port := new(net.Dialer).DialContext, "80"
	if proxy.Scheme == "https" {
		dial, port = new(tls.Dialer).DialContext, "443"
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if password, _ := proxy.User.Password(); proxy.User != nil {
		credentials := base64.StdEncoding.EncodeToString([]byte(proxy.User.Username() + ":" + password))
		request.Header.Set("Proxy-Authorization", "Basic "+credentials)
	}
	var response *http.Response
	if err = request.Write(conn); err == nil {
		// The reader takes nothing of the server's, which speaks only when it is spoken to.
		response, err = http.ReadResponse(bufio.NewReader(conn), request)
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the proxy answered %s", response.Status)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
