package ethrpc

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// promisedBlock is the block of every promise of a readRig.
const promisedBlock = 2

// bundleLeg is the hash of a promised transaction that only the chain can find.
var bundleLeg = common.Hash{2}

// A readRig is Ferrow's endpoint in front of a fake chain and a fake leader. The chain fails the first call for each
// header, and shows the block at the second.
type readRig struct {
	Backend
	network  *config.Network
	url      string
	chainID  uint64
	latest   atomic.Uint64
	polls    atomic.Uint64
	requests atomic.Int64
	// beforeHeader is optional. It is called whenever the chain is asked for a header.
	beforeHeader atomic.Pointer[func()]
	// isCatchingUp makes the chain refuse eth_blockNumber.
	isCatchingUp atomic.Bool
	refusedReads atomic.Int64
	numberReads  atomic.Int64
	// spentNonces makes the leader refuse every request as nonce_too_low.
	spentNonces atomic.Bool
	// openLeg is optional. It is the hash of a transaction that the chain holds for a block far ahead.
	openLeg atomic.Pointer[common.Hash]
	// lateLeg is optional. It becomes openLeg when the chain is asked for the second time whether it has all legs.
	lateLeg     atomic.Pointer[common.Hash]
	asksForLegs atomic.Int64
	// dropsLegs keeps every transaction out of the chain's blocks.
	dropsLegs atomic.Bool
	// isPruned makes the chain refuse every header as pruned, and isIndexed lets it still know their transactions.
	isPruned, isIndexed atomic.Bool
	// whileLeaderIsSilent is optional. If it is set, LatestReceipt calls it and fails.
	whileLeaderIsSilent atomic.Pointer[func()]
}

func newReadRig(t *testing.T) *readRig {
	g := genesis.Default(time.Now().Add(-time.Hour))
	r := &readRig{chainID: g.Chains[0].ChainID}
	answer := func(result func() any) jsonrpc.Method {
		return func(context.Context, jsonrpc.Params) (any, error) { return result(), nil }
	}
	onceIncluded := func(result string) jsonrpc.Method {
		return answer(func() any {
			if r.latest.Load() < promisedBlock || r.dropsLegs.Load() {
				return nil
			}
			return result
		})
	}
	chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_blockNumber": func(context.Context, jsonrpc.Params) (any, error) {
			if r.isCatchingUp.Load() {
				r.refusedReads.Add(1)
				return nil, refusal.Unavailable
			}
			r.numberReads.Add(1)
			return hexutil.Uint64(r.latest.Load()), nil
		},
		"eth_getTransactionReceipt": answer(func() any { return nil }),
		"eth_getHeaderByNumber":     r.header,
		"keelhaul_getLegBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
			var hash common.Hash
			err := p[:1].Bind(&hash)
			if open := r.openLeg.Load(); open != nil && *open == hash {
				return hexutil.Uint64(1 << 30), nil
			}
			if err != nil || hash != bundleLeg {
				return nil, err
			}
			return hexutil.Uint64(promisedBlock), nil
		},
		"keelhaul_isIndexedFrom":   answer(func() any { return r.isIndexed.Load() }),
		"eth_getTransactionCount":  answer(func() any { return hexutil.Uint64(0) }),
		"keelhaul_isLatestPayment": answer(func() any { return false }),
		"keelhaul_hasReached": answer(func() any {
			late := r.lateLeg.Load()
			if late != nil && r.asksForLegs.Add(1) == 2 {
				r.openLeg.Store(r.lateLeg.Swap(nil))
			}
			return late == nil
		}),
		"eth_getTransactionByHash":    onceIncluded("included"),
		"eth_getRawTransactionByHash": onceIncluded("raw"),
	}))
	t.Cleanup(chain.Close)
	oracle := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"keelhaul_findPromise": answer(func() any { return struct{}{} })}))
	t.Cleanup(oracle.Close)
	r.network = &config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Name: "ferrow", Role: config.ChainRole, HTTP: chain.Listener.Addr().String()},
		{Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
	}}}
	gateway := httptest.NewServer(Server(r.network, 0, r))
	t.Cleanup(gateway.Close)
	r.url = gateway.URL
	return r
}

