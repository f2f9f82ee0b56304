package ethrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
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
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// fakeDeadline is the deadline of every promise of a fake leader.
const fakeDeadline = 30

var firstChainID = genesis.Default(time.Time{}).Chains[0].ChainID

// A checkingBackend has the refusals of a fake leader checked, as a gateway has.
type checkingBackend struct {
	Backend
	resolver *resolver.Resolver
	stall    time.Duration
}

func (b *checkingBackend) Promise(ctx context.Context, r *protocol.Request, reply func(*promise.Receipt, error)) {
	b.Backend.Promise(ctx, r, func(receipt *promise.Receipt, err error) {
		refused := &resolver.Refusal{Request: r, Err: err, IsPayment: true}
		if !refused.NeedsCheck() {
			reply(receipt, err)
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, forwarder.UnknownAfter)
			defer cancel()
			_, err := b.resolver.Check(ctx, refused)
			reply(nil, err)
		}()
	})
}

func (*checkingBackend) WereOverridden() bool { return false }

func (*checkingBackend) IsClosed(int) bool { return false }

func (*checkingBackend) FinalNonce(context.Context, int, common.Address) uint64 { return 0 }

func (b *checkingBackend) StalledFor(context.Context) time.Duration { return b.stall }

func (*checkingBackend) ChainTime(int) (time.Time, bool) { return time.Now(), true }

func (*checkingBackend) LatestTime() time.Time { return time.Now() }

func (*checkingBackend) ReceiptAfter(context.Context, common.Hash, promise.Sequence) (*promise.Receipt, error) {
	return nil, nil
}

func newEndpoint(network *config.Network, chain int, leader Backend) *endpoint {
	backend := &checkingBackend{Backend: leader}
	all := NewEndpoints(network, backend)
	backend.resolver = all.Resolver
	return all.of(chain)
}

func Server(network *config.Network, chain int, leader Backend) *jsonrpc.Server {
	return newEndpoint(network, chain, leader).server()
}

// A fakeNetwork stands in for the sequencers, an oracle and a chain, and knows one sender.
type fakeNetwork struct {
	*testing.T
	Backend // for the methods that no test here calls
	url     string
	chainID uint64
	chain   *httptest.Server

	mu       sync.Mutex
	nonce    uint64
	promises []promise.Promise
	closed   int    // how many of the promises the leader knows to have broken
	broken   uint64 // Every promise with a sequence number below broken has the verdict broken.
	// brokenAt is the settlement block of those verdicts.
	brokenAt hexutil.Uint64
	// sealed is the chain's last block.
	sealed promise.BlockNumber
	// pruned is the last block that the chain has pruned. The oracle calls the promises up to it honored.
	pruned promise.BlockNumber
	// forgotten is how many of the promises the leader no longer remembers.
	forgotten int
	// landing, if not 0, makes the chain keep the promise with that number, counted from 1, once it is made.
	landing int
	// isLagging makes the leader refuse every new request.
	isLagging bool
	// nonceErr is the error of each question for a nonce.
	nonceErr error
	// catchingUpFor is how many more calls of keelhaul_hasReached the chain refuses.
	catchingUpFor int
	// onPoll, if set, is called once, before the chain next answers.
	onPoll func()
}

// newFakeNetwork serves Ferrow's Ethereum endpoint, backed by fakes. The genesis is an hour old.
func newFakeNetwork(t *testing.T) *fakeNetwork {
	return newFakeNetworkSince(t, time.Now().Add(-time.Hour))
}

