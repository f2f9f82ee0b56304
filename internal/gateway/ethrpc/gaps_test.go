package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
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

// newGapKeeper returns a keeper whose leader gives the value of next as every sender's next nonce.
func newGapKeeper(next *atomic.Uint64) *gapKeeper {
	return &gapKeeper{
		nextNonce: func(common.Address) (uint64, error) { return next.Load(), nil },
		senders:   map[common.Address]*heldSender{},
	}
}

func TestTwoGatewaysFillEachOthersGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 200
		var next atomic.Uint64
		gateways := []*gapKeeper{newGapKeeper(&next), newGapKeeper(&next)}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		for nonce := range uint64(count) {
			go gateways[nonce%2].hold(ctx, common.Address{}, nonce, 0, func() {
				time.AfterFunc(5*time.Millisecond, func() { next.Add(1) })
			})
		}
		<-ctx.Done()
		if next.Load() != count {
			t.Errorf("%d of %d transactions were forwarded", next.Load(), count)
		}
	})
}

func TestTheChecksOfAGapLeaveTheClientSomeOfItsRate(t *testing.T) {
	const rate = 4
	client := newClientWithRate(t, rate)
	ctx, cancel := context.WithTimeout(client, 100*minGapPause)
	defer cancel()
	newGapKeeper(new(atomic.Uint64)).hold(ctx, common.Address{}, 1, 0, nil)
	if !ratelimit.Of(client).Charge(1) {
		t.Error("the client's next call is refused")
	}
}

func TestAFewClientsCannotTakeAllPlacesOfHeldTransactions(t *testing.T) {
	k := newGapKeeper(new(atomic.Uint64))
	holdMany := func() (held int) {
		client := ratelimit.Of(newClient(t))
		for ; ; held++ {
			tx := &heldTx{nonce: 1, client: client}
			if k.add(common.Address{}, tx) == nil {
				return held
			}
			t.Cleanup(func() {
				k.mu.Lock()
				defer k.mu.Unlock()
				k.remove(common.Address{}, tx)
			})
		}
	}
	for range 4 {
		holdMany()
	}
	if held := holdMany(); held < 100 {
		t.Errorf("a fifth client has only %d places", held)
	}
}

func TestHeldTransactionsWithOneNonceKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var next atomic.Uint64
		var forwarded []uint64
		k := newGapKeeper(&next)
		for number := range uint64(50) {
			go k.hold(t.Context(), common.Address{}, 1, number, func() { forwarded = append(forwarded, number) })
		}
		synctest.Wait()
		next.Store(1)
		k.notePromise(common.Address{})
		synctest.Wait()
		if len(forwarded) != 50 || !slices.IsSorted(forwarded) {
			t.Errorf("they were forwarded in the order %v", forwarded)
		}
	})
}

func TestALaterTransactionDoesNotTakeTheNonceOfAHeldOne(t *testing.T) {
	w := newFakeNetwork(t)
	var calls []rpc.BatchElem
	held, first, rival := sign(w.chainID, 1, 21_000), sign(w.chainID, 0, 21_000), sign(w.chainID, 1, 22_000)
	for _, tx := range []hexutil.Bytes{held, first, rival} {
		calls = append(calls, rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{tx}, Result: new(any)})
	}
	wallet, err := rpc.Dial(w.url)
	if err != nil {
		t.Fatal(err)
	}
	defer wallet.Close()
	if err := errors.Join(wallet.BatchCall(calls), calls[0].Error, calls[1].Error); err != nil || calls[2].Error == nil {
		t.Errorf("the first two transactions got %v, and the last one got %v", err, calls[2].Error)
	}
}

func TestABundleDoesNotOvertakeATransactionThatWaitsForARival(t *testing.T) {
	// The bundle comes right behind the transaction that waits, or behind one more.
	for _, bundleNonce := range []uint64{1, 2} {
		w := newFakeNetwork(t)
		w.change(func() { w.roundTrip, w.nonceDelay = 20*time.Millisecond, 200*time.Millisecond })
		var calls []rpc.BatchElem
		add := func(method string, nonce, gas uint64) {
			calls = append(calls, rpc.BatchElem{Method: method, Args: []any{sign(w.chainID, nonce, gas)}, Result: new(any)})
		}
		add("eth_sendRawTransaction", 0, unaffordableGas)
		for nonce := range bundleNonce {
			add("eth_sendRawTransaction", nonce, 21_000)
		}
		add("eth_sendBundle", bundleNonce, 21_000)
		wallet, err := rpc.Dial(w.url)
		if err != nil {
			t.Fatal(err)
		}
		defer wallet.Close()
		err = wallet.BatchCall(calls)
		for _, call := range calls[1:] {
			err = errors.Join(err, call.Error)
		}
		if err != nil {
			t.Errorf("with nonce %d in the bundle: %v", bundleNonce, err)
		}
	}
}