func (r *readRig) header(_ context.Context, p jsonrpc.Params) (any, error) {
	if meanwhile := r.beforeHeader.Load(); meanwhile != nil {
		(*meanwhile)()
	}
	if r.isPruned.Load() {
		return nil, refusal.Pruned
	}
	var number hexutil.Uint64
	if err := p.Bind(&number); err != nil || r.polls.Add(1)%2 == 1 {
		return nil, refusal.Unavailable
	}
	r.latest.Store(uint64(number))
	return map[string]any{"number": number}, nil
}

// LatestReceipt knows a promise for every hash but the zero hash and bundleLeg.
func (r *readRig) LatestReceipt(_ context.Context, hash common.Hash) (*promise.Receipt, error) {
	if meanwhile := r.whileLeaderIsSilent.Load(); meanwhile != nil {
		(*meanwhile)()
		return nil, refusal.Unavailable
	}
	if hash == (common.Hash{}) || hash == bundleLeg {
		return nil, nil
	}
	legs := []promise.Leg{{ChainID: r.chainID, BlockNumber: promisedBlock, TxHash: hash}}
	return &promise.Receipt{Promise: promise.Promise{Legs: legs}}, nil
}

// Promise refuses the first request for lack of funds, and gives a later one a block far ahead.
func (r *readRig) Promise(_ context.Context, request *protocol.Request, reply func(*promise.Receipt, error)) {
	if err := request.Txs[0].Recover(); err != nil {
		reply(nil, err)
		return
	}
	if r.spentNonces.Load() {
		reply(nil, refusal.NonceTooLow)
		return
	}
	r.requests.Add(1)
	reply(&promise.Receipt{Promise: promise.Promise{Legs: []promise.Leg{{ChainID: r.chainID, BlockNumber: 1 << 30}}}}, nil)
}

// Nonce counts three promised transactions for every sender.
func (r *readRig) Nonce(context.Context, int, common.Address) (uint64, error) { return 3, nil }

func (r *readRig) CommitCursor(context.Context, int) (protocol.Cursor, error) {
	return protocol.Cursor{}, nil
}

