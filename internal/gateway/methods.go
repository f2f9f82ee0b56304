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

// openRPC is the description of the root path's methods, which rpc.discover returns.
//
//go:embed openrpc.json
var openRPC []byte

// verdictPollWait is how long keelhaul_getVerdict may wait for its client's rate limit. It is well within the 2 s after
// which a client leaves a silent gateway.
const verdictPollWait = time.Second

// server returns the JSON-RPC server for the gateway's root path.
func (g *gateway) server() *jsonrpc.Server {
	oracles := newRelay(g.node.Net, config.Oracle)
	settlement := newRelay(g.node.Net, config.Settlement)
	events := newEventSource(g.node.Net)
	methods := jsonrpc.Methods{
		"keelhaul_network":     g.knowingChains(networkMethod(g.node.Net, g.leaderSigner.Load, oracles, settlement)),
		"keelhaul_slots":       g.slotsMethod,
		"keelhaul_subscribe":   g.withSequenced(events.subscribe),
		"keelhaul_unsubscribe": jsonrpc.Unsubscribe,
		"keelhaul_getEvents":   events.getEvents,
		"rpc.discover": func(_ context.Context, p jsonrpc.Params) (any, error) {
			return json.RawMessage(openRPC), p.Bind()
		},
	}
	oracles.mountReads(methods, "keelhaul_getVerdict", "keelhaul_getVerdicts", "keelhaul_getBalance",
		"keelhaul_collateral", "keelhaul_getFinalBlock")
	settlement.mountReads(methods, "keelhaul_getSettlementBlock")
	settlement.mountActions(methods, "keelhaul_claim", "keelhaul_reportConflict", "keelhaul_reportSplit")
	mountPayouts(methods, oracles, settlement)
	g.mountHistory(methods)
	return &jsonrpc.Server{
		Methods: methods,
		Polls:   map[string]time.Duration{"keelhaul_getVerdict": verdictPollWait},
		Ordered: map[string]jsonrpc.Ordered{
			"keelhaul_promise":    g.countRefusals(g.promiseMethod),
			"eth_sendBundle":      g.countRefusals(g.sendBundle),
			"keelhaul_getReceipt": g.receiptMethod,
			"keelhaul_quote":      g.quoteMethod,
		},
		LoadShedder: g,
		Sockets:     g.sockets,
		Written:     func(took time.Duration) { g.metrics.reply.Observe(took.Seconds()) },
	}
}

// promiseMethod implements keelhaul_promise.
func (g *gateway) promiseMethod(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	// Clients that were built before acceptLowerPenalty reject a lower penalty when the payment is already made. All that
	// sets their calls apart is that they are always in a batch, so the option is off by default there.
	r := protocol.Request{TakesLess: !jsonrpc.IsInBatch(ctx)}
	rules := g.node.Net.Current()
	if err := readPromiseRequest(rules, params, &r); err != nil {
		return g.refuseUnder(rules, err)
	}
	if err := g.checkRelease(&r); err != nil {
		return nil, err
	}
	return g.forward(ctx, &r), nil
}

// receiptMethod implements keelhaul_getReceipt.
func (g *gateway) receiptMethod(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	latest := len(params) == 2 && string(params[1].GetStringBytes()) == "latest"
	if len(params) == 1 || latest {
		if id, ok := readHash(params[0]); ok {
			return g.forward(ctx, &protocol.Request{Kind: protocol.KindReceipt, ID: id, AnySalt: latest}), nil
		}
	}
	return nil, refusal.Malformed.Because(`the method takes a request id, 32 bytes of 0x-hex, and optionally "latest"`)
}

// slotsMethod implements keelhaul_slots, from the chains' open blocks in the leader's last heartbeat.
func (g *gateway) slotsMethod(ctx context.Context, p jsonrpc.Params) (any, error) {
	if err := p.Bind(); err != nil {
		return nil, err
	}
	g.stalls.awaitCatchUp(ctx) // Clients that have left this gateway come back as soon as this method answers.
	var known []protocol.OpenSlot
	var knownAt time.Time
	if err := g.node.PublicCall(ctx, func() { known, knownAt = g.Slots(), g.SlotsAt() }); err != nil {
		return nil, refusal.Unavailable
	}
	now := time.Now()
	rules := g.node.Net.Current()
	var slots []map[string]any
	for i, chain := range rules.Chains {
		if !chain.IsOpen() {
			continue
		}
		// If no leader is known, the chain is reported as not accepting requests.
		slot := protocol.OpenSlot{
			OpenBlock:         rules.BlockAt(i, now.UnixMilli()) + 1,
			TimeMs:            uint64(now.UnixMilli()),
			ClosedUntilMs:     uint64(now.Add(g.node.Net.Tuning.Cutoff).UnixMilli()),
			MinGasPrice:       chain.BaseFee,
			SuggestedGasPrice: chain.BaseFee,
		}
		if i < len(known) {
			slot = known[i]
			ageMs := uint64(max(0, now.Sub(knownAt).Milliseconds()))
			slot.TimeMs += ageMs
			slot.ClosedUntilMs += ageMs
		}
		slots = append(slots, map[string]any{
			"chainId": hexutil.Uint64(chain.ChainID), "openBlock": hexutil.Uint64(slot.OpenBlock),
			"gasLeft": hexutil.Uint64(slot.GasLeft), "accepting": slot.Accepting,
			"minGasPrice":       hexutil.Uint64(slot.MinGasPrice),
			"suggestedGasPrice": hexutil.Uint64(slot.SuggestedGasPrice),
			"maxPenalty":        slot.MaxPenalty.Hex(),
			"timeMs":            hexutil.Uint64(slot.TimeMs),
			"closedUntilMs":     hexutil.Uint64(slot.ClosedUntilMs),
			"openSinceMs":       hexutil.Uint64(slot.OpenSinceMs),
			"finalBlock":        hexutil.Uint64(slot.FinalBlock),
		})
	}
	return slots, nil
}
