package gateway

import (
	"context"
	_ "embed"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

//go:embed openrpc.json
var openRPC []byte

// server returns the handler of the gateway's root.
func (g *gateway) server() *jsonrpc.Server {
	oracles, settlement := newRelay(g.node.Net, config.Oracle), newRelay(g.node.Net, config.Settlement)
	feed := newFeed(g.node.Net)
	methods := jsonrpc.Methods{
		"keelhaul_network": networkMethod(g.node.Net, oracles, settlement), "keelhaul_slots": g.slotsMethod,
		"keelhaul_subscribe": feed.subscribe, "keelhaul_unsubscribe": jsonrpc.Unsubscribe, "keelhaul_getEvents": feed.getEvents,
		"rpc.discover": func(_ context.Context, p jsonrpc.Params) (any, error) { return json.RawMessage(openRPC), p.Bind() },
	}
	oracles.mountReads(methods, "keelhaul_getVerdict", "keelhaul_getVerdicts", "keelhaul_getBalance", "keelhaul_collateral")
	settlement.mountReads(methods, "keelhaul_getSettlementBlock")
	settlement.mountActions(methods, "keelhaul_claim", "keelhaul_reportConflict")
	return &jsonrpc.Server{
		Methods: methods,
		Ordered: map[string]jsonrpc.Ordered{
			"keelhaul_promise": g.counted(g.promiseMethod), "eth_sendBundle": g.counted(g.bundleMethod), "keelhaul_getReceipt": g.receiptMethod,
		},
		LoadShedder: g,
		Written:     func(took time.Duration) { g.metrics.reply.Observe(took.Seconds()) },
	}
}

func (g *gateway) promiseMethod(_ context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	var r protocol.Request
	if err := readPromiseRequest(g.genesis, params, &r); err != nil {
		return nil, err
	}
	return g.forward(&r), nil
}

func (g *gateway) receiptMethod(_ context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	if len(params) == 1 {
		if id, ok := readHash(params[0]); ok {
			return g.forward(&protocol.Request{Kind: protocol.KindReceipt, ID: id}), nil
		}
	}
	return nil, refusal.Malformed.Because("the method takes a request id: 32 bytes of 0x-hex")
}

func (g *gateway) slotsMethod(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	var known []protocol.OpenSlot
	if g.node.PublicCall(ctx, func() { known = g.Slots() }) != nil {
		return nil, refusal.Unavailable
	}
	slots := make([]map[string]any, len(g.genesis.Chains))
	for i, chain := range g.genesis.Chains {
		slot := protocol.OpenSlot{ // with no leader, not accepting
			OpenBlock: g.genesis.BlockAt(i, time.Now().UnixMilli()) + 1, MinGasPrice: chain.BaseFee, SuggestedGasPrice: chain.BaseFee,
		}
		if i < len(known) {
			slot = known[i]
		}
		slots[i] = map[string]any{
			"chainId": hexutil.Uint64(chain.ChainID), "openBlock": hexutil.Uint64(slot.OpenBlock),
			"gasLeft": hexutil.Uint64(slot.GasLeft), "accepting": slot.Accepting,
			"minGasPrice": hexutil.Uint64(slot.MinGasPrice), "suggestedGasPrice": hexutil.Uint64(slot.SuggestedGasPrice),
			"maxPenalty": slot.MaxPenalty.Hex(),
		}
	}
	return slots, nil
}