// newFakeNetworkSince is newFakeNetwork for a genesis of that time.
func newFakeNetworkSince(t *testing.T, genesisTime time.Time) *fakeNetwork {
	g := genesis.Default(genesisTime)
	w := &fakeNetwork{T: t, chainID: g.Chains[0].ChainID}
	oracle := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"keelhaul_getVerdict": w.verdict}))
	t.Cleanup(oracle.Close)
	w.chain = httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"eth_getTransactionReceipt": w.chainReceipt,
		"keelhaul_getLegBlock":      func(context.Context, jsonrpc.Params) (any, error) { return nil, nil },
		"keelhaul_hasReached":       w.hasReached,
		"eth_getHeaderByNumber":     w.header,
		"keelhaul_isLatestPayment":  w.isLatestPayment,
		"eth_blockNumber": func(context.Context, jsonrpc.Params) (sealed any, _ error) {
			w.change(func() { sealed = hexutil.Uint64(w.sealed) })
			return sealed, nil
		},
	}))
	t.Cleanup(w.chain.Close)
	gateway := httptest.NewServer(Server(&config.Network{Genesis: g, Topology: config.Topology{Nodes: []config.Node{
		{Role: config.Oracle, HTTP: oracle.Listener.Addr().String()},
		{Name: "ferrow", Role: config.ChainRole, HTTP: w.chain.Listener.Addr().String()},
	}}}, 0, w))
	t.Cleanup(gateway.Close)
	w.url = gateway.URL
	return w
}

func (w *fakeNetwork) Promise(_ context.Context, r *protocol.Request, reply func(*promise.Receipt, error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	receipt, err := w.decide(r)
	go reply(receipt, err)
}

// isLatestPayment knows the last promise whose block has been pruned.
func (w *fakeNetwork) isLatestPayment(_ context.Context, p jsonrpc.Params) (any, error) {
	var hash common.Hash
	err := p.Bind(new(common.Address), &hash, new(hexutil.Uint64))
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range slices.Backward(w.promises) {
		if p.Legs[0].BlockNumber <= w.pruned {
			return p.Legs[0].TxHash == hash, err
		}
	}
	return false, err
}

// decide gives each promise a position of its own in the block after the last sealed one.
func (w *fakeNetwork) decide(r *protocol.Request) (*promise.Receipt, error) {
	tx := &r.Txs[0]
	if err := tx.Recover(); err != nil {
		return nil, err
	}
	id := promise.RequestID([]common.Hash{tx.Hash}, r.Salt) // A sequencer derives the ID in the same way.
	first := w.forgotten
	if r.Renews {
		first = max(first, w.closed)
	}
	for _, p := range slices.Backward(w.promises[first:]) {
		if p.RequestID == id || (r.AnySalt && p.Legs[0].TxHash == tx.Hash) {
			return &promise.Receipt{Promise: p}, refusal.AlreadyKnown
		}
	}
	switch {
	case w.isLagging:
		return nil, refusal.ChainLagging
	case tx.Nonce < w.nonce:
		return nil, refusal.NonceTooLow
	case tx.Nonce > w.nonce:
		return nil, &refusal.Error{Reason: refusal.NonceTooHigh, ExpectedNonce: w.nonce}
	}
	i := len(w.promises)
	w.promises = append(w.promises, promise.Promise{
		Sequence: promise.Sequence(i), RequestID: id, Deadline: fakeDeadline,
		Legs: []promise.Leg{{ChainID: tx.ChainID, TxHash: tx.Hash, BlockNumber: w.sealed + 1, Position: promise.Position(i)}},
	})
	w.nonce++
	return &promise.Receipt{Promise: w.promises[i]}, nil
}

func (w *fakeNetwork) LatestReceipt(context.Context, common.Hash) (*promise.Receipt, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return &promise.Receipt{Promise: w.promises[len(w.promises)-1]}, nil
}

func (w *fakeNetwork) CommitCursor(context.Context, int) (protocol.Cursor, error) {
	return protocol.Cursor{}, nil
}

// header fakes eth_getHeaderByNumber.
func (w *fakeNetwork) header(_ context.Context, p jsonrpc.Params) (any, error) {
	var number hexutil.Uint64
	err := p.Bind(&number)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case promise.BlockNumber(number) <= w.pruned:
		return nil, refusal.Pruned
	case promise.BlockNumber(number) > w.sealed:
		return nil, err
	}
	return map[string]any{"number": number}, err
}

