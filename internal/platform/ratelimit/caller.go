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
