package ethrpc

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// relayOnceShown is relayAtPending for a node of release 5, which is upgraded after the gateways. Such a node takes "pending" for
// "latest", and so has the right answer once it shows the block of the last promised leg.
func (e *endpoint) relayOnceShown(ctx context.Context, promised protocol.Cursor, method string, p jsonrpc.Params) (any, error) {
	if err := e.awaitPromisedBlock(ctx, promised); err != nil {
		return nil, err
	}
	return e.relay(ctx, method, p)
}
