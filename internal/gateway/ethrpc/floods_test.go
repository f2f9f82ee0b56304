package ethrpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// endpointBefore returns Ferrow's endpoint in a network with one other node, which has that role and that handler.
func endpointBefore(t *testing.T, role config.Role, handler http.Handler) *endpoint {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	node := config.Node{Name: string(role), Role: role, HTTP: server.Listener.Addr().String()}
	g := genesis.Default(time.Now().Add(-time.Hour))
	g.Chains[0].Name = string(config.ChainRole)
	network := &config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{node}}}
	return newEndpoint(network, 0, promisingBackend{})
}

func TestReadersOfWholeBlocksHoldUpNoCheapRead(t *testing.T) {
	const readers = 2 * jsonrpc.MaxReads
	rendering := make(chan struct{}, readers)
	e := endpointBefore(t, config.ChainRole, jsonrpc.Handler(jsonrpc.Methods{
		"eth_gasPrice": func(context.Context, jsonrpc.Params) (any, error) { return "0x1", nil },
		"eth_getBlockReceipts": func(context.Context, jsonrpc.Params) (any, error) {
			rendering <- struct{}{}
			<-t.Context().Done()
			return nil, nil
		},
	}))
	var ended sync.WaitGroup
	t.Cleanup(ended.Wait)
	for range readers {
		ended.Go(func() { _, _ = e.relay(t.Context(), "eth_getBlockReceipts", nil) })
	}
	for range maxWholeBlockReads {
		<-rendering
	}
	time.Sleep(200 * time.Millisecond) // Further readers get the time to take whatever places they can.
	if _, err := e.relay(t.Context(), "eth_gasPrice", nil); err != nil {
		t.Errorf("behind the readers of whole blocks, eth_gasPrice gets %v", err)
	}
}

func TestAFloodOfResendsLeavesRoomForAnotherClientsResend(t *testing.T) {
	slowOracle := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	e := endpointBefore(t, config.Oracle, slowOracle)
	e.sendTimeout = time.Hour
	flooder, other := newClient(t), newClient(t)
	answers := make(chan error, resolver.MaxChecks+2)
	resend := func(client context.Context) {
		e.send(client, &ethtx.Tx{Nonce: 1}, func(_ *promise.Receipt, err error) { answers <- err })
	}
	held := e.resolver.Checks
	awaitPlacesOrAnswers := func(resends int) {
		for held()+len(answers) < resends {
			time.Sleep(time.Millisecond)
		}
	}
	for range resolver.MaxChecks + 1 {
		resend(flooder)
	}
	awaitPlacesOrAnswers(resolver.MaxChecks + 1)
	flood := held()
	resend(other)
	awaitPlacesOrAnswers(resolver.MaxChecks + 2)
	if flood != 4096 || held() != flood+1 {
		t.Errorf("one address holds %d places for resends, and another gets %d", flood, held()-flood)
	}
}
