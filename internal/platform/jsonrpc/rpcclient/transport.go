package rpcclient

import (
	"bytes"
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
var Direct = Watched(func() {})

// progressBytes is how much of an answer must arrive to count as progress, so that a server cannot hold a call for long
// by sending a byte now and then.
const progressBytes = 1 << 10

// Watched returns a Transport like Direct, which calls progressed each time that another KiB of the answer has arrived.
func Watched(progressed func()) Transport {
	return func(request *http.Request) (body []byte, status string, err error) {
		// The caller may have narrowed the context of the request, and a dial must end with it.
		response, err := HTTPClient.Do(request.WithContext(withCallContext(request.Context())))
		if err != nil {
			return nil, "", err
		}
		defer response.Body.Close()
		var answer bytes.Buffer
		for limited := io.LimitReader(response.Body, MaxAnswerBytes); err == nil; progressed() {
			_, err = io.CopyN(&answer, limited, progressBytes)
		}
		if err != io.EOF {
			return nil, "", fmt.Errorf("read the answer of %s: %w", withoutKey(request.URL.String()), err)
		}
		return answer.Bytes(), response.Status, nil
	}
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

func withCallContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, callContextKey{}, ctx)
}

// dialWithCallContext stops dialing when the call is canceled. By default net/http goes on, for two minutes if the
// server is silent, so abandoned calls could take all of a gateway's file descriptors.
func dialWithCallContext(ctx context.Context, network, address string) (net.Conn, error) {
	callContext := ctx.Value(callContextKey{}).(context.Context)
	return new(net.Dialer).DialContext(callContext, network, address)
}
