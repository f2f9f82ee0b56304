package gateway

import (
	"context"
	_ "embed"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

//go:embed openrpc.json
var openRPC []byte

// server returns the handler of the gateway's root.
func (g *gateway) server() *jsonrpc.Server {
	oracles, settlement := newRelay(g.node.Net, config.Oracle), newRelay(g.node.Net, config.Settlement)
	feed := newFeed(g.node.Net)
	methods := jsonrpc.Methods{
		"keelhaul_network": networkMethod(g.genesis, oracles), "keelhaul_slots": g.slotsMethod,
		"keelhaul_subscribe": feed.subscribe, "keelhaul_unsubscribe": jsonrpc.Unsubscribe, "keelhaul_getEvents": feed.getEvents,
		"rpc.discover": func(_ context.Context, p jsonrpc.Params) (any, error) { return json.RawMessage(openRPC), p.Bind() },
	}
	oracles.mount(methods, refusal.Unavailable, "keelhaul_getVerdict", "keelhaul_getVerdicts", "keelhaul_getBalance", "keelhaul_collateral")
	settlement.mount(methods, refusal.Unavailable, "keelhaul_getSettlementBlock")
	settlement.mount(methods, refusal.OutcomeUnknown, "keelhaul_claim", "keelhaul_reportConflict")
	return &jsonrpc.Server{
		Methods: methods,
		Ordered: map[string]jsonrpc.Ordered{
			"keelhaul_promise": g.guard(g.promiseMethod), "eth_sendBundle": g.guard(g.bundleMethod), "keelhaul_getReceipt": g.receiptMethod,
		},
		Written: func(took time.Duration) { g.metrics.reply.Observe(took.Seconds()) },
	}
}

func (g *gateway) promiseMethod(params []*fastjson.Value) (jsonrpc.Start, error) {
	var r protocol.Request
	if err := readPromiseRequest(g.genesis, params, &r); err != nil {
		return nil, err
	}
	return g.forward(&r), nil
}

func (g *gateway) receiptMethod(params []*fastjson.Value) (jsonrpc.Start, error) {
	if len(params) == 1 {
		if id, ok := readHash(params[0]); ok {
			return g.forward(&protocol.Request{Ask: protocol.AskReceipt, ID: id}), nil
		}
	}
	return nil, refusal.Malformed.Because("the method takes a request id: 32 bytes of 0x-hex")
}

func (g *gateway) slotsMethod(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	var known []protocol.Slot
	if g.node.Call(ctx, func() { known = g.Slots() }) != nil {
		return nil, refusal.Unavailable
	}
	slots := make([]map[string]any, len(g.genesis.Chains))
	for i, chain := range g.genesis.Chains {
		slot := protocol.Slot{OpenBlock: g.genesis.BlockAt(i, time.Now().UnixMilli()) + 1} // with no leader, not accepting
		if i < len(known) {
			slot = known[i]
		}
		slots[i] = map[string]any{
			"chainId": hexutil.Uint64(chain.ChainID), "openBlock": hexutil.Uint64(slot.OpenBlock),
			"gasLeft": hexutil.Uint64(slot.GasLeft), "accepting": slot.Accepting,
		}
	}
	return slots, nil
}

// networkMethod asks the oracles for the signers at every call, so that a client which meets a new signer learns
// of it at once. If they do not answer, it gives the last list that it knew.
func networkMethod(genesis *config.Genesis, oracles relay) jsonrpc.Method {
	var chains []map[string]any
	for _, c := range genesis.Chains {
		chains = append(chains, map[string]any{
			"name": c.Name, "chainId": hexutil.Uint64(c.ChainID), "gasLimit": hexutil.Uint64(c.GasLimit),
			"baseFee": hexutil.Uint64(c.BaseFee), "offsetMs": hexutil.Uint64(c.OffsetMs),
		})
	}
	domain := genesis.Domain()
	var known atomic.Pointer[[]common.Address]
	known.Store(&genesis.Signers)
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if err := p.Bind(); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, 2*relayPatience)
		defer cancel()
		var signers []common.Address
		if oracles.group.Call(ctx, &signers, "keelhaul_getSigners") == nil {
			known.Store(&signers)
		}
		var head *settlementHead // An old one could make a fair deadline look unfair, so none is better.
		_ = oracles.group.Call(ctx, &head, "keelhaul_getSettlementBlock", "latest")
		return map[string]any{
			"domain": domain, "signers": *known.Load(), "chains": chains,
			"genesisTimeMs": hexutil.Uint64(genesis.TimeMs), "slotMs": hexutil.Uint64(genesis.SlotMs),
			"penaltyMultiple": hexutil.Uint64(genesis.PenaltyMultiple), "maxPenalty": genesis.MaxPenalty.Hex(),
			"graceBlocks": hexutil.Uint64(genesis.GraceBlocks), "claimWindow": hexutil.Uint64(genesis.ClaimWindow),
			"settlementBlockMs": hexutil.Uint64(genesis.SettlementBlockMs), "settlement": head,
		}, nil
	}
}
