package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// walletPolls has the parameters of the calls that wallets make while they wait.
var walletPolls = map[string][]any{
	"eth_blockNumber":             nil,
	"eth_getBlockByNumber":        {"finalized", false},
	"eth_getRawTransactionByHash": {common.Hash{1}},
	"eth_getTransactionByHash":    {common.Hash{1}},
	"eth_getTransactionCount":     {common.Address{}, "latest"},
	"eth_getTransactionReceipt":   {common.Hash{1}},
	"eth_subscribe":               {"newHeads"},
}

// newOutageRig returns a rig whose chain refuses that many calls, and then answers.
func newOutageRig(t *testing.T, refusals int64) *readRig {
	var calls atomic.Int64
	methods := jsonrpc.Methods{}
	for name := range walletPolls {
		methods[name] = func(context.Context, jsonrpc.Params) (any, error) {
			if calls.Add(1) <= refusals {
				return nil, refusal.Unavailable
			}
			return "0x1", nil
		}
	}
	chain := httptest.NewServer(jsonrpc.Handler(methods))
	t.Cleanup(chain.Close)
	r := newReadRig(t)
	r.network.Nodes[0].HTTP = chain.Listener.Addr().String()
	return r
}

// callOverWebSocket makes one call on a new WebSocket.
func callOverWebSocket(t *testing.T, url, method string, params ...any) error {
	wallet, err := rpc.Dial(strings.Replace(url, "http", "ws", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer wallet.Close()
	return wallet.CallContext(t.Context(), nil, method, params...)
}

func TestAWalletsPollsOutlastAnOutage(t *testing.T) {
	for method, params := range walletPolls {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			if err := callOverWebSocket(t, newOutageRig(t, 3).url, method, params...); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAPollThatGivesUpDeniesNoPayment(t *testing.T) {
	for method, params := range walletPolls {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			err := jsonrpc.Call(t.Context(), newOutageRig(t, 1000).serveImpatiently(t), nil, method, params...)
			if !errors.Is(err, refusal.OutcomeUnknown) || strings.Contains(err.Error(), "not admitted") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAPollsTimeCountsFromItsArrival(t *testing.T) {
	t.Parallel()
	const running = 128 // So many calls of one method run at once, and the rest of a batch waits for them.
	e := newEndpoint(newReadRig(t).network, 0, nil)
	e.pollTimeout = 4 * pollPause
	var started, lateAttempts atomic.Int64
	server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_blockNumber": func(ctx context.Context, p jsonrpc.Params) (any, error) {
			isLate := started.Add(1) > running
			return e.outlasting("eth_blockNumber", func(ctx context.Context, _ jsonrpc.Params) (any, error) {
				if isLate && ctx.Err() == nil {
					lateAttempts.Add(1)
				}
				return nil, refusal.Unavailable
			})(ctx, p)
		},
	}))
	defer server.Close()
	_, err := rpcclient.Transport(rpcclient.Direct).Batch(t.Context(), server.URL, "eth_blockNumber",
		make([][]any, running+1))
	if err != nil {
		t.Fatal(err)
	}
	// A second attempt is possible if the call arrived a pause later than the first of its batch.
	if attempts := lateAttempts.Load(); attempts < 1 || attempts > 2 {
		t.Errorf("a poll that had waited for its whole time made %d attempts", attempts)
	}
}

func TestAFailedReadDoesNotAdviseANewPayment(t *testing.T) {
	w := newFakeNetwork(t)
	w.chain.Close()
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_getBalance", common.Address{}, "latest")
	if !errors.Is(err, refusal.Unavailable) || strings.Contains(err.Error(), "not admitted") {
		t.Errorf("got %v", err)
	}
}

func TestAPollForAReceiptWaitsForTheRateLimit(t *testing.T) {
	t.Parallel()
	url := newReadRig(t).serveWithRate(t)
	for range 3 {
		if err := jsonrpc.Call(t.Context(), url, nil, "eth_getTransactionReceipt", common.Hash{1}); err != nil {
			t.Fatal(err)
		}
	}
}

// serveTwoConnections serves handler with a limit of two connections for each client, and returns its address.
func serveTwoConnections(t *testing.T, handler http.Handler) string {
	limits := config.DefaultTuning().Limits
	limits.AddressConnections = 2
	return serveWithLimits(t, handler, limits)
}

// serveWithLimits serves handler, and returns its address.
func serveWithLimits(t *testing.T, handler http.Handler, limits config.Limits) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handler}
	go ratelimit.NewPortGuard(limits, nil).Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func TestWaitingPollsCostNoWebSocketItsConnection(t *testing.T) {
	t.Parallel()
	r := newReadRig(t)
	r.isCatchingUp.Store(true)
	url := "http://" + serveTwoConnections(t, Server(r.network, 0, r))
	socket, _, err := websocket.Dial(t.Context(), url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.CloseNow()
	poll, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url,
		strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"eth_blockNumber"}`))
	if err != nil {
		t.Fatal(err)
	}
	poll.Header.Set("Content-Type", "application/json")
	poll.Header.Set("Upgrade", "h2c") // An offer of HTTP/2 does not make the poll's connection a WebSocket.
	go http.DefaultClient.Do(poll)
	for r.refusedReads.Load() < 2 { // A poll counts as waiting once its first attempt has failed.
		time.Sleep(time.Millisecond)
	}
	if err := jsonrpc.Call(t.Context(), url, nil, "eth_chainId"); err != nil { // This is one connection too many.
		t.Fatal(err)
	}
	if err := callOver(t.Context(), socket); err != nil {
		t.Error(err)
	}
}

// callOver makes a call over the WebSocket, which fails if that has been closed.
func callOver(ctx context.Context, socket *websocket.Conn) error {
	err := socket.Write(ctx, websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}`))
	if err == nil {
		_, _, err = socket.Read(ctx)
	}
	return err
}

