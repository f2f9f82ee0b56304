package ethrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A fakeNetwork stands in for the sequencers and an oracle, and knows one sender. The node of its chain is down.
type fakeNetwork struct {
	*testing.T
	url     string
	chainID uint64

	mu       sync.Mutex
	nonce    uint64
	promises []promise.Promise
	salts    []common.Hash
	broken   uint64 // Every promise with a sequence number below broken has the verdict broken.
}

// newFakeNetwork serves Ferrow's Ethereum endpoint, backed by a fake oracle. The chain itself is unreachable, and the
// genesis is an hour old.
func newFakeNetwork(t *testing.T) *fakeNetwork {
	g := genesis.Default(time.Now().Add(-time.Hour)) // Every promised block has therefore sealed.
	w := &fakeNetwork{T: t, chainID: g.Chains[0].ChainID}
	oracle := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"keelhaul_getVerdict": w.verdict}))
	t.Cleanup(oracle.Close)
	gateway := httptest.NewServer(Server(&config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
		{Name: "ferrow", Role: config.ChainRole, HTTP: "127.0.0.1:1"},
	}}}, 0, w))
	t.Cleanup(gateway.Close)
	w.url = gateway.URL
	return w
}

func (w *fakeNetwork) Promise(r *protocol.Request, reply func(*promise.Receipt, error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	id := promise.RequestID([]common.Hash{r.Txs[0].Hash}, r.Salt) // A sequencer derives the ID in the same way.
	i := slices.IndexFunc(w.promises, func(p promise.Promise) bool { return p.RequestID == id })
	switch {
	case i >= 0:
	case r.Txs[0].Nonce < w.nonce:
		reply(nil, refusal.NonceTooLow)
		return
	case r.Txs[0].Nonce > w.nonce:
		reply(nil, refusal.NonceTooHigh)
		return
	default:
		i = len(w.promises)
		w.salts = append(w.salts, r.Salt)
		w.promises = append(w.promises,
			promise.Promise{Sequence: promise.Sequence(i), RequestID: id, Legs: []promise.Leg{{TxHash: r.Txs[0].Hash}}})
		w.nonce++
	}
	reply(&promise.Receipt{Promise: w.promises[i]}, nil)
}

func (w *fakeNetwork) Nonce(context.Context, int, common.Address) (uint64, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.nonce, nil
}

// verdict fakes keelhaul_getVerdict. Promises with sequence numbers below w.broken are broken, and all others are
// pending.
func (w *fakeNetwork) verdict(_ context.Context, p jsonrpc.Params) (any, error) {
	var sequence hexutil.Uint64
	var hash common.Hash
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := p.Bind(&sequence, &hash); err != nil || uint64(sequence) >= w.broken {
		return map[string]string{"status": "pending"}, err
	}
	return map[string]string{"status": "broken"}, nil
}

// breakAll breaks every promise made so far, which resets the sender's nonce to 0.
func (w *fakeNetwork) breakAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.broken = uint64(len(w.promises))
	w.nonce = 0
}

// sign returns a legacy transaction at a gas price of 1 gwei. Every call signs with the same key.
func sign(chainID, nonce, gas uint64) hexutil.Bytes {
	key, _ := crypto.ToECDSA(common.Hash{31: 1}.Bytes())
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(chainID))
	raw, _ := types.MustSignNewTx(key, signer,
		&types.LegacyTx{Nonce: nonce, To: &common.Address{}, Gas: gas, GasPrice: big.NewInt(1e9)}).MarshalBinary()
	return raw
}

// send sends the nonces 0 to count-1 in one JSON-RPC batch, and expects the hash of each transaction.
func (w *fakeNetwork) send(count uint64) {
	w.Helper()
	var calls []map[string]any
	for nonce := range count {
		calls = append(calls, map[string]any{"jsonrpc": "2.0", "id": nonce, "method": "eth_sendRawTransaction",
			"params": []any{sign(w.chainID, nonce, 21_000)}})
	}
	body, _ := json.Marshal(calls)
	response, err := http.Post(w.url, "application/json", bytes.NewReader(body))
	if err != nil {
		w.Fatal(err)
	}
	defer response.Body.Close()
	var answers []struct {
		ID     uint64
		Result common.Hash
		Error  *jsonrpc.Error
	}
	if err := json.NewDecoder(response.Body).Decode(&answers); err != nil || len(answers) != len(calls) {
		w.Fatalf("%d answers: %v", len(answers), err)
	}
	for _, a := range answers {
		if a.Result != crypto.Keccak256Hash(sign(w.chainID, a.ID, 21_000)) {
			w.Fatalf("nonce %d got %s, %v", a.ID, a.Result, a.Error)
		}
	}
}

