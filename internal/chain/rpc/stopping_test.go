package rpc

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestACanceledCallKeepsItsTurnUntilTheEngineHasStoppedIt(t *testing.T) {
	calling, leave := context.WithCancel(t.Context())
	isCanceled := make(chan struct{})
	running, stop := context.WithCancel(t.Context())
	engine := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body) // Only then does a server watch the connection.
		leave()
		<-r.Context().Done()
		close(isCanceled)
		<-running.Done()
	}))
	defer engine.Close()
	defer stop()
	reads := &gethReads{api: &api{rules: new(genesis.Chain)}, client: geth.Client{URL: engine.URL, JWTFile: os.DevNull}, costly: fairqueue.NewQueue(1)}
	_, err := reads.execute(calling, func(ctx context.Context) (jsonrpc.Encoded, error) { return reads.callEngine(ctx, "eth_call") })
	Want(t, "whether the call has failed", err != nil, true)
	<-isCanceled
	hasTurnWithin := func(wait time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		return reads.costly.Do(ctx, func() error { return nil }) == nil
	}
	Want(t, "whether another call has a turn while the first runs", hasTurnWithin(100*time.Millisecond), false)
	stop()
	Want(t, "whether it has one afterwards", hasTurnWithin(5*time.Second), true)
}
