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

// A world stands in for the sequencers and an oracle, with one sender. Its chain's node is down.
type world struct {
	*testing.T
	url     string
	chainID uint64

	mu       sync.Mutex
	nonce    uint64
	promises []promise.Promise
	salts    []common.Hash
	broken   uint64 // promises below this sequence number are
}

func newWorld(t *testing.T) *world {
	g := genesis.Default(time.Now().Add(-time.Hour)) // so that every promised block is past
	w := &world{T: t, chainID: g.Chains[0].ChainID}
	oracle := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"keelhaul_getVerdict": w.verdict}))
	t.Cleanup(oracle.Close)
	gateway := httptest.NewServer(Server(&config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Role: config.Oracle, HTTP: oracle.Listener.Addr().String()}, {Name: "ferrow", Role: config.ChainRole, HTTP: "127.0.0.1:1"},
	}}}, 0, w))
	t.Cleanup(gateway.Close)
	w.url = gateway.URL
	return w
}

func (w *world) Promise(r *protocol.Request, reply func(*promise.Receipt, error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	id := promise.RequestID([]common.Hash{r.Txs[0].Hash}, r.Salt) // as a sequencer derives it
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
		i, w.salts = len(w.promises), append(w.salts, r.Salt)
		w.promises = append(w.promises, promise.Promise{Sequence: promise.Sequence(i), RequestID: id, Legs: []promise.Leg{{TxHash: r.Txs[0].Hash}}})
		w.nonce++
	}
	reply(&promise.Receipt{Promise: w.promises[i]}, nil)
}

func (w *world) Nonce(context.Context, int, common.Address) (uint64, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.nonce, nil
}

func (w *world) verdict(_ context.Context, p jsonrpc.Params) (any, error) {
	var sequence hexutil.Uint64
	var hash common.Hash
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := p.Bind(&sequence, &hash); err != nil || uint64(sequence) >= w.broken {
		return map[string]string{"status": "pending"}, err
	}
	return map[string]string{"status": "broken"}, nil
}

func (w *world) breakAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.broken, w.nonce = uint64(len(w.promises)), 0
}

func sign(chainID, nonce, gas uint64) hexutil.Bytes {
	key, _ := crypto.ToECDSA(common.Hash{31: 1}.Bytes())
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(chainID))
	raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: &common.Address{}, Gas: gas, GasPrice: big.NewInt(1e9)}).MarshalBinary()
	return raw
}

// send sends nonces 0 to count-1 in one batch, and expects each one's hash.
func (w *world) send(count uint64) {
	w.Helper()
	var calls []map[string]any
	for nonce := range count {
		calls = append(calls, map[string]any{"jsonrpc": "2.0", "id": nonce, "method": "eth_sendRawTransaction", "params": []any{sign(w.chainID, nonce, 21_000)}})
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
	w := newWorld(t)
	for range 3 {
		w.send(1)
		w.send(1) // finds the promise that stands
		w.breakAll()
	}
	if want := []common.Hash{{}, w.promises[0].Hash(), w.promises[1].Hash()}; !slices.Equal(w.salts, want) {
		t.Fatalf("got salts %v, want %v", w.salts, want)
	}
}

func TestNewTransactionsDoNotOvertakeThoseThatArePromisedAfresh(t *testing.T) {
	w := newWorld(t)
	w.send(10)
	w.breakAll()
	w.send(20)
	var nonce hexutil.Uint64
	if err := jsonrpc.Call(t.Context(), w.url, &nonce, "eth_getTransactionCount", common.Address{}, "pending"); err != nil || nonce != 20 {
		t.Fatalf("the pending nonce is %d: %v", nonce, err)
	}
}

// answering promises every transaction the block with the number of its nonce.
type answering struct{ Backend }

func (answering) Promise(r *protocol.Request, reply func(*promise.Receipt, error)) {
	reply(&promise.Receipt{Promise: promise.Promise{Legs: []promise.Leg{{BlockNumber: promise.BlockNumber(r.Txs[0].Nonce)}}}}, nil)
}

func TestResendsThatWaitForAnOracleHoldUpNoNewTransaction(t *testing.T) {
	released := make(chan struct{})
	oracle := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-released }))
	defer oracle.Close()
	defer close(released)
	e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now().Add(-time.Hour)), Topology: config.Topology{Nodes: []config.Node{
		{Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
	}}}, 0, answering{})
	e.patience = time.Hour
	answers := make(chan error, maxSending)
	for i := range maxSending {
		if e.send(ethtx.Tx{Nonce: 1}, func(_ *promise.Receipt, err error) { answers <- err }); i < maxResending {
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

func TestATurnThatEndsEarlyPassesOnThoseBeforeIt(t *testing.T) {
	all, sender := turns{last: map[common.Address]*turn{}}, common.Address{}
	slow, quick := all.take(sender), all.take(sender)
	all.end(sender, quick)
	last, awaited := all.take(sender), make(chan bool)
	go func() { awaited <- last.await() }()
	slow.askedAgain = true
	if all.end(sender, slow); !<-awaited {
		t.Error("the last turn did not wait for the first")
	}
	if all.end(sender, last); len(all.last) > 0 || all.count > 0 {
		t.Errorf("%d turns of %d senders are left", all.count, len(all.last))
	}
}

func TestErrorsKeepTheirReasonInWordsThatWalletsKnow(t *testing.T) {
	w := newWorld(t)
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
		if err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", c.param); !errors.Is(err, c.reason) || !strings.Contains(err.Error(), c.words) {
			t.Errorf("got %v, want %s with %q", err, c.reason.String(), c.words)
		}
	}
	if err := jsonrpc.Call(t.Context(), w.url, nil, "eth_blockNumber"); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("a read from a chain that is down got %v", err)
	}
}