func TestABrokenPromiseSaltsTheNext(t *testing.T) {
	w := newFakeNetwork(t)
	for range 3 {
		w.send(1)
		w.send(1) // The repeat finds the promise that has not broken.
		w.breakAll()
	}
	if want := []common.Hash{{}, w.promises[0].Hash(), w.promises[1].Hash()}; !slices.Equal(w.salts, want) {
		t.Fatalf("got salts %v, want %v", w.salts, want)
	}
}

func TestNewTransactionsDoNotOvertakeThoseThatNeedANewPromise(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(10)
	w.breakAll()
	w.send(20)
	var nonce hexutil.Uint64
	err := jsonrpc.Call(t.Context(), w.url, &nonce, "eth_getTransactionCount", common.Address{}, "pending")
	if err != nil || nonce != 20 {
		t.Fatalf("the pending nonce is %d: %v", nonce, err)
	}
}

// A promisingBackend promises every transaction the block whose number equals the transaction's nonce.
type promisingBackend struct{ Backend }

func (promisingBackend) Promise(r *protocol.Request, reply func(*promise.Receipt, error)) {
	leg := promise.Leg{BlockNumber: promise.BlockNumber(r.Txs[0].Nonce)}
	reply(&promise.Receipt{Promise: promise.Promise{Legs: []promise.Leg{leg}}}, nil)
}

func TestResendsThatWaitForAnOracleHoldUpNoNewTransaction(t *testing.T) {
	released := make(chan struct{})
	oracle := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-released }))
	defer oracle.Close()
	defer close(released)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now().Add(-time.Hour)),
		Topology: config.Topology{Nodes: []config.Node{
			{Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
		}}}, 0, promisingBackend{})
	e.verdictTimeout = time.Hour
	answers := make(chan error, maxSending)
	for i := range maxSending {
		e.send(ethtx.Tx{Nonce: 1}, func(_ *promise.Receipt, err error) { answers <- err })
		if i < maxResending {
			continue
		}
		if err := <-answers; !errors.Is(err, refusal.OutcomeUnknown) {
			t.Fatalf("resend %d got %v", i, err)
		}
	}
	fresh := make(chan error)
	e.send(ethtx.Tx{Nonce: 1e6}, func(_ *promise.Receipt, err error) { fresh <- err })
	if err := <-fresh; err != nil {
		t.Fatalf("a new transaction got %v", err)
	}
}

func TestASendWaitsForAllEarlierSendsEvenIfOneBetweenHasEnded(t *testing.T) {
	order := sendOrder{last: map[common.Address]*pendingSend{}}
	sender := common.Address{}
	slow := order.begin(sender)
	quick := order.begin(sender)
	order.end(sender, quick)
	last := order.begin(sender)
	awaited := make(chan bool)
	go func() { awaited <- last.awaitEarlier() }()
	slow.requestedAgain = true
	order.end(sender, slow)
	sawRequestAgain := <-awaited
	if !sawRequestAgain {
		t.Error("the last send did not wait for the first")
	}
	order.end(sender, last)
	if len(order.last) > 0 || order.count > 0 {
		t.Errorf("%d sends of %d senders are left", order.count, len(order.last))
	}
}

func TestErrorsKeepTheirReasonInWordsThatWalletsKnow(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	for _, c := range []struct {
		param  any
		reason refusal.Reason
		words  string
	}{
		{sign(w.chainID, 0, 22_000), refusal.NonceTooLow, "nonce too low"},
		{sign(w.chainID, 2, 21_000), refusal.NonceTooHigh, "nonce too high"},
		{sign(w.chainID, 1, 20_000), refusal.GasTooLow, "intrinsic gas too low"},
		{sign(w.chainID+1, 1, 21_000), refusal.UnknownChain, "invalid chain id"},
		{"0x01", refusal.Malformed, "not a signed"},
		{7, refusal.Malformed, "0x-hex"},
	} {
		err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", c.param)
		if !errors.Is(err, c.reason) || !strings.Contains(err.Error(), c.words) {
			t.Errorf("got %v, want %s with %q", err, c.reason.String(), c.words)
		}
	}
	if err := jsonrpc.Call(t.Context(), w.url, nil, "eth_blockNumber"); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("a read from a chain that is down got %v", err)
	}
}
