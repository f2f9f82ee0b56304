package client

import (
	"context"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

const dead = "http://127.0.0.1:1"

var (
	key     = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("sequencer")))
	network = Network{
		Domain: promise.Domain{ChainID: 9}, Signers: []common.Address{crypto.PubkeyToAddress(key.PublicKey)},
		PenaltyMultiple: 10, MaxPenalty: big.NewInt(1e18), Chains: []Chain{{ChainID: 1, BaseFee: 1e8}, {ChainID: 2, BaseFee: 1e8}},
	}
	// The first pays its fee cap of 1 gwei, and the second the base fee plus a tip: 0.3 gwei.
	txs = []*types.Transaction{txtest.Transfer(1, 0), txtest.Transfer(2, 0, func(tx *types.DynamicFeeTx) { tx.GasTipCap = big.NewInt(2e8) })}
)

// receipt returns a well-signed receipt for txs, after any changes.
func receipt(changes ...func(*promise.Promise)) *promise.Receipt {
	p := promise.Promise{
		RequestID: promise.RequestID([]common.Hash{txs[0].Hash(), txs[1].Hash()}, common.Hash{}), Beneficiary: txtest.Sender,
		Legs: []promise.Leg{{ChainID: 1, TxHash: txs[0].Hash()}, {ChainID: 2, TxHash: txs[1].Hash()}},
	}
	p.Penalty.SetUint64(10 * 21_000 * 1.3e9)
	for _, change := range changes {
		change(&p)
	}
	r := &promise.Receipt{Promise: p, Batch: promise.Batch{Count: 1, Root: p.Hash()}}
	r.Signature, _ = network.Domain.Sign(r.Batch, key)
	return r
}

// gateway answers one method with each of script in turn, and then with the last for ever. A nil is silence.
func gateway(t *testing.T, method string, script ...any) string {
	var calls atomic.Int32
	server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_network": func(context.Context, jsonrpc.Params) (any, error) {
			return map[string]any{"domain": network.Domain, "signers": network.Signers}, nil
		},
		method: func(ctx context.Context, _ jsonrpc.Params) (any, error) {
			answer := script[min(int(calls.Add(1)), len(script))-1]
			if answer == nil {
				<-ctx.Done()
			}
			err, _ := answer.(error)
			return answer, err
		},
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func clientOf(urls ...string) *Client {
	c := &Client{urls: urls}
	c.network.Store(&network)
	return c
}

func TestASignedReceiptMustAnswerTheRequest(t *testing.T) {
	for name, change := range map[string]func(*promise.Promise){
		"request id":  func(p *promise.Promise) { p.RequestID[0]++ },
		"beneficiary": func(p *promise.Promise) { p.Beneficiary[0]++ },
		"penalty":     func(p *promise.Promise) { p.Penalty.SubUint64(&p.Penalty, 1) },
		"chain":       func(p *promise.Promise) { p.Legs[1].ChainID = 1 },
		"hash":        func(p *promise.Promise) { p.Legs[1].TxHash[0]++ },
		"order":       func(p *promise.Promise) { slices.Reverse(p.Legs) },
		"leg count":   func(p *promise.Promise) { p.Legs = p.Legs[:1] },
	} {
		if _, err := clientOf(gateway(t, "keelhaul_promise", receipt(change))).Promise(t.Context(), txs, Options{}); !errors.Is(err, promise.ErrInvalidReceipt) {
			t.Errorf("with the wrong %s: %v", name, err)
		}
	}
	capped := network
	if capped.MaxPenalty = big.NewInt(5); capped.Penalty(txs).Int64() != 5 {
		t.Error("the penalty is not capped")
	}
}

func TestANewSignerIsLearntAndAStrangerIsNot(t *testing.T) {
	forged := receipt()
	forged.Batch.Epoch++
	c, before := clientOf(gateway(t, "keelhaul_getReceipt", receipt(), forged)), network
	before.Signers = []common.Address{{1}}
	c.network.Store(&before)
	for _, want := range []error{nil, promise.ErrInvalidReceipt} {
		if _, err := c.GetReceipt(t.Context(), forged.Promise.RequestID); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestRetries(t *testing.T) {
	says := func(script ...any) string { return gateway(t, "keelhaul_promise", script...) }
	crashing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(crashing.Close)
	for name, c := range map[string]struct {
		gateways []string
		want     error
	}{
		"past every failure":      {[]string{dead, crashing.URL, says(nil), says(refusal.Unavailable), says(refusal.OutcomeUnknown, nil), says(receipt())}, nil},
		"a refusal is final":      {[]string{says(refusal.BlockFull), says(receipt())}, ErrBlockFull},
		"so is overload":          {[]string{dead, says(refusal.Overloaded, receipt())}, ErrOverloaded},
		"but not after doubt":     {[]string{says(refusal.OutcomeUnknown, refusal.Overloaded, receipt())}, nil},
		"never sent":              {[]string{dead}, ErrUnavailable},
		"doubt is not forgotten":  {[]string{says(refusal.OutcomeUnknown, refusal.Unavailable)}, ErrOutcomeUnknown},
		"a crash leaves doubt":    {[]string{crashing.URL, says(refusal.Overloaded)}, ErrOutcomeUnknown},
		"a refusal settles doubt": {[]string{crashing.URL, says(refusal.NonceTooLow)}, ErrNonceTooLow},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := clientOf(c.gateways...).Promise(t.Context(), txs, Options{}); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestWaitVerdict(t *testing.T) {
	type object = map[string]any
	c := clientOf(gateway(t, "keelhaul_getVerdict",
		object{"status": "unknown", "paid": "0x0", "missedLegs": []string{}, "settlementBlock": nil}, refusal.Unavailable, object{"status": "pending"},
		object{"status": "broken", "paid": "0x10", "missedLegs": []string{"0x1"}, "settlementBlock": "0x20"}, refusal.Pruned, object{"status": "pending"}))
	if v, err := c.WaitVerdict(t.Context(), receipt()); err != nil || v.Status != Broken || v.Paid.Int64() != 16 || !slices.Equal(v.MissedLegs, []int{1}) || v.SettlementBlock != 32 {
		t.Errorf("got %+v, %v", v, err)
	}
	if _, err := c.WaitVerdict(t.Context(), receipt()); !errors.Is(err, ErrPruned) {
		t.Errorf("pruned history got %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := c.WaitVerdict(ctx, receipt()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("an endless wait got %v", err)
	}
}