// sendInOneBatch sends a bundle behind transactions with these nonces. It returns their errors, and the bundle's.
func (w *fakeNetwork) sendInOneBatch(bundle hexutil.Bytes, nonces ...uint64) (txErr, bundleErr error) {
	var calls []rpc.BatchElem
	for _, nonce := range nonces {
		tx := sign(w.chainID, nonce, 21_000)
		calls = append(calls, rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{tx}, Result: new(any)})
	}
	calls = append(calls, rpc.BatchElem{Method: "eth_sendBundle", Args: []any{bundle}, Result: new(any)})
	wallet, err := rpc.Dial(w.url)
	if err == nil {
		defer wallet.Close()
		err = wallet.BatchCall(calls)
	}
	if err != nil {
		w.Fatal(err)
	}
	for _, call := range calls[:len(nonces)] {
		txErr = errors.Join(txErr, call.Error)
	}
	return txErr, calls[len(nonces)].Error
}

func TestABundleDoesNotOvertakeATransactionThatNeedsASecondRequest(t *testing.T) {
	for _, bundleNonce := range []uint64{0, 1} {
		w := newFakeNetwork(t)
		w.send(1)
		w.breakAll()
		w.change(func() { w.roundTrip = 500 * time.Millisecond })
		txErr, bundleErr := w.sendInOneBatch(sign(w.chainID, bundleNonce, 22_000), 0)
		knownbug.Expect(t, 466, func() error {
			if txErr != nil || (bundleErr == nil) != (bundleNonce == 1) {
				return fmt.Errorf("the resend got %v, and the bundle with nonce %d got %v", txErr, bundleNonce, bundleErr)
			}
			return nil
		})
	}
}

func TestABundleFillsTheGapOfAHeldTransaction(t *testing.T) {
	for gap, nonces := range [][]uint64{{1, 2}, {0, 2}} {
		w := newFakeNetwork(t)
		w.change(func() { w.roundTrip = 20 * time.Millisecond })
		if err := errors.Join(w.sendInOneBatch(sign(w.chainID, uint64(gap), 21_000), nonces...)); err != nil {
			t.Errorf("with the nonces %v: %v", nonces, err)
		}
	}
}

func TestABundleForOtherChainsWaitsForNoResendToASilentChain(t *testing.T) {
	t.Parallel()
	w := newFakeNetwork(t)
	w.send(1)
	var staySilent func()
	staySilent = func() {
		w.change(func() { w.onPoll = staySilent })
		<-t.Context().Done()
	}
	w.change(func() { w.sealed, w.onPoll = 1, staySilent })
	if txErr, err := w.sendInOneBatch(sign(w.chainID+1, 1, 21_000), 0); err != nil {
		t.Errorf("the bundle got %v, and the resend %v", err, txErr)
	}
}

// senderOf returns the sender of a signed transaction.
func senderOf(t *testing.T, raw hexutil.Bytes) common.Address {
	var tx ethtx.Tx
	if err := errors.Join(tx.Parse(raw), tx.Recover()); err != nil {
		t.Fatal(err)
	}
	return tx.From
}

// addRivals makes two sends of a sender compete for a nonce, until end is called.
func addRivals(t *testing.T, e *endpoint, sender common.Address) (end func()) {
	var sends [2]*pendingSend
	for i := range sends {
		sends[i] = &pendingSend{ctx: t.Context(), tx: ethtx.Tx{From: sender, Nonce: 1000, Hash: common.Hash{byte(i)}}}
		e.rivals.add(sends[i])
	}
	return func() {
		for _, s := range sends {
			e.rivals.remove(s)
		}
	}
}

// startCall calls a method with a transaction, and returns once the client's next call could start. The channel
// receives the call's outcome.
func startCall(t *testing.T, method jsonrpc.Ordered, raw hexutil.Bytes) chan error {
	start, err := method(t.Context(), []*fastjson.Value{new(fastjson.Arena).NewString(raw.String())})
	if err != nil {
		t.Fatal(err)
	}
	outcome := make(chan error, 1)
	start(func(_ any, err error) { outcome <- err })
	return outcome
}