func TestAnIdleConnectionIsClosedBeforeAPoll(t *testing.T) {
	t.Parallel()
	r := newReadRig(t)
	r.isCatchingUp.Store(true)
	address := serveTwoConnections(t, Server(r.network, 0, r))
	idle, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer idle.Close()
	polled := make(chan error, 1)
	go func() { polled <- jsonrpc.Call(t.Context(), "http://"+address, nil, "eth_blockNumber") }()
	for r.refusedReads.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(pollPause / 2) // The poll's debt to its connection's rate is paid by then.
	// This is one connection too many.
	if err := jsonrpc.Call(t.Context(), "http://"+address, nil, "eth_chainId"); err != nil {
		t.Fatal(err)
	}
	r.isCatchingUp.Store(false)
	if err := <-polled; err != nil {
		t.Error(err)
	}
}

// A look-up of a promised transaction waits for its block, which is no outage however long it takes.
func TestAnIdleWebSocketIsClosedBeforeAPollThatMeetsNoOutage(t *testing.T) {
	t.Parallel()
	_, err := connectDuringAPoll(t, time.Second, func(ctx context.Context, _ *endpoint, wait func()) {
		fairqueue.Wait(ctx, wait)
	})
	if err != nil {
		t.Error(err)
	}
}

// readFromSilentChain returns a poll for connectDuringAPoll, which reads with that timeout from a chain that is silent.
func readFromSilentChain(timeout time.Duration) func(context.Context, *endpoint, func()) {
	return atSilentChain(func(ctx context.Context, e *endpoint) { _ = e.read(ctx, timeout, nil, "eth_blockNumber") })
}

// atSilentChain returns a poll for connectDuringAPoll, which makes the call while the chain is silent.
func atSilentChain(call func(context.Context, *endpoint)) func(context.Context, *endpoint, func()) {
	return func(ctx context.Context, e *endpoint, wait func()) {
		chain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { wait() }))
		defer chain.Close()
		e.nodes = newChainNodes(func() []string { return []string{chain.URL} })
		call(ctx, e)
	}
}

func TestAResendToASilentChainCostsNoWebSocketItsConnection(t *testing.T) {
	t.Parallel()
	for _, call := range []func(context.Context, *endpoint){
		func(ctx context.Context, e *endpoint) {
			_, _ = e.resolver.HasMissed(ctx, &promise.Promise{Legs: []promise.Leg{{ChainID: e.genesis.Chains[0].ChainID}}}, true)
		},
		func(ctx context.Context, e *endpoint) { _, _ = e.chainReceipt(ctx, common.Hash{}) },
	} {
		socket, _ := connectDuringAPoll(t, 3*callTimeout/silenceDivisor, atSilentChain(call))
		if err := callOver(t.Context(), socket); err != nil {
			t.Error(err)
		}
	}
}

// atStalledChain returns a poll for connectDuringAPoll, which makes the call while the chain answers at once that it
// lacks what is asked for.
func atStalledChain(call func(context.Context, *endpoint)) func(context.Context, *endpoint, func()) {
	return func(ctx context.Context, e *endpoint, wait func()) {
		null := func(context.Context, jsonrpc.Params) (any, error) { return nil, nil }
		chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
			"keelhaul_hasReached": null, "eth_getHeaderByNumber": null, "eth_getTransactionReceipt": null,
		}))
		defer chain.Close()
		e.nodes = newChainNodes(func() []string { return []string{chain.URL} })
		ctx, cancel := context.WithCancel(ctx)
		go func() {
			wait()
			cancel()
		}()
		call(ctx, e)
	}
}

