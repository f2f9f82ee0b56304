package ethrpc

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// The gateway and each node of the chain keep a copy of a filter, as api.Filter describes. So it outlasts a restart of any
// of them, and may be polled at any gateway.
//
// A client gets changes only once a node has the version that follows them, and every node if its holder is new. So a
// version is surely the newest if all nodes have shown their copies, or if one still names this gateway as the holder.
// Otherwise another gateway may have gone further. The filter then goes on all the same, after one poll has said so.

const (
	// filterBytes is FilterTable.GenerationBytes.
	filterBytes = 8 << 20
	// copyTimeout is how long a poll waits for a node to take a filter, or for a second node to show its copy.
	copyTimeout = 2 * time.Second
	// maxDeliveryAge is the age beyond which a poll that has waited through an outage takes no changes. viem drops an
	// answer after 10 s, and on a WebSocket it does not say so.
	maxDeliveryAge = 8 * time.Second
)

var noChanges = []json.RawMessage{}

var errMayRepeat = &refusal.Error{Reason: refusal.OutcomeUnknown, OmitsAdvice: true, Detail: "a node of the chain is away " +
	"or has restarted; poll again: the filter skips nothing, but may repeat changes that another gateway has given"}

// filterMethods returns the methods for filters. All but eth_getFilterLogs outlast an outage.
func (e *endpoint) filterMethods() jsonrpc.Methods {
	methods := jsonrpc.Methods{
		"eth_getFilterChanges": e.filterChanges,
		"eth_getFilterLogs":    e.ofFilter(e.filterLogs),
		"eth_uninstallFilter":  e.patiently(e.ofFilter(e.uninstallFilter)),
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
	f, err := e.findFilter(ctx, id)
	if f.Filter == nil {
		return "", cmp.Or(err, e.errSilent())
	}
	e.filters.Replace(id, f.At(f.Next, e.holder))
	e.spreadFilter(ctx, id, false)
	return id, nil
}

// ofFilter returns a method whose one parameter is a filter's ID. answer also runs if there is no such filter.
func (e *endpoint) ofFilter(answer func(ctx context.Context, id string, f foundFilter) (any, error)) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var id string
		if err := p.Bind(&id); err != nil {
			return nil, err
		}
		f, err := e.findFilter(ctx, id)
		if err == nil && f.Filter == nil && e.awaitRestore(ctx) {
			f, err = e.findFilter(ctx, id)
		}
		switch {
		case f.Filter != nil && f.Removed:
			f.Filter = nil
		case err != nil:
			return nil, err
		}
		return answer(ctx, id, f)
	}
}

// filterChanges implements eth_getFilterChanges.
func (e *endpoint) filterChanges(call context.Context, p jsonrpc.Params) (any, error) {
	attempts, unread := 0, e.backend.StalledFor(call)
	isLate := func() bool {
		hasWaited := attempts > 1 || unread > 0
		return (hasWaited && unread+jsonrpc.Age(call) > maxDeliveryAge) || e.backend.StalledFor(call) > maxDeliveryAge
	}
	if unread > 0 {
		jsonrpc.AwaitHangUp(call)
	}
	attempt := e.ofFilter(func(ctx context.Context, id string, f foundFilter) (any, error) {
		if f.Filter == nil {
			return nil, jsonrpc.ErrNoFilter
		}
		var changes api.FilterChanges
		err := e.read(ctx, callTimeout, &changes, "keelhaul_readFilter", f.Filter)
		if isLate() {
			if !e.spreadFilter(ctx, id, false) { // An earlier attempt may have left a node the version after these changes.
				return nil, e.errSilent()
			}
			return noChanges, err
		}
		if err != nil || changes.Next == f.Next {
			return noChanges, err
		}
		result, err := jsonrpc.ReserveResult(call, changes.Results)
		if err != nil {
			return nil, err
		}
		if hasMoved, err := e.moveFilter(ctx, id, f, changes.Next); !hasMoved {
			return noChanges, err
		}
		return result, nil
	})
	return e.patiently(func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if attempts++; call.Err() != nil { // One that has closed only its sending side looks like one that has left.
			return nil, refusal.Malformed.Because("keep both sides of the connection open until a filter's poll is answered")
		}
		return attempt(ctx, p)
	})(call, p)
}