// chainReceipt fakes eth_getTransactionReceipt.
func (w *fakeNetwork) chainReceipt(context.Context, jsonrpc.Params) (any, error) {
	w.mu.Lock()
	onPoll := w.onPoll
	w.onPoll = nil
	w.mu.Unlock()
	if onPoll != nil {
		onPoll()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.landing == 0 || w.landing > len(w.promises) {
		return nil, nil
	}
	leg := w.promises[w.landing-1].Legs[0]
	return map[string]hexutil.Uint64{
		"blockNumber": hexutil.Uint64(leg.BlockNumber), "transactionIndex": hexutil.Uint64(leg.Position),
	}, nil
}

// change changes the fields that w.mu guards.
func (w *fakeNetwork) change(fields func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fields()
}

// expectAlreadyKnown sends the transaction with nonce 0, and expects an error that cannot lead to a second payment.
func (w *fakeNetwork) expectAlreadyKnown(method string) {
	w.Helper()
	err := jsonrpc.Call(w.Context(), w.url, nil, method, sign(w.chainID, 0, 21_000))
	if !errors.Is(err, refusal.AlreadyKnown) || !strings.HasPrefix(err.Error(), "already known") {
		w.Errorf("a repeat with %s got %v", method, err)
	}
}

func (w *fakeNetwork) Nonce(context.Context, int, common.Address) (uint64, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.nonce, w.nonceErr
}

// verdict fakes keelhaul_getVerdict. Promises with sequence numbers below w.broken are broken, and all others are
// pending until their block is pruned.
func (w *fakeNetwork) verdict(_ context.Context, p jsonrpc.Params) (any, error) {
	var sequence hexutil.Uint64
	var hash common.Hash
	w.mu.Lock()
	defer w.mu.Unlock()
	err := p.Bind(&sequence, &hash)
	if err == nil && w.promises[sequence].Legs[0].BlockNumber <= w.pruned {
		return map[string]string{"status": "honored"}, nil
	}
	if err != nil || uint64(sequence) >= w.broken {
		return map[string]string{"status": "pending"}, err
	}
	return map[string]any{"status": "broken", "settlementBlock": w.brokenAt}, nil
}

// breakAll breaks every promise made so far, which resets the sender's nonce to 0.
func (w *fakeNetwork) breakAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.broken = uint64(len(w.promises))
	w.closed, w.nonce = len(w.promises), 0
	w.sealed++
}

// sign returns a legacy transaction at a gas price of 1 gwei. Every call signs with the same key.
func sign(chainID, nonce, gas uint64) hexutil.Bytes { return signAs(1, chainID, nonce, gas) }

// signAs is sign with the key of that number.
func signAs(signerNumber byte, chainID, nonce, gas uint64) hexutil.Bytes {
	key, _ := crypto.ToECDSA(common.Hash{31: signerNumber}.Bytes())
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

func TestAResendIsNotAlreadyKnownWhileOnlyTheLeaderHasMissedTheBreak(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	w.change(func() { w.sealed++ })
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, 0, 21_000))
	if !errors.Is(err, refusal.SenderRecovering) {
		t.Errorf("the resend got %v", err)
	}
	w.breakAll()
	w.send(1)
}

func TestSyncReportsANonceGapAsEIP7966Does(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransactionSync", sign(w.chainID, 4, 21_000))
	if e, ok := errors.AsType[*jsonrpc.Error](err); !ok || e.Code != 6 || e.Data != (jsonrpc.ErrorData{ExpectedNonce: 1}) {
		t.Errorf("got %#v", err)
	}
}

// A promisingBackend promises every transaction the block whose number equals the transaction's nonce.
type promisingBackend struct{ Backend }