func TestABundleWaitsForNoOtherSendersRivals(t *testing.T) {
	w := newFakeNetwork(t)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now())}, 0, w)
	e.holdTimeout = 10 * time.Millisecond
	addRivals(t, e, senderOf(t, signAs(2, w.chainID, 0, 21_000)))
	if err := <-startCall(t, e.sendBundle, sign(w.chainID, 0, 21_000)); err != nil {
		t.Error(err)
	}
	if err := <-startCall(t, e.sendBundle, signAs(2, w.chainID, 1, 21_000)); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("a bundle of the rivals' own sender got %v", err)
	}
}

func TestAWaitingBundleHoldsUpNoOtherSender(t *testing.T) {
	w := newFakeNetwork(t)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now().Add(time.Hour))}, 0, w)
	e.holdTimeout = 20 * time.Second
	defer addRivals(t, e, senderOf(t, sign(w.chainID, 0, 21_000)))()
	bundle := startCall(t, e.sendBundle, sign(w.chainID, 0, 21_000))
	if err := <-startCall(t, e.sendRawTransaction, signAs(2, w.chainID, 0, 21_000)); err != nil {
		t.Error("another sender's transaction:", err)
	}
	if err := <-startCall(t, e.sendBundle, signAs(2, w.chainID, 1, 21_000)); err != nil {
		t.Error("another sender's bundle:", err)
	}
	if len(bundle) > 0 {
		t.Error("they were answered only after the bundle, which got", <-bundle)
	}
}

func TestASendersLaterCallsStayBehindItsWaitingBundle(t *testing.T) {
	w := newFakeNetwork(t)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now().Add(time.Hour))}, 0, w)
	e.holdTimeout = time.Hour
	endRivals := addRivals(t, e, senderOf(t, sign(w.chainID, 0, 21_000)))
	var outcomes []chan error
	for nonce := range uint64(60) {
		method := []jsonrpc.Ordered{e.sendBundle, e.sendBundle, e.sendRawTransaction}[nonce%3]
		outcomes = append(outcomes, startCall(t, method, sign(w.chainID, nonce, 21_000)))
	}
	rivalOfTheFirst := startCall(t, e.sendRawTransaction, sign(w.chainID, 0, 22_000))
	endRivals()
	for nonce, outcome := range outcomes {
		if err := <-outcome; err != nil {
			t.Fatalf("nonce %d got %v", nonce, err)
		}
	}
	if err := <-rivalOfTheFirst; err == nil {
		t.Error("the last transaction took the nonce of the first bundle")
	}
}

func TestAWalletsTransactionsAreAdmittedInTheOrderSent(t *testing.T) {
	w := newFakeNetwork(t)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now().Add(time.Hour))}, 0, w)
	knownbug.Expect(t, 205, func() error {
		first := e.startSend(t.Context(), ethtx.Tx{Nonce: 1, Hash: common.Hash{1}}, e.sendTimeout)
		second := e.startSend(t.Context(), ethtx.Tx{Nonce: 0, Hash: common.Hash{2}}, e.sendTimeout).finish()
		if a := first.finish(); a.err == nil && a.receipt.Promise.Sequence > second.receipt.Promise.Sequence {
			return errors.New("the transaction that was sent first is admitted second")
		}
		return nil
	})
}

func TestAWaitForACreditIsChargedToItsClient(t *testing.T) {
	r := newReadRig(t)
	r.balance.Store(1)
	e := newEndpoint(r.network, 0, r)
	client := newClient(t)
	for ratelimit.Of(client).Charge(1) {
	}
	a := e.startSend(client, ethtx.Tx{}, e.sendTimeout).finish()
	if !errors.Is(a.err, refusal.InsufficientFunds) {
		t.Errorf("a client that has spent its rate caused %d requests, and got %v", r.requests.Load(), a.err)
	}
}

func TestAWaitForACreditLeavesTheClientSomeOfItsRate(t *testing.T) {
	r := newReadRig(t)
	e, client := newEndpoint(r.network, 0, r), newClientWithRate(t, 8)
	for range 10 {
		r.requests.Store(0) // So the request is refused for lack of funds.
		e.startSend(client, ethtx.Tx{Value: *uint256.NewInt(1)}, time.Minute).finish()
	}
	if !ratelimit.Of(client).Charge(1) {
		t.Error("the client's next call is refused")
	}
}
