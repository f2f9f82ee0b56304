package gateway

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	relayPatience = 250 * time.Millisecond // for one node, before the next is asked too
	relayTimeout  = 6 * time.Second        // a claim waits for a settlement block, and perhaps for an election
)

// A relay passes calls on to whichever node of a role answers. Nodes that have not caught up say unavailable.
type relay struct {
	role  config.Role
	group *jsonrpc.HedgedCaller
	reads *fairqueue.Queue
}

func newRelay(net *config.Network, role config.Role) relay {
	return relay{role, jsonrpc.NewHedgedCaller(relayPatience, net.URLs(role)), fairqueue.NewQueue(jsonrpc.MaxReads)}
}

// read calls a method that is answered at once. Clients take turns if there are many such calls.
func (r relay) read(ctx context.Context, result any, method string, params ...any) error {
	return r.reads.Do(ctx, func() error { return r.group.Call(ctx, result, method, params...) })
}

// mountReads adds methods that change nothing.
func (r relay) mountReads(methods jsonrpc.Methods, names ...string) {
	for _, name := range names {
		methods[name] = r.method(name, r.read, refusal.Unavailable)
	}
}

// mountActions adds methods that wait for a settlement block, and so must not take the places of reads.
func (r relay) mountActions(methods jsonrpc.Methods, names ...string) {
	for _, name := range names {
		methods[name] = r.method(name, r.group.Call, refusal.OutcomeUnknown)
	}
}

// method returns a method that fails with silence when no node gives a conclusive answer.
func (r relay) method(name string, call func(context.Context, any, string, ...any) error, silence refusal.Reason) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		var result jsonrpc.Encoded
		err := call(ctx, &result, name, p.Any()...)
		if jsonrpc.Inconclusive(err) {
			return nil, silence.Because("no %s node answers", r.role)
		}
		return result, err
	}
}