// moveFilter moves a filter on, unless another poll has. If it succeeds, the caller must give the client the changes before next.
func (e *endpoint) moveFilter(ctx context.Context, id string, f foundFilter, next api.LogPlace) (bool, error) {
	if !f.isNewest && !f.MayRepeat {
		told := f.At(f.Next, e.holder)
		told.MayRepeat = true
		e.filters.Replace(id, told)
		e.spreadFilter(ctx, id, false)
		return false, errMayRepeat
	}
	moved := f.At(next, e.holder)
	if !e.filters.Replace(id, moved) {
		return false, nil
	}
	isCopied := e.spreadFilter(ctx, id, f.Holder != e.holder && !f.MayRepeat)
	if !isCopied && e.filters.Replace(id, moved.At(f.Next, f.Holder)) {
		e.spreadFilter(ctx, id, false)
		return false, e.errSilent()
	}
	return true, nil
}

func (e *endpoint) filterLogs(ctx context.Context, _ string, f foundFilter) (any, error) {
	if f.Filter == nil || f.Logs == nil {
		return nil, jsonrpc.ErrNoFilter
	}
	return e.relay(ctx, "eth_getLogs", jsonrpc.Params{f.Logs})
}

func (e *endpoint) uninstallFilter(ctx context.Context, id string, f foundFilter) (any, error) {
	if f.Filter != nil {
		e.filters.Merge(id, &api.Filter{Removed: true})
		e.spreadFilter(ctx, id, false)
	}
	return f.Filter != nil, nil
}

// spreadFilter gives the chain's nodes the gateway's copy of a filter, and reports whether one has taken it, or all.
func (e *endpoint) spreadFilter(ctx context.Context, id string, needsAll bool) bool {
	taken, failed := 0, 0
	e.mergeAtNodes(ctx, copyTimeout, id, e.filters.Merge(id, nil), func(a nodeAnswer) time.Duration {
		if a.err != nil {
			failed++
		} else if taken++; !needsAll {
			return standbyHedgeDelay
		}
		return copyTimeout
	})
	return taken > 0 && (failed == 0 || !needsAll)
}

// A foundFilter is the newest copy of a filter that a gateway can find.
type foundFilter struct {
	*api.Filter      // nil if there is none
	isNewest    bool // whether no other gateway can have gone further
}

// findFilter asks the chain's nodes for their copies of a filter. It fails if none answers, or if the only copy may be at a
// silent one.
func (e *endpoint) findFilter(ctx context.Context, id string) (f foundFilter, err error) {
	e.startRestoring()
	f.Filter = e.filters.Merge(id, nil)
	var answered, mayBeElsewhere, lacksACopy, namesThisHolder bool
	e.mergeAtNodes(ctx, callTimeout, id, nil, func(a nodeAnswer) time.Duration {
		var theirs *api.Filter
		switch {
		case cmp.Or(a.err, json.Unmarshal(a.result, &theirs)) == nil:
			answered, f.Filter = true, e.filters.Merge(id, theirs)
		case !isStopped(a.err):
			mayBeElsewhere = true
		}
		switch {
		case theirs == nil, theirs.IsRestored:
			lacksACopy = true
			return callTimeout
		case theirs.Holder == e.holder:
			namesThisHolder = true
		case !f.MayRepeat:
			return copyTimeout
		}
		return standbyHedgeDelay
	})
	if !answered || (f.Filter == nil && mayBeElsewhere) {
		return f, e.errSilent()
	}
	f.isNewest = namesThisHolder || !lacksACopy
	return f, nil
}

// mergeAtNodes calls keelhaul_mergeFilter at each node. take gets each outcome, and says how long to wait for the rest.
func (e *endpoint) mergeAtNodes(ctx context.Context, timeout time.Duration, id string, f *api.Filter, take func(nodeAnswer) time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer ratelimit.Of(ctx).BeginLongWait(stallDelay)()
	_ = e.reads.DoInTime(ctx, func() error { // If it gets no turn, take gets no answer.
		for a := range e.nodes.callEach(ctx, "keelhaul_mergeFilter", id, f) {
			defer time.AfterFunc(take(a), cancel).Stop()
		}
		return nil
	})
}
