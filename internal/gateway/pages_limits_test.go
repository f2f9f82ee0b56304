package gateway

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestASharedFetchOutlastsTheClientThatBeganIt(t *testing.T) {
	contexts := make(chan context.Context, 1)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { contexts <- r.Context() })}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go ratelimit.NewGatewayGuard(config.DefaultLimits(), nil).Serve(server, listener, nil)
	defer server.Close()
	must(http.Get("http://" + listener.Addr().String())).Body.Close()
	ofAClientThatHasLeft := context.WithoutCancel(<-contexts)

	source, _ := serveEvents(t, 0)
	cursor := api.Cursor{From: new(hexutil.Uint64(1))}
	if _, err := source.read(ofAClientThatHasLeft, "promises", cursor); err != nil {
		t.Errorf("all readers of the page got: %v", err)
	}
}
