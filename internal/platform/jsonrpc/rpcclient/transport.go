package rpcclient

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// A Transport sends an HTTP request, and returns the body and the status line of the response. Programs outside the
// network use Direct. Nodes have a Transport of their own, which charges each call to the client that caused it.
type Transport func(request *http.Request) (body []byte, status string, err error)

// Direct is the Transport that adds nothing to the HTTP exchange.
var Direct Transport = func(request *http.Request) (body []byte, status string, err error) {
	response, err := HTTPClient.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, MaxAnswerBytes))
	if err != nil {
		return nil, "", fmt.Errorf("read the answer of %s: %w", request.URL, err)
	}
	return body, response.Status, nil
}

// MaxIdleConnections is how many connections to one server are kept open for later calls.
const MaxIdleConnections = 256

// HTTPClient holds the connections that every Transport shares. It can send only the requests that are passed to a
// Transport, because it dials with the context that these requests carry.
var HTTPClient = &http.Client{Transport: &http.Transport{
	DialContext:         dialWithCallContext,
	MaxIdleConnsPerHost: MaxIdleConnections,
	IdleConnTimeout:     30 * time.Second,
}}

// callContextKey is the context key of the context of the call for which a connection is dialed.
type callContextKey struct{}

// dialWithCallContext stops dialing when the call is canceled. By default net/http goes on, for two minutes if the
// server is silent, so abandoned calls could take all of a gateway's file descriptors.
func dialWithCallContext(ctx context.Context, network, address string) (net.Conn, error) {
	callContext := ctx.Value(callContextKey{}).(context.Context)
	return new(net.Dialer).DialContext(callContext, network, address)
}
