package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// The gateway and each node of the chain keep a copy of a filter, as api.Filter describes. So it outlasts a restart of any
// of them, and may be polled at any gateway.

const (
	// filterBytes is FilterTable.GenerationBytes.
	filterBytes = 8 << 20
	// spreadTimeout is how long an answer waits for the first node to take the filter that it has changed.
	spreadTimeout = time.Second
	// maxDeliveryAge is the age beyond which a poll that has waited through an outage takes no changes. viem drops an
	// answer after 10 s, and on a WebSocket it does not say so.
	maxDeliveryAge = 8 * time.Second
)

var noChanges = []json.RawMessage{}

// filterMethods returns the methods for filters. All but eth_getFilterLogs outlast an outage.
func (e *endpoint) filterMethods() jsonrpc.Methods {
	methods := jsonrpc.Methods{
		"eth_getFilterChanges": e.filterChanges,
		"eth_getFilterLogs":    e.ofFilter("eth_getFilterLogs", e.filterLogs),
		"eth_uninstallFilter":  e.patiently(e.ofFilter("eth_uninstallFilter", e.uninstallFilter)),
	}
	for _, name := range []string{"eth_newFilter", "eth_newBlockFilter", "eth_newPendingTransactionFilter"} {
		methods[name] = e.patiently(func(ctx context.Context, p jsonrpc.Params) (any, error) { return e.newFilter(ctx, name, p) })
	}
	return methods
}

// newFilter has a node of the chain make a filter, and returns its ID once the filter is copied.
func (e *endpoint) newFilter(ctx context.Context, method string, p jsonrpc.Params) (id string, err error) {
	if err := e.read(ctx, callTimeout, &id, method, p.Any()...); err != nil {
		return "", err
	}
	if f, oldNodes, _ := e.mergeFilter(ctx, id, callTimeout); f == nil && oldNodes == nil {
		return "", e.errSilent()
	}
	if len(e.nodes.urls()) > 1 {
		e.spreadFilter(ctx, id)
	}
	return id, nil
}

// ofFilter returns a method whose one parameter is a filter's ID. answer gets nil if there is no such filter.
func (e *endpoint) ofFilter(name string, answer func(ctx context.Context, id string, f *api.Filter) (any, error)) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var id string
		if err := p.Bind(&id); err != nil {
			return nil, err
		}
		f, oldNodes, err := e.mergeFilter(ctx, id, callTimeout)
		for i := 0; f == nil && i < len(oldNodes); i++ {
			if result, err := e.askOldNode(ctx, oldNodes[i], name, id); err != jsonrpc.ErrNoFilter {
				return result, err
			}
		}
		switch {
		case f != nil && f.Removed:
			f = nil
		case err != nil:
			return nil, err
		}
		return answer(ctx, id, f)
	}
}

// filterChanges implements eth_getFilterChanges.
func (e *endpoint) filterChanges(call context.Context, p jsonrpc.Params) (any, error) {
	attempts := 0
	attempt := e.ofFilter("eth_getFilterChanges", func(ctx context.Context, id string, f *api.Filter) (any, error) {
		if f == nil {
			return nil, jsonrpc.ErrNoFilter
		}
		var changes api.FilterChanges
		err := e.read(ctx, callTimeout, &changes, "keelhaul_readFilter", f)
		if lacksMethod(err) { // Only the chain's other node is upgraded.
			return nil, e.errSilent()
		}
		isLate := attempts > 1 && jsonrpc.Age(ctx) > maxDeliveryAge
		if err != nil || changes.Next == f.Next || isLate {
			return noChanges, err
		}
		result, err := jsonrpc.ReserveResult(call, changes.Results)
		if err != nil || !e.filters.Advance(id, *f, changes.Next) {
			return noChanges, err
		}
		e.spreadFilter(ctx, id)
		return result, nil
	})
	return e.patiently(func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if attempts++; call.Err() != nil { // One that has closed only its sending side looks like one that has left.
			return nil, refusal.Malformed.Because("keep both sides of the connection open until a filter's poll is answered")
		}
		return attempt(ctx, p)
	})(call, p)
}

func (e *endpoint) filterLogs(ctx context.Context, _ string, f *api.Filter) (any, error) {
	if f == nil || f.Logs == nil {
		return nil, jsonrpc.ErrNoFilter
	}
	return e.relay(ctx, "eth_getLogs", jsonrpc.Params{f.Logs})
}

func (e *endpoint) uninstallFilter(ctx context.Context, id string, f *api.Filter) (any, error) {
	if f != nil {
		e.filters.Merge(id, &api.Filter{Removed: true})
		e.spreadFilter(ctx, id)
	}
	return f != nil, nil
}

// spreadFilter gives the chain's nodes the gateway's copy of a filter. A node that misses it gets it with the next poll.
func (e *endpoint) spreadFilter(ctx context.Context, id string) {
	_, _, _ = e.mergeFilter(ctx, id, spreadTimeout)
}

// mergeFilter exchanges the gateway's copy of a filter for those of the chain's nodes, and returns the furthest, or nil.
// It fails if no node answers, or if the only copy may be at a silent one. oldNodes are those of release 4.
func (e *endpoint) mergeFilter(ctx context.Context, id string, timeout time.Duration) (f *api.Filter, oldNodes []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer ratelimit.Of(ctx).BeginLongWait(stallDelay)()
	f = e.filters.Merge(id, nil)
	var answered, mayBeElsewhere bool
	err = e.reads.DoInTime(ctx, func() error {
		for a := range e.nodes.callEach(ctx, "keelhaul_mergeFilter", id, f) {
			var theirs *api.Filter
			switch {
			case lacksMethod(a.err):
				answered, oldNodes = true, append(oldNodes, a.url)
			case cmp.Or(a.err, json.Unmarshal(a.result, &theirs)) == nil:
				answered, f = true, e.filters.Merge(id, theirs)
			case !isStopped(a.err):
				mayBeElsewhere = true
			}
			if answered && f != nil {
				defer time.AfterFunc(standbyHedgeDelay, cancel).Stop()
			}
		}
		return nil
	})
	if err != nil || !answered || (f == nil && mayBeElsewhere) {
		return f, oldNodes, e.errSilent()
	}
	return f, oldNodes, nil
}

// askOldNode relays a call about a filter to a node of release 4, which has the only copy, and moves it on as it answers.
func (e *endpoint) askOldNode(ctx context.Context, url, method, id string) (result jsonrpc.Encoded, err error) {
	ctx, cancel := context.WithTimeout(jsonrpc.WithoutRepeats(ctx), callTimeout)
	defer cancel()
	err = e.reads.DoInTime(ctx, func() error { return jsonrpc.Call(ctx, url, &result, method, id) })
	refused, answered := errors.AsType[*jsonrpc.Error](err)
	switch {
	case string(result) == "false", answered && refused.Message == jsonrpc.ErrNoFilter.Message:
		return nil, jsonrpc.ErrNoFilter
	case err != nil && !answered:
		return nil, refusal.OutcomeUnknown.Because("no answer has come from the node of %s, but it may have run the "+
			"call, so a filter may skip blocks; read those by number", e.name)
	}
	return result, err
}