func (promisingBackend) Promise(_ context.Context, r *protocol.Request, reply func(*promise.Receipt, error)) {
	leg := promise.Leg{ChainID: firstChainID, BlockNumber: promise.BlockNumber(r.Txs[0].Nonce)}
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
	e.sendTimeout = time.Hour
	answers := make(chan error, maxSending)
	for i := range maxSending {
		e.send(t.Context(), &ethtx.Tx{Nonce: 1}, func(_ *promise.Receipt, err error) { answers <- err })
		if i < resolver.MaxChecks {
			continue
		}
		if err := <-answers; !errors.Is(err, refusal.OutcomeUnknown) {
			t.Fatalf("resend %d got %v", i, err)
		}
	}
	fresh := make(chan error)
	e.send(t.Context(), &ethtx.Tx{Nonce: 1e6}, func(_ *promise.Receipt, err error) { fresh <- err })
	if err := <-fresh; err != nil {
		t.Fatalf("a new transaction got %v", err)
	}
}

func TestARepeatIsAlreadyKnownEvenAfterTheLeaderHasForgottenIt(t *testing.T) {
	w := newFakeNetworkSince(t, time.Now().Add(time.Hour)) // No promise is due, so one can be pending.
	w.send(1)
	w.expectAlreadyKnown("eth_sendRawTransaction")
	w.expectAlreadyKnown("eth_sendRawTransactionSync")
	w.breakAll()
	w.send(1)
	w.change(func() { w.forgotten = 1 })
	w.expectAlreadyKnown("eth_sendRawTransaction")
	w.change(func() { w.forgotten, w.landing = 2, 2 })
	w.expectAlreadyKnown("eth_sendRawTransaction")

	w.chain.Close()
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, 0, 21_000))
	if !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("with no way to tell who spent the nonce, got %v", err)
	}
}

func TestARepeatIsAlreadyKnownEvenAfterTheChainHasPrunedItsBlock(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	w.change(func() { w.sealed, w.pruned = 2, 1 })
	w.expectAlreadyKnown("eth_sendRawTransaction")
	w.expectAlreadyKnown("eth_sendRawTransactionSync")
}

func TestAResendOfAPrunedTransactionIsNotToldThatItsNonceIsTooLow(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	w.change(func() { w.sealed, w.pruned, w.forgotten = 2, 1, 1 })
	w.expectAlreadyKnown("eth_sendRawTransaction")
}

func TestABundlesLegIsNotRefusedForItsChainsLag(t *testing.T) {
	w := newFakeNetwork(t)
	send := func(nonce uint64) error {
		return jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, nonce, 21_000))
	}
	w.send(1)
	w.change(func() { w.forgotten, w.isLagging = 1, true }) // The leader does not find a bundle's leg either.
	if err := send(0); !errors.Is(err, refusal.ChainLagging) {
		t.Errorf("a transaction that the chain does not hold got %v", err)
	}
	w.change(func() { w.landing = 1 })
	w.expectAlreadyKnown("eth_sendRawTransaction")
	w.chain.Close()
	if err := send(0); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("while the chain is down, the leg got %v", err)
	}
	if err := send(1); !errors.Is(err, refusal.ChainLagging) {
		t.Errorf("while the chain is down, a new transaction got %v", err)
	}
	w.change(func() { w.nonceErr = refusal.Unavailable })
	if err := send(0); !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("while the leader is silent too, the leg got %v", err)
	}
}

func (w *fakeNetwork) hasReached(context.Context, jsonrpc.Params) (any, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.catchingUpFor > 0 {
		w.catchingUpFor--
		return nil, refusal.Unavailable
	}
	return true, nil
}

func TestAResendWaitsForARestartingChainToAnswerReads(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	w.change(func() { w.forgotten, w.landing, w.catchingUpFor = 1, 1, 3 })
	w.expectAlreadyKnown("eth_sendRawTransaction")
}

func TestAResendGetsANewPromiseAtAGatewayWhoseClockIsSlow(t *testing.T) {
	w := newFakeNetworkSince(t, time.Now().Add(time.Hour)) // By the gateway's clock, no block has sealed.
	w.send(1)
	w.breakAll()
	w.send(1)
}

