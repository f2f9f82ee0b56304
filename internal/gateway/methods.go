package gateway

import (
	"context"
	_ "embed"
	"encoding/json"
	"time"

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
		"keelhaul_slots":       g.slotsMethod(oracles, settlement),
		"keelhaul_network":     g.knowingChains(networkMethod(g.node.Net, g.presentChains, g.leaderSigner.Load, oracles, settlement)),
		"keelhaul_subscribe":   g.withSequenced(events.subscribe),
		"keelhaul_unsubscribe": jsonrpc.Unsubscribe,
		"keelhaul_readChain":   g.readChainMethod(),
		"keelhaul_getEvents":   events.getEvents,
		"rpc.discover": func(_ context.Context, p jsonrpc.Params) (any, error) {
			return json.RawMessage(openRPC), p.Bind()
		},
	}
	oracles.mountReads(methods, "keelhaul_getVerdict", "keelhaul_getVerdicts", "keelhaul_getBalance",
		"keelhaul_collateral", "keelhaul_getFinalBlock", "keelhaul_getKeyChanges")
	settlement.mountReads(methods, "keelhaul_getSettlementBlock")
	settlement.mountActions(methods, "keelhaul_claim", "keelhaul_reportConflict", "keelhaul_reportSplit")
	mountPayouts(methods, oracles, settlement)
	g.mountHistory(methods)
	return &jsonrpc.Server{
		Methods: methods,
		Polls:   map[string]time.Duration{"keelhaul_getVerdict": verdictPollWait},
		Ordered: map[string]jsonrpc.Ordered{
			"keelhaul_promise":    g.countRefusals(g.withResults(g.promiseMethod, promiseOption)),
			"eth_sendBundle":      g.countRefusals(g.sendBundle),
			"keelhaul_getReceipt": g.withResults(g.receiptMethod, receiptOption),
			"keelhaul_quote":      g.quoteMethod,
		},
		LoadShedder: g,
		Sockets:     g.sockets,
		Written:     func(took time.Duration) { g.metrics.reply.Observe(took.Seconds()) },
	}
}

// promiseMethod implements keelhaul_promise.
func (g *gateway) promiseMethod(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	var txs []*fastjson.Value
	if len(params) > 0 {
		txs = params[0].GetArray("txs")
	}
	call := g.newReusedCall(transactionBytes(txs))
	call.request.TakesLess = true
	rules := g.node.Net.Current()
	if err := readPromiseRequest(rules, params, &call.request, &call.raw); err != nil {
		return g.refuseUnder(rules, err)
	}
	call.pending.Begin(ctx, &call.request).Owner = call
	return func(reply jsonrpc.Reply) { g.enqueue(&call.pending, reply) }, nil
}

// receiptMethod implements keelhaul_getReceipt.
func (g *gateway) receiptMethod(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
	latest := len(params) == 2 && string(params[1].GetStringBytes()) == "latest"
	if len(params) == 1 || latest {
		if id, ok := readHash(params[0]); ok {
			return g.forward(ctx, &protocol.Request{Kind: protocol.KindReceipt, ID: id, AnySalt: latest}), nil
		}
	}
	return nil, refusal.Malformed.Because(`the method takes a request id, 32 bytes of 0x-hex, and optionally "latest", and true for the results`)
}