func TestASendToAStalledChainCostsNoWebSocketItsConnection(t *testing.T) {
	t.Parallel()
	due := &promise.Receipt{Promise: promise.Promise{Legs: []promise.Leg{{BlockNumber: 1}}}}
	for name, call := range map[string]func(context.Context, *endpoint){
		"legs":   func(ctx context.Context, e *endpoint) { _, _ = e.promisedBlock(ctx, common.Hash{}, 0) },
		"header": func(ctx context.Context, e *endpoint) { _, _ = e.awaitHeader(ctx, 1) },
		"inclusion": func(ctx context.Context, e *endpoint) {
			_, _ = e.awaitInclusion(ctx, ethtx.Tx{}, due, time.Now().Add(callTimeout))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			socket, _ := connectDuringAPoll(t, 3*stallDelay, atStalledChain(call))
			if err := callOver(t.Context(), socket); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnIdleWebSocketIsClosedBeforeAWaitForABlockThatIsNotDue(t *testing.T) {
	t.Parallel()
	_, err := connectDuringAPoll(t, 3*stallDelay, atStalledChain(func(ctx context.Context, e *endpoint) {
		_, _ = e.awaitHeader(ctx, 1<<20)
	}))
	if err != nil {
		t.Error(err)
	}
}

func TestAPollOfASilentChainCostsNoWebSocketItsConnection(t *testing.T) {
	t.Parallel()
	const timeout = 2 * callTimeout // The read does not fail meanwhile, even on a busy host.
	socket, _ := connectDuringAPoll(t, 3*timeout/silenceDivisor, readFromSilentChain(timeout))
	if err := callOver(t.Context(), socket); err != nil {
		t.Error(err)
	}
}

// The polls have not waited long enough to show an outage, but they are what fills the address's connections.
func TestTheFirstPollsOfASilentChainCostNoWebSocketItsConnection(t *testing.T) {
	t.Parallel()
	const polls = 2
	begun := make(chan struct{}, polls)
	chain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case begun <- struct{}{}:
		default:
		}
		<-t.Context().Done()
	}))
	t.Cleanup(chain.Close)
	r := newReadRig(t)
	r.network.Nodes[0].HTTP = chain.Listener.Addr().String()
	limits := config.DefaultLimits()
	limits.AddressConnections = polls + 1
	url := "http://" + serveWithLimits(t, Server(r.network, 0, r), limits)
	socket, _, err := websocket.Dial(t.Context(), url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.CloseNow()
	for range polls {
		go jsonrpc.Call(jsonrpc.WithoutRepeats(t.Context()), url, nil, "eth_blockNumber")
		<-begun
	}
	if err := jsonrpc.Call(t.Context(), url, nil, "eth_chainId"); err != nil { // This is one connection too many.
		t.Fatal(err)
	}
	if err := callOver(t.Context(), socket); err != nil {
		t.Error(err)
	}
}

// connectDuringAPoll opens a WebSocket, starts a poll over HTTP, and opens one connection too many once the poll's first
// attempt has been in wait for the given time. It returns the WebSocket, and the poll's error.
func connectDuringAPoll(
	t *testing.T, lasted time.Duration, attempt func(ctx context.Context, e *endpoint, wait func()),
) (*websocket.Conn, error) {
	r := newReadRig(t)
	e := newEndpoint(r.network, 0, r)
	begun, mayEnd := make(chan struct{}), make(chan struct{})
	poll := func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		attempt(ctx, e, sync.OnceFunc(func() {
			close(begun)
			<-mayEnd
		}))
		return 1, nil
	}
	url := "http://" + serveTwoConnections(t, jsonrpc.Handler(jsonrpc.Methods{
		"eth_blockNumber": e.outlasting("eth_blockNumber", poll),
		"eth_chainId":     func(context.Context, jsonrpc.Params) (any, error) { return 1, nil },
	}))
	socket, _, err := websocket.Dial(t.Context(), url, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.CloseNow() })
	time.Sleep(pollPause / 2) // The WebSocket is idle for longer than the poll, whatever its handshake was charged.
	polled := make(chan error, 1)
	go func() { polled <- jsonrpc.Call(t.Context(), url, nil, "eth_blockNumber") }()
	<-begun
	time.Sleep(lasted)
	err = jsonrpc.Call(t.Context(), url, nil, "eth_chainId") // This is one connection too many.
	close(mayEnd)
	if err != nil {
		t.Fatal(err)
	}
	return socket, <-polled
}

func TestAPollForAReceiptOutlastsItsChain(t *testing.T) {
	url := newOutageRig(t, 1000).serveImpatiently(t)
	knownbug.Expect(t, 330, func() error {
		if err := jsonrpc.Call(t.Context(), url, nil, "eth_getTransactionReceipt", common.Hash{1}); err != nil {
			return fmt.Errorf("ethers would end its process with: %w", err)
		}
		return nil
	})
}

func TestALookUpOutlastsABacklog(t *testing.T) {
	t.Parallel()
	r := newReadRig(t)
	r.network.Genesis.SlotMs = 10
	shownAt := time.Now().Add(20 * 10 * time.Millisecond)
	r.beforeHeader.Store(new(func() { time.Sleep(time.Until(shownAt)) }))
	var got any
	err := jsonrpc.Call(t.Context(), r.url, &got, "eth_getTransactionByHash", common.Hash{1})
	if err != nil || got != "included" {
		t.Errorf("got %v, %v", got, err)
	}
}
