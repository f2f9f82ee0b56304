package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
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
		case topic != "sequenced":
			return recorded(ctx, p)
		case err != nil:
			return nil, err
		case options == nil:
			options = new(sequenced.Options)
		}
		if id, rules := options.ChainID, g.node.Net.Current(); id != nil && rules.ChainByID(uint64(*id)) < 0 {
			if !g.chainsCheck.await(ctx, rules) {
				return nil, errChainsNotKnown
			}
			return nil, refusal.UnknownChain.Because("there is no chain %d", *id)
		}
		reader, err := g.feed.NewReader(ctx, *options)
		if err != nil {
			return nil, err
		}
		return &jsonrpc.Stream{Notification: "keelhaul_subscription", Next: reader.Next}, nil
	}
}
