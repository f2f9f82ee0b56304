package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
	"github.com/keelhaul/keelhaul/internal/gateway/sequenced"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// withSequenced returns keelhaul_subscribe, given the method for the topics of the record.
func (g *gateway) withSequenced(recorded jsonrpc.Method) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var topic string
		var options *sequenced.Options
		err := p.Bind(&topic, &options)
		switch {
		case topic == "results":
			return g.subscribeToResults(ctx, p)
		case topic != "sequenced":
			return recorded(ctx, p)
		case err != nil:
			return nil, err
		case options == nil:
			options = new(sequenced.Options)
		}
		if options.ChainID != nil {
			if _, err := g.chainWithID(ctx, uint64(*options.ChainID)); err != nil {
				return nil, err
			}
		}
		reader, err := g.feed.NewReader(ctx, *options)
		if err != nil {
			return nil, err
		}
		return &jsonrpc.Stream{Notification: "keelhaul_subscription", Next: reader.Next}, nil
	}
}

// subscribeToResults implements the topic "results".
func (g *gateway) subscribeToResults(ctx context.Context, p jsonrpc.Params) (any, error) {
	var options ethrpc.ResultsOptions
	if err := p.Bind(new(string), &options); err != nil {
		return nil, err
	}
	if options.ChainID == 0 {
		return nil, refusal.Malformed.Because("the topic results needs a chainId")
	}
	chain, err := g.chainWithID(ctx, uint64(options.ChainID))
	if err != nil {
		return nil, err
	}
	return g.wallets.SubscribeToResults(ctx, chain, &options)
}

// chainWithID returns the index of a chain.
func (g *gateway) chainWithID(ctx context.Context, id uint64) (int, error) {
	rules := g.node.Net.Current()
	if chain := rules.ChainByID(id); chain >= 0 {
		return chain, nil
	}
	if !g.chainsCheck.await(ctx, rules) {
		return 0, errChainsNotKnown
	}
	return 0, refusal.UnknownChain.Because("there is no chain %d", id)
}