func TestASubscriberGetsEveryNewHeadInOrder(t *testing.T) {
	r := newReadRig(t)
	r.latest.Store(7)
	client, err := rpc.Dial(strings.Replace(r.url, "http", "ws", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	heads := make(chan struct{ Number hexutil.Uint64 })
	for _, topic := range [][]any{{"logs", map[string]any{}}, {"newPendingTransactions"}, {"newHeads"}} {
		subscription, err := client.EthSubscribe(t.Context(), heads, topic...)
		if err != nil {
			t.Fatal(topic, err)
		}
		defer subscription.Unsubscribe()
	}
	for want := hexutil.Uint64(8); want <= 10; want++ {
		if head := <-heads; head.Number != want {
			t.Fatalf("got block %d, want %d", head.Number, want)
		}
	}
}

func TestAPromisedTransactionIsNotDenied(t *testing.T) {
	r := newReadRig(t)
	for _, c := range []struct {
		hash common.Hash
		want any
	}{{common.Hash{}, nil}, {common.Hash{1}, "included"}} {
		var got any
		err := jsonrpc.Call(t.Context(), r.url, &got, "eth_getTransactionByHash", c.hash)
		if err != nil || got != c.want {
			t.Errorf("%s: got %v, %v; want %v", c.hash, got, err, c.want)
		}
	}
}

func TestAPromisedTransactionIsNotDeniedInItsRawForm(t *testing.T) {
	var got any
	err := jsonrpc.Call(t.Context(), newReadRig(t).url, &got, "eth_getRawTransactionByHash", common.Hash{1})
	if err != nil || got != "raw" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAReadThatWaitsLongForItsTurnDoesNotDenyItsSend(t *testing.T) {
	t.Parallel()
	r := newReadRig(t)
	r.isCatchingUp.Store(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	scheduler := fairqueue.NewScheduler(1)
	guard := ratelimit.NewPortGuard(config.DefaultTuning().Limits, nil)
	guard.ScheduleTasks(scheduler)
	server := &http.Server{Handler: Server(r.network, 0, r)}
	go guard.Serve(server, listener, nil)
	defer server.Close()
	wallet, err := rpc.Dial("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer wallet.Close()

	// The read gets its turn only long after the send's answer, and then meets the outage.
	other := scheduler.NewTask(fairqueue.Flow{})
	other.Resume()
	go func() {
		awaitOrEnd(t, func() bool { return r.requests.Load() > 0 })
		time.Sleep(4 * pollPause)
		other.End()
		awaitOrEnd(t, func() bool { return r.refusedReads.Load() > 1 })
		r.isCatchingUp.Store(false)
	}()
	calls := []rpc.BatchElem{
		{Method: "eth_blockNumber", Result: new(any)},
		{Method: "eth_sendRawTransaction", Args: []any{sign(r.chainID, 0, 21_000)}, Result: new(any)},
	}
	if err := errors.Join(wallet.BatchCall(calls), calls[0].Error, calls[1].Error); err != nil {
		t.Fatal(err)
	}
}

// awaitOrEnd waits until the condition holds, or the test has ended.
func awaitOrEnd(t *testing.T, holds func() bool) {
	for !holds() && t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func TestAReadThatWaitsForTheChainGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	r := newReadRig(t)
	r.isCatchingUp.Store(true)
	e, scheduler := newEndpoint(r.network, 0, r), fairqueue.NewScheduler(1)
	e.pollTimeout = 20 * time.Second
	blockNumber := e.server().Methods["eth_blockNumber"]
	const count = 60 // If each read kept the one turn for a pause, they would need 30 s.
	var reads sync.WaitGroup
	for range count {
		reads.Go(func() {
			task := scheduler.NewTask(fairqueue.Flow{})
			task.Resume()
			defer task.End()
			if _, err := blockNumber(fairqueue.With(t.Context(), task), nil); err != nil {
				t.Error(err)
			}
		})
	}
	for r.refusedReads.Load() < count && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	r.isCatchingUp.Store(false)
	reads.Wait()
}

func TestAPromisedLegOfABundleIsNotDenied(t *testing.T) {
	var got any
	err := jsonrpc.Call(t.Context(), newReadRig(t).url, &got, "eth_getTransactionByHash", bundleLeg)
	if err != nil || got != "included" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestATransactionIsNotDeniedWhileTheLeaderIsSilent(t *testing.T) {
	r := newReadRig(t)
	var got any
	r.whileLeaderIsSilent.Store(new(func() {}))
	err := jsonrpc.Call(t.Context(), r.serveImpatiently(t), &got, "eth_getTransactionByHash", common.Hash{1})
	if !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("before its block: got %v, %v; want outcome_unknown", got, err)
	}
	r.whileLeaderIsSilent.Store(new(func() { r.latest.Store(promisedBlock) }))
	err = jsonrpc.Call(t.Context(), r.url, &got, "eth_getTransactionByHash", common.Hash{1})
	if err != nil || got != "included" {
		t.Errorf("after it has landed during the call: got %v, %v", got, err)
	}
}

// serveImpatiently serves an endpoint whose polls make one attempt, and returns the URL.
func (r *readRig) serveImpatiently(t *testing.T) string {
	e := newEndpoint(r.network, 0, r)
	e.pollTimeout = pollPause / 2
	gateway := httptest.NewServer(e.server())
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func TestTheReadsThatGoWithAPromisedSendDoNotDenyIt(t *testing.T) {
	t.Parallel()
	r := newReadRig(t)
	r.isCatchingUp.Store(true)
	url := r.serveImpatiently(t)
	if err := jsonrpc.Call(t.Context(), url, nil, "eth_blockNumber"); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("from a chain that stays away, the block number got %v", err)
	}
	var chainID hexutil.Uint64
	if err := jsonrpc.Call(t.Context(), url, &chainID, "eth_chainId"); err != nil || uint64(chainID) != r.chainID {
		t.Errorf("the chain ID is %d: %v", chainID, err)
	}
	// This endpoint's time is up before its first pause ends, so only a late timer allows a second attempt.
	if attempts := r.refusedReads.Load(); attempts > 2 {
		t.Errorf("the block number was given up only after %d attempts", attempts)
	}

	if err := jsonrpc.Call(t.Context(), r.url, nil, "eth_sendRawTransaction", sign(r.chainID, 0, 21_000)); err != nil {
		t.Fatal(err)
	}
	if err := jsonrpc.Call(t.Context(), url, nil, "eth_blockNumber"); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("after a send, the block number got %v", err)
	}
	time.AfterFunc(2*pollPause, func() { r.isCatchingUp.Store(false) })
	if err := jsonrpc.Call(t.Context(), r.url, nil, "eth_blockNumber"); err != nil {
		t.Errorf("from a chain that returns, the block number got %v", err)
	}
}

func TestAPromisedLegOfABundleIsAlreadyKnown(t *testing.T) {
	r := newReadRig(t)
	r.spentNonces.Store(true)
	leg := sign(r.chainID, 0, 21_000)
	r.openLeg.Store(new(crypto.Keccak256Hash(leg)))
	for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync"} {
		if err := jsonrpc.Call(t.Context(), r.url, nil, method, leg); !errors.Is(err, refusal.AlreadyKnown) {
			t.Errorf("the leg got %v from %s", err, method)
		}
		err := jsonrpc.Call(t.Context(), r.url, nil, method, sign(r.chainID, 0, 22_000))
		if !errors.Is(err, refusal.NonceTooLow) {
			t.Errorf("another transaction got %v from %s", err, method)
		}
	}
}

func TestBothFormsOfPendingCountPromisedTransactions(t *testing.T) {
	r := newReadRig(t)
	for _, tag := range []any{"pending", map[string]string{"blockNumber": "pending"}} {
		var count hexutil.Uint64
		err := jsonrpc.Call(t.Context(), r.url, &count, "eth_getTransactionCount", common.Address{}, tag)
		if err != nil || count != 3 {
			t.Errorf("the count at %v is %d: %v", tag, count, err)
		}
	}
}

// serveWithRate serves the endpoint at a gateway that allows one call a second, and returns the URL.
func (r *readRig) serveWithRate(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limits := config.DefaultTuning().Limits
	limits.AddressRate = 1
	server := &http.Server{Handler: Server(r.network, 0, r)}
	go ratelimit.NewPortGuard(limits, nil).Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

func TestALargeBatchLeavesRoomForTheReadsThatGoWithASend(t *testing.T) {
	url := newReadRig(t).serveWithRate(t)
	_, err := rpcclient.Transport(rpcclient.Direct).Batch(t.Context(), url, "eth_accounts", make([][]any, 100))
	if err != nil {
		t.Fatal(err)
	}
	if err := jsonrpc.Call(t.Context(), url, nil, "eth_blockNumber"); err != nil {
		t.Error(err)
	}
}

func TestASendAtOneGatewayIsNotDeniedByTheRateLimitOfAnother(t *testing.T) {
	r := newReadRig(t)
	first, second := r.serveWithRate(t), r.serveWithRate(t)
	if err := jsonrpc.Call(t.Context(), first, nil, "eth_sendRawTransaction", sign(r.chainID, 0, 21_000)); err != nil {
		t.Fatal(err)
	}
	for block := range uint64(20) {
		r.latest.Store(block)
		var number, chainID hexutil.Uint64
		err := errors.Join(jsonrpc.Call(t.Context(), second, &number, "eth_blockNumber"), jsonrpc.Call(t.Context(), second, &chainID, "eth_chainId"))
		if err != nil || uint64(number) != block || uint64(chainID) != r.chainID {
			t.Fatalf("at block %d, the reads that go with a send gave %d and %d: %v", block, number, chainID, err)
		}
	}
}

func TestAFloodOfBlockNumbersSharesItsReadsAndBuysNoOtherCall(t *testing.T) {
	const calls = 1000
	r := newReadRig(t)
	url := r.serveWithRate(t)
	r.latest.Store(7)
	flood := func(method string) string {
		batch := strings.Repeat(`,{"jsonrpc":"2.0","id":1,"method":"`+method+`"}`, calls)
		response, err := http.Post(url, "application/json", strings.NewReader("["+batch[1:]+"]"))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		answers, err := io.ReadAll(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		return string(answers)
	}
	flood("eth_accounts") // This spends the rate of 1,000 s.
	if got := strings.Count(flood("eth_blockNumber"), `"result":"0x7"`); got != calls {
		t.Errorf("%d calls got the block number", got)
	}
	if reads := r.numberReads.Load(); reads > calls/2 {
		t.Errorf("the chain was read %d times", reads)
	}
	if err := jsonrpc.Call(t.Context(), url, nil, "eth_sendRawTransaction", sign(r.chainID, 0, 21_000)); !errors.Is(err, refusal.RateLimited) {
		t.Errorf("a send got %v", err)
	}
}

func TestALookUpWaitsForAClientThatClosedItsSendingSide(t *testing.T) {
	r := newReadRig(t)
	// A call's context ends soon after its client has closed its sending side.
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	r.beforeHeader.Store(new(func() { hangUp() }))
	hash := []byte(`"` + common.Hash{1}.Hex() + `"`)
	e := newEndpoint(r.network, 0, r)
	if _, err := e.transactionByHash(ctx, "eth_getTransactionByHash", jsonrpc.Params{hash}); err != nil {
		t.Error(err)
	}
}

func TestReadsOutlastTheSendingSideOfTheirClient(t *testing.T) {
	r := newReadRig(t)
	ctx, hangUp := context.WithCancel(t.Context())
	hangUp()
	e := newEndpoint(r.network, 0, r)
	if _, err := e.server().Methods["eth_blockNumber"](ctx, nil); err != nil {
		t.Error("the block number:", err)
	}
	hash := []byte(`"` + bundleLeg.Hex() + `"`)
	if _, err := e.transactionByHash(ctx, "eth_getTransactionByHash", jsonrpc.Params{hash}); err != nil {
		t.Error("a bundle's leg:", err)
	}
}

func TestALegOnItsWayToTheChainIsAlreadyKnown(t *testing.T) {
	r := newReadRig(t)
	r.spentNonces.Store(true)
	leg := sign(r.chainID, 0, 21_000)
	r.lateLeg.Store(new(crypto.Keccak256Hash(leg)))
	err := jsonrpc.Call(t.Context(), r.url, nil, "eth_sendRawTransaction", leg)
	if !errors.Is(err, refusal.AlreadyKnown) {
		t.Errorf("the leg got %v", err)
	}
}

func TestALegOnItsWayToTheChainIsNotDenied(t *testing.T) {
	r := newReadRig(t)
	var unknownToTheLeader common.Hash
	r.lateLeg.Store(&unknownToTheLeader)
	block, err := newEndpoint(r.network, 0, r).promisedBlock(t.Context(), unknownToTheLeader, 0)
	if err != nil || block == 0 {
		t.Errorf("got block %d, %v", block, err)
	}
}

func TestALookUpCallsNoPromiseBrokenBeyondTheChainsIndex(t *testing.T) {
	for isIndexed, want := range map[bool]error{true: refusal.PromiseBroken, false: refusal.Pruned} {
		r := newReadRig(t)
		r.isPruned.Store(true)
		r.isIndexed.Store(isIndexed)
		if err := jsonrpc.Call(t.Context(), r.url, nil, "eth_getTransactionByHash", common.Hash{1}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestALookUpSaysThatAPromiseBroke(t *testing.T) {
	r := newReadRig(t)
	r.dropsLegs.Store(true)
	err := jsonrpc.Call(t.Context(), r.url, nil, "eth_getTransactionByHash", common.Hash{1})
	if !errors.Is(err, refusal.PromiseBroken) {
		t.Errorf("got %v", err)
	}
}

func TestAWalletThatPollsOnlyItsReceiptGetsOneAfterABrokenPromise(t *testing.T) {
	r := newReadRig(t)
	r.dropsLegs.Store(true)
	var hash common.Hash
	if err := jsonrpc.Call(t.Context(), r.url, &hash, "eth_sendRawTransaction", sign(r.chainID, 0, 21_000)); err != nil {
		t.Fatal(err)
	}
	if err := jsonrpc.Call(t.Context(), r.url, nil, "eth_getTransactionByHash", hash); !errors.Is(err, refusal.PromiseBroken) {
		t.Fatalf("the look-up got %v", err)
	}
	knownbug.Expect(t, 13, func() error {
		var receipt any
		err := jsonrpc.Call(t.Context(), r.url, &receipt, "eth_getTransactionReceipt", hash)
		if err == nil && receipt == nil && r.requests.Load() == 1 {
			return errors.New("the receipt is null, and the transaction is not on its way to another block")
		}
		return nil
	})
}

func TestAReadOfAPastAccountMayTakeLongerThanOthers(t *testing.T) {
	t.Parallel()
	chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_getBalance": func(ctx context.Context, _ jsonrpc.Params) (any, error) {
			rpcclient.Sleep(ctx, callTimeout+time.Second)
			return "0x1", nil
		},
	}))
	defer chain.Close()
	r := newReadRig(t)
	r.network.Nodes[0].HTTP = chain.Listener.Addr().String()
	if err := jsonrpc.Call(t.Context(), r.url, nil, "eth_getBalance", common.Address{}, "0x1"); err != nil {
		t.Error(err)
	}
}
