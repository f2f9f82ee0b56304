package ratelimit

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// CallingNode returns the node whose certificate came with a request, or the zero Node.
func CallingNode(ctx context.Context) config.Node {
	if c := Of(ctx); c != nil && c.viaNode {
		return c.conn.caller
	}
	return config.Node{}
}

// CallingWitness is CallingNode, but also names a chain's node that calls a member.
func CallingWitness(ctx context.Context) config.Node {
	if c := Of(ctx); c != nil && c.conn != nil && c.conn.chain.Name != "" {
		return c.conn.chain
	}
	return CallingNode(ctx)
}
