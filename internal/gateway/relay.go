package gateway

import (
	"context"
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/refusal"
)

const (
	relayPatience = 250 * time.Millisecond // for one node, before the next is asked too
	relayTimeout  = 6 * time.Second        // a claim waits for a settlement block, and perhaps for an election
)

// A relay passes calls on to whichever node of a role answers. Nodes that have not caught up say unavailable.
type relay struct {
	role  config.Role
	group *jsonrpc.Group
}

func newRelay(net *config.Network, role config.Role) relay {
	return relay{role, jsonrpc.NewMovingGroup(relayPatience, net.URLs(role))}
}

// mount adds methods that fail with silence when no node gives a conclusive answer.
func (r relay) mount(methods jsonrpc.Methods, silence refusal.Reason, names ...string) {
	for _, name := range names {
		methods[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			ctx, cancel := context.WithTimeout(ctx, relayTimeout)
			defer cancel()
			var result json.RawMessage
			err := r.group.Call(ctx, &result, name, p.Any()...)
			if jsonrpc.Inconclusive(err) {
				return nil, silence.Because("no %s node answers", r.role)
			}
			return result, err
		}
	}
}
