package ethrpc

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// newClient returns the context of a client with a principal of its own, whose rate is one unit a second.
func newClient(t *testing.T) context.Context { return newClientWithRate(t, 1) }

func newClientWithRate(t *testing.T, rate int64) context.Context {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	contexts := make(chan context.Context)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		contexts <- r.Context()
		<-t.Context().Done()
	})}
	t.Cleanup(func() { server.Close() })
	limits := config.DefaultLimits()
	limits.AddressRate = rate
	go ratelimit.NewPortGuard(limits, nil).Serve(server, listener, nil)
	go jsonrpc.Call(t.Context(), "http://"+listener.Addr().String(), nil, "any")
	return <-contexts
}
