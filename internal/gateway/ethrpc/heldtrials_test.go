package ethrpc

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// A gapLeader refuses the first request for its nonce, and has another answer for the next.
type gapLeader struct {
	idleLeader
	asked atomic.Int32
}

func (l *gapLeader) Promise(_ context.Context, _ *protocol.Request, reply func(*promise.Receipt, error)) {
	if l.asked.Add(1) == 1 {
		reply(nil, refusal.NonceTooHigh)
	} else {
		reply(nil, nil)
	}
}

// sendBehindEstimate returns what a send of the zero address gets after an estimate has waited for a block.
func sendBehindEstimate(t *testing.T, estimator common.Address, sealsIn time.Duration) error {
	answering := func(result any) jsonrpc.Method {
		return func(context.Context, jsonrpc.Params) (any, error) { return result, nil }
	}
	chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_getPending":   answering(&api.Pending{AnyCall: 7, OwnCall: 7}),
		"eth_getHeaderByNumber": answering(true), "eth_estimateGas": answering("0x5208"),
	}))
	defer chain.Close()
	g := genesis.Default(time.Now().Add(-time.Hour))
	g.Chains[0].UseEVM()
	e := newEndpoint(&config.Network{Genesis: g}, 0, new(gapLeader))
	e.nodes = newChainNodes(func() []string { return []string{chain.URL} })
	e.sealMs = func(promise.BlockNumber) int64 { return time.Now().UnixMilli() }
	gateway := httptest.NewServer(e.server())
	defer gateway.Close()
	if err := jsonrpc.Call(t.Context(), gateway.URL, new(string), "eth_estimateGas", map[string]any{"from": estimator, "to": common.Address{1}}); err != nil {
		t.Fatal(err)
	}
	e.sealMs = func(promise.BlockNumber) int64 { return time.Now().Add(sealsIn).UnixMilli() }
	answer := make(chan error)
	e.send(t.Context(), &ethtx.Tx{Nonce: 1}, func(_ *promise.Receipt, err error) { answer <- err })
	return <-answer
}

func TestAnEstimateDoesNotOutlastTheWaitForItsNonce(t *testing.T) {
	if err := sendBehindEstimate(t, common.Address{}, 0); err != nil {
		t.Errorf("the send behind the estimate got %v", err)
	}
	if err := sendBehindEstimate(t, common.Address{2}, 0); !errors.Is(err, refusal.NonceTooHigh) {
		t.Errorf("a stranger's send got %v", err)
	}
}

func TestASendOutlastsAnEstimateThatWaitsForALongSlot(t *testing.T) {
	err := sendBehindEstimate(t, common.Address{}, 11*time.Second)
	knownbug.Expect(t, 2126, func() error { return err })
}
