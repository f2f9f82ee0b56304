package gateway

import (
	"context"
	"encoding/json"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// resultOption is the member of keelhaul_promise that asks for the legs' results. It is no term of the promise, and never leaves
// the gateway.
const resultOption = "result"

// promiseOption and receiptOption return the option among the parameters of keelhaul_promise and of keelhaul_getReceipt, or nil,
// and the parameters that the method itself takes.
func promiseOption(params []*fastjson.Value) (option *fastjson.Value, rest []*fastjson.Value) {
	if len(params) != 1 {
		return nil, params
	}
	return params[0].Get(resultOption), params
}

func receiptOption(params []*fastjson.Value) (option *fastjson.Value, rest []*fastjson.Value) {
	switch {
	case len(params) != 3:
		return nil, params
	case isNull(params[1]):
		return params[2], params[:1]
	}
	return params[2], params[:2]
}

// withResults wraps a method that returns a receipt, and adds the member "results" if its call asks for that. A promise is made as
// any other, and only that one answer waits.
func (g *gateway) withResults(method jsonrpc.Ordered, findOption func([]*fastjson.Value) (*fastjson.Value, []*fastjson.Value)) jsonrpc.Ordered {
	return func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		option, params := findOption(params)
		if option == nil || isNull(option) || option.Type() == fastjson.TypeFalse {
			return method(ctx, params)
		}
		if option.Type() != fastjson.TypeTrue {
			return nil, refusal.Malformed.Because("%s is true or false", resultOption)
		}
		start, err := method(ctx, params)
		if err != nil {
			return nil, err
		}
		return func(reply jsonrpc.Reply) {
			start(func(result any, err error) {
				receipt, isReceipt := result.(interface{ AppendJSON([]byte) []byte })
				if err != nil || !isReceipt {
					reply(result, err)
					return
				}
				go func(encoded []byte) { reply(g.addResults(ctx, encoded), nil) }(receipt.AppendJSON(nil))
			})
		}, nil
	}
}

// addResults returns a receipt's JSON with the results of its legs. Nothing that fails here may cost the client its receipt.
func (g *gateway) addResults(ctx context.Context, encoded []byte) jsonrpc.Encoded {
	var receipt promise.Receipt
	if receipt.UnmarshalJSON(encoded) != nil {
		return encoded
	}
	// A client that has closed only its sending side still waits for the answer.
	results := g.wallets.Results(context.WithoutCancel(ctx), receipt.Promise.Legs)
	var bytes int64
	for _, result := range results {
		bytes += int64(len(result))
	}
	if client := ratelimit.Of(ctx); client.Hold(nil, bytes) { // From the reply on, the server charges for the answer.
		defer client.Release(bytes)
	} else {
		clear(results)
	}
	list, _ := json.Marshal(results) // They were read as JSON.
	return append(append(append(encoded[:len(encoded)-1], `,"results":`...), list...), '}')
}
