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
	// relayHedgeDelay is how long a call waits for one node before the next node is asked too.
	relayHedgeDelay = 250 * time.Millisecond
	// relayTimeout limits a relayed call. It is long because a claim waits for a settlement block, and perhaps for an
	// election.
	relayTimeout = 6 * time.Second
)

// A relay passes calls on to whichever node of one role answers. A node that has not caught up answers unavailable.
type relay struct {
	role  config.Role
	nodes *jsonrpc.HedgedCaller
	reads *fairqueue.Queue
}

func newRelay(net *config.Network, role config.Role) relay {
	return relay{role, jsonrpc.NewHedgedCaller(relayHedgeDelay, net.CallURLs(role)), jsonrpc.NewReadQueue()}
}

// read calls a method that the node answers at once. Clients take turns if there are many such calls.
func (r relay) read(ctx context.Context, result any, method string, params ...any) error {
	return r.reads.DoInTime(ctx, func() error { return r.nodes.Call(ctx, result, method, params...) })
}

// act calls a method that puts a user's action in the record.
func (r relay) act(ctx context.Context, result any, method string, params ...any) error {
	return r.nodes.Act(ctx, refusal.RulesOutAction, result, method, params...)
}

// mountReads adds to methods the named relayed methods, which must change nothing.
func (r relay) mountReads(methods jsonrpc.Methods, names ...string) {
	for _, name := range names {
		methods[name] = r.method(name, r.read, refusal.Unavailable)
	}
}

// mountActions adds to methods the named relayed methods, which wait for a settlement block. They bypass the queue of
// reads, so that their long waits do not hold up reads.
func (r relay) mountActions(methods jsonrpc.Methods, names ...string) {
	for _, name := range names {
		methods[name] = r.method(name, r.act, refusal.OutcomeUnknown)
	}
}

// method returns a relayed method, which fails with the reason noAnswer if no node gives a conclusive answer.
func (r relay) method(
	name string, call func(context.Context, any, string, ...any) error, noAnswer refusal.Reason,
) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		var result jsonrpc.Encoded
		err := call(ctx, &result, name, p.Any()...)
		if jsonrpc.Inconclusive(err) {
			return nil, noAnswer.Because("no %s node answers", r.role)
		}
		return result, err
	}
}
