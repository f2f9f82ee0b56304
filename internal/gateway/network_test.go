package gateway

import (
	"context"
	"errors"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// listed stands in for a node whose newest settlement block was cut at that time.
func listed(cut time.Time, signers ...common.Address) jsonrpc.Methods {
	return jsonrpc.Methods{
		"keelhaul_getSigners": func(context.Context, jsonrpc.Params) (any, error) { return signers, nil },
		"keelhaul_getSettlementBlock": func(context.Context, jsonrpc.Params) (any, error) {
			return settlementHead{TimeMs: hexutil.Uint64(cut.UnixMilli())}, nil
		},
	}
}

func TestOldSignersAreNotServed(t *testing.T) {
	now, retired, rotated := time.Unix(1e9, 0), common.Address{1}, common.Address{2}
	oracle := httptest.NewServer(jsonrpc.Handler(listed(now.Add(-time.Minute), retired)))
	defer oracle.Close()
	member := httptest.NewServer(jsonrpc.Handler(listed(now, rotated)))
	defer member.Close()
	l := lister{patience: time.Minute, sources: []relay{{reads: fairqueue.NewQueue(1), group: jsonrpc.NewHedgedCaller(relayPatience, rpcclient.Fixed(oracle.URL))}, {reads: fairqueue.NewQueue(1), group: jsonrpc.NewHedgedCaller(relayPatience, rpcclient.Fixed(member.URL))}}}
	wantRotated := func(when string, after time.Duration) {
		if got, err := l.list(t.Context(), now.Add(after)); err != nil || !slices.Equal(got.signers, []common.Address{rotated}) {
			t.Fatalf("%s: got %+v, %v", when, got, err)
		}
	}
	wantRotated("while settlement stands still", time.Hour)
	wantRotated("while the oracle is cut off", 0)
	oracle.Close()
	wantRotated("while the oracle is dead", 0)
	member.Close()
	wantRotated("in a short silence", signersLife-1)
	if got, err := l.list(t.Context(), now.Add(signersLife)); !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("in a long silence: got %+v, %v", got, err)
	}
}

func TestAGatewayDoesNotFallBackOnTheGenesisSigners(t *testing.T) {
	if err := jsonrpc.Call(t.Context(), newSite(t).url, nil, "keelhaul_network"); !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("got %v", err)
	}
}

func TestAListIsAsOldAsItsRecord(t *testing.T) {
	now := time.Unix(1e9, 0)
	oracle := httptest.NewServer(jsonrpc.Handler(listed(now, common.Address{1})))
	l := lister{patience: time.Minute, sources: []relay{{reads: fairqueue.NewQueue(1), group: jsonrpc.NewHedgedCaller(relayPatience, rpcclient.Fixed(oracle.URL))}}}
	if _, err := l.list(t.Context(), now.Add(signersLife-time.Second)); err != nil {
		t.Fatal(err)
	}
	oracle.Close()
	if got, err := l.list(t.Context(), now.Add(signersLife)); !errors.Is(err, refusal.Unavailable) {
		t.Fatalf("got %+v, %v", got, err)
	}
}