func TestAResendDoesNotTrustAnOracleThatIsBehind(t *testing.T) {
	w := newFakeNetwork(t)
	for range 2 {
		w.send(1)
		w.breakAll()
		w.change(func() { w.broken = 0 })
	}
	w.chain.Close()
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, 0, 21_000))
	if !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("with only that oracle to ask, got %v", err)
	}
}

func TestAResendDoesNotTrustAChainThatIsBehind(t *testing.T) {
	t.Parallel()
	w := newFakeNetwork(t)
	w.send(1)
	w.breakAll()
	w.change(func() { w.sealed = 0 })
	w.send(1) // The oracle knows that the promise broke.
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, 0, 21_000))
	if !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("with neither a verdict nor the block that is due, got %v", err)
	}
}

func TestAPromiseThatBrokeAtItsDeadlineMayStillLand(t *testing.T) {
	w := newFakeNetwork(t)
	w.send(1)
	w.change(func() { w.broken, w.brokenAt, w.isLagging = 1, fakeDeadline, true })
	w.chain.Close()
	err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, 0, 21_000))
	if !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("a resend got %v", err)
	}
}

func TestASendDoesNotOutwaitItsLimitForASilentOracle(t *testing.T) {
	silent := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	e := endpointBefore(t, config.Oracle, silent)
	e.sendTimeout = 100 * time.Millisecond
	answered := make(chan error)
	e.send(t.Context(), &ethtx.Tx{}, func(_ *promise.Receipt, err error) { answered <- err })
	if err := <-answered; !errors.Is(err, refusal.OutcomeUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestSyncReturnsThePromiseThatWasKept(t *testing.T) {
	for _, isRebroadcast := range []bool{true, false} {
		w := newFakeNetwork(t)
		raw := sign(w.chainID, 0, 21_000)
		w.change(func() {
			w.landing = 2
			w.onPoll = func() {
				w.breakAll()
				if isRebroadcast {
					jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", raw)
				}
			}
		})
		var landed struct {
			KeelhaulReceipt struct {
				Promise struct{ Sequence hexutil.Uint64 }
			}
		}
		err := jsonrpc.Call(t.Context(), w.url, &landed, "eth_sendRawTransactionSync", raw)
		got := landed.KeelhaulReceipt.Promise.Sequence
		if isRebroadcast && (err != nil || got != 1) || !isRebroadcast && !errors.Is(err, refusal.PromiseBroken) {
			t.Errorf("with a rebroadcast %t, got promise %d and %v", isRebroadcast, got, err)
		}
	}
}

func TestSyncReturnsTheReceiptToAClientThatClosedItsSendingSide(t *testing.T) {
	w := newFakeNetwork(t)
	w.change(func() {
		w.landing = 1
		w.onPoll = func() { time.Sleep(time.Second) }
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(w.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	call := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_sendRawTransactionSync","params":["%s"]}`,
		sign(w.chainID, 0, 21_000))
	fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(call), call)
	conn.(*net.TCPConn).CloseWrite()
	if response, err := io.ReadAll(conn); !bytes.Contains(response, []byte("keelhaulReceipt")) {
		t.Errorf("got %s, %v", response, err)
	}
}

func TestViemDoesNotTakeARepeatForASpentNonce(t *testing.T) {
	viemsNonceTooLow := regexp.MustCompile("nonce too low|transaction already imported|already known")
	w := newFakeNetworkSince(t, time.Now().Add(time.Hour)) // No promise is due, so one can be pending.
	w.send(1)
	knownbug.Expect(t, 433, func() error {
		err := jsonrpc.Call(t.Context(), w.url, nil, "eth_sendRawTransaction", sign(w.chainID, 0, 21_000))
		if err != nil && viemsNonceTooLow.MatchString(err.Error()) {
			return fmt.Errorf("viem would advise a higher nonce after: %w", err)
		}
		return nil
	})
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
	w.chain.Close()
	if err := jsonrpc.Call(t.Context(), w.url, nil, "eth_gasPrice"); !errors.Is(err, refusal.Unavailable) {
		t.Errorf("a read from a chain that is down got %v", err)
	}
}
